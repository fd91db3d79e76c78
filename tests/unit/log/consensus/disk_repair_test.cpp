#include "base/coverage.hpp"
#include "checked_cluster.hpp"
#include "log/consensus/log_store.hpp"
#include "log/storage/wal_block.hpp"

namespace tickarena {
namespace {

/// Returns the last index that a restart of `node_id` would find.
LogIndex read_last_index(LogCluster& cluster, NodeId node_id) {
  const auto partitions = raft::read_stored_partitions(cluster.get_machine(node_id).get_disk());
  const auto entry = partitions.value().find(kPartition);
  return entry == partitions->end() ? LogIndex{} : entry->second.log.value().log.get_last_index();
}

TEST(DiskRepair, LogThatWasRebuiltFromReleasedSegmentsStaysOnDisk) {
  for (const bool is_missing : {false, true}) {
    for (int entry_count = 0; entry_count < 8; ++entry_count) {
      CheckedCluster cluster;
      cluster.get_log(kNodeB).request_snapshot(kPartition);
      cluster.run_for(200ms);
      ASSERT_TRUE(cluster.commit_entries(entry_count));
      DiskImage image = cluster.copy_disk(kNodeB);
      image.at("log/partition-0001").back() ^= 1;
      if (is_missing) {
        image.erase("log/partition-0001");
      }
      cluster.restart_node(kNodeB, image);
      ASSERT_TRUE(cluster.wait_until_settled());

      const LogIndex last_index = cluster.get_status(kNodeB)->last_index;
      for (int count = 0; count < 30; ++count) {
        ASSERT_TRUE(cluster.commit_entries(1));
        cluster.run_for(60ms);
        ASSERT_GE(read_last_index(cluster, kNodeB), last_index) << "entry_count=" << entry_count;
      }
      EXPECT_GT(cluster.get_status(kNodeB)->snapshot_index, LogIndex{});
    }
  }
}

TEST(DiskRepair, IdleLogThatWasReadFromARecycledSegmentStaysOnDisk) {
  constexpr PartitionId kBusyPartition{2};
  LogClusterOptions options;
  options.log.segment_bytes = 16 * kWalBlockSize;
  options.log.wal_bytes_target = 64 * options.log.segment_bytes;
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, options);
  cluster.create_partition({kNodeA, kNodeB, kNodeC}, kBusyPartition);
  ASSERT_TRUE(cluster.wait_until_settled());
  const LogIndex last_index = cluster.get_status(kNodeB)->last_index;

  // One recycled segment: a new batch, damaged batches, and then the released ones.
  Bytes segment = encode_wal_blocks(1000, "") + Bytes(16 * kWalBlockSize, 'x');
  const DiskImage image = cluster.copy_disk(kNodeB);
  for (const auto& [path, content] : image) {
    ASSERT_TRUE(path.starts_with("log/wal-"));
    segment += content;
  }
  cluster.restart_node(kNodeB, DiskImage{{"log/wal-00000001", segment}});
  ASSERT_TRUE(cluster.wait_until_settled());
  ASSERT_TRUE(cluster.commit_entries(40, kBusyPartition));
  EXPECT_GE(read_last_index(cluster, kNodeB), last_index);
}

TEST(DiskRepair, UnreadableFileIsKeptAndSuppliedByPeers) {
  for (const char* prefix : {"log/partition-", "log/wal-"}) {
    CheckedCluster cluster;
    ASSERT_TRUE(cluster.commit_entries(200));
    cluster.kill_node(kNodeB);
    const DiskImage image = cluster.copy_disk(kNodeB);
    const auto& [path, content] = *image.lower_bound(prefix);
    cluster.get_machine(kNodeB).get_disk().make_file_unreadable(path);
    int event_count = 0;
    set_coverage_observer(
        [&](std::string_view name) { event_count += name == "log.unreadable_file" ? 1 : 0; });
    EXPECT_TRUE(cluster.start_node(kNodeB)) << path;
    set_coverage_observer({});
    EXPECT_EQ(event_count, 1) << path;
    ASSERT_TRUE(cluster.converge());
    cluster.restart_node(kNodeB);
    EXPECT_TRUE(cluster.converge());
    EXPECT_TRUE(cluster.copy_disk(kNodeB).at(
                    path.starts_with("log/wal-") ? path : path + ".unreadable") == content);
  }
}

}  // namespace
}  // namespace tickarena

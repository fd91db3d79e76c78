#include <gtest/gtest-spi.h>

#include "checked_cluster.hpp"
#include "log/consensus/configuration.hpp"
#include "log/consensus/crash_vector.hpp"
#include "log/storage/wal_block.hpp"

namespace tickarena {
namespace {

/// Returns a directory that names no history, as earlier releases wrote them.
DiskImage make_unidentified_image(int entry_count, const raft::CrashVector& crash_vector = {},
                                  const Bytes& payload = "") {
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_partition_id(kPartition.value);
  crash_vector.encode(*record.mutable_crash_vector());
  for (int index = 1; index <= entry_count; ++index) {
    record.set_term(1);
    record.mutable_committed()->set_term(1);
    record.mutable_committed()->set_index(index);
    pb::LogEntry& entry = *record.add_entries();
    entry.set_term(1);
    raft::encode({.voter_ids = {kNodeA, kNodeB, kNodeC}}, *entry.mutable_configuration());
  }
  if (!payload.empty()) {
    pb::LogEntry& entry = *record.add_entries();
    entry.set_term(1);
    entry.set_payload(payload);
  }
  return {{"log/wal-00000001", encode_wal_blocks(1, batch.SerializeAsString())}};
}

/// Publishes kPartition as established, so that no node creates it.
void publish_partition(LogCluster& cluster) {
  cluster.create_partition({});
  cluster.set_desired_voters(cluster.get_node_ids());
}

TEST(Upgrade, UnfinishedCreationContinuesButWipedMembersStartNothing) {
  for (const bool is_wiped : {false, true}) {
    LogCluster cluster;
    publish_partition(cluster);
    for (const NodeId node_id : {kNodeA, kNodeB}) {
      cluster.restart_node(node_id, is_wiped ? DiskImage{} : make_unidentified_image(0));
    }
    for (const NodeId node_id : cluster.get_node_ids()) {
      cluster.get_log(node_id).create_empty_member(kPartition, cluster.get_node_ids());
    }
    EXPECT_EQ(cluster.wait_until_settled(5s), !is_wiped) << cluster.describe_members();
  }
}

TEST(Upgrade, MemberThatWasDeclaredLostReturnsOnADirectoryWithoutDiskIds) {
  LogCluster cluster;
  publish_partition(cluster);
  raft::CrashVector crash_vector;
  for (const NodeId node_id : {kNodeA, kNodeB}) {
    crash_vector.record_empty_disk(node_id, 100 + node_id.value);
    crash_vector.raise_incarnation(node_id, {.number = 1});
  }
  crash_vector.raise_incarnation(kNodeC, {.loss_count = 1});
  cluster.restart_node(kNodeA, make_unidentified_image(2, crash_vector));
  cluster.restart_node(kNodeB, make_unidentified_image(2, crash_vector));
  cluster.restart_node(kNodeC, make_unidentified_image(1));
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

/// A known issue: release 0.1.0 stored nothing that shows a directory's origin.
TEST(Upgrade, ForeignDirectoryWithoutDiskIdsIsRefusedAtTheFirstStart) {
  LogCluster cluster;
  publish_partition(cluster);
  for (const NodeId node_id : cluster.get_node_ids()) {
    cluster.restart_node(node_id,
                         make_unidentified_image(1, {}, node_id == kNodeC ? "other" : "own"));
  }
  cluster.run_for(5s);
  const bool is_refused = !cluster.get_status(kNodeC)->is_healthy;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

}  // namespace
}  // namespace tickarena

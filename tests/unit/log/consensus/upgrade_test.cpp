#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/hash.hpp"
#include "checked_cluster.hpp"
#include "log/consensus/configuration.hpp"
#include "log/consensus/crash_vector.hpp"
#include "log/storage/wal_block.hpp"

namespace tickarena {
namespace {

/// Returns a directory that names no history, as earlier releases wrote them. The last of
/// `payloads` is not known to be committed.
DiskImage make_unidentified_image(int entry_count, const raft::CrashVector& crash_vector = {},
                                  const std::vector<Bytes>& payloads = {}, uint64_t term = 1,
                                  const raft::NodeSet& voter_ids = {kNodeA, kNodeB, kNodeC}) {
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_partition_id(kPartition.value);
  crash_vector.encode(*record.mutable_crash_vector());
  for (int index = 1; index <= entry_count; ++index) {
    record.set_term(term);
    record.mutable_committed()->set_term(term);
    record.mutable_committed()->set_index(index);
    pb::LogEntry& entry = *record.add_entries();
    entry.set_term(term);
    raft::encode({.voter_ids = voter_ids}, *entry.mutable_configuration());
  }
  for (const Bytes& payload : payloads) {
    record.mutable_committed()->set_index(record.entries_size());
    pb::LogEntry& entry = *record.add_entries();
    entry.set_term(term);
    entry.set_payload(payload);
  }
  return {{"log/wal-00000001", encode_wal_blocks(1, batch.SerializeAsString())}};
}

/// Returns a directory that names no history, in which a snapshot has replaced all entries.
DiskImage make_unidentified_snapshot_image(LogIndex snapshot_index) {
  constexpr uint32_t kFileVersion = 1;
  pb::PartitionFileHeader header;
  header.set_partition_id(kPartition.value);
  header.set_term(1);
  pb::SnapshotMetadata& snapshot = *header.mutable_snapshot();
  snapshot.mutable_position()->set_term(1);
  snapshot.mutable_position()->set_index(snapshot_index.value);
  raft::encode({.voter_ids = {kNodeA, kNodeB, kNodeC}}, *snapshot.mutable_configuration());
  Bytes content;
  ByteWriter writer(content);
  writer.write(kFileVersion);
  writer.write_sized_bytes(header.SerializeAsString());
  writer.write_bytes(encode_state(snapshot_index));
  Bytes checksum;
  ByteWriter(checksum).write(hash_bytes(content));
  DiskImage image = make_unidentified_image(1);
  image.insert({"log/partition-0001", checksum + content});
  return image;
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

TEST(Upgrade, ForeignDirectoryWithoutDiskIdsIsRefusedAtTheFirstStart) {
  for (const size_t foreign_count : {1, 5, 9}) {
    SCOPED_TRACE(foreign_count);
    LogCluster cluster;
    publish_partition(cluster);
    for (const NodeId node_id : cluster.get_node_ids()) {
      const auto payloads = node_id == kNodeC ? std::vector<Bytes>(foreign_count, "other")
                                              : std::vector<Bytes>(5, "own");
      cluster.restart_node(node_id, make_unidentified_image(1, {}, payloads));
    }
    for (int start_count = 0; start_count < 2; ++start_count) {
      cluster.run_for(5s);
      EXPECT_THAT(cluster.get_status(kNodeC)->problem, testing::HasSubstr("different cluster"));
      EXPECT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
      cluster.restart_node(kNodeC);
    }
    cluster.restart_node(kNodeC, DiskImage{});
    EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
    EXPECT_EQ(cluster.get_violations(), "");
  }
}

TEST(Upgrade, LogThatNoMajorityConfirmsPausesUntilItIsEmptiedOrForced) {
  for (const bool is_foreign : {true, false}) {
    SCOPED_TRACE(is_foreign);
    LogCluster cluster;
    publish_partition(cluster);
    cluster.restart_node(kNodeA, make_unidentified_image(1, {}, {"own", "own"}));
    cluster.restart_node(kNodeB, make_unidentified_image(1, {}, {"own", "own"}));
    cluster.restart_node(kNodeC,
                         make_unidentified_image(1, {}, std::vector<Bytes>(50, "other"), 3));
    cluster.run_for(5s);
    for (const NodeId node_id : cluster.get_node_ids()) {
      EXPECT_THAT(cluster.get_status(node_id)->problem, testing::HasSubstr("only node 3 has"));
    }
    if (is_foreign) {
      cluster.restart_node(kNodeC, DiskImage{});
    } else {
      ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, /*is_dry_run=*/false));
    }
    ASSERT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
    EXPECT_EQ(cluster.get_status(kNodeA)->last_index < LogIndex{50}, is_foreign);
  }
}

TEST(Upgrade, OneLaggingAndOneEmptyDirectoryRecoverFromTheThird) {
  LogCluster cluster;
  publish_partition(cluster);
  cluster.restart_node(kNodeA, make_unidentified_image(1, {}, std::vector<Bytes>(9, "own")));
  cluster.restart_node(kNodeB, make_unidentified_image(1, {}, {"own"}));
  cluster.restart_node(kNodeC, DiskImage{});
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

/// Returns a directory of release 0.1.0 whose only entry is not known to be committed.
DiskImage make_uncommitted_image() {
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_partition_id(kPartition.value);
  record.set_term(1);
  pb::LogEntry& entry = *record.add_entries();
  entry.set_term(1);
  raft::encode({.voter_ids = {kNodeA, kNodeB, kNodeC}}, *entry.mutable_configuration());
  return {{"log/wal-00000001", encode_wal_blocks(1, batch.SerializeAsString())}};
}

TEST(Upgrade, LogWithoutAKnownCommitWaitsForTheDisksOfAnEmptyMajority) {
  LogCluster cluster;
  publish_partition(cluster);
  cluster.restart_node(kNodeC, make_uncommitted_image());
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.find_leaders().empty());
  cluster.restart_node(kNodeA, make_unidentified_image(1));
  cluster.restart_node(kNodeB, make_uncommitted_image());
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

TEST(Upgrade, OnlyMemberThatKnowsOfACommitMayStartLast) {
  LogCluster cluster;
  publish_partition(cluster);
  cluster.kill_node(kNodeA);
  cluster.restart_node(kNodeB, make_uncommitted_image());
  cluster.restart_node(kNodeC, make_uncommitted_image());
  cluster.run_for(5s);
  cluster.restart_node(kNodeA, make_unidentified_image(1));
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

TEST(Upgrade, FirstEntryThatReachedNoOtherMemberIsContinued) {
  LogCluster cluster;
  publish_partition(cluster);
  cluster.restart_node(kNodeA, make_uncommitted_image());
  cluster.restart_node(kNodeB, make_unidentified_image(0));
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

TEST(Upgrade, AbsentHostsBeyondTheReplicationFactorBecomeNoVoters) {
  LogCluster cluster({.node_count = 5});
  publish_partition(cluster);
  cluster.kill_node(kNodeD);
  cluster.kill_node(kNodeE);
  for (const NodeId node_id : {kNodeA, kNodeB, kNodeC}) {
    cluster.restart_node(node_id, make_unidentified_image(1));
  }
  ASSERT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
  cluster.run_for(1s);
  cluster.kill_node(kNodeC);
  EXPECT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
}

TEST(Upgrade, ThreeVotersGrowToFiveBeforeTheyServe) {
  for (const size_t replication_factor : {3, 5}) {
    SCOPED_TRACE(replication_factor);
    LogClusterOptions options{.node_count = 5};
    options.log.replication_factor = replication_factor;
    LogCluster cluster(options);
    publish_partition(cluster);
    // An ordinary membership change would wait for the backfill.
    cluster.get_behavior(kNodeE).is_backfilled = false;
    for (const NodeId node_id : {kNodeA, kNodeB, kNodeC}) {
      cluster.restart_node(node_id, make_unidentified_image(1));
    }
    ASSERT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
    cluster.restart_node(kNodeA, DiskImage{});
    cluster.restart_node(kNodeB, DiskImage{});
    cluster.get_behavior(kNodeE).is_backfilled = true;
    EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
    EXPECT_EQ(cluster.get_violations(), "");
  }
}

/// The members share no partition with another node, so their directories stay unidentified.
struct IsolatedGroup {
  IsolatedGroup() {
    cluster.create_partition({});
    cluster.set_desired_voters(member_ids);
  }

  void publish_maps(bool is_upgraded) {
    for (int map_count = 0; map_count < 10; ++map_count) {
      for (const NodeId node_id : cluster.get_node_ids()) {
        cluster.get_log(node_id).set_upgraded_nodes(history_id, std::vector<uint32_t>{1, 2, 3, 4});
        cluster.get_log(node_id).observe_history(history_id, /*is_current=*/true);
        cluster.get_log(node_id).set_upgraded(kPartition, is_upgraded);
      }
      cluster.run_for(1s);
    }
    ASSERT_EQ(cluster.get_log(kNodeD).get_history_id(), history_id);
  }

  void install_directories(const NodeList& node_ids, const Bytes& payload) {
    for (const NodeId node_id : node_ids) {
      cluster.restart_node(node_id, make_unidentified_image(1, {}, {payload, payload}));
    }
  }

  void upgrade_members() {
    install_directories(member_ids, "own");
    publish_maps(/*is_upgraded=*/false);
    ASSERT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
  }

  const NodeList member_ids{kNodeA, kNodeB, kNodeC};
  /// The lowest bit marks the history of an upgraded cluster.
  ClusterHistoryId history_id{7};
  LogCluster cluster{{.node_count = 4}};
};

class IsolatedMembers : public testing::Test, protected IsolatedGroup {};

TEST_F(IsolatedMembers, ForeignDirectoriesAreNotServedAfterTheUpgradeUnlessForced) {
  upgrade_members();
  install_directories(member_ids, "other");
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (const NodeId node_id : member_ids) {
      cluster.restart_node(node_id);
    }
    publish_maps(/*is_upgraded=*/true);
    ASSERT_TRUE(cluster.find_leaders().empty());
    EXPECT_THAT(cluster.get_status(kNodeA)->problem, testing::HasSubstr("before the upgrade"));
  }
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, /*is_dry_run=*/false));
  EXPECT_TRUE(cluster.wait_for_leader(kNodeA)) << cluster.describe_members();
}

TEST_F(IsolatedMembers, OwnDirectoriesFromBeforeTheUpgradeRecoverFromACurrentOne) {
  upgrade_members();
  cluster.run_for(1s);
  install_directories({kNodeA, kNodeB}, "own");
  cluster.restart_node(kNodeC);
  publish_maps(/*is_upgraded=*/true);
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  EXPECT_EQ(cluster.get_violations(), "");
}

TEST_F(IsolatedMembers, CurrentLogThatIsStillMarkedAsOldRecoversInAnIdlePartition) {
  upgrade_members();
  cluster.run_for(1s);
  // A crash after the write of a received snapshot can leave the mark in the last WAL record.
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_partition_id(kPartition.value);
  record.set_predates_upgrade(true);
  DiskImage image = cluster.copy_disk(kNodeC);
  image.insert({"log/wal-00000099", encode_wal_blocks(999, batch.SerializeAsString())});
  cluster.restart_node(kNodeC, image);
  publish_maps(/*is_upgraded=*/true);
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

/// A known issue: no other node has a record that the directories could contradict.
TEST_F(IsolatedMembers, ForeignDirectoriesAreNotServedAtTheUpgrade) {
  install_directories(member_ids, "other");
  publish_maps(/*is_upgraded=*/false);
  const NodeList leader_ids = cluster.find_leaders();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(leader_ids.empty()), "leader_ids.empty()");
}

/// A known issue: the directories name no history, even after their upgrade.
TEST_F(IsolatedMembers, DirectoriesOfAnotherUpgradedClusterAreNotServed) {
  upgrade_members();
  IsolatedGroup other_group;
  other_group.history_id = {11};
  other_group.upgrade_members();
  for (const NodeId node_id : member_ids) {
    cluster.restart_node(node_id, other_group.cluster.copy_disk(node_id));
  }
  publish_maps(/*is_upgraded=*/true);
  // Other nodes ignore a leader of another history.
  const bool is_served = std::ranges::any_of(cluster.find_leaders(), [&](NodeId node_id) {
    return are_histories_compatible(cluster.get_log(node_id).get_history_id(), history_id);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_served), "is_served");
}

/// A known issue: no entry can be compared, and the leader's log continues the snapshot.
TEST(Upgrade, ForeignDirectoryThatEndsWithASnapshotIsRefused) {
  LogCluster cluster;
  publish_partition(cluster);
  cluster.restart_node(kNodeA, make_unidentified_image(1, {}, std::vector<Bytes>(9, "own")));
  cluster.restart_node(kNodeB, make_unidentified_image(1, {}, std::vector<Bytes>(9, "own")));
  cluster.restart_node(kNodeC, make_unidentified_snapshot_image({5}));
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
  const bool is_accepted = cluster.get_status(kNodeC)->is_healthy;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_accepted), "is_accepted");
}

bool has_quarantine(LogCluster& cluster, NodeId node_id) {
  return std::ranges::any_of(cluster.copy_disk(node_id), [](const auto& file) {
    return file.first.find("quarantine") != std::string::npos;
  });
}

DiskImage make_forced_image(const raft::NodeSet& voter_ids = {kNodeA, kNodeB, kNodeC}) {
  return make_unidentified_image(1, {}, {"other", "other"},
                                 (uint64_t{1} << raft::kGenerationShift) + 1, voter_ids);
}

TEST(Upgrade, DirectoryOfALaterGenerationQuarantinesNoMajorityUnlessForced) {
  for (const bool is_foreign : {true, false}) {
    SCOPED_TRACE(is_foreign);
    LogCluster cluster;
    publish_partition(cluster);
    cluster.restart_node(kNodeA, make_unidentified_snapshot_image({50}));
    cluster.restart_node(kNodeB, make_unidentified_snapshot_image({50}));
    cluster.restart_node(kNodeC, make_forced_image());
    cluster.run_for(5s);
    cluster.restart_node(kNodeC);
    cluster.run_for(5s);
    ASSERT_FALSE(has_quarantine(cluster, kNodeA));
    EXPECT_THAT(cluster.get_status(kNodeA)->problem, testing::HasSubstr("only node 3 has"));
    if (is_foreign) {
      cluster.restart_node(kNodeC, DiskImage{});
    } else {
      ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, /*is_dry_run=*/false));
    }
    ASSERT_TRUE(cluster.commit_entries(1) && cluster.wait_until_settled())
        << cluster.describe_members();
    EXPECT_EQ(has_quarantine(cluster, kNodeA), !is_foreign);
  }
}

/// Returns true if nodes A and B keep their logs while node C starts on `foreign_image`, and
/// continue them once that node is emptied.
bool survives_foreign_directory(const DiskImage& foreign_image) {
  LogCluster cluster({.node_count = 5});
  cluster.create_partition({});
  cluster.set_desired_voters({kNodeA, kNodeB, kNodeC});
  cluster.restart_node(kNodeA, make_unidentified_snapshot_image({50}));
  cluster.restart_node(kNodeB, make_unidentified_snapshot_image({50}));
  cluster.restart_node(kNodeC, foreign_image);
  cluster.run_for(10s);
  cluster.restart_node(kNodeC, DiskImage{});
  return cluster.commit_entries(1) && cluster.wait_until_settled() &&
         cluster.get_status(kNodeA)->last_index > LogIndex{50};
}

TEST(Upgrade, ForeignLogWithTwoOtherMembersRemovesNoMember) {
  const raft::NodeSet voter_ids{kNodeC, kNodeD, kNodeE};
  EXPECT_TRUE(survives_foreign_directory(make_forced_image(voter_ids)));
  EXPECT_TRUE(
      survives_foreign_directory(make_unidentified_image(1, {}, {"other", "other"}, 3, voter_ids)));
}

/// A known issue: to that log, node B only lags and node D is empty.
TEST(Upgrade, ForeignLogWithOneOtherMemberIsNotContinued) {
  const bool survives = survives_foreign_directory(make_forced_image({kNodeB, kNodeC, kNodeD}));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(survives), "survives");
}

TEST(Upgrade, MemberThatMissedItsRemovalLeaves) {
  LogCluster cluster({.node_count = 4});
  cluster.create_partition({});
  cluster.set_desired_voters({kNodeB, kNodeC, kNodeD});
  cluster.restart_node(kNodeA, make_unidentified_snapshot_image({5}));
  for (const NodeId node_id : {kNodeB, kNodeC, kNodeD}) {
    cluster.restart_node(node_id, make_unidentified_image(9, {}, {}, 3, {kNodeB, kNodeC, kNodeD}));
  }
  ASSERT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  EXPECT_FALSE(cluster.get_status(kNodeA));
}

TEST(Upgrade, MemberThatMissedAForcedRecoveryFollowsTheMajority) {
  LogCluster cluster;
  publish_partition(cluster);
  cluster.restart_node(kNodeA, make_unidentified_snapshot_image({50}));
  cluster.restart_node(kNodeB, make_forced_image());
  cluster.restart_node(kNodeC, make_forced_image());
  ASSERT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  EXPECT_TRUE(has_quarantine(cluster, kNodeA));
  EXPECT_EQ(cluster.get_violations(), "");
}

}  // namespace
}  // namespace tickarena

#include <gmock/gmock.h>

#include "old_directories.hpp"

namespace tickarena {
namespace {

/// Publishes kPartition as established, so that no node creates it.
void publish_partition(LogCluster& cluster, const NodeList& desired_ids = {}) {
  cluster.create_partition({});
  cluster.set_desired_voters(desired_ids.empty() ? cluster.get_node_ids() : desired_ids);
}

Images migrate_images(Images images, const raft::NodeSet& missing_node_ids = {}) {
  OldDirectories directories(images);
  const Result<MigrationPlan> plan = directories.migrate_disks(missing_node_ids);
  EXPECT_TRUE(plan) << plan.error().message;
  for (auto& [node_id, image] : images) {
    image = directories.disks[node_id].copy_image();
  }
  return images;
}

Images migrate_three_equal_logs() {
  return migrate_images(
      {{kNodeA, make_old_image({})}, {kNodeB, make_old_image({})}, {kNodeC, make_old_image({})}});
}

void restart_nodes(LogCluster& cluster, const Images& images) {
  for (const auto& [node_id, image] : images) {
    cluster.restart_node(node_id, image);
  }
}

TEST(MigratedLog, UnstampedDirectoryIsRefusedAndLeftUntouched) {
  LogCluster cluster;
  const DiskImage image = make_old_image({.payload_count = 2});
  cluster.kill_node(kNodeA);
  cluster.get_machine(kNodeA).get_disk().restore_image(image);
  EXPECT_THAT(cluster.start_node(kNodeA).error().message,
              testing::HasSubstr("`tickarena migrate`"));
  EXPECT_EQ(cluster.copy_disk(kNodeA), image);
}

TEST(MigratedLog, UnfinishedCreationContinuesButWipedMembersStartNothing) {
  for (const bool is_wiped : {false, true}) {
    LogCluster cluster;
    publish_partition(cluster);
    const DiskImage image = is_wiped ? DiskImage{} : make_old_image({.configuration_count = 0});
    Images images =
        migrate_images({{kNodeA, image}, {kNodeB, image}, {kNodeD, make_controller_image(kNodeD)}},
                       is_wiped ? raft::NodeSet{kNodeA, kNodeB, kNodeC} : raft::NodeSet{kNodeC});
    images.erase(kNodeD);
    restart_nodes(cluster, images);
    for (const NodeId node_id : cluster.get_node_ids()) {
      cluster.get_log(node_id).create_empty_member(kPartition);
    }
    EXPECT_EQ(cluster.wait_until_settled(5s), !is_wiped) << cluster.describe_members();
  }
}

TEST(MigratedLog, MemberThatWasDeclaredLostReturnsOnADirectoryWithoutDiskIds) {
  LogCluster cluster;
  publish_partition(cluster);
  raft::CrashVector crash_vector;
  for (const NodeId node_id : {kNodeA, kNodeB}) {
    crash_vector.record_empty_disk(node_id, 100 + node_id.value);
    crash_vector.raise_incarnation(node_id, {.number = 1});
  }
  crash_vector.raise_incarnation(kNodeC, {.loss_count = 1});
  const DiskImage image = make_old_image({.configuration_count = 2, .crash_vector = crash_vector});
  restart_nodes(cluster,
                migrate_images({{kNodeA, image}, {kNodeB, image}, {kNodeC, make_old_image({})}}));
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

TEST(MigratedLog, OneLaggingAndOneEmptyOrDamagedDirectoryRecoverFromTheThird) {
  for (const bool is_empty : {true, false}) {
    LogCluster cluster;
    publish_partition(cluster);
    Images images{{kNodeA, make_old_image({.payload_count = 9})},
                  {kNodeB, make_old_image({.payload_count = 1})}};
    if (!is_empty) {
      images[kNodeC] = make_old_image({});
      images[kNodeC]["log/wal-00000001"] += Bytes(kWalBlockSize, 'x');
    }
    restart_nodes(cluster,
                  migrate_images(images, is_empty ? raft::NodeSet{kNodeC} : raft::NodeSet{}));
    EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
    EXPECT_GT(cluster.get_status(kNodeC).value().commit_index, LogIndex{10});
  }
}

TEST(MigratedLog, LogWaitsForTheDisksOfAnEmptyMajority) {
  for (const bool knows_commit : {false, true}) {
    LogCluster cluster;
    publish_partition(cluster);
    const DiskImage image = make_old_image({.knows_commit = knows_commit});
    const Images images =
        migrate_images({{kNodeA, make_old_image({})}, {kNodeB, image}, {kNodeC, image}});
    cluster.restart_node(kNodeC, images.at(kNodeC));
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.find_leaders().empty());
    restart_nodes(cluster, {{kNodeA, images.at(kNodeA)}, {kNodeB, images.at(kNodeB)}});
    EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  }
}

TEST(MigratedLog, OnlyMemberThatKnowsOfACommitMayStartLast) {
  LogCluster cluster;
  publish_partition(cluster);
  cluster.kill_node(kNodeA);
  const DiskImage image = make_old_image({.knows_commit = false});
  const Images images =
      migrate_images({{kNodeA, make_old_image({})}, {kNodeB, image}, {kNodeC, image}});
  restart_nodes(cluster, {{kNodeB, images.at(kNodeB)}, {kNodeC, images.at(kNodeC)}});
  cluster.run_for(5s);
  cluster.restart_node(kNodeA, images.at(kNodeA));
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

TEST(MigratedLog, FirstEntryThatReachedNoOtherMemberIsContinued) {
  LogCluster cluster;
  publish_partition(cluster);
  restart_nodes(cluster, migrate_images({{kNodeA, make_old_image({.knows_commit = false})},
                                         {kNodeB, make_old_image({.configuration_count = 0})}},
                                        {kNodeC}));
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

TEST(MigratedLog, AbsentHostsBeyondTheReplicationFactorBecomeNoVoters) {
  LogCluster cluster({.node_count = 5});
  publish_partition(cluster);
  cluster.kill_node(kNodeD);
  cluster.kill_node(kNodeE);
  restart_nodes(cluster, migrate_three_equal_logs());
  ASSERT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
  cluster.run_for(1s);
  cluster.kill_node(kNodeC);
  EXPECT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
}

TEST(MigratedLog, ThreeVotersGrowToFiveBeforeTheyServe) {
  for (const size_t replication_factor : {3, 5}) {
    SCOPED_TRACE(replication_factor);
    LogClusterOptions options{.node_count = 5};
    options.log.replication_factor = replication_factor;
    LogCluster cluster(options);
    publish_partition(cluster);
    // An ordinary membership change would wait for the backfill.
    cluster.get_behavior(kNodeE).is_backfilled = false;
    restart_nodes(cluster, migrate_three_equal_logs());
    ASSERT_TRUE(cluster.commit_entries(1)) << cluster.describe_members();
    restart_nodes(cluster, {{kNodeA, {}}, {kNodeB, {}}});
    cluster.get_behavior(kNodeE).is_backfilled = true;
    EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
    EXPECT_EQ(cluster.get_violations(), "");
  }
}

TEST(MigratedLog, OwnDirectoriesFromBeforeTheMigrationRecoverFromACurrentOne) {
  LogCluster cluster;
  publish_partition(cluster);
  restart_nodes(cluster, migrate_three_equal_logs());
  ASSERT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  const ClusterHistoryId history_id = cluster.get_log(kNodeC).get_history_id();
  restart_nodes(cluster, migrate_images({{kNodeA, make_old_image({})},
                                         {kNodeB, make_old_image({})},
                                         {kNodeC, cluster.copy_disk(kNodeC)}}));
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  EXPECT_EQ(cluster.get_log(kNodeA).get_history_id(), history_id);
  EXPECT_EQ(cluster.get_violations(), "");
}

TEST(MigratedLog, MemberThatMissedItsRemovalLeaves) {
  LogCluster cluster({.node_count = 4});
  publish_partition(cluster, {kNodeB, kNodeC, kNodeD});
  DiskImage image = make_old_image({.configuration_count = 5});
  Images images{{kNodeA, image}};
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_partition_id(kPartition.value);
  record.set_term(3);
  raft::encode(raft::Position{{1}, {5}}, *record.mutable_previous());
  raft::encode(raft::Position{{3}, {6}}, *record.mutable_committed());
  record.add_entries()->set_term(3);
  raft::encode({.voter_ids = {kNodeB, kNodeC, kNodeD}},
               *record.mutable_entries(0)->mutable_configuration());
  image["log/wal-00000001"] += encode_wal_blocks(2, batch.SerializeAsString());
  images.insert({{kNodeB, image}, {kNodeC, image}, {kNodeD, image}});
  restart_nodes(cluster, migrate_images(images));
  ASSERT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  EXPECT_FALSE(cluster.get_status(kNodeA));
}

TEST(MigratedLog, MemberThatMissedAForcedRecoveryFollowsTheMajority) {
  LogCluster cluster;
  publish_partition(cluster);
  const DiskImage forced_image =
      make_old_image({.payload_count = 2, .origin = 2, .term = kForcedTerm});
  restart_nodes(cluster, migrate_images({{kNodeA, make_old_image({.payload_count = 50})},
                                         {kNodeB, forced_image},
                                         {kNodeC, forced_image}}));
  ASSERT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
  EXPECT_TRUE(cluster.copy_disk(kNodeA).contains("quarantine/lost-1-0/log/wal-00000001"));
  EXPECT_EQ(cluster.get_violations(), "");
}

}  // namespace
}  // namespace tickarena

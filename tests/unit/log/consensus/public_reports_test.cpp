// One test per kind of failure that users have reported against other replicated logs.

#include "checked_cluster.hpp"

namespace tickarena {
namespace {

using testing::IsEmpty;

/// Flips bits in the files of `node_id` whose path contains `path_part`, and restarts it.
void corrupt_files(CheckedCluster& cluster, NodeId node_id, std::string_view path_part) {
  cluster.kill_node(node_id);
  for (int count = 0; count < 9; ++count) {
    ASSERT_TRUE(cluster.get_machine(node_id).get_disk().flip_random_bit(
        cluster.get_simulation().get_random(), path_part));
  }
  ASSERT_TRUE(cluster.start_node(node_id));
}

// https://github.com/nats-io/nats-server/issues/7567
TEST(PublicReports, PausesAroundAPowerLossCauseNoSplitBrain) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  const auto set_paused = [&](NodeId first_id, NodeId second_id, bool is_paused) {
    cluster.get_machine(first_id).set_paused(is_paused);
    cluster.get_machine(second_id).set_paused(is_paused);
  };
  set_paused(kNodeD, kNodeE, true);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.commit_entries(20));
  set_paused(kNodeA, kNodeB, true);
  cluster.restart_node(kNodeC);
  set_paused(kNodeD, kNodeE, false);
  EXPECT_FALSE(cluster.commit_entries(1));
  set_paused(kNodeA, kNodeB, false);
  EXPECT_TRUE(cluster.converge());
}

// https://github.com/nats-io/nats-server/issues/7549
TEST(PublicReports, BitFlipsInAMinoritysLogsLoseNoRecord) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  ASSERT_TRUE(cluster.commit_entries(40));
  corrupt_files(cluster, kNodeA, "wal-");
  corrupt_files(cluster, kNodeB, "wal-");
  EXPECT_LT(cluster.get_status(kNodeA)->last_index, cluster.get_checker().get_last_index());
  EXPECT_TRUE(cluster.converge());
}

// https://github.com/nats-io/nats-server/issues/7556
TEST(PublicReports, CorruptSnapshotsOnAMinorityDeleteNothing) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  ASSERT_TRUE(cluster.commit_entries(500));
  corrupt_files(cluster, kNodeA, "partition-");
  corrupt_files(cluster, kNodeB, "partition-");
  EXPECT_EQ(cluster.get_status(kNodeA)->snapshot_index, LogIndex{0});
  EXPECT_TRUE(cluster.converge());
}

// https://github.com/nats-io/nats-server/issues/7545
TEST(PublicReports, RemovalDuringIsolationAndKillsLosesNoWrite) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  cluster.isolate_node(kNodeE);
  ASSERT_TRUE(cluster.commit_entries(20));
  cluster.set_desired_voters({kNodeE, kNodeA, kNodeB, kNodeC});
  for (const NodeId node_id : {kNodeA, kNodeB, kNodeC}) {
    cluster.kill_node(node_id);
  }
  cluster.reconnect_node(kNodeE);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
  for (const NodeId node_id : {kNodeA, kNodeB, kNodeC}) {
    ASSERT_TRUE(cluster.start_node(node_id));
  }
  EXPECT_TRUE(cluster.converge());
}

// https://github.com/tigerbeetle/tigerbeetle/issues/2767
TEST(PublicReports, ReformattingOneOfTwoCopiesKeepsTheLast) {
  CheckedCluster cluster;
  cluster.isolate_node(kNodeC);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.set_desired_voters({kNodeC, kNodeB, kNodeA});
  cluster.restart_node(kNodeA, DiskImage{});
  cluster.reconnect_node(kNodeC);
  EXPECT_TRUE(cluster.converge());
}

// https://github.com/etcd-io/etcd/issues/13509
TEST(PublicReports, FollowerRestoredFromAnEarlierCopyCatchesUp) {
  CheckedCluster cluster;
  const DiskImage earlier_image = cluster.copy_disk(kNodeB);
  ASSERT_TRUE(cluster.commit_entries(20) && cluster.wait_until_settled());
  cluster.restart_node(kNodeB, earlier_image);
  EXPECT_TRUE(cluster.converge());
}

// https://github.com/etcd-io/etcd/issues/13766
TEST(PublicReports, KillAtAnyPointOfASnapshotSkipsNoEntry) {
  CheckedCluster cluster;
  cluster.get_behavior(kNodeB).save_delay = 2ms;
  for (Duration delay{}; delay < 12ms; delay += 250us) {
    cluster.get_log(kNodeB).request_snapshot(kPartition);
    for (int count = 0; count < 5; ++count) {
      ASSERT_TRUE(cluster.propose(kNodeA));
      cluster.run_for(delay / 5);
    }
    cluster.kill_node(kNodeB);
    ASSERT_TRUE(cluster.start_node(kNodeB));
    ASSERT_TRUE(cluster.converge());
  }
}

// https://github.com/redpanda-data/redpanda/issues/3039
// Sessions remove duplicates. They rely on a new leader knowing the fate of every earlier proposal.
TEST(PublicReports, ProposalOfAnIsolatedLeaderIsDecidedBeforeItsSuccessorServes) {
  CheckedCluster cluster;
  cluster.set_blocked(kNodeB, kNodeA, true);
  cluster.set_blocked(kNodeC, kNodeA, true);
  const LogIndex replicated_index = *cluster.propose(kNodeA);
  cluster.run_for(10ms);
  cluster.isolate_node(kNodeA);
  ASSERT_TRUE(cluster.propose(kNodeA));
  cluster.measure_failover(kNodeA);
  EXPECT_EQ(cluster.get_checker().get_last_index(), replicated_index);
  cluster.get_network().heal();
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(cluster.get_checker().get_last_index(), replicated_index);
}

// https://github.com/hashicorp/raft/issues/503
TEST(PublicReports, LeaderWithAHungDiskIsReplaced) {
  CheckedCluster cluster;
  cluster.get_machine(kNodeA).set_disk_hung(true);
  ASSERT_TRUE(cluster.propose(kNodeA));
  EXPECT_LT(cluster.measure_failover(kNodeA), LogOptions().disk_timeout + 100ms);
  EXPECT_FALSE(cluster.get_log(kNodeA).is_healthy());
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.get_machine(kNodeA).set_disk_hung(false);
  EXPECT_TRUE(cluster.converge());
}

}  // namespace
}  // namespace tickarena

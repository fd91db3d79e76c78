#include "checked_cluster.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;

TEST(Replication, CommitsWithOneFollowerDownAndCatchesItUpBySnapshot) {
  CheckedCluster cluster;
  cluster.isolate_node(kNodeC);
  const LogIndex lagging_index = cluster.get_status(kNodeC)->last_index;
  ASSERT_TRUE(cluster.commit_entries(500));
  cluster.reconnect_node(kNodeC);
  ASSERT_TRUE(cluster.converge());
  EXPECT_GT(cluster.get_status(kNodeC)->snapshot_index, lagging_index);
  EXPECT_EQ(cluster.get_checker().get_leader_count(), 1);
}

TEST(Replication, NothingCommitsBeforeAMajorityHasSynced) {
  CheckedCluster cluster;
  cluster.get_machine(kNodeB).set_disk_hung(true);
  cluster.get_machine(kNodeC).set_disk_hung(true);
  const LogIndex index = *cluster.propose(kNodeA);
  cluster.run_for(500ms);
  EXPECT_LT(cluster.get_checker().get_last_index(), index);
  cluster.get_machine(kNodeC).set_disk_hung(false);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_checker().get_last_index(), index);
}

TEST(Replication, LeaderSendsWhileItSyncs) {
  CheckedCluster cluster;
  cluster.get_machine(kNodeA).set_disk_hung(true);
  const LogIndex index = *cluster.propose(kNodeA);
  cluster.run_for(20ms);
  EXPECT_EQ(cluster.get_checker().get_last_index(), index);
}

class GroupedEntries : public testing::Test {
 protected:
  /// Proposes an entry that a follower defers, and waits for one tick period.
  LogIndex propose_large_entry() {
    const LogIndex index =
        cluster_.propose(kNodeA, kPartition, LogOptions().grouped_entry_bytes_min).value();
    cluster_.run_for(kTickPeriod);
    return index;
  }

  uint64_t count_unapplied_entries(NodeId node_id) {
    const PartitionStatus status = cluster_.get_status(node_id).value();
    return status.commit_index.value - status.applied_index.value;
  }

  CheckedCluster cluster_;
};

TEST_F(GroupedEntries, FollowerAppliesFourTogetherAndTheLastOnesAfterATimeout) {
  uint64_t unapplied_count_max = 0;
  for (int index = 0; index < 10; ++index) {
    const LogIndex proposed_index = propose_large_entry();
    EXPECT_EQ(cluster_.get_status(kNodeA)->applied_index, proposed_index);
    unapplied_count_max = std::max(unapplied_count_max, count_unapplied_entries(kNodeB));
  }
  EXPECT_EQ(unapplied_count_max, 3);
  cluster_.run_for(100ms);
  EXPECT_EQ(cluster_.get_status(kNodeB)->applied_index, cluster_.get_status(kNodeA)->last_index);
}

TEST_F(GroupedEntries, NewLeaderDoesNotWaitForItsGroup) {
  propose_large_entry();
  propose_large_entry();
  ASSERT_EQ(count_unapplied_entries(kNodeB), 1);
  cluster_.kill_node(kNodeA);
  cluster_.run_for(30ms);
  const NodeList leader_ids = cluster_.find_leaders();
  ASSERT_EQ(leader_ids.size(), 1);
  EXPECT_EQ(count_unapplied_entries(leader_ids[0]), 0);
}

TEST(Replication, FollowerRefusesProposalsAndReads) {
  CheckedCluster cluster;
  EXPECT_EQ(cluster.propose(kNodeB).error().code, ErrorCode::kNoQuorum);
  const auto outcome = cluster.start_read(kNodeB);
  EXPECT_EQ(*outcome, std::nullopt);
  cluster.run_for(10ms);
  EXPECT_EQ(*outcome, false);
}

TEST(Replication, ProposalsAreRefusedAboveTheUncommittedLimit) {
  LogClusterOptions options;
  options.log.uncommitted_bytes_max = 10'000;
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, options);
  ASSERT_TRUE(cluster.propose(kNodeA, kPartition, 11'000));
  EXPECT_EQ(cluster.propose(kNodeA).error().code, ErrorCode::kOverloaded);
  EXPECT_TRUE(cluster.converge());
}

TEST(Replication, ReadSucceedsOnlyWithAMajority) {
  CheckedCluster cluster;
  const auto connected_outcome = cluster.start_read(kNodeA);
  cluster.run_for(10ms);
  EXPECT_EQ(*connected_outcome, true);
  cluster.isolate_node(kNodeA);
  const auto isolated_outcome = cluster.start_read(kNodeA);
  cluster.run_for(1s);
  EXPECT_EQ(*isolated_outcome, false);
}

TEST(Replication, SingleVoterCommitsAndRestarts) {
  CheckedCluster cluster({kNodeA}, {.node_count = 1});
  cluster.restart_node(kNodeA);
  EXPECT_TRUE(cluster.converge());
}

TEST(Replication, IdlePartitionsAddLittleTraffic) {
  CheckedCluster cluster;
  const auto count_writes = [&] {
    const uint64_t write_count = cluster.get_network().get_write_count();
    cluster.run_for(10s);
    return cluster.get_network().get_write_count() - write_count;
  };
  const uint64_t one_partition_count = count_writes();
  for (PartitionId partition_id{2}; partition_id.value <= 100; partition_id = partition_id.next()) {
    cluster.create_partition({kNodeA, kNodeB, kNodeC}, partition_id);
  }
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_LT(count_writes(), 2 * one_partition_count);
}

TEST(Election, KilledLeaderIsReplacedWithoutATimeout) {
  CheckedCluster cluster;
  cluster.kill_node(kNodeA);
  EXPECT_LT(cluster.measure_failover(kNodeA), 30ms);
}

TEST(Election, FrozenLeaderIsReplacedAfterOneTimeout) {
  CheckedCluster cluster;
  cluster.get_machine(kNodeA).set_paused(true);
  EXPECT_LT(cluster.measure_failover(kNodeA), LogOptions().failure_timeout + 30ms);
  cluster.get_machine(kNodeA).set_paused(false);
  EXPECT_TRUE(cluster.converge());
}

TEST(Election, LeaderThatCannotReceiveResigns) {
  CheckedCluster cluster;
  cluster.set_blocked(kNodeB, kNodeA, true);
  cluster.set_blocked(kNodeC, kNodeA, true);
  EXPECT_LT(cluster.measure_failover(kNodeA), 2 * LogOptions().failure_timeout + 30ms);
}

TEST(Election, MemberThatLosesOnlyTheLeaderCausesNoElection) {
  CheckedCluster cluster;
  cluster.cut_link(kNodeA, kNodeC);
  cluster.run_for(10s);
  cluster.get_network().heal();
  ASSERT_TRUE(cluster.converge());
  EXPECT_EQ(cluster.get_checker().get_leader_count(), 1);
}

TEST(Election, StalledNodesDoNotBlameTheirPeers) {
  CheckedCluster cluster;
  for (const bool is_paused : {true, false}) {
    for (const NodeId node_id : cluster.get_node_ids()) {
      cluster.get_machine(node_id).set_paused(is_paused);
      cluster.run_for(30ms);
    }
    cluster.run_for(1s);
  }
  ASSERT_TRUE(cluster.converge());
  EXPECT_EQ(cluster.get_checker().get_leader_count(), 1);
}

TEST(Election, NoneInTenMinutesOfLoad) {
  CheckedCluster cluster;
  for (int tick = 0; tick < 600 * kTicksPerSecond; ++tick) {
    ASSERT_TRUE(cluster.propose(kNodeA));
    cluster.run_for(kTickPeriod);
  }
  EXPECT_EQ(cluster.get_checker().get_leader_count(), 1);
}

TEST(Election, SucceedsOnSlowDisksAndLinks) {
  CheckedCluster cluster(
      {kNodeA, kNodeB, kNodeC},
      {.simulation = {.network_latency = {40ms, 80ms}, .disk_task_latency = {50ms, 300ms}}});
  cluster.kill_node(kNodeA);
  EXPECT_TRUE(cluster.commit_entries(3));
}

TEST(Transfer, LosesAndRefusesNoProposal) {
  CheckedCluster cluster;
  cluster.set_desired_voters({kNodeC, kNodeA, kNodeB});
  for (int tick = 0; tick < 2 * kTicksPerSecond; ++tick) {
    const NodeList leader_ids = cluster.find_leaders();
    if (leader_ids.empty()) {
      cluster.run_for(kTickPeriod);
      continue;
    }
    const Result<LogIndex> index = cluster.propose(leader_ids.front());
    cluster.run_for(kTickPeriod);
    ASSERT_EQ(index, cluster.get_checker().get_last_index());
  }
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeC});
}

void stall_node(CheckedCluster& cluster, NodeId node_id, Duration duration) {
  cluster.get_machine(node_id).set_paused(true);
  cluster.run_for(duration);
  cluster.get_machine(node_id).set_paused(false);
}

TEST(Transfer, DoesNotReturnToAMemberThatKeepsStalling) {
  CheckedCluster cluster;
  stall_node(cluster, kNodeA, 300ms);
  for (int count = 0; count < 6; ++count) {
    cluster.run_for(10s);
    EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeB});
    stall_node(cluster, kNodeA, 100ms);
  }
  cluster.run_for(21s);
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeA});
  EXPECT_EQ(cluster.get_checker().get_leader_count(), 3);
}

TEST(Transfer, ReturnsToAStallingMemberIfTheLeaderStallsToo) {
  CheckedCluster cluster;
  stall_node(cluster, kNodeA, 300ms);
  cluster.run_for(2s);
  ASSERT_EQ(cluster.find_leaders(), NodeList{kNodeB});
  stall_node(cluster, kNodeB, 100ms);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeA});
}

TEST(Transfer, WaitsUntilTheSuccessorIsBackfilled) {
  CheckedCluster cluster;
  cluster.get_behavior(kNodeC).is_backfilled = false;
  cluster.run_for(1s);
  cluster.set_desired_voters({kNodeC, kNodeA, kNodeB});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeA});
  EXPECT_FALSE(cluster.get_log(kNodeC).is_healthy());
  cluster.get_behavior(kNodeC).is_backfilled = true;
  EXPECT_TRUE(cluster.converge());
}

TEST(Membership, ReplacesEveryMember) {
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 6});
  cluster.set_desired_voters({NodeId{6}, kNodeD, kNodeE});
  ASSERT_TRUE(cluster.converge());
  cluster.set_desired_voters({kNodeB, kNodeA, kNodeC});
  EXPECT_TRUE(cluster.converge());
}

TEST(Membership, OldMemberStaysUntilTheNewOneIsBackfilled) {
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 4});
  cluster.get_behavior(kNodeD).is_backfilled = false;
  cluster.set_desired_voters({kNodeA, kNodeB, kNodeD});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status(kNodeA)->voter_ids, (NodeList{kNodeA, kNodeB, kNodeC}));
  EXPECT_EQ(cluster.get_status(kNodeA)->learner_ids, NodeList{kNodeD});
  cluster.get_behavior(kNodeD).is_backfilled = true;
  EXPECT_TRUE(cluster.converge());
}

TEST(Membership, MemberThatMissedItsRemovalLeavesWhenItReturns) {
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 4});
  cluster.isolate_node(kNodeC);
  cluster.set_desired_voters({kNodeA, kNodeB, kNodeD});
  cluster.run_for(5s);
  cluster.reconnect_node(kNodeC);
  ASSERT_TRUE(cluster.converge());
  cluster.restart_node(kNodeC);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status(kNodeC), std::nullopt);
  EXPECT_EQ(cluster.get_checker().get_leader_count(), 1);
}

TEST(Membership, TwoOfFiveDoNotCommitAfterTheOthersExitInTurn) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  for (const NodeId node_id : {kNodeE, kNodeD, kNodeC}) {
    ASSERT_TRUE(cluster.commit_entries(5));
    cluster.kill_node(node_id);
    cluster.run_for(5s);
  }
  EXPECT_FALSE(cluster.commit_entries(1));
  EXPECT_EQ(cluster.get_status(kNodeA)->voter_ids, make_five_voters());

  cluster.restart_node(kNodeA, DiskImage{});
  cluster.restart_node(kNodeB, DiskImage{});
  for (const NodeId node_id : {kNodeC, kNodeD, kNodeE}) {
    ASSERT_TRUE(cluster.start_node(node_id));
  }
  EXPECT_TRUE(cluster.converge());
}

TEST(Membership, TwoOfFiveDoNotCommitWhileTheThirdIsCutOff) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  for (const NodeId node_id : {kNodeE, kNodeD}) {
    cluster.kill_node(node_id);
    cluster.run_for(5s);
  }
  cluster.isolate_node(kNodeC);
  EXPECT_FALSE(cluster.commit_entries(1, kPartition, 1s));

  cluster.restart_node(kNodeA, DiskImage{});
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.reconnect_node(kNodeC);
  ASSERT_TRUE(cluster.start_node(kNodeD) && cluster.start_node(kNodeE));
  EXPECT_TRUE(cluster.converge());
}

TEST(Membership, ForcedRecoveryOfFiveServesOnlyWithThreeMembers) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  for (const NodeId node_id : {kNodeC, kNodeD, kNodeE}) {
    cluster.get_machine(node_id).cut_power();
  }
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  EXPECT_FALSE(cluster.commit_entries(1));
  EXPECT_THAT(cluster.get_status(kNodeA)->problem, HasSubstr("a third of five"));
  cluster.restart_node(kNodeC, DiskImage{});
  EXPECT_TRUE(cluster.commit_entries(1));
  EXPECT_EQ(cluster.get_status(kNodeA)->voter_ids, make_five_voters());
}

/// Returns the largest size that the disk of node A reaches while `kPartition` takes 3,000 writes.
uint64_t measure_disk_bytes(CheckedCluster& cluster) {
  uint64_t bytes_max = 0;
  for (int tick = 0; tick < 3000; ++tick) {
    EXPECT_TRUE(cluster.propose(kNodeA));
    cluster.run_for(kTickPeriod);
    bytes_max = std::max(bytes_max, cluster.get_machine(kNodeA).get_disk().get_total_bytes());
  }
  return bytes_max;
}

TEST(Storage, SpaceIsBoundedWithIdleLaggingAndStuckPartitions) {
  constexpr PartitionId kIdlePartition{2};
  constexpr PartitionId kStuckPartition{3};
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 4});
  cluster.create_partition({kNodeA, kNodeB, kNodeC}, kIdlePartition);
  cluster.create_partition({kNodeA, kNodeC, kNodeD}, kStuckPartition);
  ASSERT_TRUE(cluster.commit_entries(3, kIdlePartition) && cluster.converge());
  cluster.isolate_node(kNodeC);
  cluster.isolate_node(kNodeD);
  ASSERT_TRUE(cluster.propose(kNodeA, kStuckPartition));

  EXPECT_LT(measure_disk_bytes(cluster), 2 * make_small_log_options().wal_bytes_target);
  cluster.get_network().heal();
  for (const NodeId node_id : cluster.get_node_ids()) {
    cluster.restart_node(node_id);
  }
  EXPECT_TRUE(cluster.converge());
}

TEST(Storage, FullDiskCostsLeadershipAndLosesNothing) {
  LogClusterOptions options;
  options.log.wal_bytes_target = options.log.snapshot_interval_bytes = 1 << 30;
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, options);
  cluster.get_machine(kNodeA).get_disk().set_full(true);
  ASSERT_TRUE(cluster.commit_entries(1000));
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeB});
  EXPECT_THAT(cluster.get_status(kNodeA)->problem, HasSubstr("WAL"));
  cluster.get_machine(kNodeA).get_disk().set_full(false);
  EXPECT_TRUE(cluster.converge());
}

TEST(Storage, FailedSyncIsNotAcknowledgedUntilTheDataIsWrittenAgain) {
  CheckedCluster cluster;
  // Once the spare segment is prepared, the next sync is that of the entry.
  cluster.run_for(1s);
  cluster.isolate_node(kNodeC);
  cluster.get_machine(kNodeB).get_disk().fail_syncs(1);
  const LogIndex index = *cluster.propose(kNodeA);
  cluster.run_for(100ms);
  EXPECT_LT(cluster.get_checker().get_last_index(), index);
  ASSERT_TRUE(cluster.commit_entries(1));

  cluster.restart_node(kNodeA, DiskImage{});
  cluster.restart_node(kNodeB);
  cluster.reconnect_node(kNodeC);
  EXPECT_TRUE(cluster.converge());
}

TEST(Storage, UnloadableSnapshotTakesOnlyThatMemberOutOfService) {
  CheckedCluster cluster;
  ASSERT_TRUE(cluster.commit_entries(200));
  cluster.get_behavior(kNodeC).fails_loads = true;
  cluster.restart_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(200));
  EXPECT_EQ(cluster.get_status(kNodeC)->role, MemberRole::kFailed);
  EXPECT_THAT(cluster.get_status(kNodeC)->problem, HasSubstr("injected failure"));
  cluster.get_behavior(kNodeC).fails_loads = false;
  cluster.restart_node(kNodeC);
  EXPECT_TRUE(cluster.converge());
}

TEST(Replication, FollowerCatchesUpWhileSnapshotsOutpaceTheirTransfer) {
  CheckedCluster cluster;
  cluster.isolate_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(1000));
  cluster.get_network().set_delay(LogCluster::get_host(kNodeA), LogCluster::get_host(kNodeC), 30ms);
  cluster.reconnect_node(kNodeC);
  uint64_t lag_max = 0;
  for (int count = 0; count < 1000; ++count) {
    const Result<LogIndex> index = cluster.propose(kNodeA, kPartition, 300);
    ASSERT_TRUE(index);
    if (count >= 500) {
      lag_max = std::max(lag_max, index->value - cluster.get_status(kNodeC)->commit_index.value);
    }
    cluster.get_log(kNodeA).request_snapshot(kPartition);
    cluster.run_for(10ms);
  }
  EXPECT_LE(lag_max, 10U);
  EXPECT_TRUE(cluster.converge());
}

TEST(Election, PreferredMemberWithASlowDiskGetsNoHandoverUntilItIsFast) {
  CheckedCluster cluster;
  cluster.kill_node(kNodeA);
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_machine(kNodeA).set_log_write_delay(600ms);
  ASSERT_TRUE(cluster.start_node(kNodeA));
  const Term term = cluster.get_status(kNodeB)->term;
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_status(kNodeB)->term, term);
  cluster.get_machine(kNodeA).set_log_write_delay(0ms);
  EXPECT_TRUE(cluster.converge());
}

}  // namespace
}  // namespace tickarena

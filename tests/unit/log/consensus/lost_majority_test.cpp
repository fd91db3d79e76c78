#include "checked_cluster.hpp"
#include "log/consensus/configuration.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Restarts the process of `node_id` on `image`, which keeps its restart markers.
void restart_process(LogCluster& cluster, NodeId node_id, const DiskImage& image) {
  cluster.kill_node(node_id);
  cluster.get_machine(node_id).get_disk().restore_image(image);
  ASSERT_TRUE(cluster.start_node(node_id));
}

void cut_links(LogCluster& cluster, const NodeList& first_ids, const NodeList& second_ids) {
  for (const NodeId first_id : first_ids) {
    for (const NodeId second_id : second_ids) {
      cluster.cut_link(first_id, second_id);
    }
  }
}

TEST(LostMajority, OldDisksThatMarkersRefutePauseUnlessTheThirdHasEverything) {
  for (const bool is_third_lagging : {false, true}) {
    CheckedCluster cluster;
    const DiskImage first_image = cluster.copy_disk(kNodeA);
    const DiskImage second_image = cluster.copy_disk(kNodeB);
    if (is_third_lagging) {
      cluster.kill_node(kNodeC);
    }
    ASSERT_TRUE(cluster.commit_entries(5));
    cluster.run_for(100ms);
    const DiskImage current_image = cluster.copy_disk(kNodeA);
    cluster.kill_node(kNodeB);
    cluster.kill_node(kNodeC);
    restart_process(cluster, kNodeA, first_image);
    restart_process(cluster, kNodeB, second_image);
    ASSERT_TRUE(cluster.start_node(kNodeC));
    for (int count = 0; is_third_lagging && count < 2; ++count) {
      cluster.run_for(5s);
      ASSERT_THAT(cluster.find_leaders(), IsEmpty());
      EXPECT_THAT(cluster.get_status(kNodeA)->problem, HasSubstr("[1, 2] have lost their logs"));
      // Neither a second copy of the image nor a reboot erases the evidence.
      restart_process(cluster, kNodeA, count == 0 ? first_image : current_image);
      cluster.restart_node(kNodeB);
    }
    EXPECT_TRUE(cluster.converge());
  }
}

TEST(LostMajority, IsDetectedAfterAnEarlierForcedRecovery) {
  const DiskImage empty_image{{"log/wal-00000001", Bytes(64 << 10, '\0')}};
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    CheckedCluster cluster({kNodeA, kNodeB, kNodeC},
                           {.simulation = {.seed = seed, .disk_task_latency = {100us, 15ms}}});
    // As for an established partition, only an invitation makes an empty node a member.
    cluster.create_partition({});
    cluster.set_desired_voters({kNodeA, kNodeB, kNodeC});
    for (const auto& [survivor_id, slow_id] : {std::pair(kNodeB, kNodeC), {kNodeC, kNodeB}}) {
      cluster.kill_node(survivor_id);
      const LogIndex kept_index = cluster.get_status(kNodeA)->last_index;
      ASSERT_TRUE(cluster.commit_entries(5));
      cluster.kill_node(slow_id);
      for (const NodeId node_id : {kNodeA, slow_id}) {
        seed % 2 == 0 ? cluster.restart_node(node_id, empty_image)
                      : restart_process(cluster, node_id, empty_image);
      }
      // `slow_id` answers without a member until it has written a tombstone.
      cluster.run_for(1s);
      cluster.get_machine(slow_id).get_disk().set_full(true);
      ASSERT_TRUE(cluster.start_node(survivor_id));
      cluster.run_for(3s);
      cluster.get_machine(slow_id).get_disk().set_full(false);
      cluster.run_for(5s);
      ASSERT_THAT(cluster.find_leaders(), IsEmpty())
          << "seed=" << seed << " survivor_id=" << survivor_id.value;
      cluster.get_checker().forget_after(kept_index);
      ASSERT_TRUE(cluster.get_log(survivor_id).force_recovery(kPartition, false));
      ASSERT_TRUE(cluster.converge());
    }
  }
}

TEST(LostMajority, SurvivorBelowItsLogFloorIsForcedBesideTwoWipedVoters) {
  CheckedCluster cluster;
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.run_for(100ms);
  const DiskImage old_image = cluster.copy_disk(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.restart_node(kNodeC, old_image);
  const auto is_below_floor = [&] {
    return cluster.get_status(kNodeC)->problem.starts_with("recovery waits for the log");
  };
  for (int count = 0; count < 100'000 && !is_below_floor(); ++count) {
    cluster.run_for(10us);
  }
  cluster.isolate_node(kNodeC);
  cluster.restart_node(kNodeA, DiskImage{});
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.run_for(1s);
  cluster.reconnect_node(kNodeC);
  cluster.run_for(5s);
  ASSERT_TRUE(is_below_floor()) << cluster.describe_members();

  cluster.get_checker().forget_after(cluster.get_status(kNodeC)->last_index);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  EXPECT_TRUE(cluster.converge());
}

TEST(LostMajority, ForcingOneOfTwoCutOffMembersOfFiveLosesNoEntry) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  cut_links(cluster, {kNodeA, kNodeB, kNodeC}, {kNodeD, kNodeE});
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_log(kNodeD).force_recovery(kPartition, false));
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.commit_entries(20));
  cluster.get_network().heal();
  EXPECT_TRUE(cluster.converge());
  EXPECT_EQ(raft::get_generation(cluster.get_status(kNodeD)->term), 0);
}

TEST(LostMajority, BetterOfTwoForcedSurvivorsWinsAlthoughItIsLinkedLater) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  cluster.kill_node(kNodeA);
  ASSERT_TRUE(cluster.commit_entries(8));
  cluster.run_for(100ms);
  for (const NodeId node_id : {kNodeC, kNodeD, kNodeE}) {
    cluster.kill_node(node_id);
  }
  cluster.isolate_node(kNodeB);
  ASSERT_TRUE(cluster.start_node(kNodeA));
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  ASSERT_TRUE(cluster.get_log(kNodeB).force_recovery(kPartition, false));
  for (const NodeId node_id : {kNodeC, kNodeD, kNodeE}) {
    cluster.restart_node(node_id, DiskImage{});
  }
  cluster.run_for(300ms);
  cluster.reconnect_node(kNodeB);
  EXPECT_TRUE(cluster.converge());
}

TEST(LostMinority, OneSpareReplacesOneOfTwoDeadVoters) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 6});
  const NodeId spare_id{6};
  cluster.kill_node(kNodeD);
  cluster.kill_node(kNodeE);
  cluster.set_desired_voters({kNodeA, kNodeB, kNodeC, kNodeD, spare_id});
  cluster.run_for(30s);
  ASSERT_THAT(cluster.get_status(kNodeA)->voter_ids,
              ElementsAre(kNodeA, kNodeB, kNodeC, kNodeD, spare_id));
  cluster.kill_node(kNodeC);
  EXPECT_TRUE(cluster.commit_entries(1));

  // The three that return are a majority of the former voters, and two have missed the change.
  for (const NodeId node_id : {kNodeA, kNodeB, spare_id}) {
    cluster.isolate_node(node_id);
  }
  for (const NodeId node_id : {kNodeC, kNodeD, kNodeE}) {
    ASSERT_TRUE(cluster.start_node(node_id));
  }
  cluster.run_for(10s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
  for (const NodeId node_id : {kNodeA, kNodeB, spare_id}) {
    cluster.reconnect_node(node_id);
  }
  EXPECT_TRUE(cluster.converge());
  EXPECT_FALSE(cluster.get_status(kNodeE));
}

TEST(LostMinority, MemberThatCrashedBeforeItsFirstWriteDoesNotCountAsWiped) {
  for (const bool has_early_crash : {false, true}) {
    SCOPED_TRACE(has_early_crash);
    LogCluster cluster;
    cluster.run_for(1s);
    cluster.set_blocked(kNodeC, kNodeB, true);
    cluster.get_machine(kNodeB).set_disk_hung(has_early_crash);
    cluster.create_partition({kNodeA, kNodeB, kNodeC});
    cluster.run_for(100ms);
    cluster.get_machine(kNodeB).cut_power();
    // Without the answer of kNodeC, which needs a sync, kNodeB does not recover.
    cluster.get_machine(kNodeC).set_disk_hung(true);
    cluster.set_blocked(kNodeC, kNodeB, false);
    cluster.get_machine(kNodeB).set_disk_hung(false);
    ASSERT_TRUE(cluster.start_node(kNodeB));
    cluster.run_for(500ms);
    cluster.set_blocked(kNodeC, kNodeB, true);
    cluster.get_machine(kNodeC).set_disk_hung(false);
    ASSERT_TRUE(cluster.commit_entries(3)) << cluster.describe_members();
    ASSERT_EQ(cluster.get_status(kNodeB)->role, MemberRole::kRecovering);

    cluster.kill_node(kNodeB);
    cluster.set_blocked(kNodeC, kNodeB, false);
    cluster.restart_node(kNodeC, DiskImage{});
    ASSERT_TRUE(cluster.start_node(kNodeB));
    EXPECT_TRUE(cluster.wait_until_settled() && cluster.commit_entries(1));
    EXPECT_EQ(cluster.get_violations(), "");
  }
}

TEST(LostMajority, QuarantinedMemberLetsNoLaggingSurvivorStartAGeneration) {
  CheckedCluster cluster;
  cluster.isolate_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.get_machine(kNodeB).cut_power();
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  // The later request would start the higher generation.
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  ASSERT_TRUE(cluster.start_node(kNodeB));
  ASSERT_TRUE(cluster.get_simulation().run_until([&] { return !cluster.get_status(kNodeB); }, 10s));
  cluster.isolate_node(kNodeA);
  cluster.reconnect_node(kNodeC);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
  cluster.reconnect_node(kNodeA);
  EXPECT_TRUE(cluster.converge());
}

TEST(LostMajority, TermEndAtASnapshotDiscardsEntriesOnlyIfItsHashMatches) {
  for (const bool is_stale : {false, true}) {
    SCOPED_TRACE(is_stale);
    CheckedCluster cluster;
    const PartitionStatus status = *cluster.get_status(kNodeA);
    // With `is_stale`, the followers receive and commit the next entry.
    for (const NodeId node_id : {kNodeB, kNodeC}) {
      cluster.set_blocked(is_stale ? node_id : kNodeA, is_stale ? kNodeA : node_id, true);
    }
    ASSERT_TRUE(cluster.propose(kNodeA));
    cluster.run_for(50ms);
    cluster.isolate_node(kNodeA);
    cluster.get_log(kNodeA).request_snapshot(kPartition);
    cluster.run_for(5s);
    EntryDigest term_end = cluster.get_log(kNodeB).find_term_ends(kPartition).at(0);
    ASSERT_EQ(term_end.index, is_stale ? status.last_index.next() : status.last_index);
    // Before a rollback of all disks, the same term may have ended earlier, with another payload.
    term_end.index = status.last_index;
    cluster.kill_node(kNodeB);
    cluster.kill_node(kNodeC);
    cluster.restart_node(kNodeA);
    cluster.run_for(3s);
    ASSERT_EQ(cluster.get_status(kNodeA)->snapshot_index, status.last_index);
    cluster.get_log(kNodeA).record_term_end(kPartition, term_end);

    const LogIndex kept_index = is_stale ? status.last_index.next() : status.last_index;
    cluster.get_checker().forget_after(kept_index);
    ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
    cluster.get_network().heal();
    cluster.restart_node(kNodeB, DiskImage{});
    cluster.restart_node(kNodeC, DiskImage{});
    ASSERT_TRUE(cluster.get_simulation().run_until(
        [&] { return cluster.get_status(kNodeA)->role == MemberRole::kLeader; }, 10s));
    EXPECT_EQ(cluster.get_status(kNodeA)->last_index, kept_index.next());
    EXPECT_TRUE(cluster.converge());
  }
}

TEST(LostMajority, LaterEndOfATermOverridesOneFromBeforeARollback) {
  // The checker would report the two leaders of the repeated term.
  LogCluster cluster;
  cluster.create_partition(cluster.get_node_ids());
  ASSERT_TRUE(cluster.commit_entries(3) && cluster.wait_until_settled());
  cluster.isolate_node(kNodeA);
  const LogIndex index = cluster.propose(kNodeA).value();
  cluster.run_for(50ms);
  const DiskImage second_image = cluster.copy_disk(kNodeB);
  const DiskImage third_image = cluster.copy_disk(kNodeC);
  cluster.run_for(5s);
  const EntryDigest stale_end = cluster.get_log(kNodeB).find_term_ends(kPartition).at(0);
  const DiskImage first_image = cluster.copy_disk(kNodeA);

  // After the rollback, the entry at `index` is committed.
  cluster.restart_node(kNodeA, first_image);
  cluster.restart_node(kNodeB, second_image);
  cluster.restart_node(kNodeC, third_image);
  cluster.reconnect_node(kNodeA);
  ASSERT_TRUE(cluster.wait_until_settled());
  const EntryDigest current_end = cluster.get_log(kNodeB).find_term_ends(kPartition).back();
  ASSERT_EQ(current_end.index, index);

  cluster.kill_node(kNodeB);
  cluster.kill_node(kNodeC);
  cluster.restart_node(kNodeA, first_image);
  cluster.run_for(3s);
  for (const EntryDigest& term_end : {stale_end, current_end, stale_end}) {
    cluster.get_log(kNodeA).record_term_end(kPartition, term_end);
  }
  cluster.get_checker().forget_after(index);
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.restart_node(kNodeC, DiskImage{});
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return cluster.get_status(kNodeA)->role == MemberRole::kLeader; }, 10s));
  EXPECT_EQ(cluster.get_status(kNodeA)->last_index, index.next());
  EXPECT_TRUE(cluster.wait_until_settled()) << cluster.describe_members();
}

TEST(LostMajority, ForcedRecoveryDoesNotRaceWithAnOrdinaryElection) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    LogCluster cluster(
        {.simulation = {
             .seed = seed, .network_latency = {50us, 4ms}, .disk_task_latency = {100us, 15ms}}});
    cluster.create_partition({kNodeA, kNodeB, kNodeC});
    ASSERT_TRUE(cluster.commit_entries(1) && cluster.wait_until_settled());
    cluster.get_machine(kNodeA).cut_power();
    cluster.get_machine(kNodeB).cut_power();
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
    cluster.restart_node(kNodeB, DiskImage{});
    for (const NodeId node_id : {kNodeA, kNodeB}) {
      cluster.get_network().set_delay(LogCluster::get_host(kNodeC), LogCluster::get_host(node_id),
                                      static_cast<int>(seed) * 1ms);
    }
    ASSERT_TRUE(cluster.start_node(kNodeA));
    ASSERT_TRUE(cluster.wait_until_settled()) << "seed=" << seed << cluster.describe_members();
  }
}

TEST(LostMajority, CancelledForcedRecoveryIsReported) {
  CheckedCluster cluster;
  cluster.kill_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.get_machine(kNodeA).cut_power();
  cluster.kill_node(kNodeB);
  ASSERT_TRUE(cluster.start_node(kNodeC));
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  ASSERT_TRUE(cluster.start_node(kNodeA));
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_status(kNodeC)->problem, HasSubstr("was cancelled: node 1"));
  ASSERT_TRUE(cluster.start_node(kNodeB));
  EXPECT_TRUE(cluster.converge());
}

TEST(LostMajority, AbandonedLogIsQuarantined) {
  CheckedCluster cluster;
  const LogIndex kept_index = cluster.get_status(kNodeC)->last_index;
  cluster.kill_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.kill_node(kNodeA);
  cluster.restart_node(kNodeB, DiskImage{});
  ASSERT_TRUE(cluster.start_node(kNodeC));
  cluster.run_for(3s);
  cluster.get_checker().forget_after(kept_index);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  ASSERT_TRUE(cluster.commit_entries(1) && cluster.start_node(kNodeA) && cluster.converge());
  EXPECT_TRUE(cluster.copy_disk(kNodeA).contains("quarantine/lost-1-0/log/wal-00000001"));
}

}  // namespace
}  // namespace tickarena

#include <cstring>

#include "base/hash.hpp"
#include "checked_cluster.hpp"
#include "log/consensus/log_store.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST(Recovery, RestartedFollowerCausesNoPause) {
  CheckedCluster cluster;
  cluster.restart_node(kNodeB, DiskImage{});
  ASSERT_TRUE(cluster.commit_entries(100, kPartition, 20ms));
  ASSERT_TRUE(cluster.converge());
  EXPECT_EQ(cluster.get_checker().get_leader_count(), 1);
}

TEST(Recovery, ColdStartWaitsForEveryMember) {
  CheckedCluster cluster;
  cluster.get_machine(kNodeC).cut_power();
  cluster.restart_node(kNodeA);
  cluster.restart_node(kNodeB);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
  EXPECT_EQ(cluster.get_status(kNodeA)->problem, "recovery waits for answers from nodes [3]");
  ASSERT_TRUE(cluster.start_node(kNodeC));
  EXPECT_TRUE(cluster.converge());
}

TEST(Recovery, OneOfFiveRecoversWhileAnotherIsDown) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  cluster.isolate_node(kNodeE);
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_log(kNodeB).is_healthy());
}

TEST(Recovery, MemberWithStaleDiskCannotElectLaggingPeer) {
  CheckedCluster cluster;
  const DiskImage stale_image = cluster.copy_disk(kNodeB);
  cluster.isolate_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.isolate_node(kNodeA);
  cluster.restart_node(kNodeB, stale_image);
  cluster.reconnect_node(kNodeC);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
  cluster.reconnect_node(kNodeA);
  EXPECT_TRUE(cluster.converge());
}

TEST(Recovery, MemberBelowItsFloorCannotElectLaggingPeer) {
  CheckedCluster cluster;
  cluster.cut_link(kNodeA, kNodeC);
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.restart_node(kNodeB, DiskImage{});
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return cluster.get_status(kNodeB)->problem.starts_with("recovery waits for the log"); },
      10s));
  cluster.isolate_node(kNodeA);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
  cluster.get_network().heal();
  EXPECT_TRUE(cluster.converge());
}

TEST(Recovery, AcknowledgementFromBeforeAWipeIsNotCounted) {
  LogClusterOptions options{.node_count = 5};
  options.log.failure_timeout = 1800ms;
  CheckedCluster cluster(make_five_voters(), options);
  for (const NodeId node_id : {kNodeC, kNodeD, kNodeE}) {
    cluster.set_blocked(kNodeA, node_id, true);
  }
  const LogIndex index = *cluster.propose(kNodeA);
  cluster.run_for(20ms);
  ASSERT_EQ(cluster.get_status(kNodeB)->last_index, index);
  cluster.cut_link(kNodeA, kNodeB);
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.run_for(700ms);
  ASSERT_THAT(cluster.get_status(kNodeB)->problem, HasSubstr("waits for the log"));

  cluster.set_blocked(kNodeA, kNodeC, false);
  cluster.run_for(600ms);
  ASSERT_EQ(cluster.get_status(kNodeC)->last_index, index);
  EXPECT_LT(cluster.get_checker().get_last_index(), index);

  cluster.isolate_node(kNodeA);
  cluster.isolate_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_network().heal();
  EXPECT_TRUE(cluster.converge());
}

TEST(Recovery, StaleDiskCannotReviveAnEarlierConfiguration) {
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 5});
  const DiskImage stale_image = cluster.copy_disk(kNodeA);
  cluster.isolate_node(kNodeB);
  cluster.set_desired_voters({kNodeD, kNodeA, kNodeE});
  ASSERT_TRUE(cluster.wait_for_leader(kNodeD));
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_status(kNodeC), std::nullopt);

  for (const NodeId old_id : {kNodeA, kNodeB, kNodeC}) {
    cluster.cut_link(old_id, kNodeD);
    cluster.cut_link(old_id, kNodeE);
  }
  cluster.restart_node(kNodeC);
  cluster.restart_node(kNodeA, stale_image);
  cluster.reconnect_node(kNodeB);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeD});
  EXPECT_EQ(cluster.get_status(kNodeA)->problem, "recovery waits for answers from nodes [4, 5]");
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_network().heal();
  EXPECT_TRUE(cluster.converge());
}

TEST(Recovery, RepeatedCreationCannotElectOnAnEmptyLog) {
  LogCluster cluster;
  cluster.create_partition({kNodeA, kNodeB, kNodeC});
  const auto has_recovered = [&](NodeId node_id) {
    return cluster.get_status(node_id)->role != MemberRole::kRecovering;
  };
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return has_recovered(kNodeA) && has_recovered(kNodeB); }, 10s));
  cluster.isolate_node(kNodeC);
  cluster.restart_node(kNodeC);
  ASSERT_EQ(cluster.get_status(kNodeC)->last_index, LogIndex{0});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.isolate_node(kNodeA);
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.reconnect_node(kNodeC);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
  cluster.reconnect_node(kNodeA);
  EXPECT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(cluster.get_violations(), "");
}

TEST(Recovery, WipedInitialMembersDoNotCreateThePartitionAgain) {
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 6});
  const NodeList present_ids{kNodeD, kNodeE, NodeId{6}};
  cluster.set_desired_voters(present_ids);
  ASSERT_TRUE(cluster.converge());
  for (const NodeId node_id : {kNodeA, kNodeB, kNodeC}) {
    for (const NodeId present_id : present_ids) {
      cluster.cut_link(node_id, present_id);
    }
    cluster.restart_node(node_id, DiskImage{});
  }
  cluster.run_for(5s);
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeD});
  cluster.get_network().heal();
  EXPECT_TRUE(cluster.converge());
}

TEST(Recovery, IdlePartitionSurvivesEveryMemberBeingWipedInTurn) {
  CheckedCluster cluster;
  ASSERT_TRUE(cluster.commit_entries(200));
  for (const NodeId node_id : cluster.get_node_ids()) {
    cluster.restart_node(node_id, DiskImage{});
    ASSERT_TRUE(cluster.wait_until_settled());
    cluster.run_for(100ms);
  }
  EXPECT_TRUE(cluster.converge());
}

TEST(Recovery, KnownLossOnEveryMemberPausesInsteadOfForking) {
  CheckedCluster cluster;
  ASSERT_TRUE(cluster.commit_entries(2000));
  for (const NodeId node_id : cluster.get_node_ids()) {
    cluster.kill_node(node_id);
  }
  for (const NodeId node_id : cluster.get_node_ids()) {
    DiskImage image = cluster.copy_disk(node_id);
    ASSERT_EQ(image.erase("log/partition-0001"), 1);
    cluster.restart_node(node_id, image);
  }
  cluster.run_for(5s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
}

TEST(Recovery, PartitionFileOfUnknownVersionIsRefusedAndLeftUntouched) {
  CheckedCluster cluster;
  ASSERT_TRUE(cluster.commit_entries(200));
  cluster.kill_node(kNodeC);
  DiskImage image = cluster.copy_disk(kNodeC);
  Bytes& content = image.at("log/partition-0001");
  content[sizeof(uint64_t)] = 3;
  const uint64_t checksum = hash_bytes(ByteView(content).substr(sizeof(checksum)));
  std::memcpy(content.data(), &checksum, sizeof(checksum));
  cluster.get_machine(kNodeC).get_disk().restore_image(image);
  const Result<void> result = cluster.start_node(kNodeC);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message,
            "log/partition-0001: version=3 is not in the supported range 1 to 2");
  EXPECT_TRUE(cluster.copy_disk(kNodeC) == image);
}

TEST(ForcedRecovery, IsRequiredAfterAMajorityIsWiped) {
  CheckedCluster cluster;
  cluster.isolate_node(kNodeC);
  const LogIndex kept_index = cluster.get_status(kNodeC)->last_index;
  ASSERT_TRUE(cluster.commit_entries(5));
  for (const NodeId node_id : {kNodeA, kNodeB}) {
    cluster.restart_node(node_id, DiskImage{});
  }
  cluster.reconnect_node(kNodeC);
  for (const NodeId node_id : cluster.get_node_ids()) {
    cluster.run_for(5s);
    EXPECT_THAT(cluster.find_leaders(), IsEmpty());
    EXPECT_THAT(cluster.get_status(kNodeA)->problem,
                HasSubstr("nodes [1, 2] have lost their logs"));
    cluster.restart_node(node_id);
  }
  cluster.run_for(5s);
  cluster.get_checker().forget_after(kept_index);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  EXPECT_TRUE(cluster.converge());
}

TEST(ForcedRecovery, OnTwoSurvivorsContinuesOneLog) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    CheckedCluster cluster(make_five_voters(), {.node_count = 5, .simulation = {.seed = seed}});
    for (const NodeId node_id : cluster.get_node_ids()) {
      cluster.isolate_node(node_id);
      cluster.restart_node(node_id, node_id > kNodeB ? std::optional(DiskImage{}) : std::nullopt);
    }
    cluster.run_for(3s);
    ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
    ASSERT_TRUE(cluster.get_log(kNodeB).force_recovery(kPartition, false));
    cluster.get_network().heal();
    EXPECT_TRUE(cluster.converge()) << "seed=" << seed;
  }
}

TEST(ForcedRecovery, OldDiskOfTheSoleVoterElectsNobody) {
  CheckedCluster cluster;
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.restart_node(kNodeC, DiskImage{});
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return !cluster.get_status(kNodeA)->learner_ids.empty(); }, 5s));
  const DiskImage old_image = cluster.copy_disk(kNodeA);
  ASSERT_TRUE(cluster.converge());

  cluster.isolate_node(kNodeA);
  cluster.restart_node(kNodeA, old_image);
  ASSERT_TRUE(cluster.commit_entries(3));
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status(kNodeA)->role, MemberRole::kRecovering);
  cluster.reconnect_node(kNodeA);
  EXPECT_TRUE(cluster.converge());
}

TEST(ForcedRecovery, IsRefusedWhileThePartitionWorks) {
  CheckedCluster cluster;
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  EXPECT_FALSE(cluster.get_log(kNodeB).force_recovery(kPartition, false));
  EXPECT_EQ(cluster.get_log(kNodeB).force_recovery(PartitionId{9}, false).error().code,
            ErrorCode::kNotFound);
}

TEST(ForcedRecovery, NamesTheMemberWithTheBetterLog) {
  CheckedCluster cluster;
  cluster.get_machine(kNodeA).cut_power();
  cluster.restart_node(kNodeC, DiskImage{});
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_log(kNodeC).force_recovery(kPartition, false).error().message,
              HasSubstr("node_id=2 has a better log"));
  ASSERT_TRUE(cluster.get_log(kNodeB).force_recovery(kPartition, false));
  EXPECT_TRUE(cluster.commit_entries(1));
}

TEST(ForcedRecovery, ReportsTheLossAndOverridesReturningMembers) {
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 4});
  cluster.isolate_node(kNodeC);
  const LogIndex kept_index = cluster.get_status(kNodeC)->last_index;
  ASSERT_TRUE(cluster.commit_entries(200));
  cluster.get_machine(kNodeA).cut_power();
  cluster.get_machine(kNodeB).cut_power();
  cluster.restart_node(kNodeC);
  cluster.reconnect_node(kNodeC);
  cluster.run_for(5s);

  const auto report = cluster.get_log(kNodeC).force_recovery(kPartition, true);
  ASSERT_TRUE(report);
  EXPECT_EQ(report->last_index, kept_index);
  EXPECT_EQ(report->abandoned_ids, (NodeList{kNodeA, kNodeB}));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status(kNodeC)->voter_ids.size(), 3);

  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  cluster.get_checker().forget_after(kept_index);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty()) << "one machine must not acknowledge alone";
  cluster.set_desired_voters({kNodeC, kNodeD, kNodeA});
  ASSERT_TRUE(cluster.commit_entries(3));
  ASSERT_TRUE(cluster.start_node(kNodeA) && cluster.start_node(kNodeB));
  EXPECT_TRUE(cluster.converge());
}

TEST(ForcedRecovery, AbandonedLogStaysAbandonedAcrossACrash) {
  CheckedCluster cluster;
  const LogIndex kept_index = cluster.get_status(kNodeC)->last_index;
  cluster.get_machine(kNodeC).cut_power();
  ASSERT_TRUE(cluster.commit_entries(200));
  cluster.get_machine(kNodeA).cut_power();
  cluster.get_machine(kNodeB).cut_power();
  ASSERT_TRUE(cluster.start_node(kNodeC));
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  cluster.get_checker().forget_after(kept_index);
  cluster.restart_node(kNodeB, DiskImage{});
  ASSERT_TRUE(cluster.commit_entries(1));

  // A full disk keeps the tombstone from being written, but not the WAL.
  cluster.get_machine(kNodeA).get_disk().set_full(true);
  ASSERT_TRUE(cluster.start_node(kNodeA));
  ASSERT_TRUE(cluster.get_simulation().run_until([&] { return !cluster.get_status(kNodeA); }, 5s));
  cluster.run_for(100ms);
  cluster.get_machine(kNodeA).cut_power();
  cluster.get_machine(kNodeA).get_disk().set_full(false);
  ASSERT_TRUE(cluster.start_node(kNodeA));
  EXPECT_TRUE(cluster.converge());
}

TEST(ForcedRecovery, OnACutOffMemberLosesNoEntry) {
  for (const int entry_count : {0, 200}) {
    CheckedCluster cluster;
    cluster.isolate_node(kNodeC);
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
    EXPECT_THAT(cluster.get_status(kNodeC)->problem, HasSubstr("waits for a second node"));
    ASSERT_TRUE(cluster.commit_entries(entry_count));
    const Term term = cluster.get_status(kNodeA)->term;

    cluster.reconnect_node(kNodeC);
    EXPECT_TRUE(cluster.converge());
    EXPECT_EQ(cluster.get_status(kNodeC)->term, term);
    EXPECT_EQ(cluster.get_status(kNodeC)->problem, "");
  }
}

/// Returns the last index of the log that `node_id` has moved to its quarantine.
LogIndex read_quarantined_index(LogCluster& cluster, NodeId node_id) {
  constexpr std::string_view kPrefix = "quarantine/lost-1-0/";
  DiskImage image;
  for (const auto& [path, content] : cluster.copy_disk(node_id)) {
    if (path.starts_with(kPrefix)) {
      image[path.substr(kPrefix.size())] = content;
    }
  }
  MemoryFileSystem& disk =
      cluster.get_simulation().add_machine(fmt::format("copy{}", node_id)).get_disk();
  disk.restore_image(image);
  return raft::read_stored_partitions(disk).value().at(kPartition).log.value().log.get_last_index();
}

TEST(ForcedRecovery, WorkingMajorityKeepsItsLogsWhenACutOffPairContinued) {
  constexpr NodeId kSpare{6};
  LogCluster cluster({.node_count = 6});
  cluster.create_partition({kNodeA, kNodeB, kNodeC, kNodeD, kNodeE});
  ASSERT_TRUE(cluster.wait_until_settled());
  const auto set_split = [&](bool is_split) {
    for (const NodeId majority_id : {kNodeA, kNodeB, kNodeC}) {
      for (const NodeId minority_id : {kNodeD, kNodeE, kSpare}) {
        cluster.set_blocked(majority_id, minority_id, is_split);
        cluster.set_blocked(minority_id, majority_id, is_split);
      }
    }
  };
  set_split(true);
  ASSERT_TRUE(cluster.commit_entries(20));
  cluster.run_for(5s);
  const LogIndex commit_index = cluster.get_status(kNodeA)->commit_index;
  cluster.get_log(kNodeD).set_desired_voters(kPartition, {kNodeD, kNodeE, kSpare, kNodeA, kNodeB});
  ASSERT_TRUE(cluster.get_log(kNodeD).force_recovery(kPartition, false));
  cluster.run_for(3s);
  cluster.set_desired_voters(make_five_voters());
  set_split(false);
  cluster.run_for(5s);

  for (const NodeId node_id : {kNodeA, kNodeB, kNodeC}) {
    EXPECT_GE(read_quarantined_index(cluster, node_id), commit_index);
  }
  EXPECT_EQ(cluster.find_leaders().size(), 1);
}

/// The forced side cannot distinguish a majority that is cut off from a lost one.
TEST(ForcedRecovery, CutOffMajorityStopsAtItsFirstContactWithThePlanAndKeepsItsEntries) {
  constexpr NodeId kSpare{4};
  LogCluster cluster({.node_count = 4});
  cluster.create_partition({kNodeA, kNodeB, kNodeC});
  ASSERT_TRUE(cluster.wait_until_settled());
  for (const NodeId node_id : {kNodeA, kNodeB}) {
    cluster.cut_link(node_id, kNodeC);
    cluster.cut_link(node_id, kSpare);
    cluster.get_network().set_blocked(LogCluster::get_host(node_id), "controller", true);
  }
  ASSERT_TRUE(cluster.commit_entries(50));
  cluster.run_for(5s);
  cluster.get_log(kNodeC).set_desired_voters(kPartition, {kNodeC, kSpare, kNodeA});
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  cluster.run_for(3s);
  ASSERT_EQ(cluster.find_leaders(), (NodeList{kNodeA, kNodeC}));
  const LogIndex commit_index = cluster.propose(kNodeA).value();
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_status(kNodeA)->commit_index, commit_index);

  cluster.get_network().set_blocked(LogCluster::get_host(kNodeB), "controller", false);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.find_leaders(), NodeList{kNodeC});
  cluster.get_network().heal();
  cluster.run_for(5s);
  EXPECT_EQ(read_quarantined_index(cluster, kNodeA), commit_index);
  EXPECT_EQ(read_quarantined_index(cluster, kNodeB), commit_index);
}

TEST(ForcedRecovery, IsCancelledByARestartedProcessThatCompletesTheMajority) {
  CheckedCluster cluster;
  cluster.kill_node(kNodeA);
  cluster.kill_node(kNodeB);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));
  ASSERT_TRUE(cluster.start_node(kNodeA));
  ASSERT_TRUE(cluster.commit_entries(1));
  EXPECT_EQ(raft::get_generation(cluster.get_status(kNodeC)->term), 0);
}

TEST(ForcedRecovery, IsCancelledByAReturningMemberWithABetterLog) {
  CheckedCluster cluster;
  cluster.isolate_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(200));
  cluster.get_machine(kNodeA).cut_power();
  cluster.get_machine(kNodeB).cut_power();
  cluster.reconnect_node(kNodeC);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_log(kNodeC).force_recovery(kPartition, false));

  ASSERT_TRUE(cluster.start_node(kNodeA) && cluster.start_node(kNodeB));
  EXPECT_TRUE(cluster.converge());
  EXPECT_GT(cluster.get_status(kNodeC)->commit_index, LogIndex{200});
}

}  // namespace
}  // namespace tickarena

#include "log/consensus/recovery_plan.hpp"

#include <random>

#include "checked_cluster.hpp"
#include "log/consensus/configuration.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST(RecoveryPlan, NeedsTheCurrentGenerationAndExceedsItWithAnyClock) {
  using std::chrono::sys_seconds;
  pb::RecoveryPlan request;
  request.set_previous_generation(100);
  EXPECT_FALSE(make_recovery_plan(request, 101, sys_seconds(500s)));
  EXPECT_EQ(make_recovery_plan(request, 100, sys_seconds(-5s)).value().generation(), 101);
  EXPECT_EQ(make_recovery_plan(request, 0, sys_seconds(500s)).value().generation(), 500);

  const uint64_t generation =
      make_recovery_plan(request, 100, sys_seconds::max()).value().generation();
  EXPECT_LT(generation + 1'000'000, UINT32_MAX);
  request.set_previous_generation(generation);
  EXPECT_EQ(make_recovery_plan(request, generation, sys_seconds::max()).value().generation(),
            generation + 1);
}

/// Nodes A and B have equal logs and no link to each other. The parameters are the partition, and a
/// delay of the requests, because the clock affects the controller's generation.
class UnlinkedSurvivors : public testing::TestWithParam<std::tuple<uint32_t, int>> {
 protected:
  void SetUp() override { lose_three_of_five(/*seed=*/1); }
  void TearDown() override { EXPECT_EQ(cluster->get_violations(), ""); }

  void start_cluster(const NodeList& voter_ids, const LogClusterOptions& options) {
    cluster = std::make_unique<LogCluster>(options);
    cluster->create_partition(voter_ids, partition_id);
    ASSERT_TRUE(cluster->commit_entries(3, partition_id) && cluster->wait_until_settled());
  }

  void lose_three_of_five(uint64_t seed) {
    start_cluster(make_five_voters(), {.node_count = 5, .simulation = {.seed = seed}});
    for (const NodeId node_id : lost_ids) {
      cluster->kill_node(node_id);
    }
    cluster->cut_link(kNodeA, kNodeB);
    cluster->run_for(5s);
    for (const NodeId node_id : lost_ids) {
      cluster->restart_node(node_id, DiskImage{});
    }
    cluster->run_for(5s + delay_s * 1s);
  }

  PartitionStatus get_status(NodeId node_id) {
    return cluster->get_status(node_id, partition_id).value_or(PartitionStatus());
  }

  Result<ForcedRecoveryReport> force_recovery(NodeId node_id) {
    return cluster->get_log(node_id).force_recovery(partition_id, /*is_dry_run=*/false);
  }

  void set_links_blocked(NodeId node_id, const NodeList& peer_ids, bool is_blocked) {
    for (const NodeId peer_id : peer_ids) {
      cluster->set_blocked(node_id, peer_id, is_blocked);
      cluster->set_blocked(peer_id, node_id, is_blocked);
    }
  }

  /// Isolates `node_id` in the event in which it starts a generation, or else after `timeout`.
  bool isolate_at_generation_start(NodeId node_id, Duration timeout = 3s) {
    const uint64_t generation = get_generation(get_status(node_id).term);
    const bool has_started = cluster->get_simulation().run_until(
        [&] {
          return get_generation(get_status(node_id).term) > generation &&
                 get_status(node_id).role == MemberRole::kLeader;
        },
        timeout);
    cluster->isolate_node(node_id);
    return has_started;
  }

  /// Node A starts the higher generation.
  void start_two_isolated_generations() {
    for (const NodeId node_id : {kNodeB, kNodeA}) {
      ASSERT_TRUE(force_recovery(node_id));
      ASSERT_TRUE(isolate_at_generation_start(node_id)) << cluster->describe_members();
      cluster->run_for(1s);
    }
  }

  /// The survivor whose plan was replaced serves only after the operator has confirmed again.
  void reconnect_and_force_again(NodeId node_id) {
    cluster->reconnect_node(node_id);
    EXPECT_FALSE(cluster->commit_entries(1, partition_id, 6s));
    EXPECT_THAT(get_status(node_id).problem, HasSubstr("repeat `tickarena log force-recovery`"));
    EXPECT_THAT(force_recovery(node_id).value().description,
                HasSubstr("replaces the forced recovery on node"));
  }

  testing::AssertionResult commit_entries() {
    return testing::AssertionResult(cluster->commit_entries(20, partition_id))
           << cluster->describe_members();
  }

  /// A plan whose survivor has joined another generation never starts, and the operator repeats.
  void follow_advice_of_log_status() {
    cluster->run_for(6s);
    for (const NodeId node_id : {kNodeA, kNodeB}) {
      if (get_status(node_id).problem.starts_with("forced recovery has ended this log")) {
        std::ignore = force_recovery(node_id);
      }
    }
  }

  /// Succeeds if all voters get every acknowledged entry once no link is cut.
  testing::AssertionResult heal_and_converge() {
    cluster->get_network().heal();
    return testing::AssertionResult(cluster->wait_until_settled() && commit_entries() &&
                                    cluster->wait_until_settled())
           << cluster->describe_members();
  }

  void expect_entries_to_outlast_return(NodeId returning_id) {
    cluster->kill_node(returning_id);
    ASSERT_TRUE(commit_entries());
    ASSERT_TRUE(cluster->start_node(returning_id));
    cluster->reconnect_node(returning_id);
    cluster->run_for(10s);
    EXPECT_NE(get_status(kNodeD).role, MemberRole::kFailed);
    EXPECT_GT(get_status(kNodeD).commit_index, LogIndex{20});
    EXPECT_TRUE(heal_and_converge());
  }

  const PartitionId partition_id{std::get<0>(GetParam())};
  const int delay_s = std::get<1>(GetParam());
  const NodeList lost_ids{kNodeC, kNodeD, kNodeE};
  std::unique_ptr<LogCluster> cluster;
};

TEST_P(UnlinkedSurvivors, SimultaneousRequestsStartOneGeneration) {
  ASSERT_TRUE(force_recovery(kNodeB));
  ASSERT_TRUE(force_recovery(kNodeA));
  const auto leads = [&](NodeId node_id) {
    return get_status(node_id).role == MemberRole::kLeader;
  };
  EXPECT_FALSE(
      cluster->get_simulation().run_until([&] { return leads(kNodeA) && leads(kNodeB); }, 5s));
  ASSERT_TRUE(commit_entries());
  EXPECT_TRUE(heal_and_converge());
}

TEST_P(UnlinkedSurvivors, LaterRequestExceedsAGenerationThatNoOtherNodeHasJoined) {
  ASSERT_TRUE(force_recovery(kNodeB));
  ASSERT_TRUE(isolate_at_generation_start(kNodeB));
  cluster->run_for(1s);
  ASSERT_TRUE(force_recovery(kNodeA));
  ASSERT_TRUE(commit_entries());
  EXPECT_TRUE(heal_and_converge());
}

TEST_P(UnlinkedSurvivors, RequestWithoutAMajorityDoesNotCancelOneWithAMajority) {
  set_links_blocked(kNodeA, {kNodeD, kNodeE}, true);
  cluster->run_for(2s);
  ASSERT_TRUE(force_recovery(kNodeA));
  cluster->run_for(3s);
  ASSERT_TRUE(force_recovery(kNodeB));
  ASSERT_TRUE(commit_entries());
  EXPECT_TRUE(heal_and_converge());
}

TEST_P(UnlinkedSurvivors, RequestWithoutDesiredVotersDoesNotCancelAnother) {
  cluster->set_desired_voters({}, partition_id);
  set_links_blocked(kNodeA, {kNodeD, kNodeE}, true);
  cluster->run_for(2s);
  ASSERT_TRUE(force_recovery(kNodeA));
  cluster->run_for(3s);
  ASSERT_TRUE(force_recovery(kNodeB));
  cluster->run_for(3s);
  cluster->set_desired_voters(make_five_voters(), partition_id);
  EXPECT_TRUE(commit_entries());
}

TEST_P(UnlinkedSurvivors, RequestFromBeforeAnotherPlanNeedsANewConfirmation) {
  set_links_blocked(kNodeA, {kNodeD, kNodeE}, true);
  cluster->run_for(2s);
  ASSERT_TRUE(force_recovery(kNodeA));
  cluster->run_for(8s);
  ASSERT_TRUE(force_recovery(kNodeB));
  ASSERT_TRUE(isolate_at_generation_start(kNodeB));
  set_links_blocked(kNodeA, {kNodeD, kNodeE}, false);
  cluster->run_for(5s);
  EXPECT_THAT(get_status(kNodeA).problem, HasSubstr("forced recovery was cancelled"));
  ASSERT_TRUE(force_recovery(kNodeA));
  ASSERT_TRUE(commit_entries());
  EXPECT_TRUE(heal_and_converge());
}

TEST_P(UnlinkedSurvivors, EntriesOutlastTwoSurvivorsThatAreCutOffInTurn) {
  start_two_isolated_generations();
  reconnect_and_force_again(kNodeB);
  expect_entries_to_outlast_return(kNodeA);
}

TEST_P(UnlinkedSurvivors, PlanOutlastsAPowerLossOfTheReplacements) {
  start_two_isolated_generations();
  for (const NodeId node_id : lost_ids) {
    cluster->restart_node(node_id);
  }
  reconnect_and_force_again(kNodeB);
  expect_entries_to_outlast_return(kNodeA);
}

TEST_P(UnlinkedSurvivors, PlanOutlastsAPowerLossOfASpareThatIsNoMember) {
  start_cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 4});
  cluster->kill_node(kNodeC);
  cluster->cut_link(kNodeA, kNodeB);
  cluster->run_for(5s + delay_s * 1s);
  cluster->set_desired_voters({kNodeA, kNodeB, kNodeD}, partition_id);
  start_two_isolated_generations();
  // Only the spare's disk can tell node B of the later plan.
  for (const bool is_blocked : {true, false}) {
    for (const NodeId node_id : {kNodeB, kNodeD}) {
      cluster->get_network().set_blocked(LogCluster::get_host(node_id), "controller", is_blocked);
    }
    cluster->restart_node(kNodeD);
    cluster->reconnect_node(kNodeB);
    EXPECT_FALSE(cluster->commit_entries(1, partition_id));
  }
  reconnect_and_force_again(kNodeB);
  expect_entries_to_outlast_return(kNodeA);
}

TEST_P(UnlinkedSurvivors, EntriesOutlastASurvivorThatIsCutOffAgain) {
  start_two_isolated_generations();
  reconnect_and_force_again(kNodeB);
  ASSERT_TRUE(isolate_at_generation_start(kNodeB));
  reconnect_and_force_again(kNodeA);
  expect_entries_to_outlast_return(kNodeB);
}

TEST_P(UnlinkedSurvivors, SurvivorThatReturnsWhileAnotherIsForcedAgainLosesNoEntry) {
  start_two_isolated_generations();
  reconnect_and_force_again(kNodeB);
  cluster->run_for(delay_s * 700ms);
  cluster->reconnect_node(kNodeA);
  follow_advice_of_log_status();
  ASSERT_TRUE(commit_entries());
  EXPECT_TRUE(heal_and_converge());
}

TEST_P(UnlinkedSurvivors, EntriesOutlastSurvivorsThatAreCutOffAtRandom) {
  for (uint64_t seed = 150; seed < (delay_s == 0 ? 180 : 155); ++seed) {
    SCOPED_TRACE(seed);
    lose_three_of_five(seed);
    std::mt19937_64 generator(seed);
    for (int step = 0; step < 8; ++step) {
      const NodeId survivor_id = generator() % 2 == 0 ? kNodeA : kNodeB;
      for (const NodeId node_id : lost_ids) {
        set_links_blocked(survivor_id, {node_id}, generator() % 4 == 0);
      }
      // With an odd delay, a survivor that was isolated returns.
      if (delay_s % 2 == 1) {
        cluster->reconnect_node(survivor_id);
        cluster->run_for(3s);
      }
      std::ignore = force_recovery(survivor_id);
      isolate_at_generation_start(survivor_id, static_cast<int>(generator() % 4000) * 1ms);
      cluster->run_for(1s);
      for (const NodeId node_id : lost_ids) {
        std::ignore = cluster->propose(node_id, partition_id);
      }
      cluster->run_for(100ms);
      if (generator() % 3 == 0) {
        cluster->restart_node(lost_ids[generator() % lost_ids.size()]);
      }
    }
    cluster->get_network().heal();
    follow_advice_of_log_status();
    ASSERT_TRUE(heal_and_converge());
    ASSERT_EQ(cluster->get_violations(), "");
  }
}

INSTANTIATE_TEST_SUITE_P(RecoveryPlan, UnlinkedSurvivors,
                         testing::Combine(testing::Values(kControllerPartitionId.value,
                                                          kPartition.value),
                                          testing::Range(0, 5)));

/// The controller has committed a plan for the lagging node C, which is lost before it starts.
class FencedMajority : public testing::Test {
 protected:
  void SetUp() override {
    cluster.kill_node(kNodeC);
    ASSERT_TRUE(cluster.commit_entries(5));
    pb::RecoveryPlan plan;
    plan.set_partition_id(kPartition.value);
    plan.set_generation(1);
    plan.set_survivor_id(kNodeC.value);
    cluster.get_log(kNodeB).add_plan(plan);
    ASSERT_FALSE(cluster.commit_entries(1));
  }

  CheckedCluster cluster;
};

TEST_F(FencedMajority, StaysFencedAfterARestartAndLosesNothingWhenItIsForced) {
  for (const NodeId node_id : {kNodeA, kNodeB}) {
    cluster.kill_node(node_id);
    ASSERT_TRUE(cluster.start_node(node_id));
  }
  EXPECT_FALSE(cluster.commit_entries(1));
  EXPECT_THAT(cluster.get_status(kNodeA)->problem, HasSubstr("`tickarena log force-recovery`"));
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  ASSERT_TRUE(cluster.commit_entries(1) && cluster.start_node(kNodeC));
  EXPECT_TRUE(cluster.converge());
}

TEST_F(FencedMajority, IsNotIntactWithDamagedPlanFiles) {
  for (const NodeId node_id : {kNodeA, kNodeB}) {
    cluster.kill_node(node_id);
    DiskImage image = cluster.copy_disk(node_id);
    image.at("log/recovery-plans").back() ^= 1;
    cluster.get_machine(node_id).get_disk().restore_image(image);
    ASSERT_TRUE(cluster.start_node(node_id));
  }
  cluster.run_for(10s);
  EXPECT_THAT(cluster.find_leaders(), IsEmpty());
}

TEST(RecoveryPlan, GenerationStartsOnlyOnceAMajorityHasSyncedIt) {
  CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 4});
  cluster.kill_node(kNodeB);
  cluster.kill_node(kNodeC);
  cluster.set_desired_voters({kNodeA, kNodeB, kNodeD});
  cluster.run_for(5s);
  cluster.get_machine(kNodeD).get_disk().set_full(true);
  ASSERT_TRUE(cluster.get_log(kNodeA).force_recovery(kPartition, false));
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_status(kNodeA)->problem, HasSubstr("has synced its plan"));
  cluster.get_machine(kNodeD).get_disk().set_full(false);
  EXPECT_TRUE(cluster.commit_entries(1));
}

}  // namespace
}  // namespace tickarena

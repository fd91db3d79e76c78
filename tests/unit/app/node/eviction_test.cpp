#include "cluster/eviction.hpp"

#include <gmock/gmock.h>

#include "classroom_cluster.hpp"
#include "cluster/load_warnings.hpp"
#include "support/test_releases.hpp"

namespace tickarena {
namespace {

class Eviction : public testing::Test {
 protected:
  const ClusterClient& get_cluster() {
    return test.cluster.select_nodes(NodeRole::kGateway)[0]->node->get_cluster();
  }
  bool has_eviction(const dst::SimulatedNode* node) {
    return is_evicted(get_cluster().find_node(node->config.node_id));
  }
  dst::SimulatedNode* find_leader() {
    return test.cluster.find_leader(get_partition_id(test.arena_ids[0]));
  }

  void expect_reason(const std::string& reason) {
    EXPECT_THAT(find_load_warnings(get_cluster().get_map()),
                testing::Contains(testing::HasSubstr("reason=" + reason)));
  }

  ClassroomCluster test{1, {}, 1};
  dst::SimulatedNode* leader = find_leader();
};

TEST_F(Eviction, SlowLeaderLeavesWithinASecondAndReturnsLaterAfterEachRelapse) {
  for (const Duration return_delay : {5s, 10s}) {
    leader->machine->start_throttling(35ms, 50ms);
    test.simulation.run_for(1s);
    expect_reason("stalls");
    EXPECT_NE(find_leader(), leader);
    leader->machine->stop_throttling();
    test.simulation.run_for(return_delay - 1s);
    EXPECT_TRUE(has_eviction(leader));
    test.simulation.run_for(3s);
    EXPECT_FALSE(has_eviction(leader));
  }
}

TEST_F(Eviction, LossyLeaderLeavesWithinASecond) {
  test.simulation.get_network().set_loss(leader->machine->get_host(), 0.1);
  test.simulation.run_for(1s);
  expect_reason("packet_loss");
  EXPECT_NE(find_leader(), leader);
}

TEST_F(Eviction, FlappingLeaderDoesNotReturn) {
  leader->machine->start_throttling(1s, 5s);
  test.simulation.run_for(12s);
  expect_reason("flapping");
  EXPECT_LT(test.measure_gap_ms(10s), 70);
}

TEST_F(Eviction, NodeThatRestartedRepeatedlyIsNotNoisy) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    leader->machine->kill_process();
    test.simulation.run_for(1s);
    test.cluster.start_node(*leader);
    test.simulation.run_for(2s);
  }
  expect_reason("flapping");
  EXPECT_FALSE(get_cluster().find_node(leader->config.node_id)->eviction().is_noisy());
}

TEST_F(Eviction, NothingMovesWhileAllNodesAreSlow) {
  for (dst::SimulatedNode& node : test.cluster.get_nodes()) {
    node.machine->start_throttling(35ms, 50ms);
    test.simulation.run_for(7ms);
  }
  test.simulation.run_for(10s);
  for (const pb::NodeEntry& node : get_cluster().get_map().nodes()) {
    EXPECT_EQ(node.eviction().count(), 0);
  }
  EXPECT_EQ(find_leader(), leader);
}

TEST_F(Eviction, SlowRouterIsEvictedUnlessItIsTheLast) {
  const auto routers = test.cluster.select_nodes(NodeRole::kRouter);
  routers[0]->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(1s);
  EXPECT_TRUE(has_eviction(routers[0]));
  const std::vector<Instant>& times = test.students[0]->update_times;
  const size_t first_index = times.size();
  test.simulation.run_for(2s);
  ASSERT_GT(times.size(), first_index + 100);
  for (size_t index = first_index; index < times.size(); ++index) {
    ASSERT_LT(times[index] - times[index - 1], 30ms);
  }
  routers[1]->machine->kill_process();
  test.simulation.run_for(2s);
  EXPECT_FALSE(has_eviction(routers[0]));
  // The other student has only the URL of the killed router.
  EXPECT_EQ(test.students[0]->client.get_view_status(), client::ViewStatus::kLive);
}

TEST_F(Eviction, SlowGatewayIsEvicted) {
  dst::SimulatedNode* gateway = test.cluster.select_nodes(NodeRole::kGateway).at(1);
  gateway->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(1s);
  EXPECT_TRUE(has_eviction(gateway));
}

TEST_F(Eviction, WarningNamesAStallingSimulator) {
  dst::SimulatedNode* simulator = test.cluster.select_nodes(NodeRole::kSimulator).at(1);
  simulator->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(2s);
  EXPECT_THAT(find_load_warnings(get_cluster().get_map()),
              testing::Contains(testing::StartsWith(
                  fmt::format("node_id={} is noisy", simulator->config.node_id))));
}

TEST(UnreliableSimulators, ReplicasLeaveOneThatIsEvictedForLossOrFlapping) {
  for (const pb::EvictionReason reason :
       {pb::EVICTION_REASON_PACKET_LOSS, pb::EVICTION_REASON_FLAPPING}) {
    SCOPED_TRACE(get_reason_name(reason));
    ClassroomCluster test{1, {.simulator_count = 6}, 4};
    test.simulation.run_for(1s);
    const auto count_replicas = [&](const dst::SimulatedNode* node) {
      return std::ranges::count_if(test.arena_ids, [&](ArenaId arena_id) {
        return node->node->find_simulator()->find_replica_id(arena_id).has_value();
      });
    };
    dst::SimulatedNode* host =
        std::ranges::max(test.cluster.select_nodes(NodeRole::kSimulator), {}, count_replicas);
    ASSERT_GT(count_replicas(host), 0);
    if (reason == pb::EVICTION_REASON_PACKET_LOSS) {
      test.simulation.get_network().set_loss(host->machine->get_host(), 0.05);
    } else {
      host->machine->start_throttling(250ms, 2s);
    }
    const ClusterClient& cluster = test.cluster.get_nodes()[0].node->get_cluster();
    for (int step = 0; step < 120 && count_replicas(host) > 0; ++step) {
      test.simulation.run_for(100ms);
    }
    EXPECT_EQ(cluster.find_node(host->config.node_id)->eviction().reason(), reason);
    EXPECT_EQ(count_replicas(host), 0);
  }
}

TEST(NoisySimulators, TwoSlowOnesOfSixShareNoArenaAndAThirdIsNotMarked) {
  ClassroomCluster test{1, {.simulator_count = 6}, 4};
  const auto simulators = test.cluster.select_nodes(NodeRole::kSimulator);
  const auto hosts_arena = [](const dst::SimulatedNode* node, ArenaId arena_id) {
    return node->node->find_simulator()->find_replica_id(arena_id).has_value();
  };
  const auto find_entry = [&](const dst::SimulatedNode* node) {
    return test.cluster.get_nodes()[0].node->get_cluster().find_node(node->config.node_id);
  };
  test.simulation.run_for(1s);
  ClassroomCluster::Nodes hosts = simulators;
  std::erase_if(hosts, [&](const auto* node) { return !hosts_arena(node, test.arena_ids[0]); });
  ASSERT_EQ(hosts.size(), 3);
  hosts[0]->machine->start_throttling(35ms, 50ms);
  hosts[1]->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(3s);
  for (const ArenaId arena_id : test.arena_ids) {
    EXPECT_FALSE(hosts_arena(hosts[0], arena_id) && hosts_arena(hosts[1], arena_id));
  }
  EXPECT_LT(test.measure_gap_ms(2s), 70);
  EXPECT_TRUE(hosts_arena(hosts[0], test.arena_ids[0]) || hosts_arena(hosts[1], test.arena_ids[0]));
  hosts[2]->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(3s);
  EXPECT_FALSE(is_noisy(find_entry(hosts[2])));
  for (const dst::SimulatedNode* host : hosts) {
    EXPECT_FALSE(is_evicted(find_entry(host)));
  }
}

TEST(NoisySimulators, TwoSlowOnesShareNoArenaInASmallOrUnfinalizedCluster) {
  for (const auto& [simulator_count, is_finalized] :
       {std::pair(4U, true), std::pair(5U, true), std::pair(6U, false)}) {
    dst::ClusterShape shape{.simulator_count = simulator_count};
    if (!is_finalized) {
      shape.resources.release = make_test_release(/*is_newer=*/false);
    }
    ClassroomCluster test{1, shape, 1};
    test.simulation.run_for(1s);
    const auto hosts_arena = [&](const dst::SimulatedNode* node) {
      return node->node->find_simulator()->find_replica_id(test.arena_ids[0]).has_value();
    };
    ClassroomCluster::Nodes hosts = test.cluster.select_nodes(NodeRole::kSimulator);
    std::erase_if(hosts, std::not_fn(hosts_arena));
    ASSERT_EQ(hosts.size(), 3);
    hosts[0]->machine->start_throttling(35ms, 50ms);
    hosts[1]->machine->start_throttling(35ms, 50ms);
    test.simulation.run_for(5s);
    EXPECT_FALSE(hosts_arena(hosts[0]) && hosts_arena(hosts[1]))
        << "simulator_count=" << simulator_count;
  }
}

/// One node is slow and stops, a peer becomes slow, and the first one returns.
class ReturningOutlier : public testing::Test {
 protected:
  static bool has_noisy_mark(const pb::NodeEntry* node) { return node->eviction().is_noisy(); }

  /// Returns the highest number of live nodes for which `is_marked` holds in any one map.
  static ptrdiff_t count_marks_max(const dst::ClusterShape& shape, NodeRole role,
                                   bool (*is_marked)(const pb::NodeEntry*)) {
    ClassroomCluster test{1, shape, 1};
    const ClusterClient& cluster =
        test.cluster.select_nodes(NodeRole::kGateway)[0]->node->get_cluster();
    const auto is_live_and_marked = [&](const dst::SimulatedNode* node) {
      const pb::NodeEntry* entry = cluster.find_node(node->config.node_id);
      return entry->is_alive() && is_marked(entry);
    };
    const auto stall_until_marked = [&](const dst::SimulatedNode* node) {
      node->machine->start_throttling(35ms, 50ms);
      test.run_until([&] { return is_live_and_marked(node); });
    };
    const ClassroomCluster::Nodes nodes = test.cluster.select_nodes(role);
    dst::SimulatedNode* returning = nodes.back();
    stall_until_marked(returning);
    returning->machine->stop_throttling();
    returning->machine->kill_process();
    stall_until_marked(nodes.front());
    test.cluster.start_node(*returning);
    ptrdiff_t count_max = 0;
    for (int step = 0; step < 2'000; ++step) {
      test.simulation.run_for(1ms);
      count_max = std::max(count_max, std::ranges::count_if(nodes, is_live_and_marked));
    }
    EXPECT_TRUE(cluster.find_node(returning->config.node_id)->is_alive());
    return count_max;
  }
};

TEST_F(ReturningOutlier, NoMapHasTwoOfThreeSequencersEvicted) {
  EXPECT_EQ(count_marks_max({}, NodeRole::kSequencer, is_evicted), 1);
}

TEST_F(ReturningOutlier, NoMapHasTwoOfThreeSimulatorsNoisy) {
  EXPECT_EQ(count_marks_max({}, NodeRole::kSimulator, has_noisy_mark), 1);
}

TEST_F(ReturningOutlier, NoMapHasTwoOfFourSequencersNoisy) {
  EXPECT_EQ(count_marks_max({.sequencer_count = 4}, NodeRole::kSequencer, has_noisy_mark), 1);
}

TEST_F(Eviction, SecondSlowSequencerOfThreeIsEvictedOnlyAfterTheFirstReturns) {
  leader->machine->start_throttling(35ms, 50ms);
  test.run_until([&] { return has_eviction(leader); });
  leader->machine->stop_throttling();
  test.simulation.run_for(1s);
  dst::SimulatedNode* successor = find_leader();
  successor->machine->start_throttling(35ms, 50ms);
  test.run_until([&] { return has_eviction(successor); });
  EXPECT_FALSE(has_eviction(leader));
}

TEST_F(Eviction, LeadershipStaysWithTheSuccessorWhenAnEvictionEnds) {
  leader->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(1s);
  leader->machine->stop_throttling();
  test.simulation.run_for(15s);
  EXPECT_FALSE(has_eviction(leader));
  EXPECT_EQ(leader->node->get_cluster().get_load().leader_count(),
            test.cluster.find_leader(kControllerPartitionId) == leader ? 1 : 0);
}

TEST_F(Eviction, NoisiestSequencerLosesItsLeadershipsWithoutAnEviction) {
  for (dst::SimulatedNode* node : test.cluster.select_nodes(NodeRole::kSequencer)) {
    node->machine->start_throttling(25ms, node == leader ? 170ms : 1300ms);
    test.simulation.run_for(70ms);
  }
  test.simulation.run_for(40s);
  EXPECT_EQ(get_cluster().find_node(leader->config.node_id)->eviction().count(), 0);
  for (const pb::PartitionEntry& partition : get_cluster().get_map().partitions()) {
    EXPECT_NE(test.cluster.find_leader({partition.partition_id()}), leader);
  }
}

TEST_F(Eviction, FrozenLeaderOfALiveArenaIsReplacedWithin110Ms) {
  leader->machine->set_paused(true);
  test.simulation.run_for(110ms);
  EXPECT_THAT(find_leader(), testing::AllOf(testing::NotNull(), testing::Ne(leader)));
}

}  // namespace
}  // namespace tickarena

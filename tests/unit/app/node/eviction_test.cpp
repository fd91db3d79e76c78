#include "cluster/eviction.hpp"

#include <gmock/gmock.h>

#include "classroom_cluster.hpp"
#include "cluster/load_warnings.hpp"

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

TEST(SimulatorEviction, ReplicasLeaveTwoSlowSimulatorsOfSixAndAThirdIsNotEvicted) {
  ClassroomCluster test{1, {.simulator_count = 6}, 4};
  const auto simulators = test.cluster.select_nodes(NodeRole::kSimulator);
  const auto count_replicas = [&](size_t index) {
    return simulators[index]->node->get_cluster().get_load().replica_count();
  };
  test.simulation.run_for(1s);
  ASSERT_GT(count_replicas(0) + count_replicas(1), 0);
  simulators[0]->machine->start_throttling(35ms, 50ms);
  simulators[1]->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(3s);
  EXPECT_EQ(count_replicas(0) + count_replicas(1), 0);
  simulators[2]->machine->start_throttling(35ms, 50ms);
  test.simulation.run_for(3s);
  EXPECT_FALSE(
      is_evicted(simulators[3]->node->get_cluster().find_node(simulators[2]->config.node_id)));
}

TEST_F(Eviction, FrozenLeaderOfALiveArenaIsReplacedWithin110Ms) {
  leader->machine->set_paused(true);
  test.simulation.run_for(110ms);
  EXPECT_THAT(find_leader(), testing::AllOf(testing::NotNull(), testing::Ne(leader)));
}

}  // namespace
}  // namespace tickarena

#include "cluster/capacity.hpp"

#include <gtest/gtest.h>

#include "cluster/congestion_meter.hpp"

namespace tickarena {
namespace {

class ClusterCapacity : public testing::Test {
 protected:
  pb::NodeEntry& add_node(const std::string& zone, uint64_t cpu_set_id,
                          pb::NodeRole role = pb::NODE_ROLE_SIMULATOR) {
    pb::NodeEntry& node = *map.add_nodes();
    node.set_is_alive(true);
    node.mutable_description()->set_node_id(map.nodes_size());
    node.mutable_description()->set_role(role);
    node.mutable_description()->set_zone(zone);
    node.mutable_load()->set_core_count(8);
    node.mutable_load()->set_cpu_set_id(cpu_set_id);
    nodes.push_back({&node, &node.load()});
    return node;
  }

  pb::ClusterMap map;
  std::vector<LoadedNode> nodes;
};

TEST_F(ClusterCapacity, SharedCoresCountOnceAndHaveNoZoneReserve) {
  add_node("a", 1);
  add_node("b", 1);
  add_node("a", 1, pb::NODE_ROLE_ROUTER).mutable_load()->set_mean_busy_core_count(2);
  EXPECT_NEAR(compute_capacity(nodes).cores.limit, 0.85 * 8 - 2, 0.01);
}

TEST_F(ClusterCapacity, TwoReplicasOfEveryArenaFitWithoutTheLargestZone) {
  add_node("a", 1);
  add_node("a", 2);
  add_node("a", 3);
  pb::NodeEntry& last_node = add_node("b", 4);
  EXPECT_NEAR(compute_capacity(nodes).cores.limit, 1.5 * 6, 0.01);
  last_node.set_is_alive(false);
  EXPECT_NEAR(compute_capacity(nodes).cores.limit, 3 * 6, 0.01);
}

TEST_F(ClusterCapacity, CongestionCountsOnlyOnMostSimulators) {
  std::array<pb::SimulatorLoad, 2> reports;
  reports[0].set_congestion_duration_ms(9000);
  reports[1].set_congestion_duration_ms(2000);
  for (const pb::SimulatorLoad& report : reports) {
    add_node("a", 1);
    nodes.back().simulator_load = &report;
  }
  add_node("c", 1);
  EXPECT_EQ(compute_capacity(nodes).congestion_duration, 2s);
  add_node("d", 1);
  EXPECT_EQ(compute_capacity(nodes).congestion_duration, 0s);
}

TEST_F(ClusterCapacity, ReservationsAddToTheMeasuredCoresAndMemory) {
  pb::NodeLoad& load = *add_node("a", 1).mutable_load();
  load.set_replica_core_count(1);
  load.set_busy_core_count(1);
  load.set_memory_limit_mib(100);
  load.set_memory_utilization(0.5);
  pb::SimulatorLoad report;
  report.set_reserved_core_count(2);
  report.set_reserved_memory_mib(30);
  nodes.back().simulator_load = &report;
  EXPECT_NEAR(compute_capacity(nodes).cores.reserved, 3, 0.01);
  EXPECT_NEAR(compute_capacity(nodes).memory_mib.get_headroom(), 5, 0.01);
}

TEST_F(ClusterCapacity, MemoryOfASharedControlGroupCountsOnce) {
  pb::SimulatorLoad report;
  report.set_reserved_memory_mib(1);
  // A node of an earlier release reports no group.
  for (const uint64_t group_id : {700, 700, 700, 800, 0, 0}) {
    pb::NodeLoad& load = *add_node("a", 1).mutable_load();
    load.set_memory_limit_mib(100);
    load.set_memory_utilization(nodes.size() == 2 ? 0.6F : 0.5F);
    load.set_memory_group_id(group_id);
    nodes.back().simulator_load = &report;
  }
  const Budget memory_mib = compute_capacity(nodes).memory_mib;
  EXPECT_NEAR(memory_mib.limit, 4 * 85, 0.01);
  EXPECT_NEAR(memory_mib.reserved, 60 + 3 * 50 + 6, 0.01);
}

TEST_F(ClusterCapacity, StolenCoresLowerTheLimitOnCoresButNotOnThreads) {
  add_node("a", 1).mutable_load()->set_stolen_core_count(2);
  EXPECT_NEAR(compute_capacity(nodes).cores.limit, 0.75 * 6, 0.01);
  EXPECT_NEAR(compute_capacity(nodes).hot_cores.limit, 0.85 * 8, 0.01);
}

TEST(Congestion, CountsOnlyTheWaitOfMostJobsForEachOfTheirTicks) {
  CongestionMeter meter;
  Instant now{};
  const auto measure_job = [&](Duration wait, Duration run_duration, uint32_t tick_count) {
    meter.add_job(wait + run_duration, run_duration, tick_count);
    return meter.measure_congestion(now += 1s);
  };
  EXPECT_EQ(measure_job(1ms, 30ms, 1), 0s);
  EXPECT_EQ(measure_job(20ms, 1ms, 3), 0s);
  EXPECT_EQ(measure_job(6ms, 1ms, 1), 0s);
  EXPECT_EQ(measure_job(9ms, 1ms, 1), 1s);
  EXPECT_EQ(measure_job(6ms, 12ms, 1), 2s);
  meter.add_job(1ms, 1ms, 1);
  EXPECT_EQ(measure_job(1s, 1ms, 1), 0s);
}

}  // namespace
}  // namespace tickarena

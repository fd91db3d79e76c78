#include <gtest/gtest.h>

#include "cluster/resource_limits.hpp"
#include "roles/controller/controller.hpp"
#include "support/simulated_environment.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

TEST(SharedCoreLoad, ArenasAreRefusedWithinTenSecondsOfSaturation) {
  constexpr NodeId kNodeId{1};
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("sequencer");
  auto& environment = static_cast<SimulatedEnvironment&>(machine.start_process());
  pb::NodeDescription description;
  description.set_node_id(kNodeId.value);
  description.set_role(pb::NODE_ROLE_SEQUENCER);
  description.set_peer_address("sequencer:1");
  const std::vector<ControllerAddress> controllers{{kNodeId, description.peer_address()}};
  auto& network = machine.emplace<PeerNetwork>(environment, kNodeId, "test");
  auto& cluster = machine.emplace<ClusterClient>(environment, network, description, controllers);
  LogHost& log_host =
      machine.adopt(LogHost::open(environment, network, {.segment_bytes = 64 << 10}).value());
  machine.emplace<Controller>(environment, network, cluster, log_host, ControllerOptions{});

  ProcessUsage usage = environment.get_process_usage();
  usage.cpu_set_id = 1;
  const auto run_with_load = [&](Duration duration, uint32_t busy_core_count) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      usage.cpu_time += busy_core_count * 10ms;
      environment.set_process_usage(usage);
      simulation.run_for(10ms);
    }
  };
  const auto has_capacity = [&] {
    return check_shared_core_capacity(cluster.get_map()).has_value();
  };
  run_with_load(30s, 0);
  ASSERT_TRUE(has_capacity());
  run_with_load(7s, usage.core_count);
  EXPECT_TRUE(has_capacity()) << "a burst of 7 s counts as saturation";
  run_with_load(30s, 0);
  run_with_load(10s, usage.core_count);
  EXPECT_FALSE(has_capacity());
  run_with_load(15s, usage.core_count);
  EXPECT_FALSE(has_capacity());
  run_with_load(3s, 0);
  EXPECT_TRUE(has_capacity());
}

}  // namespace
}  // namespace tickarena

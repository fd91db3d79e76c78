#include "bench/cluster_sizing.hpp"

#include <algorithm>
#include <cmath>

namespace tickarena::bench {
namespace {

/// The share of its open file limit that a gateway or router is planned to use.
constexpr double kOpenFileShare = 0.8;
/// What one gateway thread handles without adding latency.
constexpr double kCommandsPerGatewayPerSecond = 14'000;
constexpr uint32_t kCoresPerGateway = 6;
/// Keeps the one thread on which a router verifies frames below a quarter of a core.
constexpr double kArenasPerRouter = 500;
constexpr uint32_t kCoresPerRouter = 8;
/// The controller replaces a log member that has been dead this long, if there is a spare.
constexpr Duration kMemberReplacementDelay = 60s;

uint32_t count_processes(double client_count, double clients_per_process) {
  return static_cast<uint32_t>(std::ceil(client_count / clients_per_process));
}

/// Returns how many processes of a role are needed when `needed_count` must survive each fault.
uint32_t add_spares(const Workload& workload, NodeRole role, uint32_t needed_count,
                    double clients_per_process) {
  uint32_t spare_count = 0;
  uint32_t count_min = 2;
  for (const Fault& fault : workload.faults) {
    if (fault.scope == FaultScope::kMachine) {
      // Whichever machine fails then has a process of every role.
      count_min = LocalClusterOptions{}.zone_count;
    }
    if (fault.can_hit_role(role)) {
      // One of three machines holds half as many processes as the other two.
      const uint32_t machine_count =
          fault.scope == FaultScope::kMachine ? (needed_count + 1) / 2 : 1;
      const uint32_t viewers_count = count_processes(fault.viewer_count, clients_per_process / 2);
      spare_count = std::max({spare_count, machine_count, viewers_count});
    }
  }
  return std::max(count_min, needed_count + spare_count);
}

}  // namespace

Result<ClusterLayout> choose_cluster_layout(const Workload& workload,
                                            const MachineResources& machine,
                                            uint32_t router_core_count) {
  if (router_core_count > machine.cpus.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--router-cores={} exceeds the {} available cores", router_core_count,
                      machine.cpus.size());
  }
  double student_count = 0;
  double viewer_count = 0;
  double commands_per_s = 0;
  for (size_t index = 0; index < workload.arenas.size(); ++index) {
    const ArenaLoad& arena = workload.arenas[index];
    student_count += arena.student_count;
    viewer_count += arena.student_count + arena.spectator_count + arena.surge_count;
    commands_per_s += arena.student_count * workload.get_group(index).commands_per_s;
  }
  const double capacity = machine.open_file_limit * kOpenFileShare;
  const uint32_t gateway_count =
      std::max(count_processes(student_count, capacity / 2),
               std::min<uint32_t>(count_processes(commands_per_s, kCommandsPerGatewayPerSecond),
                                  machine.cpus.size() / kCoresPerGateway));
  // A student also has a standby connection.
  const uint32_t router_count =
      std::max(count_processes(viewer_count + student_count, capacity),
               std::min<uint32_t>(count_processes(workload.arenas.size(), kArenasPerRouter),
                                  machine.cpus.size() / kCoresPerRouter));

  ClusterLayout layout;
  LocalClusterOptions& cluster = layout.cluster;
  cluster.uses_distinct_addresses = true;
  cluster.gateway_count = add_spares(workload, NodeRole::kGateway, gateway_count, capacity);
  cluster.router_count = add_spares(workload, NodeRole::kRouter, router_count, capacity);
  for (const Fault& fault : workload.faults) {
    if (fault.action == FaultAction::kDiverge) {
      cluster.enable_fault_injection = true;
    }
    if (fault.can_hit_role(NodeRole::kSequencer) &&
        fault.duration.value_or(workload.duration - fault.at) > kMemberReplacementDelay) {
      cluster.sequencer_count = 4;
    }
  }
  if (router_core_count > 0) {
    const auto boundary = machine.cpus.end() - router_core_count;
    layout.generator_cpus.assign(machine.cpus.begin(), boundary);
    for (const NodeRole role : kNodeRoles) {
      cluster.cpu_affinity[role] = layout.generator_cpus;
    }
    cluster.cpu_affinity[NodeRole::kRouter].assign(boundary, machine.cpus.end());
  } else if (cluster.router_count > std::max(router_count, 2U)) {
    // The routers' quarter of the CPUs must still be in use after the spares have failed.
    const uint32_t thread_count =
        std::max<uint32_t>(1, machine.cpus.size() / 4 / std::max(router_count, 2U));
    cluster.customize_config = [thread_count](NodeConfig& config) {
      if (config.role == NodeRole::kRouter) {
        config.thread_count = thread_count;
      }
    };
  }
  if (const std::optional<NoisyHosts>& hosts = workload.noisy_hosts) {
    cluster.sequencer_count = hosts->sequencer_count;
    cluster.simulator_count = hosts->simulator_count;
    cluster.router_count = std::max(cluster.router_count, hosts->router_count);
    // One zone per node leaves every choice of members and replicas open, as without zones.
    cluster.zone_count =
        std::max({cluster.sequencer_count, cluster.simulator_count, cluster.router_count});
    cluster.customize_config = [customize_config = std::move(cluster.customize_config),
                                factor = hosts->replication_factor](NodeConfig& config) {
      config.cluster.replication_factor = factor;
      if (customize_config) {
        customize_config(config);
      }
    };
  }
  return layout;
}

}  // namespace tickarena::bench

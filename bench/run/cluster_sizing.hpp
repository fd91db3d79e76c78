#pragma once

#include <vector>

#include "app/local_cluster/local_cluster.hpp"
#include "bench/workload.hpp"

namespace tickarena::bench {

struct MachineResources {
  std::vector<int> cpus;
  uint32_t open_file_limit = 0;
};

struct ClusterLayout {
  LocalClusterOptions cluster;
  /// Empty: all CPUs.
  std::vector<int> generator_cpus;
};

/// Chooses the processes of a local cluster, so that every client fits under the open file limit
/// during every fault. With a positive `router_core_count`, the routers share that many CPUs, and
/// the other processes keep off them if any remain.
[[nodiscard]] Result<ClusterLayout> choose_cluster_layout(const Workload& workload,
                                                          const MachineResources& machine,
                                                          uint32_t router_core_count);

}  // namespace tickarena::bench

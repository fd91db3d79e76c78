#pragma once

#include <map>

#include "app/local_cluster/local_cluster.hpp"
#include "bench/report.hpp"
#include "bench/run_clock.hpp"

namespace tickarena::bench {

/// Samples the CPU time and memory of a local cluster's nodes, across their restarts. Timers refer
/// to it, so it must live until the event loop stops.
class ResourceMonitor {
 public:
  ResourceMonitor(const Workload& workload, const LocalCluster& cluster, RunClock& clock);

  /// Returns the node's use over the last sampling interval.
  [[nodiscard]] double get_recent_cpu_cores(NodeId node_id) const;
  /// Adds each role's mean CPU use and peak memory after warm-up.
  void add_observations(ClusterObservations& observations) const;

 private:
  struct NodeUse {
    pid_t process_id = 0;
    double cpu_s = 0;
    double recent_cpu_cores = 0;
  };

  void sample_nodes(Duration due);

  const Workload& workload_;
  const LocalCluster& cluster_;
  RunClock& clock_;
  std::map<NodeId, NodeUse> nodes_;
  std::map<NodeRole, ResourceUse> roles_;
};

}  // namespace tickarena::bench

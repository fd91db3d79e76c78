#pragma once

#include <future>
#include <map>
#include <set>

#include "bench/fault_targets.hpp"
#include "bench/packet_filter.hpp"
#include "bench/resource_monitor.hpp"

namespace tickarena::bench {

/// Carries out the faults of a workload on a local cluster, and ends each by the end of the load.
/// Timers refer to it, so it must live until the event loop stops.
class FaultInjector {
 public:
  FaultInjector(const Plan& plan, LocalCluster& cluster, std::filesystem::path work_directory,
                const ResourceMonitor& monitor, GatewayApi& api, RunClock& clock);

  /// Adds the faults in the workload's order, and a failure for each that could not be carried out.
  void add_observations(ClusterObservations& observations) const;

 private:
  void poll_cluster_load();
  void copy_disks();
  void start_fault(size_t fault_index);
  void end_fault(size_t fault_index, const std::vector<NodeId>& targets);
  Result<void> start_action(size_t fault_index, const std::vector<NodeId>& targets);
  Result<void> end_action(FaultAction action, const std::vector<NodeId>& targets);
  /// Stops `targets` for the first part of the period at `start`, and schedules the next period.
  void throttle_nodes(size_t fault_index, const std::vector<NodeId>& targets, Duration start);
  Result<void> replace_disk(const LocalNode& node, size_t fault_index);
  void record_result(size_t fault_index, const Result<void>& result);

  const Plan& plan_;
  LocalCluster& cluster_;
  std::filesystem::path work_directory_;
  const ResourceMonitor& monitor_;
  GatewayApi& api_;
  RunClock& clock_;
  std::string admin_token_;
  Random random_;
  ClusterLoad load_;
  std::set<NodeId> faulty_node_ids_;
  std::set<std::string> isolated_addresses_;
  std::future<void> disk_copy_;
  /// By index in the workload.
  std::map<size_t, InjectedFault> faults_;
  std::vector<std::string> failures_;
};

}  // namespace tickarena::bench

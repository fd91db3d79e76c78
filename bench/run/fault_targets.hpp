#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/random.hpp"
#include "bench/plan.hpp"
#include "client/native/gateway_api.hpp"

namespace tickarena::bench {

/// A node on which no fault is active.
struct TargetCandidate {
  NodeId node_id;
  NodeRole role = NodeRole::kSequencer;
  std::string zone;
  /// Recent use, which decides between nodes that the cluster reports as equally loaded.
  double cpu_cores = 0;
};

/// The cluster as it was last reported.
struct ClusterLoad {
  ClusterStatus status;
  /// The simulators of the arena with the highest command rate.
  std::vector<NodeId> busiest_replica_node_ids;
};

/// Returns the commands per second that the workload offers to an arena at `time`.
[[nodiscard]] double get_command_rate(const Workload& workload, size_t arena_index, Duration time);

/// Returns the nodes that `fault` hits, or none if no candidate has its role.
[[nodiscard]] std::vector<NodeId> select_targets(const Plan& plan, const Fault& fault,
                                                 std::span<const TargetCandidate> candidates,
                                                 const ClusterLoad& load, Random& random);

}  // namespace tickarena::bench

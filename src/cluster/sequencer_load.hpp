#pragma once

#include <algorithm>

#include "base/error.hpp"
#include "cluster/cluster_client.hpp"
#include "cluster/resource_limits.hpp"

namespace tickarena {

/// A sequencer runs all its partitions on one event loop, whose latency degrades above this share
/// of a core.
inline constexpr float kSequencerUtilizationMax = 0.6F;

/// Fails with kOverloaded if `sequencer` has no room for another awake arena.
[[nodiscard]] inline Result<void> check_sequencer_capacity(const pb::NodeEntry& sequencer) {
  const double utilization_max =
      kSequencerUtilizationMax * std::min(1.0, get_usable_core_count(sequencer.load()));
  if (sequencer.load().main_loop_utilization() > utilization_max) {
    return make_error(
        ErrorCode::kOverloaded,
        "the cluster is at capacity: sequencer node_id={} uses {:.0f}% of a core, and "
        "further arenas start only below {:.0f}%",
        sequencer.description().node_id(), 100 * sequencer.load().main_loop_utilization(),
        100 * utilization_max);
  }
  return {};
}

/// Fails with kOverloaded if the leader of `partition_id` has no room for another awake arena.
[[nodiscard]] inline Result<void> check_sequencer_capacity(const ClusterClient& cluster,
                                                           PartitionId partition_id) {
  const pb::NodeEntry* leader =
      cluster.find_node(cluster.find_known_leader(partition_id).value_or(NodeId{}));
  return leader == nullptr || !cluster.find_leader(kControllerPartitionId)
             ? Result<void>()
             : check_sequencer_capacity(*leader);
}

}  // namespace tickarena

#pragma once

#include "base/error.hpp"
#include "cluster/cluster_client.hpp"

namespace tickarena {

/// A sequencer runs all its partitions on one event loop, whose latency degrades above this share
/// of a core.
inline constexpr float kSequencerUtilizationMax = 0.6F;

/// Fails with kOverloaded if the leader of `partition_id` has no room for another awake arena.
[[nodiscard]] inline Result<void> check_sequencer_capacity(const ClusterClient& cluster,
                                                           PartitionId partition_id) {
  const pb::NodeEntry* leader =
      cluster.find_node(cluster.find_leader(partition_id).value_or(NodeId{}));
  if (leader != nullptr && leader->load().main_loop_utilization() > kSequencerUtilizationMax) {
    return make_error(
        ErrorCode::kOverloaded,
        "the cluster is at capacity: sequencer node_id={} uses {:.0f}% of a core, and "
        "further arenas start only below {:.0f}%",
        leader->description().node_id(), 100 * leader->load().main_loop_utilization(),
        100 * kSequencerUtilizationMax);
  }
  return {};
}

}  // namespace tickarena

#pragma once

#include <map>

#include "base/ids.hpp"

namespace tickarena {

namespace pb {
class ClusterMap;
enum NodeRole : int;
}  // namespace pb

/// Keeps the arenas of a partition on a few nodes of one role, so that the number of peers to which
/// a node writes per tick does not grow with the cluster (journal/neighborhoods.md).
///
/// Arenas, in order of partition, and nodes are both spaced evenly on a ring. The neighborhood of
/// an arena is the nodes near it. In a small cluster that is all nodes. Every node derives the same
/// neighborhoods from the same map, and a new node or partition shifts them only slightly.
class Neighborhoods {
 public:
  /// A neighborhood spans at least this many partitions, so that its nodes' ticks have several
  /// phases, and this many nodes, so that there is a choice by load and zone.
  static constexpr double kPartitionCountMin = 4;
  static constexpr double kNodeCountMin = 4;

  /// Every node is in every neighborhood.
  Neighborhoods() = default;
  /// Dead nodes keep their positions, so that a failure moves no other node's arenas.
  Neighborhoods(const pb::ClusterMap& map, pb::NodeRole role);

  /// Also true for a node or partition that the map did not have.
  [[nodiscard]] bool has_node(ArenaId arena_id, NodeId node_id) const;

 private:
  /// Positions and lengths are fractions of the ring.
  struct Arc {
    double start = 0;
    double length = 0;
  };

  std::map<PartitionId, Arc> partition_arcs_;
  std::map<NodeId, double> node_positions_;
  double width_ = 1;
};

}  // namespace tickarena

#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <vector>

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
  Neighborhoods(const pb::ClusterMap& map, pb::NodeRole role) { update(map, role); }
  void update(const pb::ClusterMap& map, pb::NodeRole role);
  /// As update(), if no node's id, role or zone has changed.
  void update_partitions(const pb::ClusterMap& map);

  /// Also true for a node or partition that the map did not have.
  [[nodiscard]] bool has_node(ArenaId arena_id, NodeId node_id) const;

  /// The union of the neighborhoods of a partition's arenas.
  struct Extent {
    /// Of its center.
    double position = 0;
    size_t node_count = 0;
  };

  [[nodiscard]] Extent get_extent(PartitionId partition_id) const;
  /// Returns 0 for a node that the map did not have.
  [[nodiscard]] double get_position(NodeId node_id) const;
  /// In ring order.
  [[nodiscard]] const std::vector<NodeId>& get_node_ids() const { return node_ids_; }
  /// Calls `visit` for the nodes in order of distance from `position`, until it returns false.
  void visit_nearest(double position, const std::function<bool(NodeId)>& visit) const;

 private:
  /// Positions and lengths are fractions of the ring.
  struct Arc {
    double start = 0;
    double length = 0;
  };

  boost::container::flat_map<PartitionId, Arc> partition_arcs_;
  boost::container::flat_map<NodeId, double> node_positions_;
  std::vector<NodeId> node_ids_;
  double width_ = 1;
};

}  // namespace tickarena

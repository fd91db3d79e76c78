#include "cluster/neighborhood.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/random.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {
namespace {

/// Keeps the arcs of a new cluster from shifting with each arena that is created.
constexpr double kPartitionBaseWeight = 16;

/// Returns the nodes of `role` in an order in which zones alternate.
std::vector<NodeId> interleave_zones(const pb::ClusterMap& map, pb::NodeRole role) {
  std::map<std::string_view, std::vector<NodeId>> zones;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.description().role() == role) {
      zones[node.description().zone()].push_back({node.description().node_id()});
    }
  }
  std::vector<std::tuple<double, size_t, NodeId>> ranked_nodes;
  for (auto& [zone, node_ids] : zones) {
    std::ranges::sort(node_ids);
    for (size_t index = 0; index < node_ids.size(); ++index) {
      ranked_nodes.emplace_back(
          (static_cast<double>(index) + 0.5) / static_cast<double>(node_ids.size()),
          node_ids.front().value, node_ids[index]);
    }
  }
  std::ranges::sort(ranked_nodes);
  std::vector<NodeId> node_ids;
  node_ids.reserve(ranked_nodes.size());
  for (const auto& ranked_node : ranked_nodes) {
    node_ids.push_back(std::get<NodeId>(ranked_node));
  }
  return node_ids;
}

}  // namespace

Neighborhoods::Neighborhoods(const pb::ClusterMap& map, pb::NodeRole role) {
  const std::vector<NodeId> node_ids = interleave_zones(map, role);
  const auto node_count = static_cast<double>(node_ids.size());
  for (size_t index = 0; index < node_ids.size(); ++index) {
    node_positions_[node_ids[index]] = (static_cast<double>(index) + 0.5) / node_count;
  }
  double total_weight = 0;
  for (const pb::PartitionEntry& partition : map.partitions()) {
    const double weight = kPartitionBaseWeight + partition.load().arena_count();
    partition_arcs_[{partition.partition_id()}] = {total_weight, weight};
    total_weight += weight;
  }
  for (auto& [partition_id, arc] : partition_arcs_) {
    arc = {arc.start / total_weight, arc.length / total_weight};
  }
  width_ = std::max(kNodeCountMin / std::max(node_count, 1.0),
                    kPartitionCountMin / std::max(map.partitions_size(), 1));
}

bool Neighborhoods::has_node(ArenaId arena_id, NodeId node_id) const {
  const auto arc = partition_arcs_.find(get_partition_id(arena_id));
  const auto node_position = node_positions_.find(node_id);
  if (arc == partition_arcs_.end() || node_position == node_positions_.end()) {
    return true;
  }
  const double arena_position =
      arc->second.start + arc->second.length * Random(mix_bits(arena_id.value)).draw_fraction();
  return std::abs(std::remainder(node_position->second - arena_position, 1.0)) <= width_ / 2;
}

}  // namespace tickarena

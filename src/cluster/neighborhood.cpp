#include "cluster/neighborhood.hpp"

#include <algorithm>
#include <cmath>
#include <map>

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

void Neighborhoods::update(const pb::ClusterMap& map, pb::NodeRole role) {
  std::vector<NodeId> node_ids = interleave_zones(map, role);
  const auto node_count = static_cast<double>(node_ids.size());
  if (node_ids != node_ids_) {
    node_ids_ = std::move(node_ids);
    std::vector<std::pair<NodeId, double>> positions;
    positions.reserve(node_ids_.size());
    for (size_t index = 0; index < node_ids_.size(); ++index) {
      positions.emplace_back(node_ids_[index], (static_cast<double>(index) + 0.5) / node_count);
    }
    node_positions_ = {positions.begin(), positions.end()};
  }
  update_partitions(map);
}

void Neighborhoods::update_partitions(const pb::ClusterMap& map) {
  const auto node_count = static_cast<double>(node_ids_.size());
  partition_arcs_.clear();
  double total_weight = 0;
  for (const pb::PartitionEntry& partition : map.partitions()) {
    const double weight = kPartitionBaseWeight + partition.load().arena_count();
    partition_arcs_.emplace_hint(partition_arcs_.end(), PartitionId{partition.partition_id()},
                                 Arc{total_weight, weight});
    total_weight += weight;
  }
  for (auto& [partition_id, arc] : partition_arcs_) {
    arc = {arc.start / total_weight, arc.length / total_weight};
  }
  width_ = std::max(kNodeCountMin / std::max(node_count, 1.0),
                    kPartitionCountMin / std::max(map.partitions_size(), 1));
}

Neighborhoods::Extent Neighborhoods::get_extent(PartitionId partition_id) const {
  const auto arc = partition_arcs_.find(partition_id);
  if (arc == partition_arcs_.end()) {
    return {};
  }
  return {arc->second.start + arc->second.length / 2,
          static_cast<size_t>(
              std::ceil((arc->second.length + width_) * static_cast<double>(node_ids_.size())))};
}

double Neighborhoods::get_position(NodeId node_id) const {
  const auto position = node_positions_.find(node_id);
  return position == node_positions_.end() ? 0 : position->second;
}

void Neighborhoods::visit_nearest(double position, const std::function<bool(NodeId)>& visit) const {
  const int64_t node_count = std::ssize(node_ids_);
  const double scaled_position = position * static_cast<double>(node_count);
  const auto nearest_index = static_cast<int64_t>(scaled_position);
  const int64_t direction = scaled_position - std::floor(scaled_position) < 0.5 ? -1 : 1;
  for (int64_t rank = 0; rank < node_count; ++rank) {
    const int64_t offset = direction * (rank % 2 == 1 ? (rank + 1) / 2 : -rank / 2);
    if (!visit(node_ids_[(nearest_index + offset + node_count) % node_count])) {
      return;
    }
  }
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

#include "cluster/wall_clocks.hpp"

#include <algorithm>
#include <functional>
#include <vector>

namespace tickarena {
namespace {

/// Returns the reported time that completes a majority in `order`, or 0.
template <typename Order>
int64_t select_unix_s(const pb::ClusterMap& map, std::span<const NodeId> node_ids, Order order,
                      bool counts_dead_nodes) {
  std::vector<int64_t> times;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.load().wall_time_unix_s() != 0 && (node.is_alive() || counts_dead_nodes) &&
        std::ranges::count(node_ids, NodeId{node.description().node_id()}) != 0) {
      times.push_back(node.load().wall_time_unix_s());
    }
  }
  std::ranges::sort(times, order);
  const size_t index = node_ids.size() / 2;
  return index < times.size() ? times[index] : 0;
}

}  // namespace

int64_t find_majority_unix_s(const pb::ClusterMap& map, std::span<const NodeId> node_ids) {
  return select_unix_s(map, node_ids, std::greater(), /*counts_dead_nodes=*/true);
}

int64_t find_majority_unix_s_max(const pb::ClusterMap& map, std::span<const NodeId> node_ids) {
  // The last report of a dead node is only a lower bound of its clock.
  return select_unix_s(map, node_ids, std::less(), /*counts_dead_nodes=*/false);
}

}  // namespace tickarena

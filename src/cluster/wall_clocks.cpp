#include "cluster/wall_clocks.hpp"

#include <algorithm>
#include <functional>
#include <vector>

namespace tickarena {

int64_t find_majority_unix_s(const pb::ClusterMap& map, std::span<const NodeId> node_ids) {
  std::vector<int64_t> times;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (std::ranges::count(node_ids, NodeId{node.description().node_id()}) != 0) {
      times.push_back(node.load().wall_time_unix_s());
    }
  }
  std::ranges::sort(times, std::greater());
  const size_t index = node_ids.size() / 2;
  return index < times.size() ? times[index] : 0;
}

}  // namespace tickarena

#include "cluster/resource_limits.hpp"

#include <map>
#include <vector>

#include "cluster/cluster_health.hpp"

namespace tickarena {

Result<void> check_memory_capacity(const pb::ClusterMap& map) {
  std::map<pb::NodeRole, std::vector<uint32_t>> full_node_ids;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.is_alive() && !node.is_draining() &&
        node.load().memory_utilization() > kMemoryUtilizationMax) {
      full_node_ids[node.description().role()].push_back(node.description().node_id());
    }
  }
  for (const auto& [role, node_ids] : full_node_ids) {
    if (2 * node_ids.size() >= count_nodes_in_service(map, role)) {
      return make_error(ErrorCode::kOverloaded,
                        "the cluster is at capacity: nodes [{}] use more than {:.0f}% of their "
                        "memory limit, and further arenas start only below that",
                        fmt::join(node_ids, ", "), 100 * kMemoryUtilizationMax);
    }
  }
  return {};
}

}  // namespace tickarena

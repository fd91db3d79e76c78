#include "cluster/resource_limits.hpp"

#include <algorithm>
#include <map>
#include <vector>

#include "cluster/cluster_health.hpp"

namespace tickarena {

float get_live_core_count(pb::NodeRole role, const pb::NodeLoad& load) {
  switch (role) {
    case pb::NODE_ROLE_GATEWAY:
      return load.main_loop_utilization();
    case pb::NODE_ROLE_SIMULATOR:
      return std::min(load.replica_core_count(), load.mean_busy_core_count());
    default:
      return load.mean_busy_core_count();
  }
}

Result<void> check_shared_core_capacity(const pb::ClusterMap& map) {
  std::map<uint64_t, float> used_core_counts;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.is_alive() && node.load().cpu_set_id() != 0) {
      used_core_counts[node.load().cpu_set_id()] +=
          get_live_core_count(node.description().role(), node.load());
    }
  }
  for (const pb::NodeRole role : {pb::NODE_ROLE_SIMULATOR, pb::NODE_ROLE_SEQUENCER}) {
    std::vector<uint32_t> node_ids;
    for (const pb::NodeEntry& node : map.nodes()) {
      if (node.description().role() == role && node.is_alive() && !node.is_draining() &&
          used_core_counts[node.load().cpu_set_id()] >
              kCpuSetUtilizationMax * get_usable_core_count(node.load())) {
        node_ids.push_back(node.description().node_id());
      }
    }
    if (!node_ids.empty() && 2 * node_ids.size() >= count_nodes_in_service(map, role)) {
      return make_error(ErrorCode::kOverloaded,
                        "the cluster is at capacity: it uses more than {:.0f}% of the cores that "
                        "nodes [{}] run on, and further arenas start only below that",
                        100 * kCpuSetUtilizationMax, fmt::join(node_ids, ", "));
    }
  }
  return {};
}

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

#include "app/cli/node_summary.hpp"

#include <cmath>
#include <map>

namespace tickarena::cli {
namespace {

struct NodeGroup {
  int node_count = 0;
  int alive_count = 0;
  int in_service_count = 0;
  double busy_core_count = 0;
  int64_t replica_count = 0;
  int64_t viewer_count = 0;
};

bool is_in_service(const Json& node) {
  return node.at("is_alive") && !node.at("is_degraded") && !node.value("is_draining", false);
}

}  // namespace

Json summarize_nodes(const Json& nodes) {
  std::map<std::pair<std::string, std::string>, NodeGroup> groups;
  for (const Json& node : nodes) {
    NodeGroup& group = groups[{node.at("zone"), node.at("role")}];
    ++group.node_count;
    group.in_service_count += is_in_service(node) ? 1 : 0;
    // A dead node's load is its last report.
    if (node.at("is_alive")) {
      ++group.alive_count;
      group.busy_core_count += node.at("busy_core_count").get<double>();
      group.replica_count += node.at("replica_count").get<int64_t>();
      group.viewer_count += node.at("viewer_count").get<int64_t>();
    }
  }
  Json rows = Json::array();
  for (const auto& [key, group] : groups) {
    rows.push_back({{"zone", key.first},
                    {"role", key.second},
                    {"node_count", group.node_count},
                    {"alive_count", group.alive_count},
                    {"in_service_count", group.in_service_count},
                    {"busy_core_count", std::round(group.busy_core_count * 100) / 100},
                    {"replica_count", group.replica_count},
                    {"viewer_count", group.viewer_count}});
  }
  return rows;
}

Json select_impaired_nodes(const Json& nodes) {
  Json rows = Json::array();
  std::remove_copy_if(nodes.begin(), nodes.end(), std::back_inserter(rows), is_in_service);
  return rows;
}

}  // namespace tickarena::cli

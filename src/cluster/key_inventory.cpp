#include "cluster/key_inventory.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace tickarena {

bool uses_keys(const pb::NodeEntry& node, pb::KeyKind kind) {
  const pb::NodeRole role = node.description().role();
  return (role == pb::NODE_ROLE_GATEWAY && kind != pb::KEY_KIND_UNSPECIFIED) ||
         (role == pb::NODE_ROLE_ROUTER && kind == pb::KEY_KIND_TOKEN);
}

bool has_reported_keys(const pb::NodeEntry& node) {
  // A gateway or router does not start without a token key.
  return !node.load().token_key_fingerprints().empty();
}

const google::protobuf::RepeatedField<uint64_t>& get_loaded_keys(const pb::NodeEntry& node,
                                                                 pb::KeyKind kind) {
  return kind == pb::KEY_KIND_TOKEN ? node.load().token_key_fingerprints()
                                    : node.load().sign_in_key_fingerprints();
}

std::map<uint64_t, KeyStatus> list_key_statuses(const pb::ClusterMap& map) {
  std::map<uint64_t, KeyStatus> statuses;
  for (const pb::KeyEntry& entry : map.keys().entries()) {
    statuses[entry.fingerprint()] = {.kind = entry.kind(), .state = get_key_state(entry)};
  }
  for (const pb::NodeEntry& node : map.nodes()) {
    for (const pb::KeyKind kind : {pb::KEY_KIND_TOKEN, pb::KEY_KIND_SIGN_IN}) {
      if (node.is_alive() && uses_keys(node, kind)) {
        for (const uint64_t fingerprint : get_loaded_keys(node, kind)) {
          statuses[fingerprint].kind = kind;
        }
      }
    }
  }
  for (auto& [fingerprint, status] : statuses) {
    for (const pb::NodeEntry& node : map.nodes()) {
      if (node.is_alive() && uses_keys(node, status.kind) && has_reported_keys(node)) {
        const bool has_key =
            std::ranges::count(get_loaded_keys(node, status.kind), fingerprint) > 0;
        (has_key ? status.holding_node_ids : status.lacking_node_ids)
            .push_back(node.description().node_id());
      }
    }
  }
  return statuses;
}

void add_key_problems(const pb::ClusterMap& map, std::vector<std::string>& problems) {
  for (const auto& [fingerprint, status] : list_key_statuses(map)) {
    if (status.state == KeyState::kEnabled && status.holding_node_ids.empty() &&
        !status.lacking_node_ids.empty()) {
      problems.push_back(
          fmt::format("key={0} is enabled, but no running node has it; install it and reload, or "
                      "run `tickarena key delete {0}`",
                      format_fingerprint(fingerprint)));
    }
  }
}

void add_key_warnings(const pb::ClusterMap& map, std::vector<std::string>& warnings) {
  for (const auto& [fingerprint, status] : list_key_statuses(map)) {
    if (status.state == KeyState::kUnregistered && !status.holding_node_ids.empty()) {
      warnings.push_back(
          fmt::format("nodes [{1}] have key={0}, which is unused until `tickarena key enable {0}`",
                      format_fingerprint(fingerprint), fmt::join(status.holding_node_ids, ", ")));
    }
  }
}

}  // namespace tickarena

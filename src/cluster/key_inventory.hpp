#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "cluster/auth/key_registry.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// A key that is in the registry or in a live node's files.
struct KeyStatus {
  pb::KeyKind kind = pb::KEY_KIND_UNSPECIFIED;
  KeyState state = KeyState::kUnregistered;
  /// The live nodes that use keys of `kind`, with and without this one.
  std::vector<uint32_t> holding_node_ids;
  std::vector<uint32_t> lacking_node_ids;
};

/// Gateways use both kinds, and routers only token keys.
[[nodiscard]] bool uses_keys(const pb::NodeEntry& node, pb::KeyKind kind);
/// Returns false until the controller knows which keys `node` has loaded.
[[nodiscard]] bool has_reported_keys(const pb::NodeEntry& node);
[[nodiscard]] const google::protobuf::RepeatedField<uint64_t>& get_loaded_keys(
    const pb::NodeEntry& node, pb::KeyKind kind);

/// By fingerprint.
[[nodiscard]] std::map<uint64_t, KeyStatus> list_key_statuses(const pb::ClusterMap& map);
/// Names the enabled keys that no live node has. Otherwise a node that lacks one reports it itself.
void add_key_problems(const pb::ClusterMap& map, std::vector<std::string>& problems);
/// Names the unregistered keys.
void add_key_warnings(const pb::ClusterMap& map, std::vector<std::string>& warnings);

}  // namespace tickarena

#pragma once

#include <algorithm>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

// The keys by which the lists of a map are sorted.
inline uint32_t get_entry_key(const pb::NodeEntry& node) {
  return node.description().node_id();
}
inline uint32_t get_entry_key(const pb::PartitionEntry& partition) {
  return partition.partition_id();
}
inline const std::string& get_entry_key(const pb::SubjectRevocation& revocation) {
  return revocation.subject();
}

/// Returns the element of the sorted `entries` whose key is `id`, or null.
template <typename Entry>
const Entry* find_map_entry(const google::protobuf::RepeatedPtrField<Entry>& entries, uint32_t id) {
  const auto entry = std::partition_point(entries.begin(), entries.end(), [&](const Entry& other) {
    return get_entry_key(other) < id;
  });
  return entry != entries.end() && get_entry_key(*entry) == id ? &*entry : nullptr;
}

/// Adds or replaces the nodes, partitions and revocations of `delta` in `map`, and its keys if it
/// has them. All other fields become those of `delta`.
void apply_map_delta(pb::ClusterMap& map, pb::ClusterMap delta);

/// Returns `message` serialized, and compressed if it is large.
[[nodiscard]] Bytes compress_message(const pb::ClusterMessage& message);
/// Merges the field `compressed` into `message`.
[[nodiscard]] Result<void> expand_message(pb::ClusterMessage& message);

}  // namespace tickarena

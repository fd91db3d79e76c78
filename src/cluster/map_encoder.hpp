#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Encodes the sparse maps of the controller's leader for each link: first a whole one, then deltas
/// from the last one on that link (journal/level-control-plane.md). Performs no I/O.
///
/// A change of load alone is no change. A delta has the loads that its recipient asked for, and
/// those of kRefreshedEntryCount nodes and partitions whose last published load is most outdated.
class MapEncoder {
 public:
  static constexpr size_t kRefreshedEntryCount = 16;
  static constexpr int kRequestedLoadCountMax = 64;

  void set_map(pb::ClusterMap map);
  /// Sets the nodes whose loads each delta for `node_id` has, besides its own.
  void request_loads(NodeId node_id, const google::protobuf::RepeatedField<uint32_t>& node_ids);
  /// Makes the next message for `node_id` a whole map.
  void forget_recipient(NodeId node_id) { recipients_.erase(node_id); }
  /// Returns the pb::ClusterMessage that brings `node_id` to the newest map, which the caller must
  /// send. Empty if `node_id` has that map.
  [[nodiscard]] Bytes take_message(NodeId node_id, bool needs_all_loads);

 private:
  struct Version {
    uint64_t digest = 0;
    /// Of the last map that published the entry to all nodes.
    uint64_t sequence = 0;
    /// As of that map.
    double load_level = 0;
  };

  struct Recipient {
    uint64_t sequence = 0;
    bool has_all_loads = false;
    std::vector<uint32_t> load_node_ids;
  };

  template <typename Entry, typename Key>
  void update_versions(const google::protobuf::RepeatedPtrField<Entry>& entries,
                       std::map<Key, Version>& versions);
  /// A `base_sequence` of 0 selects the whole map.
  [[nodiscard]] Bytes encode_delta(uint64_t base_sequence) const;
  [[nodiscard]] const Bytes& encode_node(uint32_t node_id);

  pb::ClusterMap map_;
  /// `map_` without nodes, partitions, revocations and keys.
  pb::ClusterMap header_;
  std::map<uint32_t, Version> node_versions_;
  std::map<uint32_t, Version> partition_versions_;
  std::map<std::string, Version> revocation_versions_;
  Version key_version_;
  /// A delta cannot remove an entry, so none has an earlier base.
  uint64_t base_sequence_min_ = 0;
  /// The results of encode_delta() and encode_node() for `map_`.
  std::map<uint64_t, Bytes> encoded_deltas_;
  std::map<uint32_t, Bytes> encoded_nodes_;
  std::map<NodeId, Recipient> recipients_;
};

}  // namespace tickarena

#include "cluster/revocation_confirmation.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cluster/key_inventory.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {

Result<void> check_revocation_confirmed(const pb::ClusterMap& map,
                                        std::pair<uint64_t, uint64_t> position) {
  // A sparse map has outdated loads. A node that is down may restart, which discards its map.
  const bool is_acknowledged = map.acknowledged_sequence() != 0 &&
                               std::pair(map.term(), map.acknowledged_sequence()) >= position;
  const auto has_confirmed = [&](const pb::NodeEntry& node) {
    return node.is_alive() &&
           (is_acknowledged ||
            std::pair(node.load().map_term(), node.load().map_sequence()) >= position);
  };
  const auto client_node = std::ranges::find_if(map.nodes(), [&](const pb::NodeEntry& node) {
    return uses_keys(node, pb::KEY_KIND_TOKEN) && !has_confirmed(node);
  });
  if (client_node == map.nodes().end()) {
    return {};
  }
  for (const pb::PartitionEntry& partition : map.partitions()) {
    // Only a leader reports the members, and the controller does not store them. The desired nodes
    // may be replacements for unreachable members.
    if (partition.load().member_node_ids().empty()) {
      return make_error(
          ErrorCode::kTimeout,
          "the change is stored, but not confirmed by node_id={} and the members of "
          "partition_id={}, which no leader has reported; if they run beyond a network split, they "
          "accept the tokens until it ends or they are stopped",
          client_node->description().node_id(), partition.partition_id());
    }
    // The members include learners, so any of them may vote by now.
    std::set<uint32_t> node_ids(partition.desired_node_ids().begin(),
                                partition.desired_node_ids().end());
    const size_t voter_count = node_ids.size();
    node_ids.insert(partition.load().member_node_ids().begin(),
                    partition.load().member_node_ids().end());
    std::erase_if(node_ids, [&](uint32_t node_id) {
      const pb::NodeEntry* node = find_map_entry(map.nodes(), node_id);
      return node != nullptr && has_confirmed(*node);
    });
    if (2 * node_ids.size() > voter_count) {
      return make_error(
          ErrorCode::kTimeout,
          "the change is stored, but not confirmed by node_id={} and the members [{}] of "
          "partition_id={}; if they run beyond a network split, they accept the tokens until it "
          "ends or they are stopped",
          client_node->description().node_id(), fmt::join(node_ids, ", "),
          partition.partition_id());
    }
  }
  return {};
}

}  // namespace tickarena

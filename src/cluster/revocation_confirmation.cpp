#include "cluster/revocation_confirmation.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cluster/map_delta.hpp"

namespace tickarena {

Result<void> check_revocation_confirmed(const pb::ClusterMap& map,
                                        std::pair<uint64_t, uint64_t> position) {
  // A sparse map has outdated loads.
  const bool is_acknowledged = map.acknowledged_sequence() != 0 &&
                               std::pair(map.term(), map.acknowledged_sequence()) >= position;
  const auto has_confirmed = [&](uint32_t node_id) {
    const pb::NodeEntry* node = find_map_entry(map.nodes(), node_id);
    return node != nullptr && node->is_alive() && !node->load().has_unstored_access_state() &&
           (is_acknowledged ||
            std::pair(node->load().map_term(), node->load().map_sequence()) >= position);
  };
  const auto is_storing = [&](uint32_t node_id) {
    const pb::NodeEntry* node = find_map_entry(map.nodes(), node_id);
    return node != nullptr && node->is_alive() && node->load().has_unstored_access_state();
  };
  for (const pb::PartitionEntry& partition : map.partitions()) {
    // Only a leader reports the members, and the controller does not store them. The desired nodes
    // may be replacements for unreachable members.
    const auto& member_ids = partition.load().member_node_ids();
    if (member_ids.empty()) {
      return make_error(
          ErrorCode::kTimeout,
          "the change is stored, but not confirmed by the members of partition_id={}, which no "
          "leader has reported; if they run beyond a network split, they accept the tokens until "
          "it ends or they are stopped",
          partition.partition_id());
    }
    // A learner or a desired node may vote by now.
    std::set<uint32_t> node_ids(partition.desired_node_ids().begin(),
                                partition.desired_node_ids().end());
    // A recovery reduces the voters for a while.
    const uint32_t reported_count = partition.load().voter_count();
    const size_t voter_count =
        std::min<size_t>(node_ids.size(), reported_count == 0 ? SIZE_MAX : reported_count);
    node_ids.insert(member_ids.begin(), member_ids.end());
    std::erase_if(node_ids, has_confirmed);
    if (2 * node_ids.size() > voter_count) {
      if (const auto writer_id = std::ranges::find_if(node_ids, is_storing);
          writer_id != node_ids.end()) {
        return make_error(
            ErrorCode::kTimeout,
            "the change is in force, but not confirmed, because node_id={} of "
            "partition_id={} could not write it to its disk; free space there, and repeat it",
            *writer_id, partition.partition_id());
      }
      return make_error(
          ErrorCode::kTimeout,
          "the change is stored, but not confirmed by the members [{}] of partition_id={}; if they "
          "run beyond a network split, they accept the tokens until it ends or they are stopped",
          fmt::join(node_ids, ", "), partition.partition_id());
    }
  }
  return {};
}

}  // namespace tickarena

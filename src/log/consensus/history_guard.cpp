#include "log/consensus/history_guard.hpp"

#include <spdlog/spdlog.h>

namespace tickarena::raft {

void HistoryGuard::record_partition(PartitionId partition_id) {
  identity_.last_partition_id = std::max(identity_.last_partition_id, partition_id);
}

void HistoryGuard::record_matching_log(NodeId node_id, PartitionId partition_id) {
  if (stored_partition_ids_.contains(partition_id)) {
    matching_ids_.insert(node_id);
  }
}

void HistoryGuard::set_upgraded_nodes(ClusterHistoryId history_id,
                                      std::span<const uint32_t> node_ids) {
  if (!are_histories_compatible(history_id, identity_.history_id)) {
    return;
  }
  upgraded_history_id_ = history_id;
  upgraded_node_ids_.assign(node_ids.begin(), node_ids.end());
  if (is_added_after_upgrade(identity_.node_id)) {
    reject_directory("the node was not in the cluster when that was upgraded");
  }
}

bool HistoryGuard::is_added_after_upgrade(NodeId node_id) const {
  return !upgraded_node_ids_.empty() && std::ranges::count(upgraded_node_ids_, node_id.value) == 0;
}

void HistoryGuard::reject_directory(std::string_view reason) {
  if (identity_.history_id == kUnidentifiedHistory && !std::exchange(is_rejected_, true)) {
    spdlog::error(
        "The data directory of node_id={}, which an earlier release wrote, is of another cluster "
        "history: {}",
        identity_.node_id, reason);
  }
}

bool HistoryGuard::can_adopt(ClusterHistoryId history_id) const {
  return !is_rejected_ && !is_identified(identity_.history_id) &&
         history_id > identity_.history_id &&
         are_histories_compatible(history_id, identity_.history_id);
}

void HistoryGuard::offer_history(ClusterHistoryId history_id,
                                 const std::vector<PartitionStatus>& statuses) {
  const bool has_matching_peer = std::ranges::any_of(peer_history_ids_, [&](const auto& entry) {
    return entry.second == history_id && matching_ids_.contains(entry.first);
  });
  const bool has_stored_log = std::ranges::any_of(statuses, [&](const PartitionStatus& status) {
    return stored_partition_ids_.contains(status.partition_id);
  });
  // A recovery alone shows nothing: foreign directories also recover from each other.
  const auto is_accepted = [&](const PartitionStatus& status) {
    return status.role != MemberRole::kRecovering && status.role != MemberRole::kFailed &&
           (has_matching_peer || status.partition_id == kControllerPartitionId);
  };
  if (identity_.history_id == kNoHistory ||
      (history_id == upgraded_history_id_ &&
       (!has_stored_log || std::ranges::any_of(statuses, is_accepted)))) {
    identity_.history_id = history_id;
  }
}

ClusterHistoryId HistoryGuard::choose_history_id(uint64_t random) const {
  if (is_identified(identity_.history_id)) {
    return identity_.history_id;
  }
  ClusterHistoryId known_id = identity_.history_id;
  for (const auto& [node_id, history_id] : peer_history_ids_) {
    known_id = std::max(known_id, history_id);
  }
  // The lowest bit continues kUnidentifiedHistory, and the next one keeps the id above it.
  return is_identified(known_id) ? known_id : ClusterHistoryId{random << 2 | 2 | known_id.value};
}

bool HistoryGuard::admit_peer(NodeId node_id, ClusterHistoryId history_id,
                              bool is_refused_by_peer) {
  if (!are_histories_compatible(history_id, identity_.history_id) ||
      history_id == kRejectedHistory ||
      (history_id == kUnidentifiedHistory && is_added_after_upgrade(node_id))) {
    mark_foreign_peer(node_id);
  }
  if ((is_refused_by_peer || is_foreign_peer(node_id)) && is_identified(history_id) &&
      history_id == current_history_id_) {
    reject_directory("its logs differ from those of the other sequencers");
  }
  if (is_rejected_ || is_foreign_peer(node_id)) {
    return false;
  }
  if (history_id != kNoHistory) {
    peer_history_ids_[node_id] = history_id;
  }
  return true;
}

void HistoryGuard::forget_peer(NodeId node_id) {
  foreign_ids_.erase(node_id);
  matching_ids_.erase(node_id);
  peer_history_ids_.erase(node_id);
}

void HistoryGuard::mark_foreign_peer(NodeId node_id) {
  peer_history_ids_.erase(node_id);
  if (foreign_ids_.insert(node_id).second) {
    spdlog::error(
        "The data directories of node_id={} and node_id={} are of different cluster histories; "
        "they exchange no data",
        identity_.node_id, node_id);
  }
}

}  // namespace tickarena::raft

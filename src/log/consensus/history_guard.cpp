#include "log/consensus/history_guard.hpp"

#include <spdlog/spdlog.h>

namespace tickarena::raft {

void HistoryGuard::record_partition(PartitionId partition_id) {
  identity_.last_partition_id = std::max(identity_.last_partition_id, partition_id);
}

bool HistoryGuard::can_adopt(ClusterHistoryId history_id) const {
  return !is_identified(identity_.history_id) && history_id > identity_.history_id &&
         are_histories_compatible(history_id, identity_.history_id);
}

void HistoryGuard::offer_history(ClusterHistoryId history_id,
                                 const std::vector<PartitionStatus>& statuses) {
  const auto has_recovered = [](const PartitionStatus& status) {
    return status.role != MemberRole::kRecovering && status.role != MemberRole::kFailed;
  };
  if (identity_.history_id == kNoHistory || statuses.empty() ||
      std::ranges::any_of(statuses, has_recovered)) {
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

bool HistoryGuard::admit_peer(NodeId node_id, ClusterHistoryId history_id) {
  if (!are_histories_compatible(history_id, identity_.history_id)) {
    mark_foreign_peer(node_id);
  }
  if (foreign_ids_.contains(node_id)) {
    return false;
  }
  if (history_id != kNoHistory) {
    peer_history_ids_[node_id] = history_id;
  }
  return true;
}

void HistoryGuard::forget_peer(NodeId node_id) {
  foreign_ids_.erase(node_id);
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

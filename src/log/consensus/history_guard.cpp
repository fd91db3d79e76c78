#include "log/consensus/history_guard.hpp"

#include <spdlog/spdlog.h>

namespace tickarena::raft {

void HistoryGuard::record_partition(PartitionId partition_id) {
  identity_.last_partition_id = std::max(identity_.last_partition_id, partition_id);
}

bool HistoryGuard::adopt_history(ClusterHistoryId history_id) {
  if (identity_.history_id != kNoHistory || history_id == kNoHistory) {
    return false;
  }
  identity_.history_id = history_id;
  return true;
}

ClusterHistoryId HistoryGuard::choose_history_id(uint64_t random) const {
  if (identity_.history_id != kNoHistory) {
    return identity_.history_id;
  }
  ClusterHistoryId known_id = kNoHistory;
  for (const auto& [node_id, history_id] : peer_history_ids_) {
    known_id = std::max(known_id, history_id);
  }
  return known_id != kNoHistory ? known_id : make_history_id(random);
}

bool HistoryGuard::admit_peer(NodeId node_id, ClusterHistoryId history_id) {
  if (!are_histories_compatible(history_id, identity_.history_id) &&
      foreign_ids_.insert(node_id).second) {
    peer_history_ids_.erase(node_id);
    spdlog::error(
        "The data directories of node_id={} and node_id={} are of different cluster histories; "
        "they exchange no data",
        identity_.node_id, node_id);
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

}  // namespace tickarena::raft

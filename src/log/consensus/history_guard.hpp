#pragma once

#include <map>
#include <span>
#include <vector>

#include "log/consensus/configuration.hpp"
#include "log/consensus/partition_status.hpp"
#include "log/consensus/store_identity.hpp"

namespace tickarena::raft {

/// Decides which cluster history a data directory joins, and which peers share it. Performs no I/O.
class HistoryGuard {
 public:
  /// With `has_unreadable_data`, the directory may have a history that `identity` lacks.
  explicit HistoryGuard(StoreIdentity identity, bool has_unreadable_data = false)
      : identity_(identity), has_unreadable_data_(has_unreadable_data) {}

  [[nodiscard]] const StoreIdentity& get_identity() const { return identity_; }
  /// Returns the id that peers are told: the stored one, or kRejectedHistory.
  [[nodiscard]] ClusterHistoryId get_reported_history_id() const {
    return is_rejected_ ? kRejectedHistory : identity_.history_id;
  }
  void record_partition(PartitionId partition_id);
  /// The directory had entries of `partition_id` when it was opened.
  void record_stored_log(PartitionId partition_id) { stored_partition_ids_.insert(partition_id); }
  /// The logs of `partition_id` here and on `node_id` were compared, and showed no difference.
  void record_matching_log(NodeId node_id, PartitionId partition_id);
  /// See HistoryStore::set_upgraded_nodes().
  void set_upgraded_nodes(ClusterHistoryId history_id, std::span<const uint32_t> node_ids);
  /// The controller's leader has `history_id`.
  void set_current_history(ClusterHistoryId history_id) { current_history_id_ = history_id; }

  [[nodiscard]] bool can_adopt(ClusterHistoryId history_id) const;
  /// Adopts `history_id`, unless the local members with `statuses` have unidentified logs that
  /// neither the controller nor a peer of that history has accepted yet. Requires can_adopt().
  void offer_history(ClusterHistoryId history_id, const std::vector<PartitionStatus>& statuses);
  /// Returns this node's id or that of a peer, or else a new one made from `random`.
  [[nodiscard]] ClusterHistoryId choose_history_id(uint64_t random) const;

  /// Returns false if `node_id`, which reports `history_id`, has data of another history.
  /// `is_refused_by_peer` means that the peer has found so.
  [[nodiscard]] bool admit_peer(NodeId node_id, ClusterHistoryId history_id,
                                bool is_refused_by_peer = false);
  [[nodiscard]] bool is_foreign_peer(NodeId node_id) const {
    return foreign_ids_.contains(node_id);
  }
  /// Makes admit_peer() fail until forget_peer().
  void mark_foreign_peer(NodeId node_id);
  void forget_peer(NodeId node_id);
  /// Returns true if this node or an admitted peer has data of a history.
  [[nodiscard]] bool has_known_history() const {
    return identity_.history_id != kNoHistory || has_unreadable_data_ || !peer_history_ids_.empty();
  }

 private:
  [[nodiscard]] bool is_added_after_upgrade(NodeId node_id) const;
  /// Has no effect unless the directory is unidentified. Lasts until the process ends.
  void reject_directory(std::string_view reason);

  StoreIdentity identity_;
  bool has_unreadable_data_;
  /// Of the admitted peers that have one.
  std::map<NodeId, ClusterHistoryId> peer_history_ids_;
  NodeSet foreign_ids_;
  std::set<PartitionId> stored_partition_ids_;
  /// The peers with a log that matches one of `stored_partition_ids_`.
  NodeSet matching_ids_;
  ClusterHistoryId current_history_id_;
  /// The history of `upgraded_node_ids_`.
  ClusterHistoryId upgraded_history_id_;
  std::vector<uint32_t> upgraded_node_ids_;
  bool is_rejected_ = false;
};

}  // namespace tickarena::raft

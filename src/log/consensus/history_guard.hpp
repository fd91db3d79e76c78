#pragma once

#include <map>

#include "log/consensus/configuration.hpp"
#include "log/consensus/store_identity.hpp"

namespace tickarena::raft {

/// Decides which cluster history a data directory joins, and which peers share it. Performs no I/O.
class HistoryGuard {
 public:
  /// With `has_unreadable_data`, the directory may have a history that `identity` lacks.
  explicit HistoryGuard(StoreIdentity identity, bool has_unreadable_data = false)
      : identity_(identity), has_unreadable_data_(has_unreadable_data) {}

  [[nodiscard]] const StoreIdentity& get_identity() const { return identity_; }
  void record_partition(PartitionId partition_id);

  /// Returns false, and has no effect, if the directory has a history or `history_id` names none.
  [[nodiscard]] bool adopt_history(ClusterHistoryId history_id);
  /// Returns this node's id or that of a peer, or else a new one made from `random`.
  [[nodiscard]] ClusterHistoryId choose_history_id(uint64_t random) const;

  /// Returns false if `node_id`, which reports `history_id`, has data of another history, and from
  /// then on until forget_peer().
  [[nodiscard]] bool admit_peer(NodeId node_id, ClusterHistoryId history_id);
  void forget_peer(NodeId node_id);
  /// Returns true if this node or an admitted peer has data of a history.
  [[nodiscard]] bool has_known_history() const {
    return identity_.history_id != kNoHistory || has_unreadable_data_ || !peer_history_ids_.empty();
  }

 private:
  StoreIdentity identity_;
  bool has_unreadable_data_;
  /// Of the admitted peers that have one.
  std::map<NodeId, ClusterHistoryId> peer_history_ids_;
  NodeSet foreign_ids_;
};

}  // namespace tickarena::raft

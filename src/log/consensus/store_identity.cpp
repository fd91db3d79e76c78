#include "log/consensus/store_identity.hpp"

namespace tickarena::raft {

void encode(const StoreIdentity& identity, pb::StoreIdentity& message) {
  message.set_node_id(identity.node_id.value);
  message.set_cluster_history_id(identity.history_id.value);
  message.set_last_partition_id(identity.last_partition_id.value);
}

void IdentityReader::add_identity(const pb::StoreIdentity* stored) {
  // Release 0.3.0 stored this value beside logs of format version 1, until it adopted a history.
  constexpr uint64_t kPlaceholderHistoryId = 1;
  const bool is_unstamped =
      stored == nullptr || stored->cluster_history_id() == kPlaceholderHistoryId;
  has_unstamped_data_ |= is_unstamped;
  if (stored == nullptr || !identity_) {
    return;
  }
  const StoreIdentity known = *identity_;
  const ClusterHistoryId history_id{is_unstamped ? 0 : stored->cluster_history_id()};
  if (known.node_id != NodeId{} && stored->node_id() != known.node_id.value) {
    identity_ = make_error(ErrorCode::kConflict,
                           "node.data_directory belongs to node.id={}, not to node.id={}; use this "
                           "node's own directory or an empty one",
                           stored->node_id(), known.node_id);
  } else if (!are_histories_compatible(history_id, known.history_id)) {
    identity_ = make_error(ErrorCode::kConflict,
                           "node.data_directory mixes files of cluster_history_id={:x} and "
                           "cluster_history_id={:x}; use an empty directory",
                           history_id.value, known.history_id.value);
  } else {
    identity_ =
        StoreIdentity{{stored->node_id()},
                      std::max(known.history_id, history_id),
                      std::max(known.last_partition_id, PartitionId{stored->last_partition_id()})};
  }
}

}  // namespace tickarena::raft

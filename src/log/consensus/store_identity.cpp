#include "log/consensus/store_identity.hpp"

namespace tickarena::raft {

void encode(const StoreIdentity& identity, pb::StoreIdentity& message) {
  message.set_node_id(identity.node_id.value);
  message.set_cluster_history_id(identity.history_id.value);
  message.set_last_partition_id(identity.last_partition_id.value);
}

Result<void> merge_identity(const pb::StoreIdentity& stored, StoreIdentity& identity) {
  if (stored.node_id() != identity.node_id.value) {
    return make_error(ErrorCode::kConflict,
                      "node.data_directory belongs to node.id={}, not to node.id={}; use this "
                      "node's own directory or an empty one",
                      stored.node_id(), identity.node_id);
  }
  const ClusterHistoryId history_id{stored.cluster_history_id()};
  if (!are_histories_compatible(history_id, identity.history_id)) {
    return make_error(ErrorCode::kConflict,
                      "node.data_directory mixes files of cluster_history_id={:x} and "
                      "cluster_history_id={:x}; use an empty directory",
                      history_id.value, identity.history_id.value);
  }
  identity.history_id = std::max(identity.history_id, history_id);
  identity.last_partition_id =
      std::max(identity.last_partition_id, PartitionId{stored.last_partition_id()});
  return {};
}

}  // namespace tickarena::raft

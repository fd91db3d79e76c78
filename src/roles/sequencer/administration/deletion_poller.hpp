#pragma once

#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Asks the leader which of the arenas on this member's disk are deleted, while failed writes keep
/// the member from learning that through the log.
class DeletionPoller {
 public:
  DeletionPoller(NodeContext& node, BlobStore& store, PartitionId partition_id)
      : node_(node), store_(store), partition_id_(partition_id) {}

  /// Sends a query for the next shards. Call it periodically.
  void query_next_shards();

 private:
  NodeContext& node_;
  BlobStore& store_;
  PartitionId partition_id_;
  uint64_t next_shard_ = 0;
  bool is_listing_ = false;
  Lifetime lifetime_;
};

}  // namespace tickarena

#pragma once

#include "base/cluster_history.hpp"
#include "base/error.hpp"
#include "proto/consensus.pb.h"

namespace tickarena::raft {

/// The owner of a data directory. Every WAL batch and partition file repeats it.
struct StoreIdentity {
  NodeId node_id;
  ClusterHistoryId history_id;
  /// The highest id of a partition that is known to have been established.
  PartitionId last_partition_id;

  bool operator==(const StoreIdentity&) const = default;
};

void encode(const StoreIdentity& identity, pb::StoreIdentity& message);
/// Adds what `stored` knows to `identity`. Fails with kConflict if it names another owner.
Result<void> merge_identity(const pb::StoreIdentity& stored, StoreIdentity& identity);

}  // namespace tickarena::raft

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

/// Combines the identities of a directory's WAL batches and partition files.
class IdentityReader {
 public:
  /// A `node_id` of 0 in `owner` accepts the directory of any node.
  explicit IdentityReader(const StoreIdentity& owner) : identity_(owner) {}

  /// `stored` is null for a batch or file of format version 1.
  void add_identity(const pb::StoreIdentity* stored);

  /// Fails with kConflict if the data names another owner or several histories.
  [[nodiscard]] const Result<StoreIdentity>& get_identity() const { return identity_; }
  /// Returns true if the data descends from format version 1 and names no history.
  [[nodiscard]] bool is_unstamped() const {
    return has_unstamped_data_ && identity_ && identity_->history_id == kNoHistory;
  }

 private:
  Result<StoreIdentity> identity_;
  bool has_unstamped_data_ = false;
};

}  // namespace tickarena::raft

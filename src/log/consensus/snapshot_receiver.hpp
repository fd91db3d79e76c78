#pragma once

#include "log/consensus/raft_log.hpp"

namespace tickarena::raft {

/// Assembles the snapshot that a leader sends in chunks.
class SnapshotReceiver {
 public:
  /// Returns how many bytes of the snapshot of `request`, from the leader of `term`, have arrived.
  uint64_t add_chunk(Term term, const pb::SnapshotRequest& request) {
    // Two leaders' snapshots of one position need not have the same bytes.
    const std::pair source(term, decode(request.metadata().position()));
    if (source != source_) {
      *this = {};
      source_ = source;
    }
    if (!is_complete_ && request.offset() == state_.size()) {
      state_ += request.chunk();
      is_complete_ = state_.size() == request.total_size();
      if (is_complete_) {
        snapshot_ = std::make_shared<Snapshot>(
            Snapshot{decode(request.metadata()), std::exchange(state_, {})});
      }
    }
    return is_complete_ ? request.total_size() : state_.size();
  }

  /// Returns a completed snapshot once, and otherwise null.
  SharedSnapshot take_snapshot() { return std::exchange(snapshot_, nullptr); }

 private:
  std::pair<Term, Position> source_;
  Bytes state_;
  bool is_complete_ = false;
  SharedSnapshot snapshot_;
};

}  // namespace tickarena::raft

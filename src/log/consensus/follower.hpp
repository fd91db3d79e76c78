#pragma once

#include <optional>

#include "log/consensus/durability_tracker.hpp"
#include "log/consensus/recovery.hpp"
#include "log/consensus/snapshot_receiver.hpp"

namespace tickarena::raft {

/// The receiving side of replication: tracks the leader, and accepts its entries and snapshots.
class Follower {
 public:
  Follower(MemberState& state, Recovery& recovery, DurabilityTracker& durability)
      : state_(state),
        recovery_(recovery),
        durability_(durability),
        leader_time_(state.context.get_time()) {}

  /// Another member; never set on the leader.
  [[nodiscard]] std::optional<NodeId> get_leader_id() const { return leader_id_; }
  /// Returns when the leader last sent a request or, without a leader, since when there is none.
  [[nodiscard]] Instant get_leader_time() const { return leader_time_; }
  /// Returns true if this member has a leader, or had or was one within the member timeout.
  [[nodiscard]] bool has_recent_leader() const;

  /// Returns the commit index in the leader's last append or snapshot chunk.
  [[nodiscard]] LogIndex get_leader_commit_index() const { return leader_commit_index_; }

  /// Handles an append or a snapshot chunk of the current term, moving entries out of `message`.
  /// Returns false if it contradicts a committed entry.
  [[nodiscard]] bool handle_request(NodeId sender_id, pb::RaftMessage& message);
  /// Later requests of the current term no longer make their sender the leader.
  void record_resignation() { resigned_term_ = state_.term; }
  /// The leader, which may be this member, has failed, resigned or been deposed.
  void record_leader_loss();

  /// Returns a snapshot that the leader has sent, once, and otherwise null.
  SharedSnapshot take_snapshot() { return snapshot_receiver_.take_snapshot(); }
  void reject_snapshot() { snapshot_receiver_ = {}; }
  void acknowledge_snapshot(LogIndex index);

 private:
  bool handle_append(NodeId sender_id, pb::RaftMessage& message);
  void handle_snapshot_chunk(NodeId sender_id, const pb::RaftMessage& message);
  void acknowledge_entries(NodeId leader_id, const pb::RaftMessage& request, LogIndex match_index);

  MemberState& state_;
  Recovery& recovery_;
  DurabilityTracker& durability_;
  SnapshotReceiver snapshot_receiver_;
  std::optional<NodeId> leader_id_;
  Instant leader_time_;
  uint64_t leader_round_ = 0;
  LogIndex leader_commit_index_;
  Term resigned_term_;
  bool has_had_leader_ = false;
};

}  // namespace tickarena::raft

#pragma once

#include <map>

#include "log/consensus/member_state.hpp"
#include "log/consensus/membership_planner.hpp"

namespace tickarena::raft {

/// A leader's replication of its log for one term: what each follower holds, what to send it next,
/// and what is committed.
class Replicator {
 public:
  /// Appends the term's first entry, which holds `configuration`.
  Replicator(MemberState& state, const Configuration& configuration);

  [[nodiscard]] LogIndex get_first_index() const { return first_index_; }
  /// Returns the latest round that a quorum has acknowledged.
  [[nodiscard]] uint64_t find_confirmed_round() const;
  [[nodiscard]] bool has_responsive_quorum() const;
  [[nodiscard]] MemberConditions get_conditions() const;
  /// Returns true if `node_id` has been in service for LogOptions::transfer_delay.
  [[nodiscard]] bool is_stable(NodeId node_id) const;
  /// Returns the bytes of the entries through `index` that responsive followers have yet to be
  /// sent, after the snapshot that they may be receiving.
  [[nodiscard]] size_t count_unsent_bytes(LogIndex index) const;

  void append_configuration(const Configuration& configuration);
  void handle_append_response(NodeId node_id, const pb::RaftMessage& message);
  void handle_snapshot_response(NodeId node_id, const pb::SnapshotResponse& response);
  /// `node_id` may have restarted, so what it acknowledged no longer counts.
  void forget_acknowledgements(NodeId node_id);
  /// `node_id` may have missed messages.
  void probe(NodeId node_id);
  void update_commit_index();

  /// Sends what is due, and returns the time of the next call. With `needs_conditions`, followers
  /// are asked for their condition often.
  Instant send_messages(bool needs_conditions);

 private:
  struct Follower {
    /// Acknowledged as durable under the follower's current crash vector.
    LogIndex match_index;
    LogIndex sent_index;
    /// Entries from here to `sent_index` count as in flight.
    LogIndex window_index;
    LogIndex sent_commit_index;
    LogIndex applied_index;
    uint64_t sent_round = 0;
    uint64_t acknowledged_round = 0;
    /// No entries are sent until the follower confirms `sent_index`.
    bool is_probing = false;
    bool is_backfilled = false;
    Instant send_time{};
    Instant response_time{};
    /// kNever while the follower is not known to be recovered.
    Instant recovered_since = kNever;
    /// Not null during a transfer, which has one chunk in flight.
    SharedSnapshot snapshot;
    uint64_t snapshot_offset = 0;
    Instant chunk_time{};
  };

  Follower* find_follower(NodeId node_id);
  [[nodiscard]] bool is_responsive(NodeId node_id) const;
  Instant send_to_follower(NodeId node_id, Follower& follower, bool needs_conditions);
  Instant send_snapshot_chunk(NodeId node_id, Follower& follower);
  void send_append(NodeId node_id, Follower& follower, size_t bytes_max);
  void send_removals();

  MemberState& state_;
  LogIndex first_index_;
  std::map<NodeId, Follower> followers_;
  /// Dropped by the latest configuration, and to be told once it is committed.
  NodeSet removed_ids_;
  /// A follower is caught up if it has applied what was committed one sampling interval ago.
  LogIndex caught_up_index_;
  LogIndex sampled_commit_index_;
  Instant next_sample_time_{};
};

}  // namespace tickarena::raft

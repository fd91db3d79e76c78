#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "log/consensus/election.hpp"
#include "log/consensus/leadership.hpp"
#include "log/consensus/partition_status.hpp"
#include "log/consensus/recovery.hpp"
#include "log/consensus/snapshot_receiver.hpp"

namespace tickarena::raft {

/// One member of one partition: Raft with pre-vote, check-quorum, learners and joint consensus,
/// and recovery from a disk that may be old. Performs no I/O.
///
/// Its owner passes in messages, calls poll() after every input and at the returned time, writes
/// the records that it asks for, and applies the committed entries of get_log(). Requests leave at
/// once. A response leaves when the state in which it was made is durable.
class RaftMember {
 public:
  struct Removal {
    Term term;
    SnapshotMetadata tombstone;
  };

  RaftMember(RaftContext& context, const LogOptions& options, PartitionId partition_id,
             NodeId node_id, StoredLog stored, const SnapshotMetadata& tombstone);
  RaftMember(const RaftMember&) = delete;
  RaftMember& operator=(const RaftMember&) = delete;

  /// Moves entries out of `message`.
  void receive(NodeId sender_id, pb::RaftMessage& message);
  /// RaftContext::is_alive() changed for `node_id`.
  void on_peer_changed(NodeId node_id);
  Instant poll();

  [[nodiscard]] bool needs_write() const;
  /// At most one write is in progress; finish_write() follows once `record` is durable.
  void begin_write(pb::WalRecord& record);
  void finish_write();
  void request_complete_record() { state_.log.request_complete_record(); }

  /// Returns a snapshot that the leader has sent, once, and otherwise null.
  SharedSnapshot take_received_snapshot() { return snapshot_receiver_.take_snapshot(); }
  /// Makes the leader start its transfer again, with its newest snapshot.
  void reject_received_snapshot() { snapshot_receiver_ = {}; }
  /// Adopts a local or received `snapshot` once it is durable.
  void install_snapshot(SharedSnapshot snapshot);

  void set_initial_voters(const NodeSet& node_ids);
  void set_desired_voters(const std::vector<NodeId>& node_ids) { state_.desired_ids = node_ids; }
  void set_applied_state(LogIndex applied_index, bool is_backfilled);
  /// An unavailable member gives up leadership and ignores all messages.
  void set_available(bool is_available);

  /// Requires is_established_leader().
  Result<LogIndex> propose(Bytes payload) { return leadership_->propose(std::move(payload)); }
  /// Returns a new round. Leadership is confirmed once find_confirmed_round() reaches it.
  uint64_t start_confirmation() { return state_.rounds.start_round(); }
  /// Requires is_established_leader().
  [[nodiscard]] uint64_t find_confirmed_round() const;
  Result<ForcedRecoveryReport> force_recovery(bool is_dry_run);

  [[nodiscard]] bool is_leader() const { return leadership_.has_value(); }
  [[nodiscard]] bool is_recovered() const { return recovery_.is_complete(); }
  [[nodiscard]] bool is_established_leader() const;
  /// Until then a forced recovery elsewhere may have abandoned the local log.
  [[nodiscard]] bool may_apply_entries() const { return recovery_.has_floor(); }
  [[nodiscard]] Term get_term() const { return state_.term; }
  [[nodiscard]] const RaftLog& get_log() const { return state_.log; }
  /// Set once the member must be replaced by a tombstone.
  [[nodiscard]] const std::optional<Removal>& get_removal() const { return removal_; }
  /// True if the leader's log contradicts an entry that this member knows to be committed.
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }
  /// True if a forced recovery took effect elsewhere while this member's generation was working.
  [[nodiscard]] bool has_rival_generation() const { return has_rival_generation_; }
  [[nodiscard]] PartitionStatus get_status() const;

 private:
  struct Response {
    NodeId recipient_id;
    pb::RaftMessage message;
  };

  void handle_response(NodeId sender_id, const pb::RaftMessage& message);
  void handle_leader_request(NodeId sender_id, pb::RaftMessage& message);
  void handle_append(NodeId sender_id, pb::RaftMessage& message);
  void handle_vote_request(NodeId sender_id, const pb::RaftMessage& message);
  void handle_recovery_request(NodeId sender_id, const pb::RaftMessage& message);
  void handle_resignation(NodeId sender_id, const pb::RaftMessage& message);
  void handle_removal(NodeId sender_id, const pb::RaftMessage& message);

  /// Returns the response to a request of `round`, for the caller to fill in.
  pb::RaftMessage& add_response(NodeId recipient_id, uint64_t round);
  void acknowledge(NodeId leader_id, uint64_t round, LogIndex match_index);
  void send_responses(std::vector<Response>& responses);

  void adopt_term(Term term);
  void abandon_log(Term term);
  /// Returns true if this member has a leader, is one, or had one within the member timeout.
  [[nodiscard]] bool has_recent_leader() const;
  /// Starts or cancels the requested forced recovery, given a node's answer.
  void decide_forced_recovery(NodeId sender_id, const pb::RaftMessage& message);
  /// Fails if a reachable member has a better log.
  [[nodiscard]] Result<void> check_best_log() const;
  void finish_recovery_round(std::optional<Term> term);
  void forget_leader(Duration election_delay);
  void resign(NodeId successor_id);
  [[nodiscard]] bool can_campaign() const;
  void start_vote();
  Instant poll_election();
  void become_leader(const Configuration& configuration);

  MemberState state_;
  Recovery recovery_;
  Election election_;
  std::optional<Leadership> leadership_;
  SnapshotReceiver snapshot_receiver_;

  /// The vote of the current term. It is not stored, because every start spends the vote.
  std::optional<NodeId> voted_id_;
  /// Another member; never set on the leader.
  std::optional<NodeId> leader_id_;
  /// When the leader last sent a request or, without a leader, since when there is none.
  Instant leader_time_;
  uint64_t leader_round_ = 0;
  Term resigned_term_;

  /// See ResponseRounds.
  uint64_t stamp_;
  std::map<NodeId, uint64_t> answered_nonces_;

  /// Empty until the first write, which makes the state that was read at start-up durable.
  std::optional<Term> written_term_;
  Term durable_term_;
  bool is_writing_ = false;
  /// Waiting for the write in progress, and made since it began.
  std::vector<Response> writing_responses_;
  std::vector<Response> new_responses_;

  bool is_available_ = true;
  bool has_diverged_ = false;
  bool has_had_leader_ = false;
  bool has_rival_generation_ = false;
  /// While a forced recovery waits for a second node: the first round whose answers decide it.
  std::optional<uint64_t> forced_round_;
  /// A removal from before this position is out of date.
  Position membership_position_;
  std::optional<Removal> removal_;
};

}  // namespace tickarena::raft

#pragma once

#include <optional>
#include <vector>

#include "log/consensus/durability_tracker.hpp"
#include "log/consensus/election.hpp"
#include "log/consensus/follower.hpp"
#include "log/consensus/forced_recovery.hpp"
#include "log/consensus/leadership.hpp"
#include "log/consensus/partition_status.hpp"
#include "log/consensus/recovery.hpp"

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
    /// True if an operator has declared this incarnation lost.
    bool is_banned = false;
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

  [[nodiscard]] bool needs_write() const { return durability_.needs_write(is_recovered()); }
  /// At most one write is in progress; finish_write() follows once `record` is durable.
  void begin_write(pb::WalRecord& record) { durability_.begin_write(record, is_recovered()); }
  void finish_write();
  /// To be stored after begin_write() and finish_write(), before any message or record leaves.
  [[nodiscard]] std::optional<RestartMarker> get_marker() const { return state_.get_marker(); }
  void request_complete_record() { state_.log.request_complete_record(); }

  /// Returns a snapshot that the leader has sent, once, and otherwise null.
  SharedSnapshot take_received_snapshot() { return follower_.take_snapshot(); }
  /// Makes the leader start its transfer again, with its newest snapshot.
  void reject_received_snapshot() { follower_.reject_snapshot(); }
  /// Adopts a local or received `snapshot` once it is durable.
  void install_snapshot(SharedSnapshot snapshot);

  /// Ends this member, whose log has no payloads, because its partition was created again.
  void discard_log();

  void set_initial_voters(const NodeSet& node_ids);
  void set_desired_voters(const std::vector<NodeId>& node_ids) { state_.desired_ids = node_ids; }
  /// Takes the values of MemberState::plan and MemberState::synced_plan.
  void set_plans(const pb::RecoveryPlan& plan, const pb::RecoveryPlan& synced_plan);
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
  /// Returns the request of force_recovery() if it lacks only its plan.
  [[nodiscard]] const pb::RecoveryPlan* find_plan_request() const {
    return is_available_ && !removal_ ? forced_recovery_.find_plan_request() : nullptr;
  }
  void handle_refusal(const pb::RecoveryRefusal& refusal) {
    forced_recovery_.handle_refusal(refusal);
  }
  /// See LogHost::record_term_end().
  void record_term_end(const EntryDigest& term_end);
  /// See Recovery::declare_lost().
  Result<bool> declare_lost(const NodeSet& node_ids, bool is_dry_run);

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
  [[nodiscard]] PartitionStatus get_status() const;

 private:
  /// Returns false if the generation or an incarnation in `message` forbids handling it.
  bool admit_message(NodeId sender_id, const pb::RaftMessage& message);
  void handle_response(NodeId sender_id, const pb::RaftMessage& message);
  void handle_leader_request(NodeId sender_id, pb::RaftMessage& message);
  void handle_vote_request(NodeId sender_id, const pb::RaftMessage& message);
  void handle_recovery_request(NodeId sender_id, const pb::RaftMessage& message);
  void handle_resignation(NodeId sender_id, const pb::RaftMessage& message);
  void handle_removal(NodeId sender_id, const pb::RaftMessage& message);

  void adopt_term(Term term);
  void abandon_log(Removal removal, std::string_view reason);
  [[nodiscard]] std::string find_problem() const;
  void start_generation(Term term);
  /// Stops leading and following if MemberState::is_fenced().
  void enforce_fence();
  Instant send_recovery_requests();
  [[nodiscard]] bool has_leader() const { return leadership_ || follower_.get_leader_id(); }
  [[nodiscard]] bool has_recent_leader() const {
    return leadership_ || follower_.has_recent_leader();
  }
  void finish_recovery_round(std::optional<Term> term);
  void forget_leader(Duration election_delay);
  void resign(NodeId successor_id);
  [[nodiscard]] bool can_campaign() const;
  Instant poll_role();
  Instant poll_election();
  /// Returns the first entry of an elected leader's term.
  [[nodiscard]] Configuration make_first_configuration() const;
  void become_leader(const Configuration& configuration);

  MemberState state_;
  /// Precedes `recovery_`, whose constructor may change the crash vector that was read from disk.
  DurabilityTracker durability_{state_};
  Recovery recovery_;
  ForcedRecovery forced_recovery_{state_, recovery_};
  Follower follower_{state_, recovery_, durability_};
  Election election_{state_};
  std::optional<Leadership> leadership_;

  bool is_available_ = true;
  bool has_diverged_ = false;
  /// A removal from before this position is out of date.
  Position membership_position_;
  /// A forced recovery discards the entries of this term that follow it.
  std::optional<EntryDigest> term_end_;
  std::optional<Removal> removal_;
};

}  // namespace tickarena::raft

#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "log/consensus/log_host.hpp"
#include "log/consensus/log_store.hpp"
#include "log/consensus/plan_store.hpp"
#include "log/consensus/raft_member.hpp"

namespace tickarena::raft {

class HostedPartition;

/// What the partitions of one LogHost share.
struct HostContext {
  Environment& environment;
  RaftContext& raft_context;
  const LogOptions& options;
  NodeId node_id;
  /// Random per start. Replaces the crash vector hash in answers given without a member.
  uint64_t process_nonce;
  RestartMarkerTable markers;
  const StoreIdentity& identity;
  PlanStore& plans;
  bool is_disk_working = true;
  bool is_disk_full = false;
  /// Snapshots are spaced out, because each one occupies the event loop.
  Instant next_snapshot_time{};
  /// Partitions that have had an input since their last poll.
  std::vector<HostedPartition*> dirty_partitions;
};

/// One partition on one node: its member, state machine and file while the node is a member, and
/// its tombstone otherwise. Lives as long as the LogHost.
class HostedPartition {
 public:
  HostedPartition(HostContext& host, PartitionId partition_id, StoredPartition stored);
  HostedPartition(const HostedPartition&) = delete;
  HostedPartition& operator=(const HostedPartition&) = delete;

  void set_provider(StateMachineProvider& provider) { provider_ = &provider; }
  /// Removes the stored data of a former member, because a crash may have interrupted that.
  void repeat_removal();
  void set_log_id(LogId log_id, PartitionPhase phase);
  void create_empty_member();
  void create(const std::vector<NodeId>& initial_node_ids);
  void set_desired_voters(const std::vector<NodeId>& node_ids);
  Result<LogIndex> propose(Bytes payload);
  /// Fails if a commit would need a voter whose disk is full.
  [[nodiscard]] Result<void> check_disk_space() const;
  void request_read_index(LogHost::ReadIndexCallback callback);
  void request_snapshot();
  Result<ForcedRecoveryReport> force_recovery(bool is_dry_run);
  [[nodiscard]] const pb::RecoveryPlan* find_plan_request() const {
    return member_ ? member_->find_plan_request() : nullptr;
  }
  /// See LogHost::add_plan(). Ignores a plan of another partition.
  void add_plan(const pb::RecoveryPlan& plan);
  void handle_refusal(const pb::RecoveryRefusal& refusal) {
    if (member_) {
      member_->handle_refusal(refusal);
    }
  }
  [[nodiscard]] std::vector<EntryDigest> find_term_ends() const {
    return member_ ? member_->get_log().find_term_ends() : std::vector<EntryDigest>{};
  }
  void record_term_end(const EntryDigest& term_end) {
    if (member_) {
      member_->record_term_end(term_end);
    }
  }
  Result<bool> declare_lost(const NodeSet& node_ids, bool is_dry_run);
  [[nodiscard]] std::optional<PartitionStatus> get_status() const;
  [[nodiscard]] bool is_healthy() const;

  void receive(NodeId sender_id, pb::RaftMessage& message);
  /// As receive(), for a sender with data of another history or log. Each side counts the other as
  /// a member that has lost its disk.
  void receive_foreign_message(NodeId sender_id, pb::RaftMessage& message);
  /// Answers the recovery request `message` from the tombstone, if any, and changes no state.
  void answer_without_member(NodeId sender_id, const pb::RaftMessage& message,
                             bool has_foreign_data);
  void on_peer_changed(NodeId node_id);
  void on_disk_changed();
  void on_plans_changed();
  void mark_dirty();

  /// Runs the member's timers and sends its messages.
  void poll_member();
  /// Brings the state machine up to date with the member, applying up to about `bytes_max` of
  /// entries, and returns their size.
  size_t update_state_machine(size_t bytes_max);
  [[nodiscard]] bool is_recovered() const { return member_ && member_->is_recovered(); }
  [[nodiscard]] bool is_leading() const { return member_ && member_->is_leader(); }
  /// Returns the observed time at which the partition must be polled without an input.
  [[nodiscard]] Instant get_deadline() const;

  [[nodiscard]] bool needs_write() const {
    return member_ && (member_->needs_write() || needs_commit_record_);
  }
  void begin_write(uint64_t sequence, pb::WalRecord& record);
  void finish_write();
  /// Returns the first WAL batch that this partition needs.
  [[nodiscard]] std::optional<uint64_t> get_pinned_sequence() const { return pinned_sequence_; }
  /// Returns the size of the entries that no snapshot covers.
  [[nodiscard]] size_t count_log_bytes() const;
  /// Returns true if snapshots have failed for half of LogOptions::get_log_bytes_max().
  [[nodiscard]] bool has_overdue_snapshot() const;
  /// Moves get_pinned_sequence() forward by a snapshot or, if nothing remains to be covered or
  /// `may_copy_entries`, by writing the log again.
  void release_wal(bool may_copy_entries);

 private:
  struct Confirmation {
    uint64_t round;
    LogIndex commit_index;
    LogHost::ReadIndexCallback callback;
  };

  void create_member(StoredLog stored);
  /// Starts a member of `log_id` with an empty log, unless a tombstone is still being written.
  void join_log(LogId log_id);
  void remove_member();
  /// Stores the plan that `message` asks this node to promise, or shows to be committed.
  void learn_plan(const pb::RaftMessage& message);
  /// The controller has no higher authority, so its survivor assigns the generation itself.
  void propose_controller_plan();
  void store_marker();
  [[nodiscard]] bool is_invitation(const pb::RaftMessage& message) const;
  [[nodiscard]] bool is_serving() const;
  void fail(std::string problem);

  void start_state_machine();
  void prepare_received_snapshot();
  void complete_deletions();
  void check_log_size();
  [[nodiscard]] size_t count_applied_bytes() const;
  [[nodiscard]] std::optional<Error> find_backfill_write_error() const;
  void record_snapshot_failure(const Error& error);
  void load_snapshot(const Snapshot& snapshot);
  /// Returns true if the committed entries wait for further ones, and then sets `apply_deadline_`,
  /// whose previous value is `deadline`.
  bool defer_entries(Instant deadline);
  size_t apply_entries(size_t bytes_max);
  void announce_leadership_lost();
  void complete_confirmations();
  void save_snapshot_if_due();
  void finish_save(SnapshotMetadata metadata, Result<Bytes> state);
  void queue_file(SharedSnapshot snapshot);
  void write_file_if_due();

  HostContext& host_;
  PartitionId partition_id_;
  StateMachineProvider* provider_ = nullptr;
  std::vector<NodeId> desired_ids_;
  /// From the cluster map.
  LogId assigned_log_id_;
  bool is_pending_ = false;
  bool is_established_ = false;
  /// True if the member has data of a log other than the established one. It is out of service.
  bool has_log_conflict_ = false;
  std::optional<RaftMember> member_;
  bool is_dirty_ = false;
  Instant member_deadline_ = kNever;
  /// Not empty once the member is out of service.
  std::string failure_;

  StateMachine* state_machine_ = nullptr;
  LogIndex applied_index_;
  Instant apply_deadline_ = kNever;
  /// Until then the state machine does not know all the data that it lacks.
  bool has_caught_up_ = false;
  /// The term in which the state machine believes that it leads.
  std::optional<Term> announced_term_;
  std::deque<Confirmation> confirmations_;

  /// A received snapshot whose stored data the state machine is obtaining, or failed to obtain.
  struct StagedSnapshot {
    SharedSnapshot snapshot;
    /// Any further entry ends the preparation.
    LogIndex applied_index;
    bool is_prepared = false;
  };
  std::shared_ptr<StagedSnapshot> staged_;

  /// Of the latest failed save or write of a snapshot, until one is durable.
  std::optional<Error> snapshot_error_;
  /// The member is out of service until a snapshot succeeds, which bounds its memory and WAL.
  bool is_log_oversized_ = false;
  bool is_snapshot_requested_ = false;
  bool is_saving_ = false;
  /// Increases to void the callback of a save.
  uint64_t save_number_ = 0;
  Instant save_retry_time_{};
  Instant save_deadline_ = kNever;

  /// The content that the partition's file has or will have.
  PartitionFile file_;
  /// The log that a declared loss or a forced recovery has ended, until it is in quarantine.
  struct BannedLog {
    PartitionFile file;
    pb::WalRecord record;
  };
  std::shared_ptr<BannedLog> banned_log_;
  bool is_file_outdated_ = false;
  bool is_writing_file_ = false;
  /// Delays the tombstone of an abandoned log, after which its stored data would look current.
  bool is_quarantining_ = false;
  Instant file_retry_time_{};

  std::optional<uint64_t> pinned_sequence_;
  bool is_writing_record_ = false;
  /// The commit index in the record in progress, and in the last durable one.
  LogIndex writing_commit_index_;
  LogIndex durable_commit_index_;
  bool needs_commit_record_ = false;
  /// The pinned sequence once the record in progress is durable.
  std::optional<uint64_t> complete_record_sequence_;
};

}  // namespace tickarena::raft

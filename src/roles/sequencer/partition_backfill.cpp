#include "roles/sequencer/partition_backfill.hpp"

#include <utility>

#include "log/consensus/configuration.hpp"

namespace tickarena {

PartitionBackfill::PartitionBackfill(NodeContext& node, const ArenaTable& state,
                                     PartitionBlobs& blobs, BlobStore& store,
                                     BlobRepairer& repairer, PartitionId partition_id)
    : node_(node),
      state_(state),
      blobs_(blobs),
      store_(store),
      repairer_(repairer),
      partition_id_(partition_id) {
  repairer_.add_partition(partition_id, *this);
}

void PartitionBackfill::poll() {
  const std::optional<PartitionStatus> status = node_.log_host.get_status(partition_id_);
  if (!status || status->role == MemberRole::kFailed) {
    return;
  }
  update_sources(*status);
  if (verification_ == Verification::kDue) {
    start_verification();
  }
  if (!replay_end_index_) {
    replay_end_index_ = status->commit_index;
  }
  if (!auditor_ && !staged_state_ && status->applied_index >= *replay_end_index_) {
    start_audit(state_);
  }
  // The audit of a staged state must see the result of every write and removal.
  if (!auditor_ && staged_state_ && blobs_.get_pending_write_count() == 0 &&
      !blobs_.has_pending_removals()) {
    start_audit(*staged_state_);
  }
  if (!auditor_) {
    return;
  }
  // A lagging member keeps what it fetched for a rejected or interrupted snapshot: a file that came
  // from its quarantine may be the only copy.
  auditor_->continue_audit(!staged_state_ && status->is_current);
  // A deletion notice cancels repairs without an attempt, so no callback may follow.
  continue_preparation();
  if (is_complete()) {
    stop_inheriting();
  }
}

void PartitionBackfill::wait_for_inheritance(Task callback) {
  if (const auto status = node_.log_host.get_status(partition_id_)) {
    update_sources(*status);
  }
  if (is_inheriting_) {
    on_inherited_ = std::move(callback);
  } else {
    callback();
  }
}

void PartitionBackfill::stop_inheriting() {
  if (is_inheriting_) {
    is_inheriting_ = false;
    node_.log_host.request_snapshot(partition_id_);
    repairer_.set_inherited_generation(partition_id_, std::nullopt);
    if (on_inherited_) {
      std::exchange(on_inherited_, nullptr)();
    }
  }
}

void PartitionBackfill::update_sources(const PartitionStatus& status) {
  const uint64_t generation = raft::get_generation(status.term);
  if (!generation_ && status.snapshot_index != LogIndex{0}) {
    generation_ = raft::get_generation(status.snapshot_term);
  }
  // This member survived a forced recovery, or has restarted from a snapshot that precedes one.
  if (generation_.value_or(generation) != generation) {
    is_inheriting_ = true;
    auditor_.reset();
    verification_ = Verification::kDue;
    repairer_.set_inherited_generation(partition_id_, generation_);
  }
  if (status.term != Term{0}) {
    generation_ = generation;
  }
  std::vector<NodeId> voter_ids = status.voter_ids;
  std::erase(voter_ids, node_.network.get_node_id());
  std::set<NodeId> member_ids = staged_member_ids_;
  member_ids.insert(voter_ids.begin(), voter_ids.end());
  member_ids.insert(status.learner_ids.begin(), status.learner_ids.end());
  if (status.leader_id) {
    member_ids.insert(*status.leader_id);
  }
  BlobSources sources{.generation = generation, .peer_ids = {member_ids.begin(), member_ids.end()}};
  // The peers may have deleted the blobs of a staged state, and a recovering member may not know
  // the voters.
  if (!staged_state_ && status.role != MemberRole::kRecovering && !status.voter_ids.empty()) {
    sources.voter_ids = std::move(voter_ids);
  }
  repairer_.set_sources(partition_id_, std::move(sources));
}

void PartitionBackfill::start_verification() {
  verification_ = Verification::kRunning;
  verification_lifetime_ = {};
  repairer_.verify_partition(partition_id_, [this, token = verification_lifetime_.get_token()](
                                                const Result<void>& result) {
    if (!token.expired() && verification_ == Verification::kRunning) {
      verification_ = result ? Verification::kComplete : Verification::kDue;
    }
  });
}

void PartitionBackfill::start_audit(const ArenaTable& state) {
  auditor_.emplace(state, blobs_, store_, repairer_.get_counts(partition_id_), partition_id_,
                   [this] { continue_preparation(); });
}

void PartitionBackfill::stage_state(std::unique_ptr<ArenaTable> staged_state,
                                    std::set<NodeId> member_ids,
                                    StateMachine::PreparationCallback callback) {
  audit_current_state();
  stop_inheriting();
  staged_state_ = std::move(staged_state);
  staged_member_ids_ = std::move(member_ids);
  on_prepared_ = std::move(callback);
  poll();
}

void PartitionBackfill::audit_current_state() {
  auditor_.reset();
  staged_state_.reset();
  staged_member_ids_.clear();
  on_prepared_ = nullptr;
  repairer_.clear_requirements(partition_id_);
}

void PartitionBackfill::continue_preparation() {
  if (!on_prepared_ || !auditor_ || auditor_->is_busy()) {
    return;
  }
  const RepairCounts& counts = repairer_.get_counts(partition_id_);
  const bool holds_all_blobs = auditor_->is_complete() && counts.required_count == 0;
  if (holds_all_blobs ||
      (counts.required_count > 0 && counts.required_count == counts.unavailable_count)) {
    std::exchange(on_prepared_, nullptr)(holds_all_blobs);
  }
}

void PartitionBackfill::on_audit_needed(uint64_t shard) {
  if (auditor_) {
    auditor_->recheck_shard(shard);
  }
  // The reader may be a follower that needs a newer snapshot, without the deleted blob.
  if (const auto status = node_.log_host.get_status(partition_id_);
      status && status->role == MemberRole::kLeader) {
    node_.log_host.request_snapshot(partition_id_);
  }
}

bool PartitionBackfill::is_complete() const {
  return verification_ == Verification::kComplete && !staged_state_ && auditor_ &&
         auditor_->is_complete() && !blobs_.has_failed_writes() &&
         repairer_.get_counts(partition_id_).missing_count == 0;
}

std::optional<Error> PartitionBackfill::find_write_error() const {
  return blobs_.has_failed_writes() || repairer_.get_counts(partition_id_).unwritable_count > 0
             ? store_.get_last_write_error()
             : std::nullopt;
}

}  // namespace tickarena

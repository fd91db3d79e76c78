// How a HostedPartition passes entries and snapshots to its state machine.

#include "base/coverage.hpp"
#include "log/consensus/hosted_partition.hpp"

namespace tickarena::raft {
namespace {

/// A follower's group of entries ends at any of these limits (journal/small-arenas.md). Applying
/// one delays the partitions that this node leads by under 0.5 ms.
constexpr uint64_t kGroupEntryCountMax = 4;
constexpr size_t kGroupBytesMax = size_t{48} << 10;
constexpr Duration kGroupDelayMax = 60ms;

}  // namespace

size_t HostedPartition::update_state_machine(size_t bytes_max) {
  save_deadline_ = kNever;
  const Instant apply_deadline = std::exchange(apply_deadline_, kNever);
  if (!member_) {
    return 0;
  }
  if (announced_term_ && !is_serving()) {
    announce_leadership_lost();
  }
  if (member_->get_removal()) {
    remove_member();
    return 0;
  }
  if (failure_.empty() && member_->has_diverged()) {
    fail("its log contradicts the leader's; more disks were lost than the partition tolerates");
  }
  if (failure_.empty() && state_machine_ == nullptr) {
    start_state_machine();
  }
  if (failure_.empty()) {
    prepare_received_snapshot();
  }
  if (!failure_.empty()) {
    return 0;
  }

  const size_t applied_bytes = defer_entries(apply_deadline) ? 0 : apply_entries(bytes_max);
  if (!failure_.empty()) {
    return 0;
  }
  // The marker shows that a record is durable, and so is any repair that the start required.
  has_caught_up_ |= member_->is_recovered() && member_->get_marker() &&
                    applied_index_ == member_->get_log().get_commit_index();
  member_->set_applied_state(applied_index_, state_machine_->is_backfilled());
  if (!announced_term_ && member_->is_established_leader()) {
    announced_term_ = member_->get_term();
    state_machine_->on_leadership_gained(*announced_term_);
    // The role's poller may have run already in this iteration.
    mark_dirty();
  }
  complete_confirmations();
  complete_deletions();
  save_snapshot_if_due();
  check_log_size();
  return applied_bytes;
}

void HostedPartition::start_state_machine() {
  if (provider_ == nullptr) {
    fail("this node has its log but is not configured to host it");
    return;
  }
  state_machine_ = &provider_->create_state_machine(partition_id_);
  if (const SharedSnapshot& snapshot = member_->get_log().get_snapshot()) {
    load_snapshot(*snapshot);
  }
}

void HostedPartition::prepare_received_snapshot() {
  if (staged_ && staged_->applied_index != applied_index_) {
    staged_.reset();
    state_machine_->cancel_preparation();
    member_->reject_received_snapshot();
  }
  // The committed entries come first: they may be the only source of some stored data.
  if (applied_index_ < member_->get_log().get_commit_index()) {
    return;
  }
  if (SharedSnapshot snapshot = member_->take_received_snapshot();
      snapshot && snapshot->metadata.position.index > applied_index_) {
    staged_ = std::make_shared<StagedSnapshot>(StagedSnapshot{snapshot, applied_index_});
    const auto on_prepared = [this, staged = std::weak_ptr(staged_)](bool holds_data) {
      if (staged.expired()) {
        return;
      }
      staged_->is_prepared = holds_data;
      if (!holds_data) {
        record_coverage("log.snapshot_rejected");
        member_->reject_received_snapshot();
      }
      mark_dirty();
    };
    state_machine_->prepare_snapshot(snapshot->state,
                                     snapshot->metadata.configuration.get_members(), on_prepared);
  }
  if (staged_ && staged_->is_prepared) {
    record_coverage("log.snapshot_received");
    SharedSnapshot snapshot = std::exchange(staged_, nullptr)->snapshot;
    load_snapshot(*snapshot);
    if (failure_.empty()) {
      queue_file(std::move(snapshot));
    }
  }
}

void HostedPartition::complete_deletions() {
  if (!state_machine_->has_pending_deletions()) {
    return;
  }
  state_machine_->complete_deletions(durable_commit_index_);
  if (state_machine_->has_pending_deletions() && !is_writing_record_ &&
      !std::exchange(needs_commit_record_, true)) {
    mark_dirty();
  }
}

void HostedPartition::load_snapshot(const Snapshot& snapshot) {
  ++save_number_;
  is_saving_ = false;
  applied_index_ = snapshot.metadata.position.index;
  if (const auto result = state_machine_->load_snapshot(snapshot.state); !result) {
    fail(fmt::format("cannot load the snapshot at index {}: {}", applied_index_,
                     result.error().message));
  }
}

bool HostedPartition::defer_entries(Instant deadline) {
  const RaftLog& log = member_->get_log();
  if (member_->is_leader() || !has_caught_up_ || partition_id_ == kControllerPartitionId ||
      applied_index_ >= log.get_commit_index()) {
    return false;
  }
  const Instant now = host_.raft_context.get_time();
  const uint64_t entry_count = log.get_commit_index().value - applied_index_.value;
  const size_t size_bytes = log.count_bytes(applied_index_, log.get_commit_index());
  if (now >= deadline || entry_count >= kGroupEntryCountMax || size_bytes >= kGroupBytesMax ||
      size_bytes < entry_count * host_.options.grouped_entry_bytes_min) {
    return false;
  }
  record_coverage("log.entries_deferred");
  apply_deadline_ = std::min(deadline, now + kGroupDelayMax);
  return true;
}

size_t HostedPartition::apply_entries(size_t bytes_max) {
  const RaftLog& log = member_->get_log();
  const LogIndex start_index = applied_index_;
  while (applied_index_ < log.get_commit_index() && member_->may_apply_entries()) {
    if (log.count_bytes(start_index, applied_index_) >= bytes_max) {
      mark_dirty();
      break;
    }
    const pb::LogEntry& entry = log.get_entry(applied_index_.next());
    if (const Result<void> result = entry.has_configuration()
                                        ? Result<void>()
                                        : state_machine_->check_entry(entry.payload());
        !result) {
      fail(fmt::format("cannot apply the entry at index {}: {}", applied_index_.next(),
                       result.error().message));
      return 0;
    }
    applied_index_ = applied_index_.next();
    if (!entry.has_configuration()) {
      state_machine_->apply_entry({applied_index_, Term{entry.term()}, entry.payload()});
    }
  }
  return log.count_bytes(start_index, applied_index_);
}

}  // namespace tickarena::raft

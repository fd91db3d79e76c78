// The WAL records, snapshot file and restart marker of a HostedPartition.

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "log/consensus/hosted_partition.hpp"

namespace tickarena::raft {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kSnapshotSpacing = 5ms;

}  // namespace

void HostedPartition::request_snapshot() {
  is_snapshot_requested_ = true;
  mark_dirty();
}

void HostedPartition::store_marker() {
  const bool is_in_service = member_ && !member_->get_removal() && failure_.empty();
  host_.markers.write_marker(partition_id_, is_in_service ? member_->get_marker() : std::nullopt);
}

size_t HostedPartition::count_applied_bytes() const {
  const RaftLog& log = member_->get_log();
  return log.count_bytes(log.get_snapshot_index(), applied_index_);
}

bool HostedPartition::has_overdue_snapshot() const {
  return member_ && snapshot_error_ &&
         count_applied_bytes() > host_.options.get_log_bytes_max() / 2;
}

void HostedPartition::check_log_size() {
  const bool is_oversized = count_applied_bytes() > host_.options.get_log_bytes_max();
  if (is_oversized == std::exchange(is_log_oversized_, is_oversized)) {
    return;
  }
  if (is_oversized) {
    record_coverage("log.oversized");
    spdlog::error(
        "Partition {} is out of service on this node until a snapshot covers its log_bytes={}",
        partition_id_, count_applied_bytes());
    request_snapshot();
  }
  on_disk_changed();
}

void HostedPartition::record_snapshot_failure(const Error& error) {
  if (!std::exchange(snapshot_error_, error)) {
    spdlog::warn("Partition {} cannot write its snapshot or tombstone, retrying: {}", partition_id_,
                 error.message);
  }
}

void HostedPartition::save_snapshot_if_due() {
  const RaftLog& log = member_->get_log();
  if (is_saving_ || is_file_outdated_ || is_writing_file_ ||
      applied_index_ <= log.get_snapshot_index()) {
    return;
  }
  const size_t interval_bytes = std::max(host_.options.snapshot_interval_bytes,
                                         file_.snapshot ? file_.snapshot->state.size() : 0);
  if (!is_snapshot_requested_ &&
      log.count_bytes(log.get_snapshot_index(), applied_index_) < interval_bytes) {
    return;
  }
  const Instant now = host_.raft_context.get_time();
  if (const Instant time = std::max(save_retry_time_, host_.next_snapshot_time); now < time) {
    save_deadline_ = time;
    return;
  }
  host_.next_snapshot_time = now + kSnapshotSpacing;
  is_snapshot_requested_ = false;
  is_saving_ = true;
  state_machine_->save_snapshot([this, number = ++save_number_,
                                 metadata = log.get_metadata(applied_index_)](Result<Bytes> state) {
    if (number == save_number_) {
      finish_save(metadata, std::move(state));
    }
  });
}

void HostedPartition::finish_save(SnapshotMetadata metadata, Result<Bytes> state) {
  is_saving_ = false;
  if (state) {
    queue_file(std::make_shared<Snapshot>(Snapshot{std::move(metadata), std::move(*state)}));
    return;
  }
  record_coverage("log.snapshot_failed");
  record_snapshot_failure(state.error());
  save_retry_time_ = host_.raft_context.get_time() + kRetryInterval;
  request_snapshot();
}

void HostedPartition::queue_file(SharedSnapshot snapshot) {
  file_.term = member_->get_term();
  file_.snapshot = std::move(snapshot);
  is_file_outdated_ = true;
  mark_dirty();
}

void HostedPartition::write_file_if_due() {
  if (!is_file_outdated_ || is_writing_file_ || is_quarantining_ ||
      host_.raft_context.get_time() < file_retry_time_) {
    return;
  }
  is_file_outdated_ = false;
  is_writing_file_ = true;
  const auto result = std::make_shared<Result<void>>();
  host_.environment.run_task(
      TaskQueue::kDisk, kNever,
      [this, result, file = file_, banned_log = banned_log_, identity = host_.identity] {
        FileSystem& file_system = host_.environment.get_file_system();
        if (banned_log) {
          *result =
              write_quarantined_log(file_system, banned_log->file, banned_log->record, identity);
        }
        *result = result->and_then(
            [&] { return write_partition_file(file_system, partition_id_, file, identity); });
      },
      [this, result, removal_count = file_.removal_count, snapshot = file_.snapshot] {
        is_writing_file_ = false;
        mark_dirty();
        if (!*result) {
          record_coverage("log.partition_file_failed");
          record_snapshot_failure(result->error());
          is_file_outdated_ = true;
          file_retry_time_ = host_.raft_context.get_time() + kRetryInterval;
        } else if (removal_count == file_.removal_count && snapshot) {
          snapshot_error_.reset();
          member_->install_snapshot(snapshot);
        } else if (removal_count == file_.removal_count) {
          pinned_sequence_.reset();
          banned_log_.reset();
        }
      });
}

void HostedPartition::begin_write(uint64_t sequence, pb::WalRecord& record) {
  if (!pinned_sequence_) {
    pinned_sequence_ = sequence;
  }
  record.set_partition_id(partition_id_.value);
  record.set_removal_count(file_.removal_count);
  record.set_log_id(file_.log_id.value);
  member_->begin_write(record);
  store_marker();
  is_writing_record_ = true;
  needs_commit_record_ = false;
  writing_commit_index_ = member_->get_log().get_commit_index();
  complete_record_sequence_ = record.is_complete() ? std::optional(sequence) : std::nullopt;
}

void HostedPartition::finish_write() {
  if (std::exchange(is_writing_record_, false)) {
    if (complete_record_sequence_) {
      pinned_sequence_ = complete_record_sequence_;
    }
    durable_commit_index_ = writing_commit_index_;
    member_->finish_write();
    store_marker();
    mark_dirty();
  }
}

size_t HostedPartition::count_log_bytes() const {
  if (!member_) {
    return 0;
  }
  const RaftLog& log = member_->get_log();
  return log.count_bytes(log.get_snapshot_index(), log.get_last_index());
}

void HostedPartition::release_wal(bool may_copy_entries) {
  if (!member_ || (is_writing_record_ && complete_record_sequence_)) {
    return;
  }
  // A snapshot would hide that the log of a pending partition has no payloads.
  if (may_copy_entries || is_pending_ || count_log_bytes() == 0) {
    record_coverage("log.record_rewritten");
    member_->request_complete_record();
    mark_dirty();
  } else if (!is_saving_ && !is_file_outdated_ && !is_writing_file_) {
    request_snapshot();
  }
}

}  // namespace tickarena::raft

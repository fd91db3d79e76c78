#include "log/consensus/hosted_partition.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"

namespace tickarena::raft {
namespace {

/// Further calls of request_read_index() fail with kOverloaded.
constexpr size_t kConfirmationCountMax = 100'000;

tl::unexpected<Error> make_not_leader_error(NodeId node_id, PartitionId partition_id) {
  return make_error(ErrorCode::kNoQuorum, "node_id={} does not lead partition_id={}", node_id,
                    partition_id);
}

}  // namespace

HostedPartition::HostedPartition(HostContext& host, PartitionId partition_id,
                                 StoredPartition stored)
    : host_(host),
      partition_id_(partition_id),
      is_snapshot_requested_(stored.has_lost_snapshot),
      file_(std::move(stored.file)),
      pinned_sequence_(stored.pinned_sequence) {
  if (stored.log) {
    create_member(std::move(*stored.log));
  }
}

void HostedPartition::create_member(StoredLog stored) {
  stored.log_id = file_.log_id;
  member_.emplace(host_.raft_context, host_.options, partition_id_, host_.node_id,
                  std::move(stored), file_.tombstone);
  member_->set_desired_voters(desired_ids_);
  on_plans_changed();
  on_disk_changed();
}

void HostedPartition::repeat_removal() {
  if (!member_ && provider_ != nullptr && file_.tombstone.position != Position{}) {
    provider_->create_state_machine(partition_id_);
    provider_->remove_state_machine(partition_id_);
  }
}

void HostedPartition::set_desired_voters(const std::vector<NodeId>& node_ids) {
  if (node_ids != desired_ids_) {
    desired_ids_ = node_ids;
    if (member_) {
      member_->set_desired_voters(node_ids);
      mark_dirty();
    }
  }
}

bool HostedPartition::is_serving() const {
  return member_ && member_->is_established_leader() && announced_term_ == member_->get_term();
}

Result<LogIndex> HostedPartition::propose(Bytes payload) {
  if (!is_serving()) {
    return make_not_leader_error(host_.node_id, partition_id_);
  }
  mark_dirty();
  return member_->propose(std::move(payload));
}

Result<void> HostedPartition::check_disk_space() const {
  if (!is_serving()) {
    return {};
  }
  bool has_full_voter = false;
  const bool has_quorum = member_->get_log().get_configuration().has_quorum([&](NodeId node_id) {
    const bool is_full = host_.raft_context.get_penalty(node_id) == LeadershipPenalty::kDiskFull;
    has_full_voter |= is_full;
    return !is_full && host_.raft_context.is_alive(node_id);
  });
  if (has_full_voter && !has_quorum) {
    return make_error(
        ErrorCode::kOverloaded,
        "partition_id={} has no majority with free disk space; delete arenas or add space",
        partition_id_);
  }
  return {};
}

void HostedPartition::request_read_index(LogHost::ReadIndexCallback callback) {
  if (is_serving() && confirmations_.size() < kConfirmationCountMax) {
    confirmations_.push_back({member_->start_confirmation(), member_->get_log().get_commit_index(),
                              std::move(callback)});
    mark_dirty();
    return;
  }
  const Result<void> result =
      is_serving() ? make_error(ErrorCode::kOverloaded, "partition_id={} has {} pending reads",
                                partition_id_, confirmations_.size())
                   : make_not_leader_error(host_.node_id, partition_id_);
  host_.environment.post([callback = std::move(callback), result] { callback(result); });
}

Result<ForcedRecoveryReport> HostedPartition::force_recovery(bool is_dry_run) {
  if (!member_ || member_->get_removal()) {
    return make_error(ErrorCode::kNotFound, "node_id={} is not a member of partition_id={}",
                      host_.node_id, partition_id_);
  }
  mark_dirty();
  return member_->force_recovery(is_dry_run);
}

void HostedPartition::add_plan(const pb::RecoveryPlan& plan) {
  if (plan.partition_id() == partition_id_.value && host_.plans.add_plan(plan)) {
    on_plans_changed();
  }
}

void HostedPartition::learn_plan(const pb::RaftMessage& message) {
  if (message.has_recovery_request()) {
    add_plan(message.recovery_request().plan());
  } else if (message.has_recovery_response() &&
             is_plan_committed(message.recovery_response().synced_plan())) {
    add_plan(message.recovery_response().synced_plan());
  }
}

void HostedPartition::propose_controller_plan() {
  if (const pb::RecoveryPlan* request = find_plan_request()) {
    // The promises of a majority take the place of the comparison.
    add_plan(*make_recovery_plan(*request, request->previous_generation(),
                                 host_.environment.get_wall_time()));
  }
}

void HostedPartition::on_plans_changed() {
  if (member_) {
    member_->set_plans(host_.plans.get_plan(partition_id_, file_.log_id),
                       host_.plans.get_synced_plan(partition_id_, file_.log_id));
    mark_dirty();
  }
}

Result<bool> HostedPartition::declare_lost(const NodeSet& node_ids, bool is_dry_run) {
  mark_dirty();
  return member_ ? member_->declare_lost(node_ids, is_dry_run) : false;
}

std::optional<Error> HostedPartition::find_backfill_write_error() const {
  // A received snapshot is applied before it is durable and part of the log.
  if (snapshot_error_ && applied_index_ > member_->get_log().get_commit_index()) {
    return snapshot_error_;
  }
  return state_machine_ != nullptr ? state_machine_->find_write_error() : std::nullopt;
}

std::optional<PartitionStatus> HostedPartition::get_status() const {
  if (!member_) {
    return std::nullopt;
  }
  PartitionStatus status = member_->get_status();
  status.is_pending = is_pending_;
  if (const SharedSnapshot& snapshot = member_->get_log().get_snapshot()) {
    status.snapshot_term = snapshot->metadata.position.term;
  }
  const std::optional<Error> write_error = find_backfill_write_error();
  status.lacks_majority_with_space = !check_disk_space();
  status.is_blocked_by_disk =
      !host_.is_disk_working || is_log_oversized_ || (write_error && !status.is_current);
  if (!failure_.empty()) {
    status.role = MemberRole::kFailed;
    status.problem = failure_;
  } else if (has_log_conflict_) {
    status.role = MemberRole::kFailed;
    status.problem =
        "the controller lost its record of this log and created the partition again; stop this "
        "node, save its arenas with `tickarena log export`, and start it on an empty directory";
  } else if (!host_.is_disk_working) {
    status.problem = "the WAL cannot be written";
  } else if (host_.is_disk_full) {
    status.problem = "the disk is full or refuses new files";
  } else if (write_error) {
    status.problem = fmt::format("stored data cannot be written: {}{}{}", write_error->message,
                                 status.problem.empty() ? "" : "; ", status.problem);
  } else if (status.problem.empty() && !(has_caught_up_ && state_machine_->is_backfilled())) {
    status.problem = "stored data is being verified or backfilled";
  }
  status.is_healthy = status.problem.empty();
  return status;
}

bool HostedPartition::is_healthy() const {
  if (is_pending_) {
    return true;
  }
  return member_ ? get_status()->is_healthy : std::ranges::count(desired_ids_, host_.node_id) == 0;
}

void HostedPartition::on_peer_changed(NodeId node_id) {
  if (member_) {
    member_->on_peer_changed(node_id);
    mark_dirty();
  }
}

void HostedPartition::on_disk_changed() {
  if (member_) {
    member_->set_available(host_.is_disk_working && failure_.empty() && !is_log_oversized_ &&
                           !has_log_conflict_);
    mark_dirty();
  }
}

void HostedPartition::mark_dirty() {
  if (!std::exchange(is_dirty_, true)) {
    host_.dirty_partitions.push_back(this);
  }
}

void HostedPartition::fail(std::string problem) {
  record_coverage("log.member_failed");
  spdlog::critical("Partition {} is out of service on this node: {}", partition_id_, problem);
  failure_ = std::move(problem);
  store_marker();
  on_disk_changed();
}

void HostedPartition::poll_member() {
  is_dirty_ = false;
  member_deadline_ = member_ ? member_->poll() : kNever;
  write_file_if_due();
}

Instant HostedPartition::get_deadline() const {
  return std::min(
      {member_deadline_, save_deadline_, apply_deadline_,
       is_file_outdated_ && !is_writing_file_ && !is_quarantining_ ? file_retry_time_ : kNever});
}

void HostedPartition::announce_leadership_lost() {
  announced_term_.reset();
  mark_dirty();
  state_machine_->on_leadership_lost();
  for (const Confirmation& confirmation : std::exchange(confirmations_, {})) {
    confirmation.callback(make_not_leader_error(host_.node_id, partition_id_));
  }
}

void HostedPartition::complete_confirmations() {
  while (!confirmations_.empty() && confirmations_.front().commit_index <= applied_index_ &&
         confirmations_.front().round <= member_->find_confirmed_round()) {
    const LogHost::ReadIndexCallback callback = std::move(confirmations_.front().callback);
    confirmations_.pop_front();
    callback({});
  }
}

void HostedPartition::remove_member() {
  spdlog::info("Partition {}: this node is no longer a member", partition_id_);
  const RaftMember::Removal& removal = *member_->get_removal();
  const bool is_banned = removal.is_banned;
  const bool is_abandoned = get_generation(removal.term) != get_generation(member_->get_term());
  if (const RaftLog& log = member_->get_log(); is_banned || (is_abandoned && log.has_payloads())) {
    banned_log_ = std::make_shared<BannedLog>(BannedLog{file_});
    banned_log_->file.snapshot = log.get_snapshot();
    pb::WalRecord& record = banned_log_->record;
    record.set_partition_id(partition_id_.value);
    record.set_removal_count(file_.removal_count);
    record.set_log_id(file_.log_id.value);
    record.set_term(removal.term.value);
    encode(log.get_position(log.get_commit_index()), *record.mutable_committed());
    encode(log.get_position(log.get_snapshot_index()), *record.mutable_previous());
    log.copy_entries(log.get_snapshot_index(), SIZE_MAX, *record.mutable_entries());
  }
  store_marker();
  file_ = {file_.removal_count + 1, removal.term, removal.tombstone, nullptr, file_.log_id};
  const uint64_t generation =
      is_banned ? get_banned_generation(file_.removal_count) : get_generation(member_->get_term());
  member_.reset();
  staged_.reset();
  needs_commit_record_ = is_log_oversized_ = has_log_conflict_ = false;
  durable_commit_index_ = {};
  is_writing_record_ = is_saving_ = is_snapshot_requested_ = has_caught_up_ = false;
  applied_index_ = {};
  ++save_number_;
  is_file_outdated_ = true;
  mark_dirty();
  if (provider_ == nullptr) {
    return;
  }
  if (std::exchange(state_machine_, nullptr) == nullptr) {
    provider_->create_state_machine(partition_id_);
  }
  if (get_generation(file_.term) == generation) {
    provider_->remove_state_machine(partition_id_);
    return;
  }
  is_quarantining_ = true;
  provider_->abandon_state_machine(partition_id_, generation, [this] {
    is_quarantining_ = false;
    mark_dirty();
  });
}

}  // namespace tickarena::raft

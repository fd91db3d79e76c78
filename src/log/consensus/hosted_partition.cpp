#include "log/consensus/hosted_partition.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"

namespace tickarena::raft {
namespace {

constexpr Duration kRetryInterval = 500ms;
/// Leaves room for later generations after a clock that is far ahead.
constexpr int64_t kClockGenerationMax = UINT32_MAX - (1 << 20);
constexpr Duration kSnapshotSpacing = 5ms;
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
    has_unfinished_creation_ =
        stored.has_version_1_record && std::max({stored.log->log.get_last(), stored.log->committed,
                                                 stored.log->lost_position}) == Position{};
    create_member(std::move(*stored.log));
  }
}

void HostedPartition::create_member(StoredLog stored) {
  stored.log_id = file_.log_id;
  promised_generation_ = std::max(promised_generation_, stored.promised_generation);
  stored.promised_generation = promised_generation_;
  member_.emplace(host_.raft_context, host_.options, partition_id_, host_.node_id,
                  std::move(stored), file_.tombstone);
  member_->set_desired_voters(desired_ids_);
  member_->set_upgraded(is_upgraded_);
  on_disk_changed();
}

void HostedPartition::repeat_removal() {
  if (!member_ && provider_ != nullptr && file_.tombstone.position != Position{}) {
    provider_->create_state_machine(partition_id_);
    provider_->remove_state_machine(partition_id_);
  }
}

void HostedPartition::join_log(LogId log_id) {
  // A new member's WAL records are valid only after the tombstone that voids the old ones.
  if (member_ || provider_ == nullptr || is_file_outdated_ || is_writing_file_) {
    return;
  }
  if (log_id != file_.log_id) {
    file_ = {
        .removal_count = file_.removal_count, .term = get_initial_term(log_id), .log_id = log_id};
  }
  create_member({.term = file_.term});
}

void HostedPartition::set_log_id(LogId log_id, PartitionPhase phase) {
  assigned_log_id_ = log_id;
  is_pending_ = phase == PartitionPhase::kPending;
  is_established_ = phase == PartitionPhase::kEstablished;
  const bool has_other_log = member_ && file_.log_id != log_id;
  const bool has_payloads = member_ && member_->get_log().has_payloads();
  // An outdated map may name an earlier attempt.
  if (has_other_log && !has_payloads &&
      (is_established_ || is_earlier_attempt(file_.log_id, log_id) ||
       (is_pending_ && !is_earlier_attempt(log_id, file_.log_id)))) {
    member_->discard_log();
    mark_dirty();
  }
  if (const bool has_conflict = has_other_log && has_payloads && is_established_;
      has_conflict != std::exchange(has_log_conflict_, has_conflict)) {
    on_disk_changed();
  }
}

void HostedPartition::set_upgraded(bool is_upgraded) {
  is_upgraded_ = is_upgraded;
  if (member_) {
    member_->set_upgraded(is_upgraded);
  }
}

void HostedPartition::create_empty_member(const std::vector<NodeId>& initial_node_ids) {
  if (has_unfinished_creation_) {
    create(initial_node_ids);
  }
  if (std::ranges::count(desired_ids_, host_.node_id) > 0) {
    join_log(assigned_log_id_);
  }
}

void HostedPartition::create(const std::vector<NodeId>& initial_node_ids) {
  const NodeSet node_ids(initial_node_ids.begin(), initial_node_ids.end());
  const bool has_left =
      !member_ && file_.removal_count > 0 &&
      (file_.log_id == assigned_log_id_ || is_earlier_attempt(assigned_log_id_, file_.log_id));
  if (has_left || !node_ids.contains(host_.node_id)) {
    return;
  }
  join_log(assigned_log_id_);
  if (member_ && file_.log_id == assigned_log_id_ && (is_pending_ || file_.removal_count == 0) &&
      member_->get_log().get_configuration().is_empty()) {
    member_->set_initial_voters(node_ids);
    mark_dirty();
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

void HostedPartition::request_snapshot() {
  is_snapshot_requested_ = true;
  mark_dirty();
}

Result<ForcedRecoveryReport> HostedPartition::force_recovery(bool is_dry_run) {
  if (!member_ || member_->get_removal()) {
    return make_error(ErrorCode::kNotFound, "node_id={} is not a member of partition_id={}",
                      host_.node_id, partition_id_);
  }
  mark_dirty();
  // Orders the generations of two survivors that do not know of each other's forced recovery.
  const int64_t wall_time_s = host_.environment.get_wall_time().time_since_epoch().count();
  return member_->force_recovery(is_dry_run,
                                 std::clamp<int64_t>(wall_time_s, 0, kClockGenerationMax));
}

Result<bool> HostedPartition::declare_lost(const NodeSet& node_ids, bool is_dry_run) {
  mark_dirty();
  return member_ ? member_->declare_lost(node_ids, is_dry_run) : false;
}

void HostedPartition::store_marker() {
  const bool is_in_service = member_ && !member_->get_removal() && failure_.empty();
  host_.markers.write_marker(partition_id_, is_in_service ? member_->get_marker() : std::nullopt);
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
        "node, keep its data directory, and start it on an empty one";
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

bool HostedPartition::is_invitation(const pb::RaftMessage& message) const {
  const Term term{message.term()};
  const Position position = decode(message.recovery_request().membership_position());
  const LogId log_id{message.log_id()};
  if (is_established_ ? log_id != assigned_log_id_ : is_earlier_attempt(log_id, assigned_log_id_)) {
    return false;
  }
  if (log_id != file_.log_id) {
    return message.has_append_request() || position != Position{};
  }
  if (message.has_append_request()) {
    return term >= file_.tombstone.position.term &&
           get_generation(term) >= get_generation(file_.term);
  }
  // A leaderless partition may need the vote of a member that has lost its disk.
  return position > file_.tombstone.position &&
         get_generation(position.term) >= get_generation(file_.term);
}

void HostedPartition::promise_generation(const pb::RaftMessage& message) {
  promised_generation_ =
      std::max(promised_generation_, message.recovery_request().planned_generation());
  if (member_) {
    member_->set_promised_generation(promised_generation_);
  }
}

void HostedPartition::receive(NodeId sender_id, pb::RaftMessage& message) {
  if (!member_ && is_invitation(message)) {
    record_coverage("membership.member_joined");
    join_log({message.log_id()});
  }
  if (member_ && message.log_id() != file_.log_id.value) {
    receive_foreign_message(sender_id, message);
  } else if (member_) {
    promise_generation(message);
    if (state_machine_ != nullptr) {
      member_->set_applied_state(applied_index_, state_machine_->is_backfilled());
    }
    member_->receive(sender_id, message);
    mark_dirty();
  } else if (message.has_recovery_request()) {
    answer_without_member(sender_id, message, /*has_foreign_data=*/false);
  }
}

void HostedPartition::receive_foreign_message(NodeId sender_id, pb::RaftMessage& message) {
  if (message.has_recovery_request()) {
    record_coverage("recovery.foreign_member");
    answer_without_member(sender_id, message, /*has_foreign_data=*/true);
  } else if (member_ && message.log_id() == file_.log_id.value && message.has_recovery_response()) {
    // Only the side with the longer log may have noticed the difference.
    message.clear_term();
    message.clear_promised_generation();
    message.clear_crash_vector();
    message.mutable_recovery_response()->Clear();
    message.mutable_recovery_response()->set_has_foreign_data(true);
    member_->receive(sender_id, message);
    mark_dirty();
  }
}

void HostedPartition::answer_without_member(NodeId sender_id, const pb::RaftMessage& message,
                                            bool has_foreign_data) {
  const bool has_tombstone = !has_foreign_data && message.log_id() == file_.log_id.value;
  const SnapshotMetadata tombstone = has_tombstone ? file_.tombstone : SnapshotMetadata{};
  if (!tombstone.configuration.is_empty()) {
    record_coverage("recovery.answered_from_tombstone");
  }
  pb::RaftMessage answer;
  answer.set_partition_id(partition_id_.value);
  answer.set_term(has_tombstone ? file_.term.value : 0);
  answer.set_log_id(message.log_id());
  answer.set_round(message.round());
  if (!has_foreign_data) {
    promise_generation(message);
    answer.set_promised_generation(promised_generation_);
  }
  answer.set_crash_vector_hash(host_.process_nonce + file_.removal_count);
  pb::RecoveryResponse& response = *answer.mutable_recovery_response();
  response.set_has_foreign_data(has_foreign_data);
  encode(tombstone.position, *response.mutable_last());
  encode(tombstone.position, *response.mutable_committed());
  encode(tombstone.configuration, *response.mutable_configuration());
  host_.raft_context.send(sender_id, std::move(answer), Lane::kLive);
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
      {member_deadline_, save_deadline_,
       is_file_outdated_ && !is_writing_file_ && !is_quarantining_ ? file_retry_time_ : kNever});
}

size_t HostedPartition::update_state_machine(size_t bytes_max) {
  save_deadline_ = kNever;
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
  if (failure_.empty() && member_->has_rival_generation()) {
    fail(
        "another member was recovered by force while this one's majority worked; the log is kept "
        "until this node restarts, so copy its data directory first");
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

  const size_t applied_bytes = apply_entries(bytes_max);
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

void HostedPartition::load_snapshot(const Snapshot& snapshot) {
  ++save_number_;
  is_saving_ = false;
  applied_index_ = snapshot.metadata.position.index;
  if (const auto result = state_machine_->load_snapshot(snapshot.state); !result) {
    fail(fmt::format("cannot load the snapshot at index {}: {}", applied_index_,
                     result.error().message));
  }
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
  // No backfill may read a banned incarnation's data, so its quarantine has no valid generation.
  const uint64_t generation =
      is_banned ? uint64_t{UINT32_MAX} + file_.removal_count : get_generation(member_->get_term());
  const bool has_unverified_origin = member_->get_status().has_unverified_origin;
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
  provider_->abandon_state_machine(partition_id_, generation, has_unverified_origin, [this] {
    is_quarantining_ = false;
    mark_dirty();
  });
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

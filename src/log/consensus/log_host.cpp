#include "log/consensus/log_host.hpp"

#include <spdlog/spdlog.h>

#include <map>

#include "base/coverage.hpp"
#include "log/consensus/history_guard.hpp"
#include "log/consensus/hosted_partition.hpp"
#include "log/consensus/peer_transport.hpp"

namespace tickarena {
namespace {

using raft::HostedPartition;

/// Entries applied per poll, over all partitions that this node does not lead, so that catching up
/// does not delay live ticks.
constexpr size_t kApplyBytesMax = size_t{256} << 10;
constexpr Duration kWalReviewInterval = 50ms;

class WalLogHost final : public LogHost, private PeerHandler, private Poller {
 public:
  WalLogHost(Environment& environment, PeerNetwork& network, const LogOptions& options,
             raft::LogStore store, const std::optional<pb::StoredRecoveryPlans>& stored_plans)
      : network_(network),
        options_(options),
        guard_(store.identity, store.wal->has_unreadable_segment()),
        transport_(environment, network, options_, guard_),
        plans_(environment, stored_plans),
        context_{environment,
                 transport_,
                 options_,
                 network.get_node_id(),
                 environment.generate_random(),
                 std::move(store.markers),
                 guard_.get_identity(),
                 plans_},
        wal_(std::move(store.wal)),
        write_start_time_(transport_.get_time()) {
    for (auto& [partition_id, stored] : store.partitions) {
      partitions_.try_emplace(partition_id, context_, partition_id, std::move(stored));
    }
    network.add_handler(Channel::kConsensus, *this);
    environment.add_poller(*this);
  }

  void add_provider(PartitionId first_id, PartitionId last_id,
                    StateMachineProvider& provider) override {
    providers_.push_back({first_id, last_id, &provider});
    for (auto& [partition_id, partition] : partitions_) {
      assign_provider(partition_id, partition);
      // An unreadable segment may hold the records of a later membership.
      if (partition_id >= first_id && partition_id <= last_id && !wal_->has_unreadable_segment()) {
        partition.repeat_removal();
      }
    }
  }

  [[nodiscard]] ClusterHistoryId get_history_id() const override {
    return guard_.get_identity().history_id;
  }

  void observe_history(ClusterHistoryId history_id, bool is_current) override {
    if (is_current) {
      is_history_superseded_ = !are_histories_compatible(history_id, get_history_id());
    }
    if (guard_.adopt_history(history_id)) {
      context_.markers.set_history_id(get_history_id());
    }
  }

  void watch_peer(NodeId node_id) override { transport_.is_alive(node_id); }

  void set_sparse(bool is_sparse) override { transport_.set_sparse(is_sparse); }

  [[nodiscard]] ClusterHistoryId choose_history_id() override {
    return guard_.choose_history_id(context_.environment.generate_random());
  }

  [[nodiscard]] PartitionId get_last_partition_id() const override {
    return guard_.get_identity().last_partition_id;
  }

  void set_log_id(PartitionId partition_id, LogId log_id, PartitionPhase phase) override {
    get_partition(partition_id).set_log_id(log_id, phase);
    if (phase != PartitionPhase::kPending) {
      guard_.record_partition(partition_id);
    }
  }

  void create_empty_member(PartitionId partition_id) override {
    get_partition(partition_id).create_empty_member();
  }

  void create_partition(PartitionId partition_id,
                        const std::vector<NodeId>& initial_node_ids) override {
    get_partition(partition_id).create(initial_node_ids);
  }

  void set_desired_voters(PartitionId partition_id,
                          const std::vector<NodeId>& desired_node_ids) override {
    get_partition(partition_id).set_desired_voters(desired_node_ids);
  }

  void set_leadership_penalty(LeadershipPenalty penalty) override {
    requested_penalty_ = penalty;
    update_penalty();
  }

  [[nodiscard]] bool has_pending_handover() override {
    const auto is_better = [&](NodeId node_id) {
      return transport_.is_alive(node_id) &&
             transport_.get_penalty(node_id) < transport_.get_penalty(context_.node_id);
    };
    return std::ranges::any_of(partitions_, [&](const auto& pair) {
      return pair.second.is_leading() &&
             std::ranges::any_of(pair.second.get_status()->voter_ids, is_better);
    });
  }

  Result<LogIndex> propose(PartitionId partition_id, Bytes payload) override {
    HostedPartition& partition = get_partition(partition_id);
    // The controller's entries are small and rare, and a deletion needs the cluster map.
    if (partition_id != kControllerPartitionId) {
      TICKARENA_RETURN_IF_ERROR(partition.check_disk_space());
    }
    return partition.propose(std::move(payload));
  }

  Result<LogIndex> propose_deletion(PartitionId partition_id, Bytes payload) override {
    return get_partition(partition_id).propose(std::move(payload));
  }

  void request_read_index(PartitionId partition_id, ReadIndexCallback callback) override {
    get_partition(partition_id).request_read_index(std::move(callback));
  }

  void request_snapshot(PartitionId partition_id) override {
    get_partition(partition_id).request_snapshot();
  }

  [[nodiscard]] std::optional<PartitionStatus> get_status(PartitionId partition_id) const override {
    const auto entry = partitions_.find(partition_id);
    return entry == partitions_.end() ? std::nullopt : entry->second.get_status();
  }

  [[nodiscard]] std::vector<PartitionStatus> get_statuses() const override {
    std::vector<PartitionStatus> statuses;
    for (const auto& [partition_id, partition] : partitions_) {
      if (auto status = partition.get_status()) {
        statuses.push_back(std::move(*status));
      }
    }
    return statuses;
  }

  [[nodiscard]] bool is_healthy() const override {
    return context_.is_disk_working && !context_.is_disk_full &&
           std::ranges::all_of(partitions_,
                               [](const auto& pair) { return pair.second.is_healthy(); });
  }

  [[nodiscard]] bool is_disk_working() const override { return context_.is_disk_working; }

  std::vector<EntryDigest> find_term_ends(PartitionId partition_id) override {
    return get_partition(partition_id).find_term_ends();
  }

  void record_term_end(PartitionId partition_id, const EntryDigest& term_end) override {
    get_partition(partition_id).record_term_end(term_end);
  }

  Result<ForcedRecoveryReport> force_recovery(PartitionId partition_id, bool is_dry_run) override {
    return get_partition(partition_id).force_recovery(is_dry_run);
  }

  [[nodiscard]] std::vector<pb::RecoveryPlan> get_plan_requests() const override {
    std::vector<pb::RecoveryPlan> requests;
    for (const auto& [partition_id, partition] : partitions_) {
      if (const pb::RecoveryPlan* request = partition.find_plan_request();
          request != nullptr && partition_id != kControllerPartitionId) {
        requests.push_back(*request);
      }
    }
    return requests;
  }

  void add_plan(const pb::RecoveryPlan& plan) override {
    get_partition({plan.partition_id()}).add_plan(plan);
  }

  [[nodiscard]] std::vector<pb::RecoveryPlan> get_committed_plans() const override {
    std::vector<pb::RecoveryPlan> plans;
    for (const auto& [key, plan] : plans_.get_plans()) {
      if (is_plan_committed(plan)) {
        plans.push_back(plan);
      }
    }
    return plans;
  }

  void handle_refusal(PartitionId partition_id, const pb::RecoveryRefusal& refusal) override {
    get_partition(partition_id).handle_refusal(refusal);
  }

  LossReport declare_lost(const std::vector<NodeId>& node_ids, bool is_dry_run) override {
    LossReport report;
    for (auto& [partition_id, partition] : partitions_) {
      const Result<bool> result =
          partition.declare_lost({node_ids.begin(), node_ids.end()}, is_dry_run);
      if (!result) {
        report.refusals.push_back(result.error().message);
      } else if (*result) {
        report.partition_ids.push_back(partition_id);
      }
    }
    return report;
  }

 private:
  struct ProviderRange {
    PartitionId first_id;
    PartitionId last_id;
    StateMachineProvider* provider;
  };

  void assign_provider(PartitionId partition_id, HostedPartition& partition) {
    for (const ProviderRange& range : providers_) {
      if (partition_id >= range.first_id && partition_id <= range.last_id) {
        partition.set_provider(*range.provider);
      }
    }
  }

  HostedPartition& get_partition(PartitionId partition_id) {
    if (const auto entry = partitions_.find(partition_id); entry != partitions_.end()) {
      return entry->second;
    }
    HostedPartition& partition =
        partitions_.try_emplace(partition_id, context_, partition_id, raft::StoredPartition{})
            .first->second;
    assign_provider(partition_id, partition);
    return partition;
  }

  void on_peer_connected(NodeId node_id) override {
    transport_.update_clock();
    transport_.record_connection(node_id);
    report_peer_changes();
  }

  void on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) override {
    transport_.update_clock();
    transport_.get_detector().record_disconnection(node_id);
    guard_.forget_peer(node_id);
    report_peer_changes();
  }

  void on_peer_message(NodeId node_id, Channel /*channel*/, ByteView bytes) override {
    transport_.update_clock();
    if (const auto result = transport_.receive_batch(node_id, bytes, received_batch_); !result) {
      spdlog::error("{}", result.error().message);
      network_.reset_link(node_id);
      return;
    }
    report_peer_changes();
    const bool is_foreign = !check_sender(node_id);
    // The sender may be the only node on a foreign directory, so an empty one takes nothing from
    // it.
    const bool is_unconfirmed = get_history_id() == kNoHistory &&
                                received_batch_.cluster_history_id() != kNoHistory.value &&
                                !received_batch_.is_history_confirmed();
    for (pb::RaftMessage& message : *received_batch_.mutable_messages()) {
      if (message.partition_id() < kPartitionIdLimit) {
        HostedPartition& partition = get_partition(PartitionId{message.partition_id()});
        if (is_foreign) {
          partition.receive_foreign_message(node_id, message);
        } else if (!is_unconfirmed) {
          partition.receive(node_id, message);
        } else if (message.has_recovery_request()) {
          partition.answer_without_member(node_id, message, /*has_foreign_data=*/false);
        }
        apply_if_leading(partition);
      }
    }
  }

  /// Returns false if `node_id`, which sent `received_batch_`, has data of another history.
  bool check_sender(NodeId node_id) {
    const ClusterHistoryId history_id{received_batch_.cluster_history_id()};
    if (!guard_.admit_peer(node_id, history_id)) {
      network_.restrict_link(node_id);
      return false;
    }
    if (received_batch_.is_history_confirmed()) {
      observe_history(history_id, /*is_current=*/false);
    }
    return true;
  }

  /// A leader applies before the pollers run, so that its role sends the results in this iteration.
  /// A follower applies in poll(), after it has started the write that the leader waits for.
  static void apply_if_leading(HostedPartition& partition) {
    if (partition.is_leading()) {
      partition.update_state_machine(SIZE_MAX);
    }
  }

  void report_peer_changes() {
    for (const NodeId node_id : transport_.get_detector().take_changes()) {
      for (auto& [partition_id, partition] : partitions_) {
        partition.on_peer_changed(node_id);
      }
    }
  }

  Instant poll() override {
    transport_.update_clock();
    const Instant now = transport_.get_time();
    const Instant plan_retry_time = poll_plans();
    const Instant retry_time = std::min(wal_->poll(), plan_retry_time);
    Instant deadline = transport_.get_detector().check_timeouts(now);
    report_peer_changes();
    check_disk();
    if (now >= next_wal_review_time_) {
      review_wal();
      check_free_space();
    }
    if (now >= partition_deadline_) {
      mark_due_partitions();
    }

    std::swap(polled_partitions_, context_.dirty_partitions);
    for (HostedPartition* partition : polled_partitions_) {
      partition->poll_member();
      has_recovered_member_ |= partition->is_recovered();
      if (partition->needs_write() && std::ranges::count(unwritten_partitions_, partition) == 0) {
        unwritten_partitions_.push_back(partition);
      }
    }
    start_write_if_due();
    transport_.set_history_confirmed(has_recovered_member_ && !is_history_superseded_);
    deadline = std::min(deadline, transport_.flush(context_.is_disk_working));
    if (!polled_partitions_.empty()) {
      network_.flush();
      update_state_machines();
    }
    deadline = context_.dirty_partitions.empty() ? std::min(deadline, partition_deadline_) : now;
    return std::min(retry_time, transport_.get_clock().convert_to_true_time(deadline));
  }

  Instant poll_plans() {
    const Instant retry_time = plans_.poll(guard_.get_identity().history_id);
    if (plans_.take_change()) {
      for (auto& [partition_id, partition] : partitions_) {
        partition.on_plans_changed();
      }
    }
    return retry_time;
  }

  void mark_due_partitions() {
    partition_deadline_ = kNever;
    for (auto& [partition_id, partition] : partitions_) {
      if (const Instant deadline = partition.get_deadline(); deadline <= transport_.get_time()) {
        partition.mark_dirty();
      } else {
        partition_deadline_ = std::min(partition_deadline_, deadline);
      }
    }
  }

  void update_state_machines() {
    size_t remaining_bytes = kApplyBytesMax;
    for (HostedPartition* partition : polled_partitions_) {
      const size_t applied_bytes =
          partition->update_state_machine(partition->is_leading() ? SIZE_MAX : remaining_bytes);
      remaining_bytes -= std::min(remaining_bytes, applied_bytes);
      partition_deadline_ = std::min(partition_deadline_, partition->get_deadline());
    }
    polled_partitions_.clear();
  }

  /// Group commit: everything that accumulated during the previous write goes into one batch.
  void start_write_if_due() {
    const Instant now = transport_.get_time();
    // Only a write can show that an idle node's disk is fast again.
    const bool needs_batch =
        written_identity_ != guard_.get_identity() ||
        (fast_disk_time_ == kNever && now >= write_start_time_ + options_.transfer_delay);
    if ((unwritten_partitions_.empty() && !needs_batch) || !wal_->is_idle()) {
      return;
    }
    pb::WalBatch batch;
    for (HostedPartition* partition : unwritten_partitions_) {
      if (partition->needs_write()) {
        partition->begin_write(wal_->get_next_sequence(), *batch.add_records());
        writing_partitions_.push_back(partition);
      }
    }
    unwritten_partitions_.clear();
    if (!writing_partitions_.empty() || needs_batch) {
      written_identity_ = guard_.get_identity();
      encode(written_identity_, *batch.mutable_identity());
      write_start_time_ = now;
      wal_->append(batch.SerializeAsString(), [this] { finish_write(); });
    }
  }

  void finish_write() {
    transport_.update_clock();
    // A candidate must sync its term within a vote timeout, which is at least `failure_timeout`.
    if (wal_->get_last_write_duration() > options_.failure_timeout * 3 / 4) {
      fast_disk_time_ = kNever;
    } else if (fast_disk_time_ == kNever) {
      fast_disk_time_ = transport_.get_time() + options_.transfer_delay;
    }
    for (HostedPartition* partition : std::exchange(writing_partitions_, {})) {
      partition->finish_write();
      apply_if_leading(*partition);
    }
  }

  void check_disk() {
    transport_.set_slow_disk(transport_.get_time() < fast_disk_time_);
    const bool is_working =
        wal_->is_idle() ||
        (!wal_->get_error() && transport_.get_time() - write_start_time_ < options_.disk_timeout);
    if (is_working == std::exchange(context_.is_disk_working, is_working)) {
      return;
    }
    if (is_working) {
      spdlog::info("The WAL is being written again");
    } else {
      record_coverage("log.disk_stalled");
      spdlog::error("The WAL cannot be written; this node's log members are out of service");
    }
    for (auto& [partition_id, partition] : partitions_) {
      partition.on_disk_changed();
    }
  }

  void update_penalty() {
    const LeadershipPenalty penalty =
        context_.is_disk_full ? LeadershipPenalty::kDiskFull : requested_penalty_;
    if (penalty != transport_.get_penalty(context_.node_id)) {
      transport_.set_penalty(penalty);
      for (auto& [partition_id, partition] : partitions_) {
        partition.mark_dirty();
      }
    }
  }

  void check_free_space() {
    const bool is_full =
        wal_->is_using_reserve() || std::ranges::any_of(partitions_, [](const auto& pair) {
          return pair.second.has_overdue_snapshot();
        });
    if (is_full == std::exchange(context_.is_disk_full, is_full)) {
      return;
    }
    if (is_full) {
      record_coverage("log.disk_full");
      spdlog::error("The disk is full or refuses new files; delete arenas or add space");
    } else {
      spdlog::info("The disk has space again");
    }
    update_penalty();
  }

  /// Releases what no partition needs, and makes the partitions that hold the excess move on.
  void review_wal() {
    next_wal_review_time_ = transport_.get_time() + kWalReviewInterval;
    uint64_t pinned_sequence = wal_->get_next_sequence();
    size_t log_bytes = 0;
    for (const auto& [partition_id, partition] : partitions_) {
      pinned_sequence =
          std::min(pinned_sequence, partition.get_pinned_sequence().value_or(UINT64_MAX));
      log_bytes += partition.count_log_bytes();
    }
    wal_->release_before(pinned_sequence);
    // On a full disk, the WAL gives up space that only saves snapshots.
    const uint64_t snapshot_sequence = wal_->find_release_sequence(
        wal_->is_using_reserve() ? options_.wal_bytes_target / 2 : options_.wal_bytes_target);
    if (pinned_sequence >= snapshot_sequence) {
      return;
    }
    // Copying entries that no snapshot can cover pays only if it frees more than it writes.
    const uint64_t copy_sequence =
        wal_->find_release_sequence(options_.wal_bytes_target + 2 * log_bytes);
    for (auto& [partition_id, partition] : partitions_) {
      const uint64_t sequence = partition.get_pinned_sequence().value_or(UINT64_MAX);
      if (sequence < snapshot_sequence) {
        partition.release_wal(sequence < copy_sequence);
      }
    }
  }

  PeerNetwork& network_;
  LogOptions options_;
  raft::HistoryGuard guard_;
  raft::StoreIdentity written_identity_;
  bool has_recovered_member_ = false;
  /// True if the controller's last leader had another history.
  bool is_history_superseded_ = false;
  raft::PeerTransport transport_;
  raft::PlanStore plans_;
  raft::HostContext context_;
  std::unique_ptr<Wal> wal_;
  std::vector<ProviderRange> providers_;
  std::map<PartitionId, HostedPartition> partitions_;
  std::vector<HostedPartition*> polled_partitions_;
  std::vector<HostedPartition*> unwritten_partitions_;
  std::vector<HostedPartition*> writing_partitions_;
  pb::RaftBatch received_batch_;
  /// No partition's deadline is earlier.
  Instant partition_deadline_ = kNever;
  LeadershipPenalty requested_penalty_ = LeadershipPenalty::kNone;
  Instant write_start_time_;
  /// The disk counts as slow until then; kNever if the last write was slow.
  Instant fast_disk_time_ = Instant::min();
  Instant next_wal_review_time_{};
};

}  // namespace

Result<std::unique_ptr<LogHost>> LogHost::open(Environment& environment, PeerNetwork& network,
                                               const LogOptions& options) {
  if (options.heartbeat_interval <= 0ms ||
      options.failure_timeout < 3 * options.heartbeat_interval) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "failure_timeout={} ms must be at least three times heartbeat_interval={} ms, "
        "which must be positive",
        to_milliseconds(options.failure_timeout), to_milliseconds(options.heartbeat_interval));
  }
  auto store = raft::open_log_store(environment, options, {network.get_node_id()});
  TICKARENA_RETURN_IF_ERROR(store);
  const auto plans = raft::read_recovery_plans(environment.get_file_system());
  TICKARENA_RETURN_IF_ERROR(plans);
  // The damaged file may have fenced any member, so none is intact.
  for (auto& [partition_id, partition] : store->partitions) {
    if (!*plans && partition.log) {
      partition.log->marker.reset();
    }
  }
  return std::make_unique<WalLogHost>(environment, network, options, std::move(*store), *plans);
}

}  // namespace tickarena

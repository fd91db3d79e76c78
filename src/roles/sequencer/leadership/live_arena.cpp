#include "roles/sequencer/leadership/live_arena.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "base/random.hpp"
#include "history/records/access_records.hpp"
#include "history/records/history_chunk.hpp"
#include "roles/sequencer/leadership/expected_cost.hpp"
#include "roles/sequencer/state/lost_blobs.hpp"
#include "simulation/formats/engine_version.hpp"

namespace tickarena {
namespace {

static_assert(kSecondFormats.engine_version == physics::kEngineVersion &&
                  kSecondFormats.partition_format == kPartitionFormatVersion,
              "a new engine or format needs a new cluster version in base/release.hpp");

/// No tick closes while this many committed ticks are unverified.
constexpr uint64_t kUnverifiedTickCountMax = 8;
/// Replicas are checked at every this many tick deadlines, and at once after a divergence.
constexpr uint64_t kSupervisionInterval = 6;
/// An arena hibernates without a final checkpoint if none is logged within this many ticks.
constexpr uint64_t kFinalCheckpointTickCountMax = 10 * kTicksPerSecond;

/// A held tick adds kHeldTickScore and a closed one subtracts 1. The arena is overloaded from
/// kOverloadScore until the score is 0 again, so that a brief stall does not change its state.
constexpr int kHeldTickScore = 10;
constexpr int kOverloadScore = 40;

/// The mean cost of a run covers about this many hash reports.
constexpr int kMeanCostReportCount = 512;

constexpr Duration kWaitingNoticeDelay = 500ms;
/// After this wait for admission, commands are refused at once. Late outcomes make clients
/// reconnect.
constexpr Duration kWaitingRefusalDelay = 2s;

/// The delay of a suspended arena's next trial doubles with each suspension, up to the maximum.
constexpr Duration kTrialDelayMin = 4s;
constexpr uint32_t kTrialDelayDoublingCountMax = 6;
/// After more suspensions, an arena gets a trial only while it is used.
constexpr uint32_t kUnattendedSuspensionCountMax = 4;
/// After more suspensions, delays are shortened at random, by up to half. Arenas that exceeded the
/// memory together then return one by one, and those that fit stay.
constexpr uint32_t kExactTrialDelayCountMax = 4;

Duration get_trial_delay(ArenaId arena_id, uint32_t suspension_count) {
  const uint32_t doubling_count =
      std::clamp(suspension_count, 1U, kTrialDelayDoublingCountMax + 1) - 1;
  const Duration delay = kTrialDelayMin * (1 << doubling_count);
  if (suspension_count <= kExactTrialDelayCountMax) {
    return delay;
  }
  return Random(mix_bits(arena_id.value) + suspension_count).draw_duration(delay / 2, delay);
}

}  // namespace

void add_placements(const pb::ArenaRecord& arena,
                    google::protobuf::RepeatedPtrField<pb::ReplicaPlacement>& placements) {
  for (const pb::ReplicaRecord& replica : arena.replicas()) {
    if (replica.predecessor_id() != 0) {
      continue;
    }
    pb::ReplicaPlacement& placement = *placements.Add();
    placement.set_replica_id(replica.replica_id());
    placement.set_node_id(replica.node_id());
    placement.set_first_tick(replica.first_tick());
  }
}

bool runs_without_clients(const pb::ArenaRecord& arena) {
  if (arena.is_suspended()) {
    return is_suspended_for_crashes(arena) &&
           (arena.keeps_running() || arena.suspension_count() <= kUnattendedSuspensionCountMax);
  }
  // Hibernation waits for the verification of all ticks, but a backup does not.
  return !arena.scheduled_ticks().empty() || arena.keeps_running() ||
         (!arena.is_awake() && get_verified_tick(arena) < get_committed_tick(arena));
}

LiveArena::LiveArena(LeaderContext& context, const pb::ArenaRecord& arena)
    : context_(context),
      arena_(arena),
      verifier_(get_verified_tick(arena)),
      sessions_(context, arena),
      closed_tick_(get_committed_tick(arena)),
      deadline_count_(mix_bits(arena.arena_id()) % kSupervisionInterval),
      has_started_(arena.is_awake()),
      published_state_(get_state()),
      stopped_at_(context.get_suspension_time({arena.arena_id()})),
      audience_(arena.is_awake() ? pb::HibernationTimer::AUDIENCE_INHERITED
                                 : pb::HibernationTimer::AUDIENCE_KNOWN),
      checkpointer_(context, arena, verifier_),
      supervisor_(context.node, arena, verifier_) {
  if (const auto entry = context.interruptions.find({arena.arena_id()});
      entry != context.interruptions.end()) {
    supervisor_.get_fault_attribution().inherit_interruptions(entry->second);
  }
  if (const auto entry = context.hibernation_timers.find({arena.arena_id()});
      entry != context.hibernation_timers.end() && arena.is_awake()) {
    first_unused_tick_ = {entry->second.start_tick()};
    hibernation_tick_ = {entry->second.end_tick()};
    audience_ = entry->second.audience();
  }
}

void LiveArena::prefetch_for_update(PrefetchStage stage) const {
  const auto is_supervised = [&] { return (deadline_count_ + 1) % kSupervisionInterval == 0; };
  if (stage == PrefetchStage::kObject) {
    prefetch_range(this, &checkpointer_);
  } else if (stage == PrefetchStage::kLists) {
    prefetch_object(&arena_);
    prefetch_object(is_supervised() ? &supervisor_ : nullptr);
    sessions_.prefetch_queue();
  } else if (stage == PrefetchStage::kNeighbors) {
    prefetch_object(&arena_.tail());
    if (is_supervised()) {
      prefetch_elements(supervisor_.get_monitor().get_replicas());
    }
  }
}

void LiveArena::prefetch_for_commit(bool has_commands) const {
  prefetch_range(&tick_cost_, &supervisor_);
  prefetch_object(has_commands ? &sessions_ : nullptr);
}

void LiveArena::prefetch_for_report(PrefetchStage stage) const {
  if (stage == PrefetchStage::kObject) {
    prefetch_range(this, &sessions_);
    prefetch_range(&is_idle_, &checkpointer_);
    prefetch_object(&supervisor_.get_monitor());
  } else if (stage == PrefetchStage::kLists) {
    prefetch_object(&arena_);
    prefetch_elements(supervisor_.get_monitor().get_replicas());
    verifier_.prefetch_hashes();
  } else if (stage == PrefetchStage::kNeighbors) {
    prefetch_object(&arena_.tail());
  }
}

void LiveArena::add_update(pb::SequencerEntry& entry, Instant now) {
  if (pending_change_ == PendingChange::kStop) {
    return;
  }
  if (arena_.is_suspended()) {
    if (arena_.is_awake() || is_trial_due(now)) {
      supervise(now);
    }
    return;
  }
  if (!is_unused()) {
    first_unused_tick_ = hibernation_tick_ = {};
  }
  supervise(now);
  if (pending_change_ == PendingChange::kStop) {
    return;
  }

  const bool was_held = is_held(now);
  const bool closes_tick = !was_held && !is_ready_to_hibernate();
  if (closes_tick || verifier_.has_new_hashes()) {
    pb::ArenaUpdate& update = *entry.add_updates();
    update.set_arena_id(arena_.arena_id());
    has_started_ = has_started_ || verifier_.has_new_hashes();
    verifier_.take_new_hashes(*update.mutable_verified_hashes());
    if (closes_tick) {
      close_tick(update, *entry.mutable_commands());
    }
  }
  if (was_held) {
    const bool is_long_wait =
        admission_.is_waiting() && now - admission_.get_waiting_since() >= kWaitingRefusalDelay;
    sessions_.expire_commands(is_long_wait ? kNever : now);
  }
  update_overload(was_held);
  if (get_state() != published_state_) {
    publish_status();
  }
}

void LiveArena::supervise(Instant now) {
  const ArenaId arena_id{arena_.arena_id()};
  const bool is_due = ++deadline_count_ % kSupervisionInterval == 0 || !arena_.is_awake() ||
                      verifier_.has_diverged_replica();
  if (pending_change_ != PendingChange::kNone || !is_due ||
      (!arena_.is_awake() && (!check_can_wake(context_.state, context_.blobs, arena_id) ||
                              !context_.prepare_wake(arena_id)))) {
    return;
  }
  // A suspended arena was admitted when it woke.
  if (!arena_.is_awake() && !arena_.is_suspended()) {
    context_.node.admissions.request_admission(admission_, get_expected_tick_cost(arena_),
                                               get_expected_memory_kib(arena_), now);
  }
  if (!arena_.is_awake() && admission_.is_waiting()) {
    record_coverage("sequencer.wake_refused");
  } else if (const std::optional<std::string> reason =
                 supervisor_.get_fault_attribution().find_suspension_reason(
                     verifier_.get_verified_tick())) {
    record_coverage("sequencer.suspension");
    spdlog::error("arena {} is suspended: {}", arena_id, *reason);
    pb::ArenaSuspension& suspension = *context_.add_record(arena_id).mutable_suspension();
    suspension.set_reason(*reason);
    suspension.set_closes_scheduled_ticks(true);
    suspension.set_suspension_count(arena_.suspension_count() + 1);
    pending_change_ = PendingChange::kStop;
  } else if ((is_ready_to_hibernate() || is_shed()) && get_verified_tick(arena_) == closed_tick_) {
    record_coverage("sequencer.hibernation");
    const Duration tick_cost = is_shed() ? std::max(mean_tick_cost_, tick_cost_) : mean_tick_cost_;
    context_.add_record(arena_id).mutable_hibernation()->set_tick_cost_us(
        static_cast<uint32_t>(tick_cost / 1us));
    pending_change_ = PendingChange::kStop;
  } else if (std::optional<pb::ReplicaChange> change = supervisor_.plan_change(
                 arena_.is_awake() ? tick_cost_ : get_expected_tick_cost(arena_), now)) {
    *context_.add_record(arena_id).mutable_replica_change() = std::move(*change);
    pending_change_ = PendingChange::kReplicas;
  }
}

bool LiveArena::is_trial_due(Instant now) const {
  // All members learn the time of the next suspension, so a restart costs one early trial.
  const uint32_t suspension_count =
      context_.suspension_times.contains({arena_.arena_id()}) ? arena_.suspension_count() : 1;
  return is_suspended_for_crashes(arena_) &&
         now >= stopped_at_ + get_trial_delay({arena_.arena_id()}, suspension_count);
}

bool LiveArena::is_waiting_for_capacity() const {
  return admission_.is_waiting() &&
         context_.node.environment.get_time() - admission_.get_waiting_since() >=
             kWaitingNoticeDelay;
}

bool LiveArena::is_unused() const {
  return sessions_.is_unused() && watcher_ids_.empty() && !runs_without_clients(arena_);
}

bool LiveArena::is_ready_to_hibernate() const {
  return hibernation_tick_.value != 0 &&
         (get_checkpoint_tick(arena_) >= hibernation_tick_ ||
          closed_tick_.value >= hibernation_tick_.value + kFinalCheckpointTickCountMax);
}

bool LiveArena::is_shed() const {
  return admission_.is_waiting() && arena_.scheduled_ticks().empty();
}

bool LiveArena::is_held(Instant now) const {
  return !arena_.is_awake() || is_shed() ||
         get_committed_tick(arena_).value >=
             verifier_.get_verified_tick().value + kUnverifiedTickCountMax ||
         router_backlogs_.should_hold_tick(watcher_ids_, closed_tick_, now);
}

void LiveArena::advance_hibernation_timer(pb::ArenaUpdate& update) {
  if (first_unused_tick_ == Tick{}) {
    first_unused_tick_ = closed_tick_.next();
  }
  // The offset keeps the arenas of classes that end together from checkpointing together.
  const SequencerOptions& options = context_.node.options;
  const uint64_t offset = mix_bits(arena_.arena_id()) % options.hibernation_delay_ticks;
  const Tick tick{offset +
                  (is_idle_ && audience_ != pb::HibernationTimer::AUDIENCE_CUT_OFF
                       ? closed_tick_.value + options.hibernation_delay_ticks
                       : first_unused_tick_.value - 1 + options.moving_hibernation_delay_ticks)};
  hibernation_tick_ = hibernation_tick_ == Tick{} ? tick : std::min(hibernation_tick_, tick);
  if (context_.node.cluster.get_version() >= kSecondClusterVersion) {
    pb::HibernationTimer& timer = *update.mutable_hibernation_timer();
    timer.set_start_tick(first_unused_tick_.value);
    timer.set_end_tick(hibernation_tick_.value);
    timer.set_audience(audience_);
  }
}

void LiveArena::close_tick(pb::ArenaUpdate& update, ProposedCommands& commands) {
  if (is_unused()) {
    advance_hibernation_timer(update);
  }
  closed_tick_ = closed_tick_.next();
  update.set_closes_tick(true);
  has_newest_engine_ =
      has_newest_engine_ || arena_.properties().engine_version() >= physics::kEngineVersion;
  if (!has_newest_engine_) {
    if (const uint32_t version = context_.node.cluster.get_formats().engine_version;
        arena_.properties().engine_version() < version) {
      update.set_engine_version(version);
    }
  }
  if (admission_.is_waiting()) {
    return;
  }
  const int previous_count = commands.size();
  sessions_.take_commands(closed_tick_, commands);
  update.set_command_count(commands.size() - previous_count);
}

void LiveArena::update_overload(bool was_held) {
  overload_score_ = std::clamp(overload_score_ + (was_held && has_started_ ? kHeldTickScore : -1),
                               0, kOverloadScore);
  if (overload_score_ == kOverloadScore && !is_overloaded_) {
    record_coverage("sequencer.overloaded");
    is_overloaded_ = true;
  } else if (overload_score_ == 0) {
    is_overloaded_ = false;
  }
}

bool LiveArena::should_checkpoint(Tick tick) {
  return checkpointer_.start_round_if_due(tick, tick_cost_, hibernation_tick_);
}

bool LiveArena::request_recent_checkpoint() {
  return has_started_ && !is_ready_to_hibernate() &&
         !supervisor_.get_monitor().is_quorum_disconnected() &&
         !is_held(context_.node.environment.get_time()) &&
         checkpointer_.request_recent_checkpoint(
             get_expected_memory_kib(supervisor_.get_fault_attribution().get_body_count()));
}

void LiveArena::on_replicas_changed() {
  if (pending_change_ == PendingChange::kStop) {
    // The replicated sessions are gone, including any that opened while the record was in flight.
    sessions_.close_all(
        {ErrorCode::kUnavailable, fmt::format("arena_id={} stopped ticking", arena_.arena_id())});
    if (!admission_.is_waiting() || arena_.is_suspended()) {
      admission_.release();
    }
    has_started_ = false;
    is_idle_ = false;
    first_unused_tick_ = hibernation_tick_ = {};
    audience_ = pb::HibernationTimer::AUDIENCE_KNOWN;
    // A suspension closes the ticks of scheduled commands.
    closed_tick_ = get_committed_tick(arena_);
    stopped_at_ = context_.node.environment.get_time();
    supervisor_.get_fault_attribution().clear_exit_counts();
  }
  pending_change_ = PendingChange::kNone;
  supervisor_.update_replicas(context_.node.environment.get_time());
  publish_status();
}

void LiveArena::handle_hash_report(NodeId node_id, const pb::HashReport& report) {
  if (!is_from_replica(node_id, report)) {
    return;
  }
  if (report.body_count() != 0) {
    supervisor_.get_fault_attribution().record_body_count(node_id, {report.replica_id()},
                                                          report.body_count());
  }
  const Tick previous_tick = verifier_.get_verified_tick();
  verifier_.add_report(report, get_committed_tick(arena_));
  if (verifier_.get_verified_tick() > previous_tick) {
    if (is_idle_ && !report.is_idle()) {
      // The last client's final command has set a body in motion.
      hibernation_tick_ = {};
    }
    is_idle_ = report.is_idle();
    tick_cost_ = report.tick_cost_us() * 1us;
    admission_.set_tick_cost(tick_cost_);
    if (!sessions_.is_unused()) {
      cost_report_count_ = std::min(cost_report_count_ + 1, kMeanCostReportCount);
      mean_tick_cost_ += (tick_cost_ - mean_tick_cost_) / cost_report_count_;
    }
  }
}

void LiveArena::handle_message(NodeId node_id, pb::SimulatorMessage& message) {
  if (message.has_checkpoint_digest()) {
    if (const ReplicaId replica_id{message.checkpoint_digest().replica_id()};
        is_from_replica(node_id, message.checkpoint_digest()) &&
        !verifier_.find_replica(replica_id)->is_learner) {
      checkpointer_.add_digest(node_id, message.checkpoint_digest());
    }
  } else if (message.has_checkpoint_upload()) {
    if (message.checkpoint_upload().log_generation() == context_.get_generation().value) {
      checkpointer_.add_upload(*message.mutable_checkpoint_upload());
    }
  } else if (message.has_isolated_run_notice()) {
    if (is_from_replica(node_id, message.isolated_run_notice())) {
      supervisor_.get_fault_attribution().record_isolated_run(node_id,
                                                              message.isolated_run_notice());
    }
  } else if (message.has_divergence_report()) {
    const pb::DivergenceReport& report = message.divergence_report();
    spdlog::warn("arena {}: replica {} on simulator {} reports for tick {}: {}", arena_.arena_id(),
                 report.replica_id(), node_id, report.tick(), report.description());
    if (!is_from_replica(node_id, report)) {
      return;
    }
    if (report.tick() == 0) {
      supervisor_.get_fault_attribution().record_scene_failure(node_id, report.description());
    } else {
      verifier_.mark_diverged({report.replica_id()}, {report.tick()});
    }
  }
}

void LiveArena::handle_disconnection(NodeId node_id, CloseReason reason) {
  const auto is_simulator = [&] {
    const pb::NodeEntry* node = context_.node.cluster.find_node(node_id);
    return node != nullptr && node->description().role() == pb::NODE_ROLE_SIMULATOR;
  };
  if (reason == CloseReason::kFailed &&
      ((audience_ == pb::HibernationTimer::AUDIENCE_INHERITED && !is_simulator()) ||
       std::ranges::count(watcher_ids_, node_id) != 0)) {
    audience_ = pb::HibernationTimer::AUDIENCE_CUT_OFF;
    hibernation_tick_ = {};
  }
  remove_watcher(node_id);
  supervisor_.get_fault_attribution().record_disconnection(node_id, reason,
                                                           supervisor_.get_monitor());
}

void LiveArena::add_watcher(NodeId router_id, int64_t watched_at_ns) {
  if (std::ranges::count(watcher_ids_, router_id) == 0) {
    watcher_ids_.push_back(router_id);
    audience_ = pb::HibernationTimer::AUDIENCE_KNOWN;
  }
  send_revocations(router_id).set_watched_at_ns(watched_at_ns);
  send_status(router_id, published_state_);
}

void LiveArena::enforce_revocations() {
  sessions_.close_revoked();
  for (const NodeId router_id : watcher_ids_) {
    send_revocations(router_id);
  }
}

pb::ArenaRevocations& LiveArena::send_revocations(NodeId router_id) {
  return *context_.node.watch_updates.get_message(router_id).add_revocations() =
             describe_revocations(arena_);
}

void LiveArena::remove_watcher(NodeId router_id) {
  std::erase(watcher_ids_, router_id);
  router_backlogs_.remove_router(router_id);
}

void LiveArena::record_backlog(NodeId router_id, Tick released_tick) {
  if (released_tick == Tick{}) {
    router_backlogs_.remove_router(router_id);
  } else {
    router_backlogs_.add_report(router_id, released_tick, context_.node.environment.get_time());
  }
}

void LiveArena::close() {
  sessions_.close_all(make_arena_not_found_error({arena_.arena_id()}).value());
  for (const NodeId router_id : watcher_ids_) {
    send_status(router_id, pb::ARENA_STATE_NOT_FOUND);
  }
}

pb::ArenaState LiveArena::get_state() const {
  if (arena_.is_suspended()) {
    return pb::ARENA_STATE_SUSPENDED;
  }
  if (context_.lacks_majority_with_space) {
    return pb::ARENA_STATE_PAUSED;
  }
  if (is_waiting_for_capacity()) {
    return pb::ARENA_STATE_WAITING;
  }
  if (!has_started_) {
    return pb::ARENA_STATE_STARTING;
  }
  return is_overloaded_ ? pb::ARENA_STATE_OVERLOADED : pb::ARENA_STATE_LIVE;
}

void LiveArena::add_load(pb::PartitionLoad& load) const {
  if (const pb::ArenaState state = get_state(); state == pb::ARENA_STATE_STARTING) {
    load.set_starting_arena_count(load.starting_arena_count() + 1);
  } else if (state == pb::ARENA_STATE_OVERLOADED) {
    load.set_overloaded_arena_count(load.overloaded_arena_count() + 1);
  } else if (state == pb::ARENA_STATE_WAITING) {
    load.set_waiting_arena_count(load.waiting_arena_count() + 1);
  }
  if (supervisor_.get_monitor().is_under_replicated()) {
    load.set_under_replicated_arena_count(load.under_replicated_arena_count() + 1);
  }
}

bool LiveArena::is_dormant() const {
  return !arena_.is_awake() && pending_change_ == PendingChange::kNone && is_unused();
}

void LiveArena::publish_status() {
  published_state_ = get_state();
  for (const NodeId router_id : watcher_ids_) {
    send_status(router_id, published_state_);
  }
}

void LiveArena::send_status(NodeId router_id, pb::ArenaState state) {
  pb::WatchedArena& status = *context_.node.watch_updates.get_message(router_id).add_arenas();
  status.set_arena_id(arena_.arena_id());
  status.set_state(state == pb::ARENA_STATE_WAITING ? pb::ARENA_STATE_OVERLOADED : state);
  status.set_log_generation(context_.get_generation().value);
  status.set_replica_set_version(arena_.replica_set_version());
  status.set_committed_tick(get_committed_tick(arena_).value);
  add_placements(arena_, *status.mutable_replicas());
}

}  // namespace tickarena

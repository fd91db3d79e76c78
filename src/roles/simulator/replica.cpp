#include "roles/simulator/replica.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/metrics.hpp"
#include "base/random.hpp"
#include "roles/simulator/base_state.hpp"

namespace tickarena {
namespace {

/// A replica becomes live at the first lag, and returns to the background at the second.
constexpr uint64_t kLiveLagTicks = 30;
constexpr uint64_t kBackgroundLagTicks = 300;
/// On a saturated host, background jobs may get less CPU time than the arena's new ticks take.
constexpr Duration kPriorityBoostDelay = 3s;
/// An arena without a new tick for this long waits for its replicas that are not live.
constexpr Duration kAwaitedDelay = 100ms;

/// A job takes at least one tick, and further ones up to these estimated costs.
constexpr Duration kLiveJobCostMax = 1ms;
constexpr Duration kBoostedJobCostMax = 4ms;
constexpr Duration kBackgroundJobCostMax = 20ms;
constexpr size_t kJobTickCountMax = 64;

/// Covers the handling of a job by the event loop, and bounds the replicas in one task.
constexpr Duration kTickCostMin = 2us;
/// A lower bound, which shows a heavy arena before its ticks have been timed.
constexpr Duration kCostPerAwakeBody = 120ns;
/// Of a state copy or a snapshot.
constexpr Duration kCopyCost = 500us;
constexpr Duration kResetCost = 2ms;
constexpr Duration kLoadCostPerByte = 20ns;
/// A job's duration includes any preemption of its thread, so one sample counts as at most this
/// multiple of the previous one. A lasting increase still shows in full from its second tick.
constexpr int kCostGrowthMax = 3;

/// A costlier replica may be what holds its arena, so it reports every tick at once.
constexpr Duration kDeferredReportTickCostMax = 400us;

/// What a job has saved of the state after a tick.
struct StateCopies {
  std::shared_ptr<const FrameProducer> state;
  Bytes snapshot;
};

Duration get_job_cost_max(JobClass job_class) {
  if (job_class == JobClass::kLive) {
    return kLiveJobCostMax;
  }
  return job_class == JobClass::kBoosted ? kBoostedJobCostMax : kBackgroundJobCostMax;
}

bool has_reset_command(const TickInput& input) {
  return input.commands && std::ranges::any_of(*input.commands, [](const auto& command) {
           return command.is_teacher() && command.data().starts_with(world::ResetCommand::kType);
         });
}

void apply_fault(SeededFault fault, FrameProducer& producer) {
  if (fault.kind == ReplicaFault::kEncoderState) {
    producer.get_view().inject_corruption(fault.seed);
  } else {
    producer.get_world().corrupt_body(fault.kind == ReplicaFault::kAwakeBody, fault.seed);
  }
}

}  // namespace

std::shared_ptr<Replica> Replica::create(ReplicaServices& services, const ReplicaKey& key,
                                         const pb::ReplicaAssignment& assignment) {
  auto replica = std::make_shared<Replica>(services, key, assignment);
  // A newer checkpoint may skip ticks whose hashes are still needed, unless the leader selects it.
  replica->fetch_base_state(services.requests_recent_states && !assignment.is_suspect()
                                ? Tick{UINT64_MAX}
                                : replica->verified_tick_);
  return replica;
}

Replica::Replica(ReplicaServices& services, const ReplicaKey& key,
                 const pb::ReplicaAssignment& assignment)
    : services_(services),
      key_(key),
      verified_tick_{assignment.verified_tick()},
      last_suspect_tick_(assignment.is_suspect() ? std::optional(Tick{assignment.committed_tick()})
                                                 : std::nullopt),
      publisher_(services.routers, key_) {
  queue_.raise_committed_tick({assignment.committed_tick()});
  observed_tick_ = queue_.get_committed_tick();
  awaited_at_ = services.environment.get_time() + (last_suspect_tick_ ? 0ms : kAwaitedDelay);
}

bool Replica::renew_assignment(const pb::ReplicaAssignment& assignment) {
  // The sequencers' disks were rolled back, so this replica may have run abandoned ticks.
  if (assignment.committed_tick() < queue_.get_committed_tick().value) {
    return false;
  }
  if (is_stopped_) {
    report_divergence();
    return true;
  }
  queue_.raise_committed_tick({assignment.committed_tick()});
  advance();
  const Tick first_tick{assignment.verified_tick() + 1};
  const OutputRing& ring = publisher_.get_ring();
  if (first_tick < (ring.is_empty() ? verified_tick_.next() : ring.get_oldest_tick())) {
    return false;
  }
  unreported_hashes_.clear();
  pb::HashReport* report = nullptr;
  ring.visit_outputs(first_tick, [&](const TickOutput& output) { report_hashes(output, report); });
  return true;
}

void Replica::add_tick(TickInput input) {
  if (!is_stopped_) {
    queue_.add_pushed_tick(std::move(input));
    advance();
  }
}

void Replica::report_overdue_hashes() {
  if (unreported_hashes_.is_empty() || is_stopped_) {
    return;
  }
  if (std::exchange(has_run_tick_, false)) {
    services_.has_unreported_hashes = true;
  } else {
    record_coverage("simulator.overdue_hashes");
    start_report();
  }
}

void Replica::request_snapshot(NodeId router_id) {
  if (std::ranges::find(snapshot_router_ids_, router_id) == snapshot_router_ids_.end()) {
    snapshot_router_ids_.push_back(router_id);
    advance();
  }
}

void Replica::stop(std::optional<Tick> fence_tick) {
  is_stopped_ = true;
  fence_tick_ = fence_tick;
  publisher_.end_subscriptions();
  if (fetch_id_) {
    services_.fetcher.cancel_fetch(*std::exchange(fetch_id_, std::nullopt));
  }
  if (job_state_ != JobState::kRunning) {
    start_diagnosis();
  }
}

void Replica::fetch_base_state(Tick last_tick) {
  fetch_id_ = services_.fetcher.fetch_base_state(
      key_, last_tick, [this](const std::shared_ptr<const pb::BaseState>& base_state) {
        fetch_id_.reset();
        base_state_ = base_state;
        verified_tick_ = std::max(verified_tick_, Tick{base_state->tick()});
        advance();
      });
}

bool Replica::can_save_snapshot() const {
  // A router verifies a snapshot with the frame of the same tick.
  return !snapshot_router_ids_.empty() && is_live_ && !publisher_.get_ring().is_empty();
}

void Replica::advance() {
  if (is_stopped_) {
    return;
  }
  if (job_state_ == JobState::kNone &&
      (base_state_ || queue_.has_ready_tick() || is_checkpoint_due_ || can_save_snapshot())) {
    job_state_ = JobState::kWaiting;
    services_.scheduler.add_runnable_replica(shared_from_this());
  }
  const std::optional<TickRange> range = fetch_id_ ? std::nullopt : queue_.find_missing_range();
  if (!range) {
    return;
  }
  if (is_live_) {
    record_coverage("simulator.live_gap");
  }
  const bool is_urgent = queue_.get_lag() <= kLiveLagTicks;
  fetch_id_ = services_.fetcher.fetch_page(
      key_, *range, is_urgent, [this](const std::shared_ptr<const pb::HistoryPage>& page) {
        fetch_id_.reset();
        queue_.add_page(page);
        advance();
      });
}

void Replica::prefetch(PrefetchStage stage) const {
  if (stage == PrefetchStage::kObject) {
    prefetch_range(this, &fence_tick_);
  } else if (stage == PrefetchStage::kElements) {
    publisher_.get_ring().prefetch_end();
  }
}

void Replica::start_job() {
  job_state_ = JobState::kNone;
  if (is_stopped_) {
    return;
  }
  const bool copies_state =
      std::exchange(is_checkpoint_due_, false) && services_.checkpoints.has_capacity();
  if (base_state_) {
    start_load();
  } else if (copies_state || can_save_snapshot()) {
    start_copies(copies_state, can_save_snapshot());
  } else if (queue_.has_ready_tick()) {
    start_ticks();
  } else {
    return;
  }
  job_state_ = JobState::kRunning;
  advance();
}

bool Replica::end_job() {
  job_state_ = JobState::kNone;
  if (is_stopped_) {
    start_diagnosis();
  }
  return !is_stopped_;
}

void Replica::start_load() {
  // The scene or checkpoint may be what crashes replicas.
  const JobPlan plan{last_suspect_tick_ ? JobClass::kIsolated : JobClass::kBackground,
                     kLoadCostPerByte * static_cast<int64_t>(base_state_->data().size())};
  const Tick tick{base_state_->tick()};
  const auto loaded = std::make_shared<std::optional<Result<FrameProducer>>>();
  services_.scheduler.submit_job(
      plan, *this,
      [loaded, base_state = std::exchange(base_state_, nullptr)] {
        loaded->emplace(load_base_state(*base_state));
      },
      [self = shared_from_this(), tick, loaded] { self->finish_load(tick, std::move(**loaded)); });
}

void Replica::finish_load(Tick tick, Result<FrameProducer> loaded) {
  if (loaded) {
    producer_ = std::make_unique<FrameProducer>(std::move(*loaded));
  }
  if (!end_job()) {
    return;
  }
  if (loaded) {
    if (tick.value > 0) {
      record_coverage("simulator.checkpoint_loaded");
    }
    awake_body_count_ = producer_->get_world().get_engine().get_statistics().awake_body_count;
    queue_.start_after(tick);
    advance();
    return;
  }
  spdlog::error("arena={} replica={} cannot load its state at tick={}: {}", key_.arena_id,
                key_.replica_id, tick, loaded.error().message);
  if (tick.value == 0) {
    divergence_ = Divergence{tick, loaded.error().message};
    stop();
    report_divergence();
  } else {
    record_coverage("simulator.older_base_state");
    fetch_base_state({tick.value - 1});
  }
}

void Replica::start_copies(bool copies_state, bool saves_snapshot) {
  // This job follows the publication of a tick, so it normally delays none.
  const auto copies = std::make_shared<StateCopies>();
  services_.scheduler.submit_job(
      {choose_job_class(), kCopyCost}, *this,
      [producer = producer_.get(), copies, copies_state, saves_snapshot] {
        if (copies_state) {
          copies->state = std::make_shared<const FrameProducer>(*producer);
        }
        if (saves_snapshot) {
          copies->snapshot = producer->get_view().save_snapshot();
        }
      },
      [this, self = shared_from_this(), copies] {
        if (!end_job()) {
          return;
        }
        if (copies->state) {
          services_.checkpoints.add_state(key_, std::move(copies->state));
        }
        if (!copies->snapshot.empty()) {
          for (const NodeId router_id : std::exchange(snapshot_router_ids_, {})) {
            services_.routers.send_snapshot(router_id, key_, copies->snapshot);
          }
        }
        advance();
      });
}

void Replica::update_liveness() {
  is_live_ = queue_.get_lag() <= (is_live_ ? kBackgroundLagTicks : kLiveLagTicks);
}

JobClass Replica::choose_job_class() {
  if (is_live_) {
    boost_time_ = kNever;
    return JobClass::kLive;
  }
  const Instant now = services_.environment.get_time();
  if (const Tick tick = queue_.get_committed_tick(); std::exchange(observed_tick_, tick) != tick) {
    awaited_at_ = now + kAwaitedDelay;
  }
  if (now >= awaited_at_) {
    record_coverage("simulator.awaited_rebuild");
    return JobClass::kBoosted;
  }
  boost_time_ = std::min(boost_time_, now + kPriorityBoostDelay);
  return now >= boost_time_ && services_.scheduler.acquire_priority_boost(shared_from_this())
             ? JobClass::kBoosted
             : JobClass::kBackground;
}

void Replica::start_ticks() {
  update_liveness();
  JobPlan plan{choose_job_class()};
  const Duration cost_max = get_job_cost_max(plan.job_class);
  const Duration tick_cost =
      std::max({tick_cost_, kTickCostMin, awake_body_count_ * kCostPerAwakeBody});
  // Joints and contacts can make a tick cost hundreds of times the first estimate.
  const size_t tick_count_max = has_timed_tick_ ? kJobTickCountMax : 1;
  std::vector<TickInput>& inputs = services_.input_buffer;
  do {
    const TickInput& input = inputs.emplace_back(queue_.pop_tick());
    is_checkpoint_due_ = input.requests_checkpoint;
    plan.estimated_cost += tick_cost + (has_reset_command(input) ? kResetCost : 0ms);
  } while (queue_.has_ready_tick() && !is_checkpoint_due_ && inputs.size() < tick_count_max &&
           plan.estimated_cost + tick_cost <= cost_max);
  if (last_suspect_tick_ && inputs.back().tick > verified_tick_ &&
      inputs.front().tick <= *last_suspect_tick_) {
    plan.job_class = JobClass::kIsolated;
  }
  if (fault_) {
    apply_fault(*std::exchange(fault_, std::nullopt), *producer_);
  }
  services_.scheduler.submit_ticks(
      plan,
      {.replica = shared_from_this(),
       .producer = producer_.get(),
       .view_check_phase = mix_bits(mix_bits(key_.arena_id.value) + key_.replica_id.value),
       .sensors = is_live_ ? publisher_.get_sensors() : nullptr,
       .tests_saving =
           plan.job_class == JobClass::kIsolated && inputs.back().tick >= *last_suspect_tick_},
      inputs);
  inputs.clear();
}

void Replica::update_tick_cost(Duration sample) {
  const Duration limit = kCostGrowthMax * std::exchange(last_cost_sample_, sample);
  has_timed_tick_ = true;
  tick_cost_ += (std::min(sample, limit) - tick_cost_) / 4;
}

void Replica::finish_ticks(const TickTask& task, const TickJob& job, Instant now) {
  if (!end_job()) {
    return;
  }
  update_tick_cost(job.duration / job.tick_count);
  update_liveness();
  is_idle_ = job.is_idle;
  awake_body_count_ = job.awake_body_count;
  has_run_tick_ = true;
  // The first report starts the arena, and that of the suspect ticks ends its trial.
  const Tick last_urgent_tick =
      std::max(verified_tick_.next(), last_suspect_tick_.value_or(Tick{}));
  pb::HashReport* report = nullptr;
  for (uint32_t index = 0; index < job.output_count; ++index) {
    const TickOutput output = task.get_output(job, index);
    // Routers have no use for the old frames of a rebuild.
    if (output.tick.value + OutputRing::kSize > verified_tick_.value) {
      record_tick_age(services_.environment.get_metrics().tick_published, output.closed_at, now);
      publisher_.publish_frame(output);
    }
    if (can_defer_report(job) && output.tick > last_urgent_tick &&
        unreported_hashes_.try_add(output.tick, output.state_hash, output.frame_hash)) {
      services_.has_unreported_hashes = true;
    } else if (output.tick > verified_tick_) {
      report_hashes(output, report);
    }
  }
  if (report != nullptr && report->first_tick() <= last_urgent_tick.value) {
    report->set_body_count(producer_->get_world().get_engine().get_statistics().body_count);
  }
  if (job.divergence) {
    if (!unreported_hashes_.is_empty()) {
      start_report();
    }
    record_coverage("simulator.self_detected_divergence");
    divergence_ = *job.divergence;
    spdlog::error("arena={} replica={} stopped at tick={}: {}", key_.arena_id, key_.replica_id,
                  divergence_->tick, divergence_->description);
    report_divergence();
    stop();
  }
  advance();
}

bool Replica::can_defer_report(const TickJob& job) const {
  return services_.defers_reports && job.tick_count == 1 && !is_checkpoint_due_ &&
         tick_cost_ < kDeferredReportTickCostMax;
}

pb::HashReport* Replica::start_report() {
  pb::HashReport* report = services_.leaders.add_hash_report(key_.arena_id);
  if (report == nullptr) {
    unreported_hashes_.clear();
    return nullptr;
  }
  write_replica_key(key_, *report);
  report->set_is_idle(is_idle_);
  report->set_tick_cost_us(static_cast<uint32_t>(tick_cost_ / 1us));
  unreported_hashes_.move_to_report(*report);
  return report;
}

void Replica::report_hashes(const TickOutput& output, pb::HashReport*& report) {
  if (report == nullptr) {
    report = start_report();
    if (report == nullptr) {
      return;
    }
    report->set_first_tick(output.tick.value - report->state_hashes_size());
  }
  report->add_state_hashes(output.state_hash);
  report->add_frame_hashes(output.frame_hash);
}

void Replica::report_divergence() {
  if (divergence_) {
    services_.leaders.send_divergence_report(key_, divergence_->tick, divergence_->description);
  }
}

void Replica::start_diagnosis() {
  if (fence_tick_ && producer_) {
    services_.diagnoser.start_diagnosis({key_, *fence_tick_, std::move(*producer_)});
    producer_.reset();
  }
}

}  // namespace tickarena

#include "simulator/replica.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/random.hpp"
#include "metrics/metrics.hpp"

namespace tickarena {
namespace {

/// A replica moves to TaskQueue::kLive at the first lag, and back to kBackground at the second.
constexpr uint64_t kLiveLagTicks = 30;
constexpr uint64_t kBackgroundLagTicks = 300;

/// A job takes at least one tick, and further ones up to these estimated costs.
constexpr Duration kLiveJobCostMax = 1ms;
constexpr Duration kBackgroundJobCostMax = 20ms;
/// The hashes of a job are reported from the ring.
constexpr size_t kJobTickCountMax = FramePublisher::kRingSize / 2;

/// Covers the handling of a job by the event loop, and bounds the replicas in one task.
constexpr Duration kTickCostMin = 2us;
/// Of a state copy or a snapshot. It is high enough to give such a job a task of its own.
constexpr Duration kCopyCost = 500us;
constexpr Duration kLoadCostPerByte = 20ns;

}  // namespace

std::shared_ptr<Replica> Replica::create(ReplicaServices& services,
                                         const pb::ReplicaAssignment& assignment) {
  auto replica = std::make_shared<Replica>(services, assignment);
  // A newer checkpoint would skip ticks whose hashes the leader still needs.
  replica->fetch_base_state(replica->verified_tick_);
  return replica;
}

Replica::Replica(ReplicaServices& services, const pb::ReplicaAssignment& assignment)
    : services_(services),
      arena_id_{assignment.arena_id()},
      replica_id_{assignment.replica_id()},
      verified_tick_{assignment.verified_tick()},
      trial_last_tick_(assignment.is_suspect() ? std::optional(Tick{assignment.committed_tick()})
                                               : std::nullopt),
      publisher_(services.routers, arena_id_, replica_id_) {
  queue_.raise_committed_tick({assignment.committed_tick()});
  job_.view_check_phase = mix_bits(mix_bits(arena_id_.value) + replica_id_.value);
}

bool Replica::renew_assignment(const pb::ReplicaAssignment& assignment) {
  if (is_stopped_) {
    report_divergence();
    return true;
  }
  queue_.raise_committed_tick({assignment.committed_tick()});
  advance();
  const Tick first_tick{assignment.verified_tick() + 1};
  const Tick oldest_tick =
      publisher_.has_frames() ? publisher_.get_oldest_tick() : verified_tick_.next();
  if (first_tick < oldest_tick) {
    return false;
  }
  report_hashes(first_tick);
  return true;
}

void Replica::add_tick(TickInput input) {
  if (!is_stopped_) {
    queue_.add_pushed_tick(std::move(input));
    advance();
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
      arena_id_, last_tick, [this](const std::shared_ptr<const pb::BaseState>& base_state) {
        fetch_id_.reset();
        base_state_ = base_state;
        advance();
      });
}

bool Replica::can_save_snapshot() const {
  // A router verifies a snapshot with the frame of the same tick.
  return !snapshot_router_ids_.empty() && is_live_ && publisher_.has_frames();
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
    mark_branch("simulator.live_gap");
  }
  const bool is_urgent = queue_.get_lag() <= kLiveLagTicks;
  fetch_id_ = services_.fetcher.fetch_page(
      arena_id_, *range, is_urgent, [this](const std::shared_ptr<const pb::HistoryPage>& page) {
        fetch_id_.reset();
        queue_.add_page(page);
        advance();
      });
}

std::optional<JobPlan> Replica::prepare_job() {
  job_state_ = JobState::kNone;
  if (is_stopped_) {
    return std::nullopt;
  }
  JobPlan plan;
  if (base_state_) {
    // A scene that no replica has stepped may be what crashes them.
    const bool is_trial = trial_last_tick_ && verified_tick_.value == 0;
    plan = {is_trial ? JobClass::kTrial : JobClass::kBackground,
            kLoadCostPerByte * static_cast<int64_t>(base_state_->data().size())};
    loading_tick_ = Tick{base_state_->tick()};
    job_.base_state = std::move(base_state_);
  } else {
    // These jobs follow the publication of a tick, so they normally delay none.
    job_.copies_state =
        std::exchange(is_checkpoint_due_, false) && services_.checkpoints.has_capacity();
    job_.saves_snapshot = can_save_snapshot();
    if (job_.copies_state || job_.saves_snapshot) {
      plan = {is_live_ ? JobClass::kLive : JobClass::kBackground, kCopyCost};
    } else if (queue_.has_ready_tick()) {
      plan = prepare_ticks();
    } else {
      return std::nullopt;
    }
  }
  job_state_ = JobState::kRunning;
  advance();
  return plan;
}

void Replica::update_liveness() {
  is_live_ = queue_.get_lag() <= (is_live_ ? kBackgroundLagTicks : kLiveLagTicks);
}

JobPlan Replica::prepare_ticks() {
  update_liveness();
  const Duration cost_max = is_live_ ? kLiveJobCostMax : kBackgroundJobCostMax;
  const Tick first_tick = planned_tick_.next();
  JobPlan plan{is_live_ ? JobClass::kLive : JobClass::kBackground};
  do {
    job_.ticks.push_back(queue_.pop_tick());
    is_checkpoint_due_ = job_.ticks.back().requests_checkpoint;
    plan.estimated_cost += std::max(tick_cost_, kTickCostMin);
  } while (queue_.has_ready_tick() && !is_checkpoint_due_ && job_.ticks.size() < kJobTickCountMax &&
           plan.estimated_cost + tick_cost_ <= cost_max);
  planned_tick_ = job_.ticks.back().tick;
  job_.fault = std::exchange(fault_, std::nullopt);
  job_.sensors = is_live_ ? publisher_.get_sensors() : nullptr;
  if (trial_last_tick_ && planned_tick_ > verified_tick_ && first_tick <= *trial_last_tick_) {
    plan.job_class = JobClass::kTrial;
  }
  return plan;
}

void Replica::finish_job() {
  job_state_ = JobState::kNone;
  if (is_stopped_) {
    start_diagnosis();
    return;
  }
  if (loading_tick_) {
    finish_load();
  }
  if (!job_.outputs.empty()) {
    finish_ticks();
  }
  if (job_.state_copy) {
    services_.checkpoints.add_state(arena_id_, replica_id_, std::move(job_.state_copy));
  }
  if (const Bytes snapshot = std::exchange(job_.snapshot, {}); !snapshot.empty()) {
    for (const NodeId router_id : std::exchange(snapshot_router_ids_, {})) {
      services_.routers.send_snapshot(router_id, arena_id_, replica_id_, snapshot);
    }
  }
  if (job_.divergence) {
    mark_branch("simulator.self_detected_divergence");
    divergence_ = job_.divergence;
    spdlog::error("arena={} replica={} stopped at tick={}: {}", arena_id_, replica_id_,
                  divergence_->tick, divergence_->description);
    report_divergence();
    stop();
  }
  advance();
}

void Replica::finish_load() {
  const Tick tick = *std::exchange(loading_tick_, std::nullopt);
  if (!job_.load_error) {
    if (tick.value > 0) {
      mark_branch("simulator.checkpoint_loaded");
    }
    planned_tick_ = tick;
    queue_.start_after(tick);
    return;
  }
  spdlog::error("arena={} replica={} cannot load its state at tick={}: {}", arena_id_, replica_id_,
                tick, job_.load_error->message);
  if (tick.value == 0) {
    stop();
  } else {
    mark_branch("simulator.older_base_state");
    fetch_base_state({tick.value - 1});
  }
}

void Replica::finish_ticks() {
  const Duration cost = job_.tick_duration / static_cast<int64_t>(job_.outputs.size());
  tick_cost_ += (cost - tick_cost_) / 4;
  update_liveness();
  is_idle_ = job_.producer->get_world().is_idle();
  const Tick first_tick = job_.outputs.front().tick;
  const Instant now = services_.environment.get_time();
  for (TickOutput& output : job_.outputs) {
    // Routers have no use for the old frames of a rebuild.
    if (output.tick.value + FramePublisher::kRingSize > verified_tick_.value) {
      record_tick_age(services_.environment.get_metrics().tick_published, output.closed_at, now);
      publisher_.publish_frame(output);
    }
  }
  report_hashes(std::max(first_tick, verified_tick_.next()));
}

void Replica::report_hashes(Tick first_tick) {
  if (first_tick >= publisher_.get_end_tick()) {
    return;
  }
  pb::HashReport* report = services_.leaders.add_hash_report(arena_id_);
  if (report == nullptr) {
    return;
  }
  report->set_arena_id(arena_id_.value);
  report->set_replica_id(replica_id_.value);
  report->set_first_tick(first_tick.value);
  for (Tick tick = first_tick; tick < publisher_.get_end_tick(); tick = tick.next()) {
    report->add_state_hashes(publisher_.get_output(tick).state_hash);
    report->add_frame_hashes(publisher_.get_output(tick).frame_hash);
  }
  report->set_is_idle(is_idle_);
  report->set_tick_cost_us(static_cast<uint32_t>(tick_cost_ / 1us));
}

void Replica::report_divergence() {
  if (divergence_) {
    services_.leaders.send_divergence_report(arena_id_, replica_id_, divergence_->tick,
                                             divergence_->description);
  }
}

void Replica::start_diagnosis() {
  if (fence_tick_ && job_.producer) {
    services_.diagnoser.start_diagnosis(
        {arena_id_, replica_id_, *fence_tick_, std::move(*job_.producer)});
    job_.producer.reset();
  }
}

}  // namespace tickarena

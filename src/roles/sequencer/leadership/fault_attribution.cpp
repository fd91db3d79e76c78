#include "roles/sequencer/leadership/fault_attribution.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/suspension_reason.hpp"
#include "roles/sequencer/leadership/expected_cost.hpp"

namespace tickarena {
namespace {

/// Repeated kills of all simulators count at most twice in a row, whatever their order.
constexpr int kSuspensionTrialCrashCount = 3;
/// Ends the trials of several arenas whose crashes each look like an outage to the others.
constexpr int kSuspensionCrashCount = 6 * limits::kReplicaCount;
/// A process that exceeds its memory exits at any point, so no notice names the cause. An arena of
/// kLargeArenaMemoryKib is suspended after this many interruptions, and a smaller one after
/// proportionally more. The largest thus stop first, whichever leaders they have.
constexpr uint32_t kSuspensionInterruptionCount = 6;
constexpr uint32_t kLargeArenaMemoryKib = 5'000;

}  // namespace

bool is_suspended_for_crashes(const pb::ArenaRecord& arena) {
  return arena.is_suspended() && !arena.properties().is_imported() &&
         arena.suspension_reason().ends_with(kCrashReasonSuffix);
}

bool has_run_suspect_ticks(const MonitoredReplica& replica, const pb::ArenaRecord& arena) {
  return replica.reported_tick.value >= arena.suspect_tick();
}

void FaultAttribution::record_divergence(const MonitoredReplica& replica, Tick tick, Instant now) {
  if (tick > replica.start_tick) {
    simulators_.add_divergence(replica.node_id, now);
    return;
  }
  // The log may be what is wrong, if two replicas were corrupted alike.
  if (rebuild_failure_ && rebuild_failure_->tick != tick) {
    simulators_.add_divergence(rebuild_failure_->node_id, now);
  } else if (rebuild_failure_ && rebuild_failure_->node_id != replica.node_id) {
    unreproducible_tick_ = tick;
  }
  rebuild_failure_ = {replica.replica_id, replica.node_id, tick};
}

void FaultAttribution::record_progress(std::span<const MonitoredReplica> replicas, bool is_suspect,
                                       Instant now) {
  for (const MonitoredReplica& replica : replicas) {
    if (rebuild_failure_ && replica.has_caught_up && replica.health == ReplicaHealth::kHealthy &&
        replica.replica_id > rebuild_failure_->replica_id) {
      simulators_.add_divergence(std::exchange(rebuild_failure_, std::nullopt)->node_id, now);
    }
  }
  if (!is_suspect) {
    clear_crash_counts();
  }
}

void FaultAttribution::record_scene_failure(NodeId node_id, std::string description) {
  scene_failures_[node_id] = std::move(description);
}

void FaultAttribution::record_isolated_run(NodeId node_id, const pb::IsolatedRunNotice& notice) {
  if (notice.is_finished()) {
    isolated_runs_.erase(node_id);
    loaded_replica_ids_[node_id] = {notice.replica_id()};
  } else {
    isolated_runs_[node_id] = {notice.replica_id()};
  }
}

void FaultAttribution::record_body_count(NodeId node_id, ReplicaId replica_id,
                                         uint32_t body_count) {
  loaded_replica_ids_[node_id] = replica_id;
  body_count_ = body_count;
}

void FaultAttribution::record_disconnection(NodeId node_id, CloseReason reason,
                                            const ReplicaMonitor& monitor) {
  const auto run = isolated_runs_.extract(node_id);
  if (reason != CloseReason::kClosedByPeer) {
    return;
  }
  record_interruption(node_id, monitor);
  // A crash can lose its notice, and every failed retry must lengthen the delay of the next.
  const bool ends_retry =
      arena_.is_suspended() &&
      std::ranges::count(monitor.get_replicas(), node_id, &MonitoredReplica::node_id) != 0;
  const auto has_survived_ticks = [&](const MonitoredReplica& replica) {
    return replica.node_id == node_id && has_run_suspect_ticks(replica, arena_);
  };
  if (ends_retry || (run && monitor.has_replica(node_id, run.mapped()))) {
    trial_crash_count_ += needs_trial() && monitor.get_replicas().size() == 1 ? 1 : 0;
    ++crash_count_;
  } else if (std::ranges::any_of(monitor.get_replicas(), has_survived_ticks)) {
    // The suspect ticks did not end this process, so simulators exit for another reason.
    clear_crash_counts();
  } else if (trial_crash_count_ != 0 &&
             std::ranges::count(simulators_.get_node_ids(), node_id) != 0) {
    trial_crash_count_ = 0;
  }
}

void FaultAttribution::record_interruption(NodeId node_id, const ReplicaMonitor& monitor) {
  const auto loaded = loaded_replica_ids_.extract(node_id);
  // The exits of one set of replicas count once. A replica of an earlier leader reports only
  // hashes.
  const auto was_loaded = [&](const MonitoredReplica& replica) {
    return replica.node_id == node_id && replica.replica_id.value > interruptions_.replica_id() &&
           (replica.has_caught_up || (loaded && loaded.mapped() == replica.replica_id));
  };
  if (arena_.is_suspended() || std::ranges::none_of(monitor.get_replicas(), was_loaded) ||
      monitor.has_quorum_without(node_id)) {
    return;
  }
  const uint64_t tick = get_verified_tick(arena_).value;
  if (tick >= interruptions_.tick() + kSuspensionResetTickCount) {
    interruptions_.clear_memory_kib();
  }
  // A trial has one replica, so it can pass although three do not fit.
  const bool follows_trial =
      arena_.suspension_count() != 0 && tick < arena_.suspect_tick() + kSuspensionResetTickCount;
  interruptions_.set_memory_kib(
      interruptions_.memory_kib() +
      (follows_trial ? kSuspensionInterruptionCount : 1) *
          std::min(get_expected_memory_kib(body_count_), kLargeArenaMemoryKib));
  interruptions_.set_tick(tick);
  interruptions_.set_replica_id(arena_.last_replica_id());
  interruptions_.set_body_count(body_count_);
  has_unlogged_interruptions_ = true;
}

void FaultAttribution::inherit_interruptions(const pb::Interruptions& interruptions) {
  interruptions_ = interruptions;
  body_count_ = interruptions.body_count();
}

const pb::Interruptions* FaultAttribution::take_unlogged_interruptions() {
  return std::exchange(has_unlogged_interruptions_, false) ? &interruptions_ : nullptr;
}

void FaultAttribution::clear_exit_counts() {
  clear_crash_counts();
  interruptions_.clear_memory_kib();
  has_unlogged_interruptions_ = false;
}

void FaultAttribution::clear_crash_counts() {
  crash_count_ = 0;
  trial_crash_count_ = 0;
}

bool FaultAttribution::needs_trial() const {
  return arena_.is_suspended() || std::cmp_greater_equal(crash_count_, limits::kReplicaCount);
}

std::optional<NodeId> FaultAttribution::find_suspected_simulator() const {
  return rebuild_failure_ ? std::optional(rebuild_failure_->node_id) : std::nullopt;
}

std::optional<std::string> FaultAttribution::find_suspension_reason(Tick verified_tick) const {
  if (unreproducible_tick_) {
    record_coverage("sequencer.unreproducible_hash");
    return fmt::format(
        "rebuilds on two simulators did not reproduce the logged hash of tick {}; "
        "fork the arena at an earlier tick",
        *unreproducible_tick_);
  }
  if (scene_failures_.size() > 1) {
    return fmt::format("its scene does not load: {}", scene_failures_.begin()->second);
  }
  if (crash_count_ >= (arena_.is_suspended() ? 1 : kSuspensionCrashCount) ||
      trial_crash_count_ >= kSuspensionTrialCrashCount) {
    return fmt::format("its ticks after {} {}", verified_tick, kCrashReasonSuffix);
  }
  if (interruptions_.memory_kib() >= kSuspensionInterruptionCount * kLargeArenaMemoryKib) {
    record_coverage("sequencer.memory_suspension");
    return fmt::format("the memory of its {} bodies may have {}", body_count_, kCrashReasonSuffix);
  }
  return std::nullopt;
}

}  // namespace tickarena

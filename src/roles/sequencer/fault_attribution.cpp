#include "roles/sequencer/fault_attribution.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"

namespace tickarena {
namespace {

/// Two full rounds, because one outage can interrupt the isolated runs of all three replicas.
constexpr int kSuspensionCrashCount = 2 * limits::kReplicaCount;

}  // namespace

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
    crash_count_ = 0;
  }
}

void FaultAttribution::record_scene_failure(NodeId node_id, std::string description) {
  scene_failures_[node_id] = std::move(description);
}

void FaultAttribution::record_isolated_run(NodeId node_id, const pb::IsolatedRunNotice& notice) {
  if (notice.is_finished()) {
    isolated_runs_.erase(node_id);
  } else {
    isolated_runs_[node_id] = {notice.replica_id()};
  }
}

void FaultAttribution::record_disconnection(NodeId node_id, CloseReason reason,
                                            const ReplicaMonitor& monitor) {
  const auto run = isolated_runs_.extract(node_id);
  if (run && reason == CloseReason::kClosedByPeer && monitor.has_replica(node_id, run.mapped())) {
    ++crash_count_;
  }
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
  if (crash_count_ >= kSuspensionCrashCount) {
    return fmt::format("its ticks after {} repeatedly crashed simulators", verified_tick);
  }
  return std::nullopt;
}

}  // namespace tickarena

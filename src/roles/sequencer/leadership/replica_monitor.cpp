#include "roles/sequencer/leadership/replica_monitor.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

/// For a replica that has caught up once and now reports no committed tick.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kRebuildTimeoutMin = 20s;
constexpr Duration kRebuildTimeoutMax = 20min;
/// Distances behind the verified tick.
constexpr uint64_t kCaughtUpTickCount = kTicksPerSecond / 2;
constexpr uint64_t kLaggingTickCount = 3 * kTicksPerSecond;
constexpr uint64_t kCurrentLagTickCountMax = 2;
/// A rebuild lags once its distance has grown by this much, which exceeds its wait for priority.
constexpr uint64_t kRebuildLagGrowthTickCount = 10 * kTicksPerSecond;

}  // namespace

ReplicaMonitor::ReplicaMonitor(const PeerNetwork& network, const pb::ArenaRecord& arena,
                               HashVerifier& verifier)
    : network_(network), arena_(arena), verifier_(verifier), rebuild_timeout_(kRebuildTimeoutMin) {}

void ReplicaMonitor::assess_replicas(Instant now) {
  for (MonitoredReplica& replica : replicas_) {
    replica.health = assess_replica(replica, now);
  }
}

void ReplicaMonitor::double_rebuild_timeout() {
  rebuild_timeout_ = std::min(2 * rebuild_timeout_, kRebuildTimeoutMax);
}

void ReplicaMonitor::update_replicas(Instant now) {
  std::erase_if(replicas_, [&](const MonitoredReplica& replica) {
    const bool is_removed =
        std::ranges::none_of(arena_.replicas(), [&](const pb::ReplicaRecord& record) {
          return record.replica_id() == replica.replica_id.value;
        });
    if (is_removed) {
      verifier_.remove_replica(replica.replica_id);
    }
    return is_removed;
  });
  for (const pb::ReplicaRecord& record : arena_.replicas()) {
    if (!has_replica({record.node_id()}, {record.replica_id()})) {
      verifier_.add_replica({record.replica_id()});
      replicas_.push_back({.replica_id = {record.replica_id()},
                           .node_id = {record.node_id()},
                           .incarnation = {record.incarnation()},
                           .start_tick = get_verified_tick(arena_),
                           .added_at = now,
                           .progressed_at = now,
                           .connected_at = now});
    }
    const bool is_learner = record.predecessor_id() != 0;
    std::ranges::find(replicas_, ReplicaId{record.replica_id()}, &MonitoredReplica::replica_id)
        ->predecessor_id =
        is_learner ? std::optional(ReplicaId{record.predecessor_id()}) : std::nullopt;
    verifier_.set_learner({record.replica_id()}, is_learner);
  }
}

bool ReplicaMonitor::has_replica(NodeId node_id, ReplicaId replica_id) const {
  return std::ranges::any_of(replicas_, [&](const MonitoredReplica& replica) {
    return replica.replica_id == replica_id && replica.node_id == node_id;
  });
}

bool ReplicaMonitor::is_under_replicated() const {
  const size_t count = std::ranges::count_if(replicas_, [&](const MonitoredReplica& replica) {
    const HashVerifier::ReplicaReports& reports = *verifier_.find_replica(replica.replica_id);
    return !replica.predecessor_id && replica.has_caught_up && !reports.diverged_tick &&
           reports.reported_tick.value + kCaughtUpTickCount >=
               verifier_.get_verified_tick().value &&
           network_.is_responsive(replica.node_id) &&
           network_.get_incarnation(replica.node_id) == replica.incarnation;
  });
  return arena_.is_awake() && !arena_.is_suspended() && count < limits::kReplicaCount;
}

ReplicaHealth ReplicaMonitor::assess_replica(MonitoredReplica& replica, Instant now) const {
  const HashVerifier::ReplicaReports& reports = *verifier_.find_replica(replica.replica_id);
  if (reports.diverged_tick) {
    return ReplicaHealth::kDiverged;
  }
  const std::optional<Incarnation> incarnation = network_.get_incarnation(replica.node_id);
  // An arena that has stopped does not wait until the links of silent simulators time out.
  if (!incarnation || (!network_.is_responsive(replica.node_id) && is_quorum_disconnected())) {
    return now - replica.connected_at >= kDisconnectionTimeout ? ReplicaHealth::kDisconnected
                                                               : ReplicaHealth::kHealthy;
  }
  if (*incarnation != replica.incarnation) {
    return ReplicaHealth::kRestarted;
  }
  replica.connected_at = now;

  const Tick committed_tick = get_committed_tick(arena_);
  const Tick verified_tick = verifier_.get_verified_tick();
  if (reports.reported_tick > replica.reported_tick || reports.reported_tick == committed_tick) {
    replica.reported_tick = reports.reported_tick;
    replica.progressed_at = now;
  }
  const uint64_t lag = verified_tick.value - std::min(replica.reported_tick, verified_tick).value;
  if (replica.reported_tick.value != 0) {
    replica.lag_tick_count_min = std::min(replica.lag_tick_count_min, lag);
    replica.has_caught_up = replica.lag_tick_count_min <= kCaughtUpTickCount;
  }
  if (now - replica.progressed_at >= (replica.has_caught_up ? kSilenceTimeout : rebuild_timeout_)) {
    return ReplicaHealth::kSilent;
  }
  const bool is_lagging = replica.has_caught_up ? lag >= kLaggingTickCount
                                                : lag - std::min(replica.lag_tick_count_min, lag) >=
                                                      kRebuildLagGrowthTickCount;
  return is_lagging ? ReplicaHealth::kLagging : ReplicaHealth::kHealthy;
}

int ReplicaMonitor::count_lost_replicas() const {
  return static_cast<int>(std::ranges::count_if(replicas_, [&](const MonitoredReplica& replica) {
    return !replica.predecessor_id &&
           network_.get_incarnation(replica.node_id) != replica.incarnation;
  }));
}

bool ReplicaMonitor::is_quorum_disconnected() const {
  return std::ranges::count_if(replicas_, [&](const MonitoredReplica& replica) {
           return !replica.predecessor_id && network_.is_responsive(replica.node_id);
         }) < kReplicaQuorumSize;
}

bool ReplicaMonitor::has_quorum_without(NodeId node_id) const {
  return std::ranges::count_if(replicas_, [&](const MonitoredReplica& replica) {
           return replica.node_id != node_id && replica.has_caught_up &&
                  network_.get_incarnation(replica.node_id) == replica.incarnation;
         }) >= kReplicaQuorumSize;
}

bool ReplicaMonitor::is_current(const MonitoredReplica& replica) const {
  return replica.reported_tick.value != 0 &&
         replica.reported_tick.value + kCurrentLagTickCountMax >=
             verifier_.get_verified_tick().value &&
         network_.is_connected(replica.node_id);
}

bool ReplicaMonitor::is_behind_checkpoint(const MonitoredReplica& replica) const {
  return replica.reported_tick.value != 0 &&
         replica.reported_tick.value + kLaggingTickCount <= get_checkpoint_tick(arena_).value;
}

}  // namespace tickarena

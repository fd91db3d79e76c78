#include "sequencer/replica_supervisor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "sequencer/history_chunk.hpp"

namespace tickarena {
namespace {

constexpr size_t kReplicaCount = 3;
constexpr int kQuorumSize = 2;

/// Lets a link reopen, or a new leader connect, before a replica's state is given up.
constexpr Duration kDisconnectionTimeout = 500ms;
/// For a replica that has caught up once and now reports no committed tick.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kRebuildTimeoutMin = 20s;
constexpr Duration kRebuildTimeoutMax = 20min;
/// Distances behind the verified tick.
constexpr uint64_t kCaughtUpTickCount = kTicksPerSecond / 2;
constexpr uint64_t kLaggingTickCount = 3 * kTicksPerSecond;

/// Spaces the rebuilds after the loss of one simulator, so that their fetches and loads do not
/// arrive together and delay live ticks.
constexpr Duration kRepairInterval = 8ms;

constexpr Duration kFenceBackoffMin = 250ms;
constexpr Duration kFenceBackoffMax = 8s;
/// A fence that follows the previous one by more than this is not delayed.
constexpr Duration kFenceBackoffResetDelay = 3 * kFenceBackoffMax;

/// Two full rounds, because one outage can interrupt the trials of all three replicas.
constexpr int kSuspensionCrashCount = 2 * kReplicaCount;

}  // namespace

ReplicaSupervisor::ReplicaSupervisor(NodeContext& node, const pb::ArenaRecord& arena,
                                     HashVerifier& verifier)
    : node_(node), arena_(arena), verifier_(verifier), rebuild_timeout_(kRebuildTimeoutMin) {
  update_replicas(node.environment.get_time());
}

void ReplicaSupervisor::update_replicas(Instant now) {
  std::erase_if(replicas_, [&](const Replica& replica) {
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
                           .progressed_at = now,
                           .connected_at = now});
    }
  }
}

bool ReplicaSupervisor::has_replica(NodeId node_id, ReplicaId replica_id) const {
  return std::ranges::any_of(replicas_, [&](const Replica& replica) {
    return replica.replica_id == replica_id && replica.node_id == node_id;
  });
}

ReplicaSupervisor::Health ReplicaSupervisor::assess_replica(Replica& replica, Instant now) {
  const HashVerifier::Replica& reports = *verifier_.find_replica(replica.replica_id);
  if (reports.diverged_tick) {
    return Health::kDiverged;
  }
  const std::optional<Incarnation> incarnation = node_.network.get_incarnation(replica.node_id);
  if (!incarnation) {
    return now - replica.connected_at >= kDisconnectionTimeout ? Health::kDisconnected
                                                               : Health::kHealthy;
  }
  if (*incarnation != replica.incarnation) {
    return Health::kRestarted;
  }
  replica.connected_at = now;

  const Tick committed_tick = get_committed_tick(arena_);
  const Tick verified_tick = verifier_.get_verified_tick();
  if (reports.reported_tick > replica.reported_tick || reports.reported_tick == committed_tick) {
    replica.reported_tick = reports.reported_tick;
    replica.progressed_at = now;
  }
  const uint64_t lag = verified_tick.value - std::min(replica.reported_tick, verified_tick).value;
  if (replica.reported_tick.value != 0 && lag <= kCaughtUpTickCount) {
    replica.has_caught_up = true;
  }
  if (now - replica.progressed_at >= (replica.has_caught_up ? kSilenceTimeout : rebuild_timeout_)) {
    return Health::kSilent;
  }
  return replica.has_caught_up && lag >= kLaggingTickCount ? Health::kLagging : Health::kHealthy;
}

std::optional<pb::ReplicaChange> ReplicaSupervisor::plan_change(Instant now) {
  Plan plan;
  for (const Replica& replica : replicas_) {
    plan.node_ids.push_back(replica.node_id);
  }
  const int lost_count = count_lost_replicas();
  const bool is_repair = lost_count == 1 && replicas_.size() == kReplicaCount;
  plan.may_replace_lost = !is_repair || verifier_.is_tied() || now >= node_.next_repair_time;
  for (Replica& replica : replicas_) {
    handle_replica(replica, assess_replica(replica, now), plan, now);
  }
  if (now >= fenced_at_ + fence_backoff_) {
    if (verifier_.is_tied() && plan.change.removed_replica_ids().empty()) {
      break_tie(plan, now);
    }
    // A quarantined simulator is better than an arena that stops.
    while (plan.node_ids.size() < kReplicaCount &&
           add_replica(plan, plan.usable_count < kQuorumSize || verifier_.is_tied(), now)) {
    }
  }
  if (verifier_.get_verified_tick().value >= arena_.suspect_tick()) {
    crash_count_ = 0;
  }
  if (plan.change.removed_replica_ids().empty() && plan.change.added_replicas().empty()) {
    return std::nullopt;
  }
  if (is_repair) {
    node_.next_repair_time = now + kRepairInterval;
  }
  if (lost_count >= kQuorumSize) {
    mark_branch("sequencer.replica_majority_lost");
    plan.change.set_has_lost_majority(true);
  }
  return std::move(plan.change);
}

void ReplicaSupervisor::handle_replica(const Replica& replica, Health health, Plan& plan,
                                       Instant now) {
  switch (health) {
    case Health::kHealthy:
      ++plan.usable_count;
      break;
    case Health::kLagging:
    case Health::kDisconnected:
      // The replica may recover, which is cheaper than a rebuild on the same simulator.
      if (plan.may_replace_lost &&
          add_replica(plan, verifier_.is_tied() || is_quorum_disconnected(), now)) {
        mark_branch(health == Health::kLagging ? "sequencer.replica_lagging"
                                               : "sequencer.replica_disconnected");
        remove_replica(replica, plan);
      } else if (health == Health::kLagging) {
        ++plan.usable_count;
      }
      break;
    case Health::kSilent:
      mark_branch("sequencer.replica_silent");
      spdlog::warn("arena {}: replica {} on simulator {} is silent after tick {}",
                   arena_.arena_id(), replica.replica_id, replica.node_id, replica.reported_tick);
      if (!replica.has_caught_up) {
        rebuild_timeout_ = std::min(2 * rebuild_timeout_, kRebuildTimeoutMax);
      }
      remove_replica(replica, plan);
      break;
    case Health::kRestarted:
      if (plan.may_replace_lost) {
        mark_branch("sequencer.replica_restarted");
        remove_replica(replica, plan);
      }
      break;
    case Health::kDiverged:
      mark_branch("sequencer.fence");
      node_.simulators.add_divergence(replica.node_id, now);
      fence_replica(replica, /*is_tie=*/false, plan, now);
      break;
  }
}

int ReplicaSupervisor::count_lost_replicas() const {
  return static_cast<int>(std::ranges::count_if(replicas_, [&](const Replica& replica) {
    return node_.network.get_incarnation(replica.node_id) != replica.incarnation;
  }));
}

bool ReplicaSupervisor::is_quorum_disconnected() const {
  return std::ranges::count_if(replicas_, [&](const Replica& replica) {
           return node_.network.is_connected(replica.node_id);
         }) < kQuorumSize;
}

void ReplicaSupervisor::remove_replica(const Replica& replica, Plan& plan) {
  plan.change.add_removed_replica_ids(replica.replica_id.value);
  std::erase(plan.node_ids, replica.node_id);
  plan.vacated_node_id = replica.node_id;
}

void ReplicaSupervisor::fence_replica(const Replica& replica, bool is_tie, Plan& plan,
                                      Instant now) {
  const Tick tick = is_tie ? verifier_.get_verified_tick().next()
                           : *verifier_.find_replica(replica.replica_id)->diverged_tick;
  spdlog::warn("arena {}: fencing replica {} on simulator {}, which {} at tick {}",
               arena_.arena_id(), replica.replica_id, replica.node_id,
               is_tie ? "agrees with no other" : "differs from the majority", tick);
  pb::FencedReplica& fence = *plan.change.add_fences();
  fence.set_replica_id(replica.replica_id.value);
  fence.set_node_id(replica.node_id.value);
  fence.set_tick(tick.value);
  fence.set_is_tie(is_tie);
  remove_replica(replica, plan);

  const bool is_repeated = fenced_at_ != Instant{} && now - fenced_at_ < kFenceBackoffResetDelay;
  fence_backoff_ = is_repeated ? std::clamp(2 * fence_backoff_, kFenceBackoffMin, kFenceBackoffMax)
                               : Duration::zero();
  fenced_at_ = now;
}

bool ReplicaSupervisor::add_replica(Plan& plan, bool allows_quarantined, Instant now) {
  const std::optional<NodeId> node_id =
      node_.simulators.find_simulator({.occupied_node_ids = plan.node_ids,
                                       .avoided_node_id = plan.vacated_node_id,
                                       .allows_quarantined = allows_quarantined},
                                      now);
  if (!node_id) {
    return false;
  }
  node_.simulators.add_placement(*node_id);
  pb::ReplicaRecord& record = *plan.change.add_added_replicas();
  record.set_node_id(node_id->value);
  record.set_incarnation(node_.network.get_incarnation(*node_id)->value);
  plan.node_ids.push_back(*node_id);
  ++plan.usable_count;
  return true;
}

void ReplicaSupervisor::break_tie(Plan& plan, Instant now) {
  const Replica* oldest_reporter = nullptr;
  for (const Replica& replica : replicas_) {
    if (!verifier_.find_replica(replica.replica_id)->unverified_hashes.empty()) {
      oldest_reporter = oldest_reporter != nullptr ? oldest_reporter : &replica;
    } else if (now - replica.connected_at < kDisconnectionTimeout) {
      return;  // This replica will decide.
    }
  }
  if (plan.node_ids.size() < kReplicaCount && add_replica(plan, /*allows_quarantined=*/true, now)) {
    return;
  }
  // The fresh replay is the newest replica, so a further tie replaces the other side.
  mark_branch("sequencer.tie");
  fence_replica(*oldest_reporter, /*is_tie=*/true, plan, now);
}

void ReplicaSupervisor::record_trial(const pb::TrialNotice& notice) {
  for (Replica& replica : replicas_) {
    if (replica.replica_id.value == notice.replica_id()) {
      replica.is_in_trial = !notice.is_finished();
    }
  }
}

void ReplicaSupervisor::record_disconnection(NodeId node_id, CloseReason reason) {
  for (Replica& replica : replicas_) {
    if (replica.node_id == node_id && std::exchange(replica.is_in_trial, false) &&
        reason == CloseReason::kClosedByPeer) {
      ++crash_count_;
    }
  }
}

bool ReplicaSupervisor::should_suspend() const {
  return crash_count_ >= kSuspensionCrashCount;
}

}  // namespace tickarena

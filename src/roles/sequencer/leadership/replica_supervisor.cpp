#include "roles/sequencer/leadership/replica_supervisor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

using limits::kReplicaCount;

/// Spaces the rebuilds after the loss of one simulator, so that their fetches and loads do not
/// arrive together and delay live ticks.
constexpr Duration kRepairInterval = 8ms;

constexpr Duration kFenceBackoffMin = 250ms;
constexpr Duration kFenceBackoffMax = 8s;
/// A fence that follows the previous one by more than this is not delayed.
constexpr Duration kFenceBackoffResetDelay = 3 * kFenceBackoffMax;

}  // namespace

ReplicaSupervisor::ReplicaSupervisor(NodeContext& node, const pb::ArenaRecord& arena,
                                     HashVerifier& verifier)
    : node_(node),
      arena_(arena),
      verifier_(verifier),
      monitor_(node.network, arena, verifier),
      attribution_(node.simulators, arena),
      mover_(node, {arena.arena_id()}, monitor_) {
  monitor_.update_replicas(node.environment.get_time());
}

std::optional<pb::ReplicaChange> ReplicaSupervisor::plan_change(Duration tick_cost, Instant now) {
  std::optional<pb::ReplicaChange> change = plan_replica_set(tick_cost, now);
  if (const pb::Interruptions* interruptions = attribution_.take_unlogged_interruptions()) {
    *(change ? *change : change.emplace()).mutable_interruptions() = *interruptions;
  }
  return change;
}

std::optional<pb::ReplicaChange> ReplicaSupervisor::plan_replica_set(Duration tick_cost,
                                                                     Instant now) {
  monitor_.assess_replicas(now);
  attribution_.record_progress(monitor_.get_replicas(), is_suspect(), now);
  ReplicaSetPlan plan{.tick_cost = tick_cost};
  if (attribution_.needs_trial() && !has_passed_trial()) {
    plan_trial(plan, now);
    return plan.is_empty() ? std::nullopt : std::optional(std::move(plan.change));
  }
  if (arena_.is_suspended()) {
    record_coverage("sequencer.suspension_ended");
    spdlog::warn("arena {} resumes: a simulator ran all of its ticks", arena_.arena_id());
    plan.change.set_ends_suspension(true);
  }
  for (const MonitoredReplica& replica : monitor_.get_replicas()) {
    if (replica.predecessor_id) {
      handle_learner(replica, plan, now);
    } else {
      plan.node_ids.push_back(replica.node_id);
    }
  }
  if (plan.learner == nullptr) {
    mover_.release_move_slot();
  }
  const int lost_count = monitor_.count_lost_replicas();
  const bool is_repair = lost_count == 1 && plan.node_ids.size() == kReplicaCount;
  plan.may_replace_lost = !is_repair || verifier_.is_tied() || now >= node_.next_repair_time;
  for (const MonitoredReplica& replica : monitor_.get_replicas()) {
    if (!replica.predecessor_id) {
      handle_replica(replica, plan, now);
    }
  }
  if (now >= fenced_at_ + fence_backoff_) {
    if (verifier_.is_tied() && plan.change.removed_replica_ids().empty()) {
      break_tie(plan, now);
    }
    // A quarantined or draining simulator is better than an arena that stops.
    while (plan.node_ids.size() < kReplicaCount &&
           add_replica(plan, plan.usable_count < kReplicaQuorumSize || verifier_.is_tied(), now)) {
    }
  }
  if (plan.is_empty() && plan.node_ids.size() == kReplicaCount) {
    plan.learner != nullptr ? mover_.finish_move(plan) : mover_.start_move(plan, now);
  }
  if (plan.is_empty()) {
    return std::nullopt;
  }
  if (is_repair) {
    node_.next_repair_time = now + kRepairInterval;
  }
  if (lost_count >= kReplicaQuorumSize) {
    record_coverage("sequencer.replica_majority_lost");
    plan.change.set_has_lost_majority(true);
  }
  return std::move(plan.change);
}

bool ReplicaSupervisor::is_suspect() const {
  return verifier_.get_verified_tick().value < arena_.suspect_tick();
}

bool ReplicaSupervisor::has_passed_trial() const {
  const auto has_passed = [&](const MonitoredReplica& replica) {
    return has_run_suspect_ticks(replica, arena_);
  };
  return arena_.is_awake() &&
         (!is_suspect() || std::ranges::any_of(monitor_.get_replicas(), has_passed));
}

void ReplicaSupervisor::plan_trial(ReplicaSetPlan& plan, Instant now) {
  mover_.release_move_slot();
  plan.change.set_has_lost_majority(true);
  for (const MonitoredReplica& replica : monitor_.get_replicas()) {
    if (replica.predecessor_id || replica.health == ReplicaHealth::kDisconnected ||
        replica.health == ReplicaHealth::kLagging) {
      plan.remove_replica(replica);
    } else {
      handle_replica(replica, plan, now);
    }
  }
  const auto responsive_count =
      std::ranges::count_if(node_.simulators.get_node_ids(),
                            [&](NodeId node_id) { return node_.network.is_responsive(node_id); });
  if (plan.usable_count == 0 && responsive_count >= kReplicaQuorumSize &&
      now >= fenced_at_ + fence_backoff_) {
    add_replica(plan, /*allows_excluded=*/true, now);
  }
}

void ReplicaSupervisor::handle_learner(const MonitoredReplica& learner, ReplicaSetPlan& plan,
                                       Instant now) {
  if (mover_.continue_move(learner, now)) {
    plan.learner = &learner;
  } else if (learner.health == ReplicaHealth::kDiverged) {
    handle_replica(learner, plan, now);
  } else {
    plan.remove_replica(learner);
  }
}

void ReplicaSupervisor::handle_replica(const MonitoredReplica& replica, ReplicaSetPlan& plan,
                                       Instant now) {
  const ReplicaHealth health = replica.health;
  if ((health == ReplicaHealth::kHealthy || health == ReplicaHealth::kLagging) &&
      plan.may_replace_lost && monitor_.is_behind_checkpoint(replica) &&
      lacks_quorum_at_checkpoint()) {
    record_coverage("sequencer.replica_behind_checkpoint");
    plan.remove_replica(replica);
    return;
  }
  switch (health) {
    case ReplicaHealth::kHealthy:
      ++plan.usable_count;
      break;
    case ReplicaHealth::kLagging:
    case ReplicaHealth::kDisconnected:
      // The replica may recover, which is cheaper than a rebuild on the same simulator.
      if (plan.may_replace_lost && !should_defer_rebuild(replica, plan) &&
          add_replica(plan, verifier_.is_tied() || monitor_.is_quorum_disconnected(), now)) {
        record_coverage(health == ReplicaHealth::kLagging ? "sequencer.replica_lagging"
                                                          : "sequencer.replica_disconnected");
        plan.remove_replica(replica);
      } else if (health == ReplicaHealth::kLagging) {
        ++plan.usable_count;
      }
      break;
    case ReplicaHealth::kSilent:
      record_coverage("sequencer.replica_silent");
      spdlog::warn("arena {}: replica {} on simulator {} is silent after tick {}",
                   arena_.arena_id(), replica.replica_id, replica.node_id, replica.reported_tick);
      if (!replica.has_caught_up) {
        monitor_.double_rebuild_timeout();
      }
      plan.remove_replica(replica);
      break;
    case ReplicaHealth::kRestarted:
      if (plan.may_replace_lost) {
        record_coverage("sequencer.replica_restarted");
        plan.remove_replica(replica);
      }
      break;
    case ReplicaHealth::kDiverged:
      record_coverage("sequencer.fence");
      attribution_.record_divergence(
          replica, *verifier_.find_replica(replica.replica_id)->diverged_tick, now);
      fence_replica(replica, /*is_tie=*/false, plan, now);
      break;
  }
}

bool ReplicaSupervisor::lacks_quorum_at_checkpoint() const {
  const auto is_ready = [&](const MonitoredReplica& replica) {
    return !replica.predecessor_id && replica.health == ReplicaHealth::kHealthy &&
           !monitor_.is_behind_checkpoint(replica);
  };
  return verifier_.is_tied() ||
         std::ranges::count_if(monitor_.get_replicas(), is_ready) < kReplicaQuorumSize;
}

bool ReplicaSupervisor::should_defer_rebuild(const MonitoredReplica& replica,
                                             const ReplicaSetPlan& plan) const {
  const auto is_agreeing = [&](const MonitoredReplica& other) {
    return !other.predecessor_id && other.health == ReplicaHealth::kHealthy &&
           monitor_.is_current(other);
  };
  return plan.learner == nullptr && !verifier_.is_tied() &&
         std::ranges::count_if(monitor_.get_replicas(), is_agreeing) >= kReplicaQuorumSize &&
         !node_.simulators.has_room_for_rebuild({.arena_id = {arena_.arena_id()},
                                                 .tick_cost = plan.tick_cost,
                                                 .occupied_node_ids = plan.node_ids},
                                                replica.node_id);
}

void ReplicaSupervisor::fence_replica(const MonitoredReplica& replica, bool is_tie,
                                      ReplicaSetPlan& plan, Instant now) {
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
  fence.set_may_differ_earlier(verifier_.find_replica(replica.replica_id)->matched_tick.next() <
                               tick);
  plan.remove_replica(replica);

  const bool is_repeated = fenced_at_ != Instant{} && now - fenced_at_ < kFenceBackoffResetDelay;
  fence_backoff_ = is_repeated ? std::clamp(2 * fence_backoff_, kFenceBackoffMin, kFenceBackoffMax)
                               : Duration::zero();
  fenced_at_ = now;
}

bool ReplicaSupervisor::add_replica(ReplicaSetPlan& plan, bool allows_excluded, Instant now) {
  std::optional<NodeId> node_id;
  if (const MonitoredReplica* learner = std::exchange(plan.learner, nullptr)) {
    record_coverage("sequencer.learner_replaces_lost_replica");
    plan.change.set_promoted_replica_id(learner->replica_id.value);
    node_id = learner->node_id;
  } else {
    const std::optional<NodeId> suspected_id = attribution_.find_suspected_simulator();
    node_id = node_.simulators.find_simulator(
        {.arena_id = {arena_.arena_id()},
         .tick_cost = plan.tick_cost,
         .occupied_node_ids = plan.node_ids,
         .avoided_node_id = suspected_id ? suspected_id : plan.vacated_node_id,
         .allows_excluded = allows_excluded},
        now);
    if (!node_id) {
      return false;
    }
    plan.add_record(node_, *node_id);
  }
  plan.node_ids.push_back(*node_id);
  ++plan.usable_count;
  return true;
}

void ReplicaSupervisor::break_tie(ReplicaSetPlan& plan, Instant now) {
  const MonitoredReplica* oldest_reporter = nullptr;
  for (const MonitoredReplica& replica : monitor_.get_replicas()) {
    if (replica.predecessor_id) {
      continue;
    }
    if (!verifier_.find_replica(replica.replica_id)->unverified_hashes.empty()) {
      oldest_reporter = oldest_reporter != nullptr ? oldest_reporter : &replica;
    } else if (now - replica.connected_at < ReplicaMonitor::kDisconnectionTimeout) {
      return;  // This replica will decide.
    }
  }
  if (plan.node_ids.size() < kReplicaCount && add_replica(plan, /*allows_excluded=*/true, now)) {
    return;
  }
  // The fresh replay is the newest replica, so a further tie replaces the other side.
  record_coverage("sequencer.tie");
  fence_replica(*oldest_reporter, /*is_tie=*/true, plan, now);
}

}  // namespace tickarena

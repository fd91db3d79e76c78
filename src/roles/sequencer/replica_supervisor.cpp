#include "roles/sequencer/replica_supervisor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

using limits::kReplicaCount;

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

/// Two full rounds, because one outage can interrupt the isolated runs of all three replicas.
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
                           .start_tick = get_verified_tick(arena_),
                           .added_at = now,
                           .progressed_at = now,
                           .connected_at = now});
    }
    const bool is_learner = record.predecessor_id() != 0;
    std::ranges::find(replicas_, ReplicaId{record.replica_id()}, &Replica::replica_id)
        ->predecessor_id =
        is_learner ? std::optional(ReplicaId{record.predecessor_id()}) : std::nullopt;
    verifier_.set_learner({record.replica_id()}, is_learner);
  }
}

bool ReplicaSupervisor::has_replica(NodeId node_id, ReplicaId replica_id) const {
  return std::ranges::any_of(replicas_, [&](const Replica& replica) {
    return replica.replica_id == replica_id && replica.node_id == node_id;
  });
}

bool ReplicaSupervisor::is_under_replicated() const {
  const size_t count = std::ranges::count_if(replicas_, [&](const Replica& replica) {
    return !replica.predecessor_id && replica.has_caught_up &&
           node_.network.get_incarnation(replica.node_id) == replica.incarnation;
  });
  return arena_.is_awake() && count < kReplicaCount;
}

ReplicaSupervisor::Health ReplicaSupervisor::assess_replica(Replica& replica, Instant now) {
  const HashVerifier::Replica& reports = *verifier_.find_replica(replica.replica_id);
  if (reports.diverged_tick) {
    return Health::kDiverged;
  }
  const std::optional<Incarnation> incarnation = node_.network.get_incarnation(replica.node_id);
  // An arena that has stopped does not wait until the links of silent simulators time out.
  if (!incarnation || (!node_.network.is_responsive(replica.node_id) && is_quorum_disconnected())) {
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
    if (rebuild_failure_ && replica.replica_id > rebuild_failure_->replica_id) {
      node_.simulators.add_divergence(std::exchange(rebuild_failure_, std::nullopt)->node_id, now);
    }
  }
  if (now - replica.progressed_at >= (replica.has_caught_up ? kSilenceTimeout : rebuild_timeout_)) {
    return Health::kSilent;
  }
  return replica.has_caught_up && lag >= kLaggingTickCount ? Health::kLagging : Health::kHealthy;
}

std::optional<pb::ReplicaChange> ReplicaSupervisor::plan_change(Duration tick_cost, Instant now) {
  Plan plan{.tick_cost = tick_cost};
  for (Replica& replica : replicas_) {
    if (replica.predecessor_id) {
      handle_learner(replica, assess_replica(replica, now), plan, now);
    } else {
      plan.node_ids.push_back(replica.node_id);
    }
  }
  if (plan.learner == nullptr) {
    move_slot_.reset();
  }
  const int lost_count = count_lost_replicas();
  const bool is_repair = lost_count == 1 && plan.node_ids.size() == kReplicaCount;
  plan.may_replace_lost = !is_repair || verifier_.is_tied() || now >= node_.next_repair_time;
  for (Replica& replica : replicas_) {
    if (!replica.predecessor_id) {
      handle_replica(replica, assess_replica(replica, now), plan, now);
    }
  }
  if (now >= fenced_at_ + fence_backoff_) {
    if (verifier_.is_tied() && plan.change.removed_replica_ids().empty()) {
      break_tie(plan, now);
    }
    // A quarantined or draining simulator is better than an arena that stops.
    while (plan.node_ids.size() < kReplicaCount &&
           add_replica(plan, plan.usable_count < kQuorumSize || verifier_.is_tied(), now)) {
    }
  }
  if (verifier_.get_verified_tick().value >= arena_.suspect_tick()) {
    crash_count_ = 0;
  }
  const auto is_unchanged = [&] {
    return plan.change.removed_replica_ids().empty() && plan.change.added_replicas().empty() &&
           plan.change.promoted_replica_id() == 0;
  };
  if (is_unchanged() && plan.node_ids.size() == kReplicaCount) {
    plan.learner != nullptr ? finish_move(plan) : start_move(plan, now);
  }
  if (is_unchanged()) {
    return std::nullopt;
  }
  if (is_repair) {
    node_.next_repair_time = now + kRepairInterval;
  }
  if (lost_count >= kQuorumSize) {
    record_coverage("sequencer.replica_majority_lost");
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
        record_coverage(health == Health::kLagging ? "sequencer.replica_lagging"
                                                   : "sequencer.replica_disconnected");
        remove_replica(replica, plan);
      } else if (health == Health::kLagging) {
        ++plan.usable_count;
      }
      break;
    case Health::kSilent:
      record_coverage("sequencer.replica_silent");
      spdlog::warn("arena {}: replica {} on simulator {} is silent after tick {}",
                   arena_.arena_id(), replica.replica_id, replica.node_id, replica.reported_tick);
      if (!replica.has_caught_up) {
        rebuild_timeout_ = std::min(2 * rebuild_timeout_, kRebuildTimeoutMax);
      }
      remove_replica(replica, plan);
      break;
    case Health::kRestarted:
      if (plan.may_replace_lost) {
        record_coverage("sequencer.replica_restarted");
        remove_replica(replica, plan);
      }
      break;
    case Health::kDiverged:
      record_coverage("sequencer.fence");
      record_divergence(replica, now);
      fence_replica(replica, /*is_tie=*/false, plan, now);
      break;
  }
}

void ReplicaSupervisor::record_divergence(const Replica& replica, Instant now) {
  const Tick tick = *verifier_.find_replica(replica.replica_id)->diverged_tick;
  if (tick > replica.start_tick) {
    node_.simulators.add_divergence(replica.node_id, now);
    return;
  }
  // The log may be what is wrong, if two replicas were corrupted alike.
  if (rebuild_failure_ && rebuild_failure_->tick != tick) {
    node_.simulators.add_divergence(rebuild_failure_->node_id, now);
  } else if (rebuild_failure_ && rebuild_failure_->node_id != replica.node_id) {
    unreproducible_tick_ = tick;
  }
  rebuild_failure_ = {replica.replica_id, replica.node_id, tick};
}

int ReplicaSupervisor::count_lost_replicas() const {
  return static_cast<int>(std::ranges::count_if(replicas_, [&](const Replica& replica) {
    return !replica.predecessor_id &&
           node_.network.get_incarnation(replica.node_id) != replica.incarnation;
  }));
}

bool ReplicaSupervisor::is_quorum_disconnected() const {
  return std::ranges::count_if(replicas_, [&](const Replica& replica) {
           return !replica.predecessor_id && node_.network.is_responsive(replica.node_id);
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

bool ReplicaSupervisor::add_replica(Plan& plan, bool allows_excluded, Instant now) {
  std::optional<NodeId> node_id;
  if (const Replica* learner = std::exchange(plan.learner, nullptr)) {
    record_coverage("sequencer.learner_replaces_lost_replica");
    plan.change.set_promoted_replica_id(learner->replica_id.value);
    node_id = learner->node_id;
  } else {
    node_id = node_.simulators.find_simulator(
        {.arena_id = {arena_.arena_id()},
         .tick_cost = plan.tick_cost,
         .occupied_node_ids = plan.node_ids,
         .avoided_node_id = rebuild_failure_ ? rebuild_failure_->node_id : plan.vacated_node_id,
         .allows_excluded = allows_excluded},
        now);
    if (!node_id) {
      return false;
    }
    add_record(plan, *node_id);
  }
  plan.node_ids.push_back(*node_id);
  ++plan.usable_count;
  return true;
}

pb::ReplicaRecord& ReplicaSupervisor::add_record(Plan& plan, NodeId node_id) {
  node_.simulators.add_placement(node_id, plan.tick_cost);
  pb::ReplicaRecord& record = *plan.change.add_added_replicas();
  record.set_node_id(node_id.value);
  record.set_incarnation(node_.network.get_incarnation(node_id)->value);
  return record;
}

void ReplicaSupervisor::break_tie(Plan& plan, Instant now) {
  const Replica* oldest_reporter = nullptr;
  for (const Replica& replica : replicas_) {
    if (replica.predecessor_id) {
      continue;
    }
    if (!verifier_.find_replica(replica.replica_id)->unverified_hashes.empty()) {
      oldest_reporter = oldest_reporter != nullptr ? oldest_reporter : &replica;
    } else if (now - replica.connected_at < kDisconnectionTimeout) {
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

void ReplicaSupervisor::record_isolated_run(const pb::IsolatedRunNotice& notice) {
  for (Replica& replica : replicas_) {
    if (replica.replica_id.value == notice.replica_id()) {
      replica.is_in_isolated_run = !notice.is_finished();
    }
  }
}

void ReplicaSupervisor::record_disconnection(NodeId node_id, CloseReason reason) {
  for (Replica& replica : replicas_) {
    if (replica.node_id == node_id && std::exchange(replica.is_in_isolated_run, false) &&
        reason == CloseReason::kClosedByPeer) {
      ++crash_count_;
    }
  }
}

std::optional<std::string> ReplicaSupervisor::find_suspension_reason() const {
  if (unreproducible_tick_) {
    record_coverage("sequencer.unreproducible_hash");
    return fmt::format(
        "rebuilds on two simulators did not reproduce the logged hash of tick {}; "
        "fork the arena at an earlier tick",
        *unreproducible_tick_);
  }
  if (crash_count_ >= kSuspensionCrashCount) {
    return fmt::format("its ticks after {} repeatedly crashed simulators",
                       verifier_.get_verified_tick());
  }
  return std::nullopt;
}

}  // namespace tickarena

#include "roles/sequencer/leadership/replica_mover.hpp"

#include <algorithm>

#include "base/coverage.hpp"

namespace tickarena {
namespace {

/// Each round considers one of the arena's replicas for a move.
constexpr Duration kBalanceInterval = 1s;
/// Exceeds the time until the loads in the map show a move or a new arena's cost.
constexpr Duration kSettlingDelay = 3s;
/// Lets routers subscribe to a promoted replica before another one leaves.
constexpr Duration kMoveSpacing = 500ms;
/// A learner that progresses but does not catch up within this time is on too slow a simulator.
constexpr Duration kMoveTimeout = 2min;
constexpr Duration kFailedMoveDelay = 5s;

}  // namespace

bool ReplicaMover::continue_move(const MonitoredReplica& learner, Instant now) {
  if (learner.health != ReplicaHealth::kHealthy || now - learner.added_at >= kMoveTimeout ||
      node_.simulators.is_draining(learner.node_id)) {
    record_coverage("sequencer.move_abandoned");
    next_move_time_ = now + kFailedMoveDelay;
    return false;
  }
  next_move_time_ = now + kMoveSpacing;
  next_balance_time_ = now + kSettlingDelay;
  return true;
}

void ReplicaMover::start_move(ReplicaSetPlan& plan, Instant now) {
  const std::span<const MonitoredReplica> replicas = monitor_.get_replicas();
  SimulatorDirectory& simulators = node_.simulators;
  auto source = std::ranges::find_if(replicas, [&](const MonitoredReplica& replica) {
    return simulators.is_draining(replica.node_id);
  });
  const bool is_drain = source != replicas.end();
  if (now < next_move_time_ ||
      (!is_drain && (move_noisy_replica(plan, now) || now < next_balance_time_))) {
    return;
  }
  const auto is_unreachable = [&](const MonitoredReplica& replica) {
    return simulators.is_unreachable(replica.node_id);
  };
  const bool is_for_routers = !is_drain && std::ranges::count_if(replicas, is_unreachable) > 1;
  if (is_for_routers) {
    next_balance_time_ = now + kBalanceInterval;
    source = std::ranges::find_if(replicas, is_unreachable);
  } else if (!is_drain) {
    next_balance_time_ = now + kBalanceInterval;
    source = replicas.begin() + static_cast<ptrdiff_t>(++balance_round_ % replicas.size());
    if (now - replicas.back().added_at < kSettlingDelay ||
        !std::ranges::all_of(
            replicas, [&](const MonitoredReplica& other) { return monitor_.is_current(other); })) {
      return;
    }
  }
  if (!simulators.has_move_slot()) {
    return;
  }
  std::vector<NodeId> other_ids = plan.node_ids;
  std::erase(other_ids, source->node_id);
  const SimulatorDirectory::Request request{
      .arena_id = arena_id_, .tick_cost = plan.tick_cost, .occupied_node_ids = other_ids};
  const std::optional<NodeId> target_id =
      is_drain || is_for_routers ? simulators.find_simulator(request, now)
                                 : simulators.draw_move_target(request, source->node_id, now);
  // A drain waits rather than stop the arena's frames.
  const bool needs_reachable_target =
      is_for_routers || (!is_unreachable(*source) && std::ranges::any_of(replicas, is_unreachable));
  if (target_id && (!needs_reachable_target || !simulators.is_unreachable(*target_id)) &&
      add_learner(plan, *source, *target_id, /*is_urgent=*/is_drain || is_for_routers)) {
    record_coverage(is_drain ? "sequencer.move_for_drain" : "sequencer.move_for_balance");
  }
}

bool ReplicaMover::move_noisy_replica(ReplicaSetPlan& plan, Instant now) {
  const std::span<const MonitoredReplica> replicas = monitor_.get_replicas();
  SimulatorDirectory& simulators = node_.simulators;
  const auto is_noisy = [&](const MonitoredReplica& replica) {
    return simulators.is_noisy(replica.node_id);
  };
  const auto is_unreliable = [&](const MonitoredReplica& replica) {
    return simulators.is_unreliable(replica.node_id);
  };
  const auto noisy_count = std::ranges::count_if(replicas, is_noisy);
  if ((noisy_count < 2 && std::ranges::none_of(replicas, is_unreliable)) ||
      !simulators.has_move_slot()) {
    return false;
  }
  next_move_time_ = now + kMoveSpacing;
  // The start varies, so that the noisy simulators lose equally many replicas.
  const size_t first_index = mix_bits(arena_id_.value) + ++balance_round_;
  for (size_t offset = 0; offset < replicas.size(); ++offset) {
    const MonitoredReplica& source = replicas[(first_index + offset) % replicas.size()];
    if (!is_unreliable(source) && (noisy_count < 2 || !is_noisy(source))) {
      continue;
    }
    std::vector<NodeId> other_ids = plan.node_ids;
    std::erase(other_ids, source.node_id);
    const std::optional<NodeId> target_id = simulators.find_quiet_target(
        {.arena_id = arena_id_, .tick_cost = plan.tick_cost, .occupied_node_ids = other_ids},
        source.node_id, now);
    if (target_id && add_learner(plan, source, *target_id, /*is_urgent=*/false)) {
      record_coverage("sequencer.move_for_noise");
      return true;
    }
  }
  return false;
}

bool ReplicaMover::add_learner(ReplicaSetPlan& plan, const MonitoredReplica& source,
                               NodeId target_id, bool is_urgent) {
  move_slot_ = node_.simulators.acquire_move_slot(target_id, is_urgent);
  if (move_slot_) {
    plan.add_record(node_, target_id).set_predecessor_id(source.replica_id.value);
  }
  return move_slot_ != nullptr;
}

void ReplicaMover::finish_move(ReplicaSetPlan& plan) const {
  const std::span<const MonitoredReplica> replicas = monitor_.get_replicas();
  const ReplicaId predecessor_id = *plan.learner->predecessor_id;
  // Until routers have subscribed to the successor, the other two must both deliver.
  if (std::ranges::all_of(replicas, [&](const MonitoredReplica& replica) {
        return replica.replica_id == predecessor_id || monitor_.is_current(replica);
      })) {
    record_coverage("sequencer.move_finished");
    plan.remove_replica(
        *std::ranges::find(replicas, predecessor_id, &MonitoredReplica::replica_id));
    plan.change.set_promoted_replica_id(plan.learner->replica_id.value);
  }
}

}  // namespace tickarena

// The planned moves of ReplicaSupervisor.

#include <algorithm>

#include "base/coverage.hpp"
#include "roles/sequencer/replica_supervisor.hpp"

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
/// A replica this close to the verified tick can stand in for another without delaying a frame.
constexpr uint64_t kCurrentLagTickCountMax = 2;

}  // namespace

bool ReplicaSupervisor::is_current(const Replica& replica) const {
  return replica.reported_tick.value != 0 &&
         replica.reported_tick.value + kCurrentLagTickCountMax >=
             verifier_.get_verified_tick().value &&
         node_.network.is_connected(replica.node_id);
}

void ReplicaSupervisor::handle_learner(const Replica& learner, Health health, Plan& plan,
                                       Instant now) {
  if (health == Health::kHealthy && now - learner.added_at < kMoveTimeout &&
      !node_.simulators.is_draining(learner.node_id)) {
    plan.learner = &learner;
    next_move_time_ = now + kMoveSpacing;
    next_balance_time_ = now + kSettlingDelay;
    return;
  }
  record_coverage("sequencer.move_abandoned");
  next_move_time_ = now + kFailedMoveDelay;
  if (health == Health::kDiverged) {
    record_coverage("sequencer.fence");
    record_divergence(learner, now);
    fence_replica(learner, /*is_tie=*/false, plan, now);
  } else {
    remove_replica(learner, plan);
  }
}

void ReplicaSupervisor::start_move(Plan& plan, Instant now) {
  SimulatorDirectory& simulators = node_.simulators;
  auto source = std::ranges::find_if(
      replicas_, [&](const Replica& replica) { return simulators.is_draining(replica.node_id); });
  const bool is_drain = source != replicas_.end();
  if (now < next_move_time_ || (!is_drain && now < next_balance_time_)) {
    return;
  }
  if (!is_drain) {
    next_balance_time_ = now + kBalanceInterval;
    source = replicas_.begin() + static_cast<ptrdiff_t>(++balance_round_ % replicas_.size());
    if (now - replicas_.back().added_at < kSettlingDelay ||
        !std::ranges::all_of(replicas_, [&](const Replica& other) { return is_current(other); })) {
      return;
    }
  }
  SimulatorDirectory::MoveSlot slot = simulators.acquire_move_slot();
  if (!slot) {
    return;
  }
  std::vector<NodeId> other_ids = plan.node_ids;
  std::erase(other_ids, source->node_id);
  const SimulatorDirectory::Request request{
      .arena_id = {arena_.arena_id()}, .tick_cost = plan.tick_cost, .occupied_node_ids = other_ids};
  const std::optional<NodeId> target_id =
      is_drain ? simulators.find_simulator(request, now)
               : simulators.draw_move_target(request, source->node_id, now);
  if (target_id) {
    record_coverage(is_drain ? "sequencer.move_for_drain" : "sequencer.move_for_balance");
    add_record(plan, *target_id).set_predecessor_id(source->replica_id.value);
    move_slot_ = std::move(slot);
  }
}

void ReplicaSupervisor::finish_move(Plan& plan) {
  const ReplicaId predecessor_id = *plan.learner->predecessor_id;
  // Until routers have subscribed to the successor, the other two must both deliver.
  if (std::ranges::all_of(replicas_, [&](const Replica& replica) {
        return replica.replica_id == predecessor_id || is_current(replica);
      })) {
    record_coverage("sequencer.move_finished");
    remove_replica(*std::ranges::find(replicas_, predecessor_id, &Replica::replica_id), plan);
    plan.change.set_promoted_replica_id(plan.learner->replica_id.value);
  }
}

}  // namespace tickarena

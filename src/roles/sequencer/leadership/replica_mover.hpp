#pragma once

#include "roles/sequencer/leadership/replica_set_plan.hpp"

namespace tickarena {

/// Moves one arena's replicas for balance, or off a draining, unreliable or second noisy simulator.
///
/// A move adds a fourth replica as a learner. It counts only once it has caught up, and its
/// predecessor leaves in the same change.
class ReplicaMover {
 public:
  ReplicaMover(NodeContext& node, ArenaId arena_id, const ReplicaMonitor& monitor)
      : node_(node), arena_id_(arena_id), monitor_(monitor) {}

  /// Returns false if the move to `learner` has failed.
  [[nodiscard]] bool continue_move(const MonitoredReplica& learner, Instant now);
  /// Call it while the arena has no learner. Another arena may then start a move.
  void release_move_slot() { move_slot_.reset(); }
  /// Each changes `plan`, which must be empty and have three replicas, if the step is due.
  void start_move(ReplicaSetPlan& plan, Instant now);
  void finish_move(ReplicaSetPlan& plan) const;

 private:
  /// Each returns true if it has started a move.
  bool move_noisy_replica(ReplicaSetPlan& plan, Instant now);
  bool add_learner(ReplicaSetPlan& plan, const MonitoredReplica& source, NodeId target_id,
                   bool is_urgent);

  NodeContext& node_;
  ArenaId arena_id_;
  const ReplicaMonitor& monitor_;
  SimulatorDirectory::MoveSlot move_slot_;
  /// No move starts earlier; one for balance also waits for next_balance_time_.
  Instant next_move_time_{};
  Instant next_balance_time_{};
  size_t balance_round_ = 0;
};

}  // namespace tickarena

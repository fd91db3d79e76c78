#pragma once

#include <optional>
#include <string>

#include "roles/sequencer/leadership/fault_attribution.hpp"
#include "roles/sequencer/leadership/replica_mover.hpp"

namespace tickarena {

/// Decides the changes to one arena's replica set: places three replicas, and replaces those that
/// are lost, silent, lagging or diverged. While none is, it lets ReplicaMover move them.
class ReplicaSupervisor {
 public:
  ReplicaSupervisor(NodeContext& node, const pb::ArenaRecord& arena, HashVerifier& verifier);

  /// Follows the arena's committed replica set.
  void update_replicas(Instant now) { monitor_.update_replicas(now); }
  [[nodiscard]] const ReplicaMonitor& get_monitor() const { return monitor_; }
  [[nodiscard]] FaultAttribution& get_fault_attribution() { return attribution_; }

  /// Returns the change to propose, if any. It must be applied before the next call. `tick_cost` is
  /// the replicas' computation per tick, or 0 if unknown.
  [[nodiscard]] std::optional<pb::ReplicaChange> plan_change(Duration tick_cost, Instant now);

 private:
  [[nodiscard]] std::optional<pb::ReplicaChange> plan_replica_set(Duration tick_cost, Instant now);
  [[nodiscard]] bool is_suspect() const;
  [[nodiscard]] bool has_passed_trial() const;
  /// Replaces lost replicas by only one, so that a further crash costs one simulator, and shows
  /// that the others survive without the arena. It therefore waits for a second simulator.
  void plan_trial(ReplicaSetPlan& plan, Instant now);
  void handle_learner(const MonitoredReplica& learner, ReplicaSetPlan& plan, Instant now);
  void handle_replica(const MonitoredReplica& replica, ReplicaSetPlan& plan, Instant now);
  /// Returns true if no further tick can be verified without a replica that is behind the
  /// checkpoint.
  [[nodiscard]] bool lacks_quorum_at_checkpoint() const;
  /// Returns true if `replica` is a third one whose rebuild would overload its new simulator.
  [[nodiscard]] bool should_defer_rebuild(const MonitoredReplica& replica,
                                          const ReplicaSetPlan& plan) const;
  void fence_replica(const MonitoredReplica& replica, bool is_tie, ReplicaSetPlan& plan,
                     Instant now);
  /// Promotes the learner if there is one, and otherwise places a new replica.
  bool add_replica(ReplicaSetPlan& plan, bool allows_excluded, Instant now);
  void break_tie(ReplicaSetPlan& plan, Instant now);

  NodeContext& node_;
  const pb::ArenaRecord& arena_;
  const HashVerifier& verifier_;
  ReplicaMonitor monitor_;
  FaultAttribution attribution_;
  ReplicaMover mover_;
  /// Delays placement after repeated fences, so that a faulty node does not rebuild in a loop.
  Duration fence_backoff_{};
  Instant fenced_at_{};
};

}  // namespace tickarena

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/replica.pb.h"
#include "roles/sequencer/hash_verifier.hpp"
#include "roles/sequencer/leader_context.hpp"

namespace tickarena {

/// Decides the changes to one arena's replica set: places three replicas, replaces those that are
/// lost, silent, lagging or diverged, and moves them for balance or off a draining simulator.
///
/// A move adds a fourth replica as a learner. It counts only once it has caught up, and its
/// predecessor leaves in the same change.
class ReplicaSupervisor {
 public:
  ReplicaSupervisor(NodeContext& node, const pb::ArenaRecord& arena, HashVerifier& verifier);

  /// Follows the arena's committed replica set, in `verifier` too.
  void update_replicas(Instant now);
  /// Returns true if the committed set has `replica_id` on `node_id`.
  [[nodiscard]] bool has_replica(NodeId node_id, ReplicaId replica_id) const;

  /// Returns true if the arena is awake and fewer than three linked replicas have caught up.
  [[nodiscard]] bool is_under_replicated() const;

  /// Returns the change to propose, if any. It must be applied before the next call. `tick_cost` is
  /// the replicas' computation per tick, or 0 if unknown.
  [[nodiscard]] std::optional<pb::ReplicaChange> plan_change(Duration tick_cost, Instant now);

  void record_isolated_run(const pb::IsolatedRunNotice& notice);
  void record_disconnection(NodeId node_id, CloseReason reason);
  /// Returns why the arena must be suspended: simulators repeatedly exited while they ran only its
  /// suspect ticks, or rebuilds on two simulators did not reproduce the same logged hash.
  [[nodiscard]] std::optional<std::string> find_suspension_reason() const;

 private:
  struct Replica {
    ReplicaId replica_id;
    NodeId node_id;
    Incarnation incarnation;
    /// Set while the replica is a learner.
    std::optional<ReplicaId> predecessor_id;
    /// The newest tick with a logged hash when the replica was added, or when this leader began.
    Tick start_tick;
    Tick reported_tick;
    Instant added_at;
    Instant progressed_at;
    Instant connected_at;
    bool has_caught_up = false;
    bool is_in_isolated_run = false;
  };

  /// A rebuild that did not reproduce the logged hash of `tick`.
  struct RebuildFailure {
    ReplicaId replica_id;
    NodeId node_id;
    Tick tick;
  };

  enum class Health {
    kHealthy,
    /// Replaced only if another simulator is available.
    kLagging,
    kDisconnected,
    /// Replaced in any case, on the same simulator if necessary.
    kSilent,
    kRestarted,
    kDiverged,
  };

  /// A change under construction.
  struct Plan {
    pb::ReplicaChange change;
    Duration tick_cost{};
    /// The nodes of the resulting replica set, without a learner.
    std::vector<NodeId> node_ids;
    /// The resulting replicas that can report hashes.
    int usable_count = 0;
    std::optional<NodeId> vacated_node_id;
    /// A healthy learner that the change neither removes nor promotes.
    const Replica* learner = nullptr;
    /// False while the replacement of a lost replica waits for those of other arenas.
    bool may_replace_lost = true;
  };

  Health assess_replica(Replica& replica, Instant now);
  void handle_replica(const Replica& replica, Health health, Plan& plan, Instant now);
  /// Counts the replicas whose process is disconnected or has ended.
  [[nodiscard]] int count_lost_replicas() const;
  [[nodiscard]] bool is_quorum_disconnected() const;
  static void remove_replica(const Replica& replica, Plan& plan);
  void fence_replica(const Replica& replica, bool is_tie, Plan& plan, Instant now);
  /// Promotes the learner if there is one, and otherwise places a new replica.
  bool add_replica(Plan& plan, bool allows_excluded, Instant now);
  pb::ReplicaRecord& add_record(Plan& plan, NodeId node_id);
  void break_tie(Plan& plan, Instant now);
  void record_divergence(const Replica& replica, Instant now);

  /// These are in replica_moves.cpp.
  void handle_learner(const Replica& learner, Health health, Plan& plan, Instant now);
  void start_move(Plan& plan, Instant now);
  void finish_move(Plan& plan);
  [[nodiscard]] bool is_current(const Replica& replica) const;

  NodeContext& node_;
  const pb::ArenaRecord& arena_;
  HashVerifier& verifier_;
  /// Oldest first.
  std::vector<Replica> replicas_;

  /// Delays placement after repeated fences, so that a faulty node does not rebuild in a loop.
  Duration fence_backoff_{};
  Instant fenced_at_{};
  /// Doubles with each rebuild that times out, since a long replay is indistinguishable from a
  /// hang.
  Duration rebuild_timeout_;
  int crash_count_ = 0;
  /// The newest one. Its simulator is blamed once a later rebuild succeeds or fails at another
  /// tick.
  std::optional<RebuildFailure> rebuild_failure_;
  std::optional<Tick> unreproducible_tick_;

  SimulatorDirectory::MoveSlot move_slot_;
  /// No move starts earlier; one for balance also waits for next_balance_time_.
  Instant next_move_time_{};
  Instant next_balance_time_{};
  size_t balance_round_ = 0;
};

}  // namespace tickarena

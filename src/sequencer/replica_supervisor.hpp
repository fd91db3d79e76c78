#pragma once

#include <optional>
#include <vector>

#include "proto/replica.pb.h"
#include "sequencer/hash_verifier.hpp"
#include "sequencer/leader_context.hpp"

namespace tickarena {

/// Decides the changes to one arena's replica set: places three replicas, and replaces those that
/// are lost, silent, lagging or diverged.
class ReplicaSupervisor {
 public:
  ReplicaSupervisor(NodeContext& node, const pb::ArenaRecord& arena, HashVerifier& verifier);

  /// Follows the arena's committed replica set, in `verifier` too.
  void update_replicas(Instant now);
  /// Returns true if the committed set has `replica_id` on `node_id`.
  [[nodiscard]] bool has_replica(NodeId node_id, ReplicaId replica_id) const;

  /// Returns the change to propose, if any. It must be applied before the next call.
  [[nodiscard]] std::optional<pb::ReplicaChange> plan_change(Instant now);

  void record_trial(const pb::TrialNotice& notice);
  void record_disconnection(NodeId node_id, CloseReason reason);
  /// Returns true if simulators repeatedly exited while they ran only this arena's suspect ticks.
  [[nodiscard]] bool should_suspend() const;

 private:
  struct Replica {
    ReplicaId replica_id;
    NodeId node_id;
    Incarnation incarnation;
    Tick reported_tick;
    Instant progressed_at;
    Instant connected_at;
    bool has_caught_up = false;
    bool is_in_trial = false;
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
    /// The nodes of the resulting replica set.
    std::vector<NodeId> node_ids;
    /// The resulting replicas that can report hashes.
    int usable_count = 0;
    std::optional<NodeId> vacated_node_id;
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
  bool add_replica(Plan& plan, bool allows_quarantined, Instant now);
  void break_tie(Plan& plan, Instant now);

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
};

}  // namespace tickarena

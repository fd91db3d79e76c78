#pragma once

#include <map>
#include <optional>
#include <string>

#include "roles/sequencer/leadership/replica_monitor.hpp"
#include "roles/sequencer/leadership/simulator_directory.hpp"

namespace tickarena {

/// Returns true if `arena` is suspended because simulators exited. Kills look like crashes, so such
/// a suspension is retried.
[[nodiscard]] bool is_suspended_for_crashes(const pb::ArenaRecord& arena);

[[nodiscard]] bool has_run_suspect_ticks(const MonitoredReplica& replica,
                                         const pb::ArenaRecord& arena);

/// Decides whether the divergences and crashes of one arena's replicas are caused by a simulator,
/// which is then quarantined, or by the arena, which is then suspended.
class FaultAttribution {
 public:
  FaultAttribution(SimulatorDirectory& simulators, const pb::ArenaRecord& arena)
      : simulators_(simulators), arena_(arena) {}

  void record_divergence(const MonitoredReplica& replica, Tick tick, Instant now);
  /// Call it after each assessment. `is_suspect` is true while suspect ticks are unverified.
  void record_progress(std::span<const MonitoredReplica> replicas, bool is_suspect, Instant now);
  void record_scene_failure(NodeId node_id, std::string description);
  void record_isolated_run(NodeId node_id, const pb::IsolatedRunNotice& notice);
  /// See pb::HashReport::body_count.
  void record_body_count(NodeId node_id, ReplicaId replica_id, uint32_t body_count);
  void record_disconnection(NodeId node_id, CloseReason reason, const ReplicaMonitor& monitor);
  /// Continues the count of an earlier leader.
  void inherit_interruptions(const pb::Interruptions& interruptions);
  /// Returns the count once after each change, and otherwise null.
  [[nodiscard]] const pb::Interruptions* take_unlogged_interruptions();
  /// Call it when the arena hibernates or is suspended.
  void clear_exit_counts();

  [[nodiscard]] uint32_t get_body_count() const { return body_count_; }
  /// Returns true if one replica alone is to try the suspect ticks, before others are placed.
  [[nodiscard]] bool needs_trial() const;
  /// Returns the simulator of a failed rebuild whose cause is still unknown.
  [[nodiscard]] std::optional<NodeId> find_suspected_simulator() const;
  /// Returns why the arena must be suspended: simulators repeatedly exited while they ran only its
  /// suspect ticks or held its large world, or rebuilds on two simulators did not reproduce the
  /// same logged hash or could not load the scene.
  [[nodiscard]] std::optional<std::string> find_suspension_reason(Tick verified_tick) const;

 private:
  /// A rebuild that did not reproduce the logged hash of `tick`.
  struct RebuildFailure {
    ReplicaId replica_id;
    NodeId node_id;
    Tick tick;
  };

  /// Counts the exit of `node_id` toward the arena's memory, if that exit stops the arena.
  void record_interruption(NodeId node_id, const ReplicaMonitor& monitor);
  void clear_crash_counts();

  SimulatorDirectory& simulators_;
  const pb::ArenaRecord& arena_;
  /// The replicas that are between the two notices of an isolated run.
  std::map<NodeId, ReplicaId> isolated_runs_;
  int crash_count_ = 0;
  /// The crashes of trial replicas since a simulator last exited for another reason.
  int trial_crash_count_ = 0;
  /// The newest replica that each simulator is known to have loaded.
  std::map<NodeId, ReplicaId> loaded_replica_ids_;
  /// As last reported, or else of the scene.
  uint32_t body_count_ = arena_.properties().scene_cost().body_count();
  pb::Interruptions interruptions_;
  bool has_unlogged_interruptions_ = false;
  std::map<NodeId, std::string> scene_failures_;
  /// The newest one. It counts against its simulator once a later rebuild succeeds or fails at
  /// another tick.
  std::optional<RebuildFailure> rebuild_failure_;
  std::optional<Tick> unreproducible_tick_;
};

}  // namespace tickarena

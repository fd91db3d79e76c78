#pragma once

#include <map>
#include <vector>

#include "base/prefetch.hpp"
#include "proto/cluster.pb.h"
#include "proto/replica.pb.h"
#include "proto/watch.pb.h"
#include "roles/sequencer/leadership/arena_sessions.hpp"
#include "roles/sequencer/leadership/checkpointer.hpp"
#include "roles/sequencer/leadership/hash_verifier.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"
#include "roles/sequencer/leadership/replica_supervisor.hpp"
#include "roles/sequencer/leadership/router_backlogs.hpp"

namespace tickarena {

/// The leader's volatile state for an arena that is awake or in use. Decides whether a tick closes,
/// when the arena hibernates, and what its watching routers are told.
class LiveArena {
 public:
  /// No update of `arena` may be in flight.
  LiveArena(LeaderContext& context, const pb::ArenaRecord& arena);

  /// These prefetch what add_update(), a committed tick and handle_hash_report() read.
  void prefetch_for_update(PrefetchStage stage) const;
  void prefetch_for_commit(bool has_commands) const;
  void prefetch_for_report(PrefetchStage stage) const;

  /// Called at each tick deadline. Adds the arena's next tick and newly verified hashes to `entry`,
  /// and any control records to the context.
  void add_update(pb::SequencerEntry& entry, Instant now);
  /// Returns true if the replicas are to checkpoint the newly committed `tick`.
  [[nodiscard]] bool should_checkpoint(Tick tick);
  /// As Checkpointer::request_recent_checkpoint(), but false while the arena waits for replicas.
  [[nodiscard]] bool request_recent_checkpoint();
  [[nodiscard]] const Checkpointer& get_checkpointer() const { return checkpointer_; }
  /// Follows a committed replica change, hibernation or suspension.
  void on_replicas_changed();

  /// These ignore a message whose sender does not host the replica that it names.
  void handle_hash_report(NodeId node_id, const pb::HashReport& report);
  void handle_message(NodeId node_id, pb::SimulatorMessage& message);
  void handle_disconnection(NodeId node_id, CloseReason reason);

  /// `watched_at_ns` is pb::WatchRequest::watched_at_ns.
  void add_watcher(NodeId router_id, int64_t watched_at_ns);
  void remove_watcher(NodeId router_id);
  [[nodiscard]] const std::vector<NodeId>& get_watcher_ids() const { return watcher_ids_; }
  /// Closes the revoked sessions, and has the routers close the revoked views.
  void enforce_revocations();
  void publish_status();
  /// See pb::RouterBacklog.
  void record_backlog(NodeId router_id, Tick released_tick);
  /// Ends all sessions and watches of the arena, which is being deleted.
  void close();

  /// Returns the replicas' computation per tick, or 0 if unknown.
  [[nodiscard]] Duration get_tick_cost() const { return tick_cost_; }
  [[nodiscard]] const pb::ArenaRecord& get_record() const { return arena_; }
  [[nodiscard]] ArenaSessions& get_sessions() { return sessions_; }
  [[nodiscard]] const ArenaSessions& get_sessions() const { return sessions_; }
  [[nodiscard]] pb::ArenaState get_state() const;
  /// Counts the arena in `load` if it is starting, overloaded or under-replicated.
  void add_load(pb::PartitionLoad& load) const;
  /// Returns true if the object can be destroyed without losing anything.
  [[nodiscard]] bool is_dormant() const;

 private:
  enum class PendingChange { kNone, kReplicas, kStop };

  /// Returns true if `node_id` hosts the replica that `message` names, in this log generation.
  template <typename Message>
  [[nodiscard]] bool is_from_replica(NodeId node_id, const Message& message) const {
    return message.log_generation() == context_.get_generation().value &&
           supervisor_.get_monitor().has_replica(node_id, {message.replica_id()});
  }

  void supervise(Instant now);
  [[nodiscard]] bool is_trial_due(Instant now) const;
  /// Returns true once a wait for admission is long enough to tell the clients.
  [[nodiscard]] bool is_waiting_for_capacity() const;
  [[nodiscard]] bool is_unused() const;
  [[nodiscard]] bool is_ready_to_hibernate() const;
  /// An awake arena whose admission was taken back runs only to its last scheduled command. Then it
  /// is shed: it hibernates, and keeps its position in the queue.
  [[nodiscard]] bool is_shed() const;
  [[nodiscard]] bool is_held(Instant now) const;
  /// Adds the timer to the `update` that closes the next tick of the unused arena.
  void advance_hibernation_timer(pb::ArenaUpdate& update);
  void close_tick(pb::ArenaUpdate& update, ProposedCommands& commands);
  void update_overload(bool was_held);
  pb::ArenaRevocations& send_revocations(NodeId router_id);
  void send_status(NodeId router_id, pb::ArenaState state);

  LeaderContext& context_;
  const pb::ArenaRecord& arena_;
  HashVerifier verifier_;
  ArenaSessions sessions_;
  std::vector<NodeId> watcher_ids_;
  RouterBacklogs router_backlogs_;
  AdmissionTicket admission_;

  /// The newest proposed tick.
  Tick closed_tick_;
  /// The control record in flight that affects the replica set.
  PendingChange pending_change_ = PendingChange::kNone;
  /// Counts tick deadlines, from an offset that spreads the supervision of different arenas.
  uint64_t deadline_count_;
  /// False from waking until the first tick is verified.
  bool has_started_;
  int overload_score_ = 0;
  bool is_overloaded_ = false;
  pb::ArenaState published_state_;
  /// The last hibernation or suspension, or else the creation of this object.
  Instant stopped_at_;

  /// From the newest hash report.
  bool is_idle_ = false;
  Duration tick_cost_{};
  /// While the arena has sessions.
  Duration mean_tick_cost_{};
  int cost_report_count_ = 0;
  /// The fields of pb::HibernationTimer. The ticks are 0 while the arena is in use.
  Tick first_unused_tick_;
  Tick hibernation_tick_;
  pb::HibernationTimer::Audience audience_;
  /// Saves reading the record's properties in every tick.
  bool has_newest_engine_ = false;

  // Most calls of add_update() read no field from here on.
  Checkpointer checkpointer_;
  ReplicaSupervisor supervisor_;
};

using LiveArenas = std::map<ArenaId, LiveArena>;

/// Returns true if `arena` has scheduled commands, its owner keeps it running, or its suspension is
/// to be retried.
[[nodiscard]] bool runs_without_clients(const pb::ArenaRecord& arena);

/// Appends the replica set of `arena` to `placements`.
void add_placements(const pb::ArenaRecord& arena,
                    google::protobuf::RepeatedPtrField<pb::ReplicaPlacement>& placements);

}  // namespace tickarena

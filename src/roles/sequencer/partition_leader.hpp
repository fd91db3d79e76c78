#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "proto/cluster.pb.h"
#include "roles/sequencer/administration/arena_archiver.hpp"
#include "roles/sequencer/administration/arena_service.hpp"
#include "roles/sequencer/administration/directory_sweeper.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"
#include "roles/sequencer/leadership/live_arena.hpp"
#include "roles/sequencer/leadership/replica_feed.hpp"

namespace tickarena {

/// Leads one partition for one term: proposes an entry at each tick deadline, and passes the
/// effects of committed entries on to simulators, gateways and routers.
///
/// Every entry that is applied during its life is one that it proposed.
class PartitionLeader final : public StateObserver {
 public:
  PartitionLeader(NodeContext& node, PartitionId partition_id, Term term,
                  const PartitionState& state, PartitionBlobs& blobs,
                  const SuspensionTimes& suspension_times, const ArenaInterruptions& interruptions,
                  const HibernationTimers& hibernation_timers, const SaveAgeTracker& save_ages);

  /// Closes the partition's connections and fails its requests. Destruction must follow.
  void resign();

  /// Proposes the next entry if its deadline has passed. Returns the next deadline.
  Instant poll(Instant now);
  /// These bracket the observer calls for one committed entry.
  void begin_entry(LogIndex index, const pb::SequencerEntry& entry);
  void finish_entry();

  void open_session(NodeId gateway_id, const pb::OpenSession& request);
  void watch_arena(NodeId router_id, ArenaId arena_id, int64_t watched_at_ns);
  void unwatch_arena(NodeId router_id, ArenaId arena_id);
  void answer_participant_lookup(NodeId router_id, const pb::ParticipantLookup& lookup);
  /// Sends a complete assignment update to each connected simulator that lacks one.
  void synchronize_simulators();
  void handle_disconnection(NodeId node_id, CloseReason reason);
  /// Continues archival and the upkeep of the owner directory. Call it periodically.
  void run_maintenance();

  [[nodiscard]] LeaderContext& get_context() { return context_; }
  [[nodiscard]] LiveArena* find_live_arena(ArenaId arena_id);
  [[nodiscard]] ArenaService& get_arena_service() { return arena_service_; }
  [[nodiscard]] IndexBuilder& get_index_builder() { return index_builder_; }
  [[nodiscard]] RosterService& get_roster_service() { return arena_service_.get_roster_service(); }
  [[nodiscard]] LogGeneration get_generation() const { return context_.get_generation(); }
  [[nodiscard]] Term get_term() const { return context_.term; }
  /// The command rate is the mean since the previous call.
  [[nodiscard]] pb::PartitionLoad measure_load(Instant now);
  /// Returns PhasePlanner::PartitionWork::work.
  [[nodiscard]] Duration estimate_tick_work() const;

 private:
  void on_arena_created(const Result<pb::ArenaDescription>& arena) override;
  void on_archival_change(ArenaId arena_id) override { archiver_.finish_change(arena_id); }
  void on_arena_deleting(ArenaId arena_id, const pb::ArenaRecord* arena) override;
  void on_experiment_changed(const Result<pb::Experiment>& experiment) override;
  void on_access_changed(ArenaId arena_id, const pb::AccessChange& change,
                         const Result<pb::AccessChangeResult>& result) override;
  void on_directory_changed(const Result<pb::DirectoryChangeResult>& result) override {
    arena_service_.finish_directory_change(result);
  }
  void on_session_opened(ArenaId arena_id, const pb::SessionOpening& opening,
                         const Result<ParticipantId>& participant_id) override;
  void on_replicas_changed(const pb::ArenaRecord& arena, const pb::ControlRecord& record,
                           const ReplicaRecords& previous_replicas) override;
  void on_command_saved(ArenaId arena_id, const pb::ProposedCommand& command, Tick tick,
                        uint32_t index) override;
  void on_command_fenced(ArenaId arena_id, const pb::ProposedCommand& command) override;
  void on_tick_committed(const pb::ArenaRecord& arena, const pb::LoggedTick& tick) override;

  LiveArena& wake_arena(const pb::ArenaRecord& arena);
  void continue_opening(NodeId gateway_id, const pb::OpenSession& request);
  void propose_opening(NodeId gateway_id, const pb::OpenSession& request);
  /// Answers a watch that was not cancelled, once the arena is loaded.
  void continue_watch(NodeId router_id, ArenaId arena_id, int64_t watched_at_ns);
  /// Wakes the arena, or ends the watch if the arena is missing or needs a lost blob.
  void answer_watch(NodeId router_id, ArenaId arena_id, int64_t watched_at_ns);
  void remove_live_arena(ArenaId arena_id);
  [[nodiscard]] LiveArena& get_live_arena(ArenaId arena_id) {
    return *live_arena_index_.at(arena_id.value);
  }
  [[nodiscard]] SessionConnection* find_waiting_connection(ArenaId arena_id,
                                                           const pb::SessionOpening& opening) const;
  /// Clients open one epoch after another while nothing commits, and wait only for the last.
  void drop_abandoned_openings();
  /// Requests a poll() if a reopened session may get an entry before the next tick's.
  void schedule_early_openings();
  [[nodiscard]] bool can_propose_early_openings() const;
  /// Proposes the openings at the front of the pending records in an entry without ticks.
  void propose_early_openings(Instant now);
  void build_entry(Instant now);
  /// Returns false if the log refuses `entry_`.
  bool propose_entry();
  /// Tells the watching routers when full disks begin or cease to hold the ticks.
  void update_paused_state(bool has_proposed_entry);
  /// Moves the live arenas into the generation that a restore has begun.
  void change_generation();

  LeaderContext context_;
  LogGeneration served_generation_ = context_.get_generation();
  LiveArenas live_arenas_;
  /// Finds an element of `live_arenas_` without a cache miss per tree level.
  boost::unordered_flat_map<uint64_t, LiveArena*> live_arena_index_;
  /// The elements of `live_arenas_`, or empty after a change of that set.
  std::vector<LiveArena*> ordered_arenas_;
  ReplicaFeed feed_{context_};
  BulkProposer bulk_proposer_{context_};
  ArenaArchiver archiver_{context_, live_arenas_, bulk_proposer_};
  IndexBuilder index_builder_{context_, context_.node.requester};
  DirectorySweeper directory_sweeper_{context_, context_.node.requester, context_.node.directory};
  ArenaService arena_service_;
  /// The `watched_at_ns` of the watches that wait for a majority or for their arena to be loaded.
  std::multimap<std::pair<NodeId, ArenaId>, int64_t> deferred_watches_;
  /// The arena and subject of each SessionOpening that is pending or proposed.
  std::multiset<std::pair<ArenaId, std::string>> unapplied_openings_;

  Instant deadline_;
  pb::SequencerEntry entry_;
  /// True if the log refused `entry_`. It is proposed again, since its ticks count as closed.
  bool is_entry_unproposed_ = false;
  std::deque<LogIndex> uncommitted_indexes_;
  /// True if an opening of an epoch above 1 has been added to the pending records since the last
  /// entry. Its client holds its commands until that opening is committed.
  bool has_pending_reopening_ = false;
  /// The entry of propose_early_openings() that is not yet applied, or 0.
  LogIndex early_entry_index_;
  /// Since the last tick deadline.
  int early_entry_count_ = 0;

  /// Of the entry that is being applied.
  Duration commit_latency_{};

  uint64_t saved_command_count_ = 0;
  Instant load_measured_at_;
  Lifetime lifetime_;
};

}  // namespace tickarena

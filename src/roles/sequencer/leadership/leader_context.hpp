#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/environment.hpp"
#include "base/log_generation.hpp"
#include "cluster/directory/directory_client.hpp"
#include "log/consensus/configuration.hpp"
#include "log/consensus/log_host.hpp"
#include "net/peer_network.hpp"
#include "proto/partition.pb.h"
#include "proto/watch.pb.h"
#include "roles/sequencer/leadership/admission_queue.hpp"
#include "roles/sequencer/leadership/connection_table.hpp"
#include "roles/sequencer/leadership/outbox.hpp"
#include "roles/sequencer/leadership/phase_planner.hpp"
#include "roles/sequencer/leadership/router_outage_tracker.hpp"
#include "roles/sequencer/leadership/sequencer_options.hpp"
#include "roles/sequencer/leadership/simulator_directory.hpp"
#include "roles/sequencer/leadership/tick_schedule.hpp"
#include "roles/sequencer/state/partition_state.hpp"
#include "roles/sequencer/storage/partition_blobs.hpp"

namespace tickarena {

/// What the partitions of one sequencer share. It lives as long as the node.
struct NodeContext {
  Environment& environment;
  PeerNetwork& network;
  ClusterClient& cluster;
  LogHost& log_host;
  SequencerOptions options;
  SimulatorDirectory simulators;
  ConnectionTable connections{network};
  Outbox<pb::WatchUpdate> watch_updates{network, Channel::kWatch};
  RouterOutageTracker router_outages;
  AdmissionQueue admissions;
  ArenaRequester requester{environment, network, cluster};
  DirectoryClient directory{cluster, requester};
  PhasePlanner phases;
  /// No partition that this node leads closes a tick earlier.
  Instant next_tick_deadline = kNever;
  /// No arena that still has two replicas gets a replacement from this node earlier.
  Instant next_repair_time{};
  /// No partition that this node leads archives an arena earlier.
  Instant next_archival_time{};
  /// Each BulkProposer that has records holds a copy, and they divide the node's rate equally.
  std::shared_ptr<const void> bulk_share = std::make_shared<bool>();
  /// The entry that is being applied. Shared, so that its memory stays in the CPU cache.
  pb::SequencerEntry parsed_entry;

  /// Sends what was queued for gateways and routers. Every input ends with this call.
  void flush() {
    connections.flush();
    watch_updates.flush();
  }
};

/// When this member applied each arena's latest suspension. Not replicated, so it lacks the
/// suspensions that a loaded snapshot covers.
using SuspensionTimes = std::map<ArenaId, Instant>;
/// The newest that this member applied for each awake arena. Not replicated either.
using ArenaInterruptions = std::map<ArenaId, pb::Interruptions>;
/// That of each awake arena's newest tick that this member applied, if it had one.
using HibernationTimers = std::map<ArenaId, pb::HibernationTimer>;

/// What the parts of a partition leader share. It lives for one term.
struct LeaderContext {
  NodeContext& node;
  PartitionId partition_id;
  Term term;
  const PartitionState& state;
  PartitionBlobs& blobs;
  const SuspensionTimes& suspension_times;
  const ArenaInterruptions& interruptions;
  const HibernationTimers& hibernation_timers;
  /// Proposed at the next tick deadline. Each arena and connection adds a bounded number.
  google::protobuf::RepeatedPtrField<pb::ControlRecord> pending_records;
  /// The tick deadline of the entry that is being applied.
  Instant applied_deadline;
  /// PartitionStatus::lacks_majority_with_space as of the last tick deadline, if an arena is live.
  bool lacks_majority_with_space = false;
  /// Never 0.
  uint64_t leadership_id = node.environment.generate_random() | 1;
  /// Set by RosterService after a new leader or the loss of a router or gateway.
  std::map<ArenaId, Instant> reconnect_deadlines;
  /// See WakePrefetcher::prepare_wake().
  std::function<bool(ArenaId)> prepare_wake;

  /// Returns true if a student of the arena who has no connection may be reconnecting.
  [[nodiscard]] bool may_students_reconnect(ArenaId arena_id) const {
    const auto deadline = reconnect_deadlines.find(arena_id);
    const Instant now = node.environment.get_time();
    return now < node.router_outages.get_total_outage_deadline() ||
           (deadline != reconnect_deadlines.end() && now < deadline->second);
  }

  [[nodiscard]] LogGeneration get_generation() const {
    return state.get_table().get_served_generation({raft::get_generation(term)});
  }

  /// Returns the tick deadline that follows `deadline`, which was handled at `now`.
  [[nodiscard]] Instant get_next_deadline(Instant deadline, Instant now) const {
    return get_next_tick_deadline(node.phases.get_phase_id(partition_id), deadline, now);
  }

  /// Returns the current time if `suspension_times` lacks `arena_id`.
  [[nodiscard]] Instant get_suspension_time(ArenaId arena_id) const {
    const auto entry = suspension_times.find(arena_id);
    return entry != suspension_times.end() ? entry->second : node.environment.get_time();
  }

  /// Returns the format of a record that leaves the log, which a rolled back release must read.
  [[nodiscard]] uint32_t get_record_format() const {
    return node.cluster.get_formats().partition_format;
  }

  void set_entry_header(pb::SequencerEntry& entry) const {
    entry.set_format_version(std::max(node.cluster.get_formats().partition_format,
                                      state.get_table().get_format_version()));
    if (state.get_table().get_log_generation().value < raft::get_generation(term)) {
      entry.set_log_generation(raft::get_generation(term));
    }
    if (state.get_table().get_lineage().get_position().leadership_id() != leadership_id) {
      entry.set_leadership_id(leadership_id);
      entry.set_gap_seed(node.options.has_arena_id_gaps ? leadership_id : 0);
    }
  }

  pb::ControlRecord& add_record(ArenaId arena_id) {
    pb::ControlRecord& record = *pending_records.Add();
    record.set_arena_id(arena_id.value);
    return record;
  }
};

/// A member through which asynchronous callbacks learn that its owner was destroyed.
class Lifetime {
 public:
  [[nodiscard]] std::weak_ptr<void> get_token() const { return token_; }

 private:
  std::shared_ptr<void> token_ = std::make_shared<bool>();
};

}  // namespace tickarena

#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "proto/replica.pb.h"
#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Sends a partition's replica assignments and committed ticks to the simulators, batched per log
/// entry. It keeps no position per replica: a simulator fetches whatever it missed.
class ReplicaFeed {
 public:
  explicit ReplicaFeed(LeaderContext& context) : context_(context) {}

  /// Makes sure that `node_id` gets a complete assignment update on its current and later links.
  void add_simulator(NodeId node_id) { simulators_.try_emplace(node_id); }
  void handle_disconnection(NodeId node_id);

  /// Announces the difference between `previous_replicas` and the replicas of `arena`.
  void update_replicas(const pb::ArenaRecord& arena, const ReplicaRecords& previous_replicas,
                       const pb::ReplicaChange& change);
  void remove_arena(const pb::ArenaRecord& arena);
  void prefetch_arena(ArenaId arena_id) const;
  /// `arena` must have been passed to update_replicas() with its present replicas.
  void add_tick(const pb::ArenaRecord& arena, const pb::LoggedTick& tick, bool requests_checkpoint);

  /// Sends the assignments, then the ticks added since the last call, which closed at `closed_at`.
  void flush(Instant closed_at = {});

 private:
  struct Simulator {
    /// True once the current link has carried a complete update.
    bool is_synchronized = false;
    bool has_update = false;
    pb::AssignmentUpdate update;
    /// The wire encoding of TickBatch.ticks.
    Bytes encoded_ticks;
  };

  struct FedArena {
    const pb::ArenaRecord* record;
    /// Of `record->replicas()`, which would cost a cache miss each in every tick.
    boost::container::small_vector<Simulator*, 3> simulators;
  };

  pb::AssignmentUpdate& get_update(NodeId node_id);
  void add_assignment(const pb::ArenaRecord& arena, const pb::ReplicaRecord& replica);
  void synchronize(NodeId node_id, Simulator& simulator);

  LeaderContext& context_;
  /// No element is ever removed.
  std::map<NodeId, Simulator> simulators_;
  /// The arenas that have replicas.
  boost::unordered_flat_map<ArenaId, FedArena, std::hash<ArenaId>> arenas_;
  /// Members, so that their memory is reused.
  Bytes encoded_commands_;
  Bytes encoded_tick_;
  Bytes encoded_message_;
};

}  // namespace tickarena

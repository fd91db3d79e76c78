#pragma once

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

  pb::AssignmentUpdate& get_update(NodeId node_id);
  void add_assignment(const pb::ArenaRecord& arena, const pb::ReplicaRecord& replica);
  void synchronize(NodeId node_id, Simulator& simulator);

  LeaderContext& context_;
  std::map<NodeId, Simulator> simulators_;
  /// The arenas that have replicas.
  std::map<ArenaId, const pb::ArenaRecord*> arenas_;
  /// Members, so that their memory is reused.
  pb::CommittedTick committed_tick_;
  Bytes encoded_tick_;
  Bytes encoded_message_;
};

}  // namespace tickarena

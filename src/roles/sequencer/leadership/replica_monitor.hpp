#pragma once

#include <optional>
#include <span>
#include <vector>

#include "net/peer_network.hpp"
#include "proto/partition.pb.h"
#include "roles/sequencer/leadership/hash_verifier.hpp"

namespace tickarena {

/// The replicas that must agree.
inline constexpr int kReplicaQuorumSize = 2;

enum class ReplicaHealth : uint8_t {
  kHealthy,
  /// Replaced only if another simulator is available.
  kLagging,
  kDisconnected,
  /// Replaced in any case, on the same simulator if necessary.
  kSilent,
  kRestarted,
  kDiverged,
};

/// A leader's observations of one replica.
struct MonitoredReplica {
  ReplicaId replica_id;
  NodeId node_id;
  Incarnation incarnation;
  /// Set while the replica is a learner.
  std::optional<ReplicaId> predecessor_id;
  /// The newest tick with a logged hash when the replica was added, or when this leader began.
  Tick start_tick;
  Tick reported_tick;
  /// The least distance behind the verified tick since the first report.
  uint64_t lag_tick_count_min = UINT64_MAX;
  Instant added_at;
  Instant progressed_at;
  Instant connected_at;
  bool has_caught_up = false;
  ReplicaHealth health = ReplicaHealth::kHealthy;
};

/// Judges the health of one arena's replicas from their links and hash reports.
class ReplicaMonitor {
 public:
  /// Lets a link reopen, or a new leader connect, before a replica's state is given up.
  static constexpr Duration kDisconnectionTimeout = 500ms;

  ReplicaMonitor(const PeerNetwork& network, const pb::ArenaRecord& arena, HashVerifier& verifier);

  /// Follows the arena's committed replica set, in `verifier` too.
  void update_replicas(Instant now);
  /// Updates the progress and health of every replica.
  void assess_replicas(Instant now);
  /// Call it after a rebuild timed out, since a long replay is indistinguishable from a hang.
  void double_rebuild_timeout();

  /// Oldest first.
  [[nodiscard]] std::span<const MonitoredReplica> get_replicas() const { return replicas_; }
  /// Returns true if the committed set has `replica_id` on `node_id`.
  [[nodiscard]] bool has_replica(NodeId node_id, ReplicaId replica_id) const;
  /// Returns true if the arena is awake and fewer than three responsive replicas are within
  /// half a second of its verified tick.
  [[nodiscard]] bool is_under_replicated() const;
  /// Counts the replicas whose process is disconnected or has ended.
  [[nodiscard]] int count_lost_replicas() const;
  [[nodiscard]] bool is_quorum_disconnected() const;
  /// Returns true if two replicas that have caught up remain without the one on `node_id`.
  [[nodiscard]] bool has_quorum_without(NodeId node_id) const;
  /// Returns true if `replica` can stand in for another without delaying a frame.
  [[nodiscard]] bool is_current(const MonitoredReplica& replica) const;
  /// Returns true if a rebuild from the stored checkpoint would skip seconds of `replica`'s ticks.
  [[nodiscard]] bool is_behind_checkpoint(const MonitoredReplica& replica) const;

 private:
  ReplicaHealth assess_replica(MonitoredReplica& replica, Instant now) const;

  const PeerNetwork& network_;
  const pb::ArenaRecord& arena_;
  HashVerifier& verifier_;
  std::vector<MonitoredReplica> replicas_;
  Duration rebuild_timeout_;
};

}  // namespace tickarena

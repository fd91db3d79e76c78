#pragma once

#include <array>
#include <optional>

#include "base/limits.hpp"
#include "cluster/replica_votes.hpp"
#include "proto/replica.pb.h"
#include "roles/sequencer/leadership/hash_verifier.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Obtains one arena's checkpoints. A round asks the replicas for the digest of one tick, fetches
/// the data once two agree, checks and stores it, and logs it; the other members then fetch it. A
/// round that does not finish is repeated at a later tick.
///
/// A hot arena, and one with a new replica, has further rounds. Their checkpoints stay in this
/// leader's memory and only shorten rebuilds.
class Checkpointer {
 public:
  /// Marks a replica as diverged in `verifier` if its digest differs from the verified one.
  Checkpointer(LeaderContext& context, const pb::ArenaRecord& arena, HashVerifier& verifier);

  /// Returns true if the replicas are to checkpoint the newly committed `tick`, and then starts a
  /// round. `tick_cost` is their computation per tick. `minimum_tick` asks for a checkpoint at or
  /// after that tick regardless of the schedule.
  [[nodiscard]] bool start_round_if_due(Tick tick, Duration tick_cost, Tick minimum_tick);
  /// Makes a round due if a new replica would otherwise replay many ticks. Returns true while that
  /// replica should wait for the round, which is for a bounded number of committed ticks.
  /// `memory_kib` is that of one replica; no round is due while the simulators lack it.
  [[nodiscard]] bool request_recent_checkpoint(uint32_t memory_kib);

  void add_digest(NodeId node_id, const pb::CheckpointDigest& digest);
  /// Takes the data out of `upload`.
  void add_upload(pb::CheckpointUpload& upload);
  /// Returns the newest checkpoint in memory up to `last_tick`, or null if a stored one is as new.
  [[nodiscard]] const pb::BaseState* find_cached_state(Tick last_tick) const;

 private:
  struct Round {
    Tick tick;
    bool is_stored = true;
    ReplicaVotes<uint64_t> digests{limits::kReplicaCount};
    std::optional<uint64_t> verified_digest;
    bool has_upload = false;
    /// An upload that arrived before the hash reports that verify `tick`.
    std::optional<pb::CheckpointUpload> early_upload;
  };

  [[nodiscard]] uint64_t get_interval_tick_count(Duration tick_cost) const;
  void cache_checkpoint(const pb::CheckpointRecord& checkpoint, Bytes data);
  void store_checkpoint(const pb::CheckpointRecord& checkpoint, ByteView data);

  LeaderContext& context_;
  const pb::ArenaRecord& arena_;
  HashVerifier& verifier_;
  /// Kept after it finishes, to check the third replica's digest.
  Round round_;
  /// Grows with each round that does not finish, so that a slow upload is not abandoned forever.
  uint64_t round_timeout_tick_count_;
  /// A round is due until a checkpoint has this tick or a later one.
  Tick requested_tick_;
  /// The newest is last. A replica that was assigned just before it needs the previous one.
  std::array<pb::BaseState, 2> cached_states_;
  Lifetime lifetime_;
};

}  // namespace tickarena

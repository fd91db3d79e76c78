#pragma once

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena::world {

inline constexpr uint8_t kReplicaCheckpointVersion = 1;

/// The parts of a replica's checkpoint, which follow its version byte. A replay needs only `world`.
struct ReplicaCheckpoint {
  /// The snapshot of the frame encoder, with a size prefix.
  ByteView view;
  /// The output of World::save().
  ByteView world;
};

/// Safe on any bytes. The parts of a truncated checkpoint are empty or fail to load.
[[nodiscard]] inline Result<ReplicaCheckpoint> split_replica_checkpoint(ByteView checkpoint) {
  ByteReader reader(checkpoint);
  if (const auto version = reader.read<uint8_t>(); version != kReplicaCheckpointVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "checkpoint version={} is not the supported {}", version,
                      kReplicaCheckpointVersion);
  }
  const ByteView view = reader.read_sized_bytes();
  return ReplicaCheckpoint{view, reader.get_remaining()};
}

/// Returns the world's part of a replica's checkpoint, and any other bytes unchanged. A world's
/// checkpoint and a scene begin with a letter, so neither is mistaken for a replica's checkpoint.
[[nodiscard]] inline ByteView get_world_checkpoint(ByteView checkpoint) {
  const Result<ReplicaCheckpoint> parts = split_replica_checkpoint(checkpoint);
  return parts ? parts->world : checkpoint;
}

}  // namespace tickarena::world

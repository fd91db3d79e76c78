#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Returns the last tick of `chunk`, which is first_tick - 1 if it is empty.
[[nodiscard]] inline Tick get_last_tick(const pb::HistoryChunk& chunk) {
  return {chunk.first_tick() + chunk.tick_count() - 1};
}

[[nodiscard]] inline Tick get_committed_tick(const pb::ArenaRecord& arena) {
  return get_last_tick(arena.tail());
}

/// Returns the newest tick whose state hash is in the log.
[[nodiscard]] inline Tick get_verified_tick(const pb::ArenaRecord& arena) {
  return {arena.tail().first_tick() + arena.tail().state_hashes_size() - 1};
}

/// Returns the tick of the newest verified checkpoint, or 0 for the scene.
[[nodiscard]] inline Tick get_checkpoint_tick(const pb::ArenaRecord& arena) {
  return {arena.checkpoints().empty() ? 0 : arena.checkpoints().rbegin()->tick()};
}

/// Increases with every change of the arena other than its archival and loading.
[[nodiscard]] inline uint64_t get_revision(const pb::ArenaRecord& arena) {
  return arena.change_count() + get_committed_tick(arena).value + get_verified_tick(arena).value;
}

/// Returns the saved commands of the future `tick`, adding an empty list if there are none.
pb::LoggedTick& get_scheduled_tick(pb::ArenaRecord& arena, uint64_t tick);

/// Appends `tick`, which must follow the last tick of `chunk`.
void append_tick(pb::HistoryChunk& chunk, const pb::LoggedTick& tick);

/// Returns the first `tick_count` ticks of `chunk`, with its first `hash_count` state hashes.
[[nodiscard]] pb::HistoryChunk copy_prefix(const pb::HistoryChunk& chunk, uint64_t tick_count,
                                           int hash_count);

/// Removes the ticks that have a state hash from `chunk` and returns them as a serialized segment.
[[nodiscard]] Bytes cut_segment(pb::HistoryChunk& chunk);

/// Checks a chunk that this process did not build. Decodes all its commands.
Result<void> validate_chunk(const pb::HistoryChunk& chunk);

/// Parses what cut_segment() returned.
Result<pb::HistoryChunk> parse_segment(ByteView segment);

/// Appends the ticks of `chunk` in [first_tick, last_tick] to the serialized HistoryPage `page`,
/// with its fields first_tick, tick_count and state_hashes. `first_tick` must not precede `chunk`.
void append_page_ticks(const pb::HistoryChunk& chunk, Tick first_tick, Tick last_tick, Bytes& page);

/// Returns the ticks of `chunk` that have commands.
[[nodiscard]] google::protobuf::RepeatedPtrField<pb::LoggedTick> decode_ticks(
    const pb::HistoryChunk& chunk);

}  // namespace tickarena

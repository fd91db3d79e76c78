#pragma once

#include <charconv>
#include <string_view>

#include "base/ids.hpp"

/// What a blob's name tells without the arena's record.
namespace tickarena {

/// Returns the arena id with which `name` begins; 0 if there is none.
[[nodiscard]] inline ArenaId get_blob_arena_id(std::string_view name) {
  ArenaId arena_id;
  std::from_chars(name.begin(), name.end(), arena_id.value);
  return arena_id;
}

/// True for checkpoints, for which no member waits. All other blobs are irreplaceable.
[[nodiscard]] inline bool is_recomputable_blob(std::string_view name) {
  return name.find(".checkpoint.") != std::string_view::npos;
}

/// One directory holds the blobs of this many arenas with consecutive serial numbers.
inline constexpr uint64_t kShardArenaCount = 256;

[[nodiscard]] constexpr uint64_t get_shard(ArenaId arena_id) {
  return arena_id.value / kPartitionIdLimit / kShardArenaCount;
}

}  // namespace tickarena

#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Returns a replica's computation per tick in the arena's last run, or else as its scene suggests.
[[nodiscard]] inline Duration get_expected_tick_cost(const pb::ArenaRecord& arena) {
  const uint32_t cost_us = arena.last_tick_cost_us() != 0
                               ? arena.last_tick_cost_us()
                               : arena.properties().scene_cost().tick_cost_us();
  return std::min<Duration>(cost_us * 1us, kTickPeriod);
}

/// Covers one replica's world, its frames and the copy for a checkpoint.
[[nodiscard]] inline uint32_t get_expected_memory_kib(uint32_t body_count) {
  constexpr uint32_t kEmptyReplicaKib = 128;
  constexpr uint32_t kBodyCountMax = 8'192;
  return kEmptyReplicaKib + std::min(body_count, kBodyCountMax);
}

[[nodiscard]] inline uint32_t get_expected_memory_kib(const pb::ArenaRecord& arena) {
  return get_expected_memory_kib(arena.properties().scene_cost().body_count());
}

}  // namespace tickarena

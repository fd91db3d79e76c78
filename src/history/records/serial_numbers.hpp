#pragma once

#include <cstdint>

#include "base/ids.hpp"

namespace tickarena {

/// In format version 1, every cluster counts its serial numbers from 1, so those up to this value
/// can name different arenas in two clusters. Greater ones are random; see ArenaIdAllocator.
inline constexpr uint64_t kSequentialSerialNumberMax = 100'000'000;

/// A restore adds partitions up to this number, so that its arenas keep their ids.
inline constexpr uint32_t kRestoredPartitionCountMax = 128;

[[nodiscard]] constexpr uint64_t get_serial_number(ArenaId arena_id) {
  return arena_id.value / kPartitionIdLimit;
}

[[nodiscard]] constexpr bool is_sequential_id(ArenaId arena_id) {
  return get_serial_number(arena_id) <= kSequentialSerialNumberMax;
}

}  // namespace tickarena

#pragma once

#include <array>
#include <cstdint>

#include "determinism/command_stream.hpp"

namespace tickarena::physics {

struct PinnedRun {
  CommandStream::Profile profile;
  uint64_t seed;
  uint32_t body_count;
  uint32_t tick_count;
  /// Covers the state hash of every tick, every query result and the bytes of a checkpoint.
  uint64_t expected_hash;
};

/// The results of engine version 1. Saved experiments depend on them: code that changes one is a
/// new engine version, and must keep this one available.
inline constexpr std::array kPinnedRuns = {
    PinnedRun{CommandStream::Profile::kHeap, 1, 300, 1800, 0xd68b5ffc7e961e02},
    PinnedRun{CommandStream::Profile::kFloor, 2, 150, 3600, 0xb2017e98b6c59d90},
    PinnedRun{CommandStream::Profile::kExtreme, 3, 60, 600, 0xadf3187e39907b8e},
    PinnedRun{CommandStream::Profile::kExtreme, 4, 60, 600, 0x4dd96be881127bc3},
};

}  // namespace tickarena::physics

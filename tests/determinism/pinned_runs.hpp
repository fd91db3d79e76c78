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
  /// The run upgrades from the first version to the second after half of its ticks.
  std::array<EngineVersion, 2> versions = {1, 1};
};

/// The results of each engine version. Saved experiments depend on them: code that changes one is a
/// new engine version, and must keep the old one available.
inline constexpr std::array kPinnedRuns = {
    PinnedRun{CommandStream::Profile::kHeap, 1, 300, 1800, 0xd480da624958336a},
    PinnedRun{CommandStream::Profile::kFloor, 2, 150, 3600, 0x1f26048cc5691cfa},
    PinnedRun{CommandStream::Profile::kExtreme, 3, 60, 600, 0xad03a167e747ff21},
    PinnedRun{CommandStream::Profile::kExtreme, 4, 60, 600, 0x02c46f695cb4a9b6},
    PinnedRun{CommandStream::Profile::kHeap, 5, 150, 200, 0xb9005b955fd320f0},
    PinnedRun{CommandStream::Profile::kFloor, 6, 80, 300, 0xb7fdec90634b2ce9},
    PinnedRun{CommandStream::Profile::kExtreme, 7, 40, 100, 0xfdaed81f23768ae2},
    PinnedRun{CommandStream::Profile::kHeap, 8, 300, 900, 0xea5fbe4cf9707354, {2, 2}},
    PinnedRun{CommandStream::Profile::kFloor, 9, 150, 1800, 0x507e10a6405be0f1, {2, 2}},
    PinnedRun{CommandStream::Profile::kExtreme, 10, 60, 600, 0x209f5186f9e84f51, {2, 2}},
    PinnedRun{CommandStream::Profile::kHeap, 11, 150, 200, 0x8594258888005810, {2, 2}},
    PinnedRun{CommandStream::Profile::kFloor, 12, 80, 300, 0xcb95c59e606aa8c2, {2, 2}},
    PinnedRun{CommandStream::Profile::kExtreme, 13, 40, 100, 0x110010d4d9146bdc, {2, 2}},
    PinnedRun{CommandStream::Profile::kHeap, 14, 10, 300, 0xd29a08707af87fc3, {2, 2}},
    PinnedRun{CommandStream::Profile::kHeap, 15, 60, 200, 0x3fd193f358fc91bd, {1, 2}},
    PinnedRun{CommandStream::Profile::kExtreme, 16, 40, 100, 0xad65b8f6c39b8355, {1, 2}},
};

/// `verify-short` skips longer runs, which take minutes without optimization.
inline constexpr uint32_t kShortRunTickCountMax = 300;

}  // namespace tickarena::physics

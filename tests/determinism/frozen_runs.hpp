#pragma once

#include <array>
#include <cstdint>

#include "determinism/frozen_command_stream.hpp"

namespace tickarena::frozen::physics {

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

/// The results of engine versions 1 to 3. Saved experiments depend on them, so they never change.
inline constexpr std::array kPinnedRuns = {
    PinnedRun{CommandStream::Profile::kHeap, 1, 300, 1800, 0xd480da624958336a},
    PinnedRun{CommandStream::Profile::kFloor, 2, 150, 3600, 0x1f26048cc5691cfa},
    PinnedRun{CommandStream::Profile::kExtreme, 3, 60, 600, 0xad03a167e747ff21},
    PinnedRun{CommandStream::Profile::kExtreme, 4, 60, 600, 0x02c46f695cb4a9b6},
    PinnedRun{CommandStream::Profile::kHeap, 5, 150, 200, 0xb9005b955fd320f0},
    PinnedRun{CommandStream::Profile::kFloor, 6, 80, 300, 0xb7fdec90634b2ce9},
    PinnedRun{CommandStream::Profile::kExtreme, 7, 40, 100, 0xfdaed81f23768ae2},
    PinnedRun{CommandStream::Profile::kHeap, 8, 300, 900, 0x3438088eec2f9309, {2, 2}},
    PinnedRun{CommandStream::Profile::kFloor, 9, 150, 1800, 0x24ae52e780b3a0da, {2, 2}},
    PinnedRun{CommandStream::Profile::kExtreme, 10, 60, 600, 0x65e831486bad215e, {2, 2}},
    PinnedRun{CommandStream::Profile::kHeap, 11, 150, 200, 0xc61b84d45a54d003, {2, 2}},
    PinnedRun{CommandStream::Profile::kFloor, 12, 80, 300, 0xbdf2d92632b2bb4f, {2, 2}},
    PinnedRun{CommandStream::Profile::kExtreme, 13, 40, 100, 0xea73dc52661a8fc9, {2, 2}},
    PinnedRun{CommandStream::Profile::kHeap, 14, 10, 300, 0x62df9947ad024074, {2, 2}},
    PinnedRun{CommandStream::Profile::kHeap, 15, 60, 200, 0x6f0821af73d1d8f3, {1, 2}},
    PinnedRun{CommandStream::Profile::kExtreme, 16, 40, 100, 0x283c0d8e83748609, {1, 2}},
    PinnedRun{CommandStream::Profile::kHeap, 17, 300, 600, 0x90f10bb5bba4b316, {3, 3}},
    PinnedRun{CommandStream::Profile::kFloor, 18, 150, 900, 0x390456cda88935fb, {3, 3}},
    PinnedRun{CommandStream::Profile::kExtreme, 19, 60, 600, 0x97430a6735580712, {3, 3}},
    PinnedRun{CommandStream::Profile::kHeap, 20, 100, 120, 0x58e5e349da313aa9, {3, 3}},
    PinnedRun{CommandStream::Profile::kFloor, 21, 80, 200, 0x28f527d58edb9b94, {3, 3}},
    PinnedRun{CommandStream::Profile::kExtreme, 22, 20, 100, 0x3b46e30432961678, {3, 3}},
    PinnedRun{CommandStream::Profile::kHeap, 23, 10, 200, 0xf0333c67094fce31, {3, 3}},
    PinnedRun{CommandStream::Profile::kHeap, 24, 40, 120, 0x31c1a24b83ddf052, {2, 3}},
    PinnedRun{CommandStream::Profile::kExtreme, 25, 20, 100, 0x3e9c4818ceb98a52, {1, 3}},
};

}  // namespace tickarena::frozen::physics

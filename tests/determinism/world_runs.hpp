#pragma once

#include <array>
#include <cstdint>

#include "simulation/formats/engine_version.hpp"

namespace tickarena::world {

struct WorldRun {
  enum class Kind : uint8_t {
    /// Random commands of every type, on a damped floor or under gravity.
    kTopDown,
    kSideView,
    /// Exceeds each limit of formats/world_limits.hpp in a paused world.
    kLimits,
    /// As kTopDown, with teams, rules and a gripper.
    kMatch,
  };

  Kind kind;
  /// The run upgrades from the first version to the second after half of its ticks.
  std::array<physics::EngineVersion, 2> versions;
  /// Selects other random commands than those of the pinned run, which has seed 0.
  uint64_t seed = 0;
};

/// Covers the state hash and the command results of every tick, a checkpoint and a fork.
[[nodiscard]] uint64_t compute_world_run_hash(const WorldRun& run);

struct PinnedWorldRun {
  WorldRun run;
  uint64_t expected_hash;
};

/// The results of release 0.3.0. Saved experiments depend on them, so they never change.
inline constexpr auto kFrozenWorldRuns = std::to_array<PinnedWorldRun>({
    {{WorldRun::Kind::kTopDown, {1, 1}}, 0x44ccd0997f420843},
    {{WorldRun::Kind::kTopDown, {2, 2}}, 0x96e948fc64ea02f9},
    {{WorldRun::Kind::kTopDown, {3, 3}}, 0xe76af3df5362c947},
    {{WorldRun::Kind::kTopDown, {1, 3}}, 0xd4e5ff98d7613c40},
    {{WorldRun::Kind::kSideView, {1, 1}}, 0xba1a611e8bc91cfb},
    {{WorldRun::Kind::kSideView, {2, 2}}, 0x8f16776728d9821c},
    {{WorldRun::Kind::kSideView, {3, 3}}, 0xa3b395cba67a33ec},
    {{WorldRun::Kind::kSideView, {1, 3}}, 0xcde076ad93f6552b},
    {{WorldRun::Kind::kLimits, {1, 1}}, 0x5dcd9b2e00fc5f42},
    {{WorldRun::Kind::kLimits, {2, 2}}, 0x45be614e115a120a},
    {{WorldRun::Kind::kLimits, {3, 3}}, 0x2a462af50bf6ad36},
    {{WorldRun::Kind::kLimits, {1, 3}}, 0xd528bcaaa69d7386},
});

}  // namespace tickarena::world

#pragma once

#include <cstdint>

#include "simulation/frozen/physics/state.hpp"

namespace tickarena::frozen::physics {

/// Each hash also rereads every 512th body and joint, starting at an index that advances per step.
inline constexpr uint32_t kScrubPeriod = 512;

// The terms of State::resting_hash.
[[nodiscard]] uint64_t hash_body_constants(const State& state, BodyIndex index);
[[nodiscard]] uint64_t hash_resting_body(const State& state, BodyIndex index);
[[nodiscard]] uint64_t hash_joint_constants(const State& state, uint32_t joint_index);
[[nodiscard]] uint64_t hash_joint_variables(const State& state, uint32_t joint_index);

[[nodiscard]] uint64_t hash_scrub_window(const State& state, uint64_t window_index);
[[nodiscard]] uint64_t hash_state(const State& state);

}  // namespace tickarena::frozen::physics

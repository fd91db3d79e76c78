#pragma once

#include <cstdint>

#include "physics/state.hpp"

namespace tickarena::physics {

// The terms of State::resting_hash.
[[nodiscard]] uint64_t hash_body_constants(const State& state, BodyIndex index);
[[nodiscard]] uint64_t hash_resting_body(const State& state, BodyIndex index);
[[nodiscard]] uint64_t hash_joint_constants(const State& state, uint32_t joint_index);
[[nodiscard]] uint64_t hash_joint_variables(const State& state, uint32_t joint_index);

[[nodiscard]] uint64_t hash_state(const State& state);

}  // namespace tickarena::physics

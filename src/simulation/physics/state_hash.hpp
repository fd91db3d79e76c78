#pragma once

#include <array>
#include <cstdint>

#include "base/random.hpp"
#include "simulation/physics/state.hpp"

namespace tickarena::physics {

/// Each hash also rereads every 512th body and joint, starting at an index that advances per step.
inline constexpr uint32_t kScrubPeriod = 512;

inline constexpr auto kHashMultipliers = [] {
  std::array<uint64_t, 32> multipliers{};
  Random random(1);
  for (uint64_t& multiplier : multipliers) {
    multiplier = random.draw() | 1;
  }
  return multipliers;
}();

/// A change to any one word always changes the result.
template <size_t kWordCount>
[[nodiscard]] uint64_t sum_weighted_words(const std::array<uint64_t, kWordCount>& words) {
  uint64_t sum = 0;
  for (size_t index = 0; index < kWordCount; ++index) {
    sum += words[index] * kHashMultipliers[index];
  }
  return sum;
}

// The terms of State::resting_hash.
[[nodiscard]] uint64_t hash_body_constants(const State& state, BodyIndex index);
[[nodiscard]] uint64_t hash_resting_body(const State& state, BodyIndex index);
[[nodiscard]] uint64_t hash_joint_constants(const State& state, uint32_t joint_index);
[[nodiscard]] uint64_t hash_joint_variables(const State& state, uint32_t joint_index);

[[nodiscard]] uint64_t hash_scrub_window(const State& state, uint64_t window_index);
[[nodiscard]] uint64_t hash_state(const State& state);

}  // namespace tickarena::physics

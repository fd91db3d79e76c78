#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "simulation/view/types.hpp"

/// Dead reckoning of one body. Each axis (x, y, angle) is extrapolated from the grid point at which
/// it was last corrected. Coordinates wrap modulo 2^32.
namespace tickarena::view {

inline constexpr int kAxisCount = 3;
using Coordinates = std::array<uint32_t, kAxisCount>;

/// The grid is 1/1024 m and 1/4096 turn.
inline constexpr std::array<int, kAxisCount> kGridShifts = {10, 10, 20};
/// Velocities are in 1/16 grid unit per tick.
inline constexpr int kVelocityFractionBits = 4;
/// What each unit of a correction after the first adds, in grid units.
inline constexpr std::array<int32_t, kAxisCount> kCorrectionSteps = {6, 6, 9};
inline constexpr std::array<int32_t, kAxisCount> kTolerances = {
    kPositionTolerance, kPositionTolerance, kAngleTolerance};
/// Extrapolation stops at this age.
inline constexpr uint8_t kAgeMax = 127;
inline constexpr int8_t kLastCorrectionMax = 3;

/// The predictor state of a body that is not at rest. The view hash reads its bytes.
struct Motion {
  BodyId id;
  /// The grid point of the last correction.
  Coordinates anchor{};
  /// At the last correction.
  std::array<int16_t, kAxisCount> velocity{};
  /// Ticks since the last correction.
  std::array<uint8_t, kAxisCount> age{kAgeMax, kAgeMax, kAgeMax};
  /// Clamped to kLastCorrectionMax; 0 before the first.
  std::array<int8_t, kAxisCount> last_correction{};
  /// 1 for rovers and kinematic bodies, whose velocity is not expected to decay.
  uint32_t is_driven = 0;
};
static_assert(std::has_unique_object_representations_v<Motion> && sizeof(Motion) == 32);

/// Functions of age, with 8 fraction bits.
struct Extrapolation {
  /// The distance covered at an initial velocity of 1.
  std::array<int16_t, kAgeMax + 1> distance{};
  /// The fraction of the initial velocity that remains.
  std::array<int16_t, kAgeMax + 1> velocity{};
  /// The velocity change per grid unit of drift. It is reduced at age 1, where an error is
  /// often a displacement by the contact solver.
  std::array<int16_t, kAgeMax + 1> gain{};
};

/// The velocity loses `decay` / 1024 of itself in each tick.
constexpr Extrapolation make_extrapolation(int32_t decay) {
  Extrapolation table;
  int32_t velocity = 1 << 16;
  int32_t distance = 0;
  for (int age = 1; age <= kAgeMax; ++age) {
    velocity -= velocity * decay / 1024;
    distance += velocity;
    table.distance[age] = static_cast<int16_t>(distance >> 8);
    table.velocity[age] = static_cast<int16_t>(velocity >> 8);
    table.gain[age] = static_cast<int16_t>((1024 << kVelocityFractionBits) / std::max(4 * age, 5));
  }
  return table;
}

/// Indexed by Motion::is_driven.
inline constexpr std::array<Extrapolation, 2> kExtrapolations = {make_extrapolation(33),
                                                                 make_extrapolation(0)};

constexpr Coordinates to_coordinates(const Pose& pose) {
  return {static_cast<uint32_t>(pose.x), static_cast<uint32_t>(pose.y), pose.angle};
}

constexpr Pose to_pose(const Coordinates& coordinates) {
  return {static_cast<int32_t>(coordinates[0]), static_cast<int32_t>(coordinates[1]),
          coordinates[2]};
}

constexpr uint32_t round_to_grid(uint32_t coordinate, int axis) {
  const int shift = kGridShifts[axis];
  return (coordinate + (1U << (shift - 1))) >> shift << shift;
}

/// Returns `left - right` in grid units, the shorter way round. Both must be on the grid.
constexpr int32_t subtract_on_grid(uint32_t left, uint32_t right, int axis) {
  return static_cast<int32_t>(left - right) >> kGridShifts[axis];
}

constexpr uint32_t add_on_grid(uint32_t coordinate, int32_t grid_units, int axis) {
  return coordinate + (static_cast<uint32_t>(grid_units) << kGridShifts[axis]);
}

/// Returns whether `left` and `right` differ by more than `tolerance`.
constexpr bool exceeds_tolerance(uint32_t left, uint32_t right, uint32_t tolerance) {
  return left - right + tolerance > 2 * tolerance;
}

constexpr uint32_t predict_axis(const Motion& motion, int axis) {
  const int32_t distance = kExtrapolations[motion.is_driven].distance[motion.age[axis]];
  const int32_t displacement = (motion.velocity[axis] * distance + 128) >> 8;
  return motion.anchor[axis] +
         (static_cast<uint32_t>(displacement) << (kGridShifts[axis] - kVelocityFractionBits));
}

constexpr Coordinates predict(const Motion& motion) {
  return {predict_axis(motion, 0), predict_axis(motion, 1), predict_axis(motion, 2)};
}

/// Increments each age up to kAgeMax with one addition. Returns the ages, x in the low byte.
inline uint32_t advance_ages(Motion& motion) {
  static_assert(kAgeMax == 127 && std::endian::native == std::endian::little);
  constexpr uint32_t kOnes = 0x010101;
  // The fourth byte is last_correction[0], which no carry reaches.
  char* const bytes = reinterpret_cast<char*>(&motion) + offsetof(Motion, age);
  uint32_t ages = 0;
  std::memcpy(&ages, bytes, sizeof(ages));
  ages += kOnes;
  ages -= ages >> 7 & kOnes;
  std::memcpy(bytes, &ages, sizeof(ages));
  return ages;
}

/// Without a branch, and modulo 2^32.
constexpr int32_t negate_if(int32_t value, bool condition) {
  return static_cast<int32_t>((static_cast<uint32_t>(value) ^ (0U - condition)) + condition);
}

/// The effect of the first unit of a correction.
struct FirstStep {
  /// The move of the anchor, in grid units. At most twice the tolerance less half a grid unit.
  int8_t offset;
  /// The error that is attributed to the velocity, in half grid units.
  int8_t drift;
};

/// By whether the axis is the angle, the age exceeds 2, and the sign differs from that of the last
/// correction. A reversal often undoes an overshoot, so its lower drift damps limit cycles.
inline constexpr std::array<FirstStep, 8> kFirstSteps = {
    {{7, 9}, {6, 8}, {6, 11}, {6, 6}, {10, 12}, {9, 10}, {8, 12}, {8, 8}}};

constexpr FirstStep get_first_step(const Motion& motion, int axis, bool is_negative) {
  const bool is_reversed = is_negative != (motion.last_correction[axis] < 0);
  return kFirstSteps[4 * int{axis == 2} + 2 * int{motion.age[axis] > 2} + int{is_reversed}];
}

/// Returns the smallest non-zero correction that brings `predicted` within the tolerance of
/// `exact`, which it must exceed.
constexpr int32_t compute_correction(const Motion& motion, int axis, uint32_t predicted,
                                     uint32_t exact) {
  const auto error = static_cast<int32_t>(exact - round_to_grid(predicted, axis));
  const auto magnitude = static_cast<uint32_t>(negate_if(error, error < 0));
  const uint32_t first_limit =
      add_on_grid(kTolerances[axis], get_first_step(motion, axis, error < 0).offset, axis);
  int32_t step_count = 1;
  if (magnitude > first_limit) {
    const uint32_t step = kCorrectionSteps[axis] << kGridShifts[axis];
    step_count = static_cast<int32_t>(2 + (magnitude - first_limit - 1) / step);
  }
  return negate_if(step_count, error < 0);
}

/// Moves the anchor by `correction` steps from `predicted`, and attributes the drift to a constant
/// velocity error since the previous correction. |correction| must be from 1 to 2^24.
constexpr void apply_correction(Motion& motion, int axis, uint32_t predicted, int32_t correction) {
  const Extrapolation& table = kExtrapolations[motion.is_driven];
  const uint8_t age = motion.age[axis];
  const bool is_negative = correction < 0;
  const FirstStep first = get_first_step(motion, axis, is_negative);
  const int32_t excess = (negate_if(correction, is_negative) - 1) * kCorrectionSteps[axis];
  const int32_t grid_units = negate_if(first.offset + excess, is_negative);
  const int32_t drift = negate_if(first.drift + 2 * excess, is_negative);
  const int64_t velocity = (2 * int64_t{motion.velocity[axis]} * table.velocity[age] +
                            int64_t{drift} * table.gain[age]) /
                           512;
  motion.anchor[axis] = add_on_grid(round_to_grid(predicted, axis), grid_units, axis);
  motion.velocity[axis] = static_cast<int16_t>(std::clamp<int64_t>(velocity, -32767, 32767));
  motion.age[axis] = 0;
  motion.last_correction[axis] =
      static_cast<int8_t>(std::clamp<int32_t>(correction, -kLastCorrectionMax, kLastCorrectionMax));
}

}  // namespace tickarena::view

#pragma once

#include <cstdint>

#include "simulation/formats/fixed_math.hpp"
#include "simulation/formats/physics_limits.hpp"

/// Constants that more than one stage of a step uses. A change is a new engine version.
namespace tickarena::physics {

inline constexpr int32_t kStepsPerSecond = 60;
inline constexpr int32_t kSubstepCount = 4;
inline constexpr int32_t kSubstepsPerSecond = kStepsPerSecond * kSubstepCount;
inline constexpr int32_t kStepDuration = to_q<30>(1.0 / kStepsPerSecond);
inline constexpr int32_t kSubstepDuration = to_q<30>(1.0 / kSubstepsPerSecond);

/// Shapes closer than this, plus the distance by which they approach in one step, are in contact.
inline constexpr Fixed kContactDistance = to_fixed(0.02);

/// A surface with less spin counts as not turning.
inline constexpr Fixed kTurningSpinMin = to_fixed(0.0002);

/// Bound on each velocity component between the iterations of a step.
inline constexpr Fixed kSolverSpeedMax = to_fixed(128);
/// Bound on each component of the velocity change that forces cause in one substep.
inline constexpr Fixed kSubstepVelocityChangeMax = kSpeedMax / kSubstepCount;

/// A contact impulse is divided by the pair's reduced mass, which makes it a velocity, in Q13.18.
inline constexpr int kImpulseFractionBits = 18;
inline constexpr int32_t kContactImpulseMax = to_q<kImpulseFractionBits>(128);
/// A joint impulse is normalized in the same way, in Q11.20.
inline constexpr int32_t kJointImpulseMax = to_fixed(256);

/// A velocity or impulse in Q31.32, for values that would be too coarse as a Fixed.
using Precise = int64_t;
inline constexpr int kPreciseShift = 12;

constexpr Precise to_precise(int64_t fixed_value) {
  return fixed_value * (1 << kPreciseShift);
}

/// Returns the nearest Q11.20 value after adding the Q1.30 `dither` of its last bit.
constexpr int64_t round_precise(Precise value, int32_t dither) {
  return shift_rounded(value + (dither >> (kUnitFractionBits - kPreciseShift)), kPreciseShift);
}

/// BodyProperties::energy_surplus from a body's creation or relocation until its first step.
inline constexpr int64_t kInitialEnergySurplus = -1;
/// Bound on the magnitude of that field.
inline constexpr int64_t kEnergySurplusMax = int64_t{kSolverSpeedMax} * kSolverSpeedMax;
/// Values of BodyProperties::energy_reserve that do not limit corrections: from an edit until the
/// body has no open joint and no deep overlap, and while it is powered.
inline constexpr int64_t kUnsettledEnergyReserve = kEnergySurplusMax + 1;
inline constexpr int64_t kPoweredEnergyReserve = kEnergySurplusMax + 2;

/// A body may sleep after it has been slow for this many steps.
inline constexpr int32_t kRestStepCount = 30;

/// Pairs of bodies with overlapping bounding boxes, and therefore contacts. Further pairs are not
/// created: their bodies pass through each other until there is room.
inline constexpr uint32_t kPairCountMax = 49'152;

}  // namespace tickarena::physics

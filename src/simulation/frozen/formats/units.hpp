#pragma once

#include <cstdint>

/// The number formats of the stepper. All quantities are in SI units; y points up and positive
/// angles are counterclockwise.
namespace tickarena::frozen::physics {

/// Q11.20: m, m/s, m/s^2, rad/s, 1/s, kg/m^2 and ratios.
using Fixed = int32_t;
inline constexpr int kFixedFractionBits = 20;
inline constexpr Fixed kFixedOne = 1 << kFixedFractionBits;

/// Q15.16: N and N m.
using Force = int32_t;
inline constexpr int kForceFractionBits = 16;
inline constexpr Force kForceOne = 1 << kForceFractionBits;

/// A fraction of a turn in units of 2^-32. Wraps around.
using Angle = uint32_t;
inline constexpr Angle kQuarterTurn = 1U << 30;

struct Vector2 {
  int32_t x = 0;
  int32_t y = 0;

  constexpr bool operator==(const Vector2&) const = default;
};

// The conversions below serve constants, parsers and tests; the stepper calls none at run time.
// Each argument must be within the range of the result's format.

inline constexpr double kRadiansPerTurn = 6.283185307179586;

constexpr int64_t round_to_integer(double value) {
  return static_cast<int64_t>(value < 0 ? value - 0.5 : value + 0.5);
}

constexpr Fixed to_fixed(double value) {
  return static_cast<Fixed>(round_to_integer(value * kFixedOne));
}

constexpr Vector2 to_fixed(double x, double y) {
  return {to_fixed(x), to_fixed(y)};
}

constexpr Force to_force(double value) {
  return static_cast<Force>(round_to_integer(value * kForceOne));
}

constexpr Angle to_angle(double radians) {
  return static_cast<Angle>(round_to_integer(radians / kRadiansPerTurn * 0x1p32));
}

constexpr double to_double(Fixed value) {
  return static_cast<double>(value) / kFixedOne;
}

/// Returns a value in [-pi, pi).
constexpr double to_radians(Angle angle) {
  return static_cast<int32_t>(angle) * 0x1p-32 * kRadiansPerTurn;
}

}  // namespace tickarena::frozen::physics

#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/assert.hpp"
#include "simulation/frozen/formats/units.hpp"

/// Scalar integer arithmetic. TICKARENA_PHYSICS_CHECKED makes every lossy narrowing abort.
namespace tickarena::frozen::physics {

#ifdef TICKARENA_PHYSICS_CHECKED
inline constexpr bool kIsOverflowChecked = true;
#else
inline constexpr bool kIsOverflowChecked = false;
#endif

__extension__ using Int128 = __int128;

/// Q1.30: unit vectors, sines and cosines.
inline constexpr int kUnitFractionBits = 30;
inline constexpr int32_t kUnitOne = 1 << kUnitFractionBits;

/// Converts a constant to a format with `kFractionBits` fraction bits.
template <int kFractionBits>
consteval int32_t to_q(double value) {
  return static_cast<int32_t>(round_to_integer(value * (int64_t{1} << kFractionBits)));
}

constexpr int32_t narrow(int64_t value) {
  if constexpr (kIsOverflowChecked) {
    TICKARENA_ASSERT(value == static_cast<int32_t>(value));
  }
  return static_cast<int32_t>(value);
}

/// Divides by 2^`bit_count` and rounds to nearest; a plain shift would cause a drift.
constexpr int64_t shift_rounded(int64_t value, int bit_count) {
  return (value + (int64_t{1} << (bit_count - 1))) >> bit_count;
}

constexpr int32_t multiply(int32_t left, int32_t right, int fraction_bits) {
  return narrow(shift_rounded(int64_t{left} * right, fraction_bits));
}

constexpr int32_t clamp_magnitude(int64_t value, int32_t magnitude_max) {
  return static_cast<int32_t>(std::clamp<int64_t>(value, -magnitude_max, magnitude_max));
}

/// Returns the square root, rounded down. `value` must not be negative.
constexpr int64_t compute_square_root(int64_t value) {
  if (value == 0) {
    return 0;
  }
  int64_t root = int64_t{1} << ((std::bit_width(static_cast<uint64_t>(value)) + 1) / 2);
  while (true) {
    const int64_t next_root = (root + value / root) / 2;
    if (next_root >= root) {
      return root;
    }
    root = next_root;
  }
}

constexpr Vector2 operator+(Vector2 left, Vector2 right) {
  return {left.x + right.x, left.y + right.y};
}

constexpr Vector2 operator-(Vector2 left, Vector2 right) {
  return {left.x - right.x, left.y - right.y};
}

constexpr Vector2 operator-(Vector2 vector) {
  return {-vector.x, -vector.y};
}

constexpr int64_t dot(Vector2 left, Vector2 right) {
  return int64_t{left.x} * right.x + int64_t{left.y} * right.y;
}

constexpr int64_t cross(Vector2 left, Vector2 right) {
  return int64_t{left.x} * right.y - int64_t{left.y} * right.x;
}

/// Returns the component of `vector` along the Q1.30 `direction`.
constexpr int32_t project(Vector2 vector, Vector2 direction) {
  return narrow(shift_rounded(dot(vector, direction), kUnitFractionBits));
}

/// Multiplies by the Q1.30 `factor`.
constexpr Vector2 scale(Vector2 vector, int32_t factor) {
  return {multiply(vector.x, factor, kUnitFractionBits),
          multiply(vector.y, factor, kUnitFractionBits)};
}

constexpr Vector2 rotate_quarter_turn(Vector2 vector) {
  return {-vector.y, vector.x};
}

/// `rotation` is the Q1.30 cosine and sine.
constexpr Vector2 rotate(Vector2 vector, Vector2 rotation) {
  return {project(vector, {rotation.x, -rotation.y}), project(vector, {rotation.y, rotation.x})};
}

constexpr Vector2 rotate_inverse(Vector2 vector, Vector2 rotation) {
  return rotate(vector, {rotation.x, -rotation.y});
}

constexpr int32_t compute_length(Vector2 vector) {
  return narrow(compute_square_root(dot(vector, vector)));
}

/// Returns the Q1.30 direction of `vector`, or the x axis for the zero vector.
constexpr Vector2 normalize(Vector2 vector) {
  const auto magnitude =
      static_cast<uint32_t>(std::max({vector.x, -vector.x, vector.y, -vector.y}));
  if (magnitude == 0) {
    return {kUnitOne, 0};
  }
  const int shift = std::max(0, 30 - static_cast<int>(std::bit_width(magnitude)));
  const Vector2 scaled{vector.x << shift, vector.y << shift};
  const int64_t length = compute_square_root(dot(scaled, scaled));
  return {narrow((int64_t{scaled.x} << kUnitFractionBits) / length),
          narrow((int64_t{scaled.y} << kUnitFractionBits) / length)};
}

/// Returns the Q1.30 cosine and sine of `angle`.
[[nodiscard]] Vector2 compute_rotation(Angle angle);

}  // namespace tickarena::frozen::physics

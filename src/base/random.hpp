#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace tickarena {

/// The SplitMix64 output function: a bijection in which each input bit affects every output bit.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

/// SplitMix64. Unlike the standard distributions, it yields the same values on every platform.
/// Not cryptographic.
class Random {
 public:
  explicit constexpr Random(uint64_t seed) : state_(seed) {}

  constexpr uint64_t draw() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }

  /// Returns a value in [0, limit). `limit` must be positive.
  constexpr uint64_t draw_below(uint64_t limit) { return draw() % limit; }

  /// Returns a value in [minimum, maximum].
  constexpr int64_t draw_between(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(draw_below(static_cast<uint64_t>(maximum - minimum) + 1));
  }

  constexpr Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }

  /// Returns a value in [0, 1).
  constexpr double draw_fraction() { return static_cast<double>(draw() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

}  // namespace tickarena

#pragma once

#include <cstdint>

#include "simulation/formats/fixed_math.hpp"

/// Faster forms of 128-bit operations, with the same results.
namespace tickarena::physics {

/// Returns the low 64 bits of `value` >> `kBitCount`. The operator compiles to SHRD, which AMD
/// processors run as microcode.
template <int kBitCount>
constexpr int64_t shift_wide(Int128 value) {
  return static_cast<int64_t>((static_cast<uint64_t>(value) >> kBitCount) +
                              (static_cast<uint64_t>(value >> 64) << (64 - kBitCount)));
}

/// Returns (`value` + 2^63) >> 64.
constexpr int64_t round_high_word(Int128 value) {
  return static_cast<int64_t>(value >> 64) +
         static_cast<int64_t>(static_cast<uint64_t>(value) >> 63);
}

/// Returns `dividend` / `divisor` for a positive `divisor`, without a branch on the sign.
constexpr Int128 divide_wide(Int128 dividend, uint64_t divisor) {
  __extension__ using UnsignedInt128 = unsigned __int128;
  const Int128 sign = dividend >> 127;
  const auto magnitude = static_cast<UnsignedInt128>((dividend ^ sign) - sign);
  return (static_cast<Int128>(magnitude / divisor) ^ sign) - sign;
}

}  // namespace tickarena::physics

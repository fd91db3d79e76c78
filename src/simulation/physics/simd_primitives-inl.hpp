// The integer vector operations of the kernels, compiled once per Highway target. The scalar
// targets use plain C++: it is the reference for the others, and it is what a checked build checks.

#if defined(TICKARENA_PHYSICS_SIMD_PRIMITIVES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKARENA_PHYSICS_SIMD_PRIMITIVES_INL
#undef TICKARENA_PHYSICS_SIMD_PRIMITIVES_INL
#else
#define TICKARENA_PHYSICS_SIMD_PRIMITIVES_INL
#endif

#include <hwy/highway.h>

#include <cstring>

#include "simulation/formats/fixed_math.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {

// IntVector: one int32 per lane. Mask: one bool per lane. WideVector: one int64 per lane.
// RowVectors: one row of four int32 per lane, transposed into four vectors.
//
// Never pass these to a standard function template. It is compiled for the baseline instruction
// set, so unless it is inlined it uses another calling convention for wide vectors.

#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128

inline constexpr uint32_t kLaneCount = 1;
inline constexpr uint32_t kLaneStride = 1;

struct IntVector {
  IntVector() = default;
  HWY_INLINE IntVector(int32_t value) : raw(value) {}
  int32_t raw;
};

using Mask = bool;
using WideVector = int64_t;

struct RowVectors {
  IntVector x, y, z, w;
};

// clang-format off
HWY_INLINE IntVector operator+(IntVector a, IntVector b) { return narrow(int64_t{a.raw} + b.raw); }
HWY_INLINE IntVector operator-(IntVector a, IntVector b) { return narrow(int64_t{a.raw} - b.raw); }
HWY_INLINE IntVector operator|(IntVector a, IntVector b) { return a.raw | b.raw; }
HWY_INLINE IntVector operator&(IntVector a, IntVector b) { return a.raw & b.raw; }
HWY_INLINE IntVector add_wrapping(IntVector a, IntVector b) { return static_cast<int32_t>(int64_t{a.raw} + b.raw); }
HWY_INLINE IntVector subtract_wrapping(IntVector a, IntVector b) { return static_cast<int32_t>(int64_t{a.raw} - b.raw); }
HWY_INLINE IntVector min(IntVector a, IntVector b) { return std::min(a.raw, b.raw); }
HWY_INLINE IntVector max(IntVector a, IntVector b) { return std::max(a.raw, b.raw); }
HWY_INLINE IntVector abs(IntVector a) { return narrow(std::max<int64_t>(a.raw, -int64_t{a.raw})); }
template <int kBitCount> HWY_INLINE IntVector shift_left(IntVector a) { return narrow(int64_t{a.raw} << kBitCount); }
template <int kBitCount> HWY_INLINE IntVector shift_left_wrapping(IntVector a) { return a.raw << kBitCount; }
template <int kBitCount> HWY_INLINE IntVector shift_right(IntVector a) { return a.raw >> kBitCount; }
HWY_INLINE Mask operator<(IntVector a, IntVector b) { return a.raw < b.raw; }
HWY_INLINE Mask is_equal(IntVector a, IntVector b) { return a.raw == b.raw; }
HWY_INLINE Mask mask_and(Mask a, Mask b) { return a && b; }
HWY_INLINE Mask mask_or(Mask a, Mask b) { return a || b; }
HWY_INLINE IntVector select(Mask mask, IntVector yes, IntVector no) { return mask ? yes : no; }
HWY_INLINE uint32_t get_lane_bits(Mask mask) { return mask ? 1 : 0; }
HWY_INLINE WideVector operator*(IntVector a, IntVector b) { return int64_t{a.raw} * b.raw; }
template <int kBitCount> HWY_INLINE IntVector round_shift(WideVector a) { return narrow(shift_rounded(a, kBitCount)); }
template <int kBitCount> HWY_INLINE IntVector round_shift_clamped(WideVector a, int32_t limit) { return physics::clamp_magnitude(shift_rounded(a, kBitCount), limit); }
HWY_INLINE IntVector multiply_narrow(IntVector a, IntVector b) { return narrow(a * b); }
HWY_INLINE void store_lanes(IntVector a, int32_t* lanes) { *lanes = a.raw; }
HWY_INLINE IntVector load_lanes(const int32_t* lanes) { return *lanes; }
HWY_INLINE int32_t get_lane_max(IntVector a) { return a.raw; }
// clang-format on

template <typename Locator>
HWY_INLINE RowVectors load_rows(const Locator& get_address) {
  int32_t row[4];
  std::memcpy(row, get_address(0), sizeof(row));
  return {row[0], row[1], row[2], row[3]};
}

template <typename Locator>
HWY_INLINE void store_rows(const RowVectors& rows, const Locator& get_address) {
  const int32_t row[4] = {rows.x.raw, rows.y.raw, rows.z.raw, rows.w.raw};
  std::memcpy(static_cast<void*>(get_address(0)), row, sizeof(row));
}

#else

namespace hn = hwy::HWY_NAMESPACE;
using Tag32 = hn::ScalableTag<int32_t>;
using Tag64 = hn::ScalableTag<uint64_t>;

/// The 32-bit elements per lane. AVX3_DL is the target for narrow work: its lanes are the even
/// elements, and the odd ones are arbitrary. A rounded product then takes three operations instead
/// of nine (journal/engine-speed.md).
inline constexpr uint32_t kLaneStride = HWY_TARGET == HWY_AVX3_DL ? 2 : 1;
inline constexpr uint32_t kLaneCount = hn::MaxLanes(Tag32()) / kLaneStride;

struct IntVector {
  IntVector() = default;
  HWY_INLINE IntVector(int32_t value) : raw(hn::Set(Tag32(), value)) {}
  HWY_INLINE IntVector(hn::Vec<Tag32> value) : raw(value) {}
  hn::Vec<Tag32> raw;
};

using Mask = hn::Mask<Tag32>;

struct RowVectors {
  IntVector x, y, z, w;
};

// clang-format off
HWY_INLINE IntVector operator+(IntVector a, IntVector b) { return hn::Add(a.raw, b.raw); }
HWY_INLINE IntVector operator-(IntVector a, IntVector b) { return hn::Sub(a.raw, b.raw); }
HWY_INLINE IntVector operator|(IntVector a, IntVector b) { return hn::Or(a.raw, b.raw); }
HWY_INLINE IntVector operator&(IntVector a, IntVector b) { return hn::And(a.raw, b.raw); }
HWY_INLINE IntVector add_wrapping(IntVector a, IntVector b) { return a + b; }
HWY_INLINE IntVector subtract_wrapping(IntVector a, IntVector b) { return a - b; }
HWY_INLINE IntVector min(IntVector a, IntVector b) { return hn::Min(a.raw, b.raw); }
HWY_INLINE IntVector max(IntVector a, IntVector b) { return hn::Max(a.raw, b.raw); }
HWY_INLINE IntVector abs(IntVector a) { return hn::Abs(a.raw); }
template <int kBitCount> HWY_INLINE IntVector shift_left(IntVector a) { return hn::ShiftLeft<kBitCount>(a.raw); }
template <int kBitCount> HWY_INLINE IntVector shift_left_wrapping(IntVector a) { return shift_left<kBitCount>(a); }
template <int kBitCount> HWY_INLINE IntVector shift_right(IntVector a) { return hn::ShiftRight<kBitCount>(a.raw); }
HWY_INLINE Mask operator<(IntVector a, IntVector b) { return hn::Lt(a.raw, b.raw); }
HWY_INLINE Mask is_equal(IntVector a, IntVector b) { return hn::Eq(a.raw, b.raw); }
HWY_INLINE Mask mask_and(Mask a, Mask b) { return hn::And(a, b); }
HWY_INLINE Mask mask_or(Mask a, Mask b) { return hn::Or(a, b); }
HWY_INLINE IntVector select(Mask mask, IntVector yes, IntVector no) { return hn::IfThenElse(mask, yes.raw, no.raw); }
HWY_INLINE IntVector multiply_narrow(IntVector a, IntVector b) { return hn::Mul(a.raw, b.raw); }
// clang-format on

HWY_INLINE hn::Vec<Tag64> clamp_wide(hn::Vec<Tag64> a, int64_t limit) {
  const hn::ScalableTag<int64_t> tag;
  return hn::BitCast(
      Tag64(), hn::Min(hn::Max(hn::BitCast(tag, a), hn::Set(tag, -limit)), hn::Set(tag, limit)));
}

/// Concatenates the rows of `lane` and of the lanes at the same position in the following blocks.
template <typename Tag, typename Locator>
HWY_INLINE hn::Vec<Tag> load_blocks(Tag tag, const Locator& get_address, uint32_t lane) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    return hn::LoadU(tag, reinterpret_cast<const int32_t*>(get_address(lane)));
  } else {
    const hn::Half<Tag> half;
    return hn::Combine(tag, load_blocks(half, get_address, lane + hn::MaxLanes(half) / kLaneStride),
                       load_blocks(half, get_address, lane));
  }
}

template <typename Tag, typename Locator>
HWY_INLINE void store_blocks(Tag tag, hn::Vec<Tag> blocks, const Locator& get_address,
                             uint32_t lane) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    hn::StoreU(blocks, tag, reinterpret_cast<int32_t*>(get_address(lane)));
  } else {
    const hn::Half<Tag> half;
    store_blocks(half, hn::LowerHalf(half, blocks), get_address, lane);
    store_blocks(half, hn::UpperHalf(half, blocks), get_address,
                 lane + hn::MaxLanes(half) / kLaneStride);
  }
}

#if HWY_TARGET == HWY_AVX3_DL

struct WideVector {
  hn::Vec<Tag64> raw;
};

using LaneTag = hn::Rebind<uint32_t, Tag64>;

// clang-format off
HWY_INLINE hn::Vec<Tag64> cast_to_wide(IntVector a) { return hn::BitCast(Tag64(), a.raw); }
HWY_INLINE IntVector get_low_halves(hn::Vec<Tag64> a) { return hn::BitCast(Tag32(), a); }
HWY_INLINE WideVector operator+(WideVector a, WideVector b) { return {hn::Add(a.raw, b.raw)}; }
HWY_INLINE WideVector operator-(WideVector a, WideVector b) { return {hn::Sub(a.raw, b.raw)}; }
HWY_INLINE WideVector operator*(IntVector a, IntVector b) { return {hn::BitCast(Tag64(), hn::MulEven(a.raw, b.raw))}; }
HWY_INLINE void store_lanes(IntVector a, int32_t* lanes) { hn::StoreU(hn::TruncateTo(LaneTag(), cast_to_wide(a)), LaneTag(), reinterpret_cast<uint32_t*>(lanes)); }
HWY_INLINE IntVector load_lanes(const int32_t* lanes) { return get_low_halves(hn::PromoteTo(Tag64(), hn::LoadU(LaneTag(), reinterpret_cast<const uint32_t*>(lanes)))); }
HWY_INLINE int32_t get_lane_max(IntVector a) { return hn::GetLane(hn::MaxOfLanes(Tag32(), hn::DupEven(a.raw))); }
HWY_INLINE uint32_t get_lane_bits(Mask mask) { return _pext_u32(mask.raw, 0x5555); }
// clang-format on

template <int kBitCount>
HWY_INLINE IntVector round_shift(WideVector a) {
  const auto half = hn::Set(Tag64(), uint64_t{1} << (kBitCount - 1));
  return get_low_halves(hn::ShiftRight<kBitCount>(hn::Add(a.raw, half)));
}

template <int kBitCount>
HWY_INLINE IntVector round_shift_clamped(WideVector a, int32_t limit) {
  return round_shift<kBitCount>({clamp_wide(a.raw, int64_t{limit} << kBitCount)});
}

template <typename Locator>
HWY_INLINE RowVectors load_rows(const Locator& get_address) {
  const auto even = cast_to_wide(load_blocks(Tag32(), get_address, 0));
  const auto odd = cast_to_wide(load_blocks(Tag32(), get_address, 1));
  const auto xy = hn::InterleaveLower(Tag64(), even, odd);
  const auto zw = hn::InterleaveUpper(Tag64(), even, odd);
  return {get_low_halves(xy), get_low_halves(hn::ShiftRight<32>(xy)), get_low_halves(zw),
          get_low_halves(hn::ShiftRight<32>(zw))};
}

template <typename Locator>
HWY_INLINE void store_rows(const RowVectors& rows, const Locator& get_address) {
  const auto xy = cast_to_wide(hn::OddEven(hn::DupEven(rows.y.raw), rows.x.raw));
  const auto zw = cast_to_wide(hn::OddEven(hn::DupEven(rows.w.raw), rows.z.raw));
  store_blocks(Tag32(), hn::BitCast(Tag32(), hn::InterleaveLower(Tag64(), xy, zw)), get_address, 0);
  store_blocks(Tag32(), hn::BitCast(Tag32(), hn::InterleaveUpper(Tag64(), xy, zw)), get_address, 1);
}

#else

/// The even and the odd lanes, or on WebAssembly the lower and the upper ones: each target's
/// widening multiplication yields those without a shuffle.
struct WideVector {
  hn::Vec<Tag64> first, second;
};

// clang-format off
HWY_INLINE WideVector operator+(WideVector a, WideVector b) { return {hn::Add(a.first, b.first), hn::Add(a.second, b.second)}; }
HWY_INLINE WideVector operator-(WideVector a, WideVector b) { return {hn::Sub(a.first, b.first), hn::Sub(a.second, b.second)}; }
HWY_INLINE void store_lanes(IntVector a, int32_t* lanes) { hn::StoreU(a.raw, Tag32(), lanes); }
HWY_INLINE IntVector load_lanes(const int32_t* lanes) { return hn::LoadU(Tag32(), lanes); }
HWY_INLINE int32_t get_lane_max(IntVector a) { return hn::GetLane(hn::MaxOfLanes(Tag32(), a.raw)); }
// clang-format on

HWY_INLINE uint32_t get_lane_bits(Mask mask) {
  uint8_t bytes[8] = {};
  hn::StoreMaskBits(Tag32(), mask, bytes);
  uint16_t bits = 0;
  std::memcpy(&bits, bytes, (kLaneCount + 7) / 8);
  return bits;
}

HWY_INLINE WideVector operator*(IntVector a, IntVector b) {
#if HWY_TARGET == HWY_WASM
  // Not MulEven: Highway 1.0.3 zero-extends its signed operands on this target.
  return {{wasm_i64x2_extmul_low_i32x4(a.raw.raw, b.raw.raw)},
          {wasm_i64x2_extmul_high_i32x4(a.raw.raw, b.raw.raw)}};
#else
  return {hn::BitCast(Tag64(), hn::MulEven(a.raw, b.raw)),
          hn::BitCast(Tag64(), hn::MulEven(hn::DupOdd(a.raw), hn::DupOdd(b.raw)))};
#endif
}

/// Divides by 2^`kBitCount`, rounding to nearest. The result must fit in 32 bits.
template <int kBitCount>
HWY_INLINE IntVector round_shift(WideVector a) {
  const auto half = hn::Set(Tag64(), uint64_t{1} << (kBitCount - 1));
  const auto first = hn::BitCast(Tag32(), hn::ShiftRight<kBitCount>(hn::Add(a.first, half)));
#if HWY_TARGET == HWY_WASM
  const auto second = hn::BitCast(Tag32(), hn::ShiftRight<kBitCount>(hn::Add(a.second, half)));
  return hn::ConcatEven(Tag32(), second, first);
#else
  const auto second = hn::BitCast(Tag32(), hn::ShiftLeft<32 - kBitCount>(hn::Add(a.second, half)));
  return hn::OddEven(second, first);
#endif
}

/// As round_shift(), but limits the magnitude of the result to `limit`.
template <int kBitCount>
HWY_INLINE IntVector round_shift_clamped(WideVector a, int32_t limit) {
  const int64_t wide_limit = int64_t{limit} << kBitCount;
  return round_shift<kBitCount>(
      {clamp_wide(a.first, wide_limit), clamp_wide(a.second, wide_limit)});
}

/// Transposes each 4 x 4 block.
HWY_INLINE RowVectors transpose(const RowVectors& rows) {
  const auto low_xy = hn::BitCast(Tag64(), hn::InterleaveLower(Tag32(), rows.x.raw, rows.y.raw));
  const auto low_zw = hn::BitCast(Tag64(), hn::InterleaveLower(Tag32(), rows.z.raw, rows.w.raw));
  const auto high_xy = hn::BitCast(Tag64(), hn::InterleaveUpper(Tag32(), rows.x.raw, rows.y.raw));
  const auto high_zw = hn::BitCast(Tag64(), hn::InterleaveUpper(Tag32(), rows.z.raw, rows.w.raw));
  return {hn::BitCast(Tag32(), hn::InterleaveLower(Tag64(), low_xy, low_zw)),
          hn::BitCast(Tag32(), hn::InterleaveUpper(Tag64(), low_xy, low_zw)),
          hn::BitCast(Tag32(), hn::InterleaveLower(Tag64(), high_xy, high_zw)),
          hn::BitCast(Tag32(), hn::InterleaveUpper(Tag64(), high_xy, high_zw))};
}

/// Loads the 16 bytes at `get_address(lane)` for each lane.
template <typename Locator>
HWY_INLINE RowVectors load_rows(const Locator& get_address) {
  return transpose({load_blocks(Tag32(), get_address, 0), load_blocks(Tag32(), get_address, 1),
                    load_blocks(Tag32(), get_address, 2), load_blocks(Tag32(), get_address, 3)});
}

/// Lanes are stored in no defined order: those that share an address must hold equal rows, unless
/// that address is never read.
template <typename Locator>
HWY_INLINE void store_rows(const RowVectors& rows, const Locator& get_address) {
  const RowVectors blocks = transpose(rows);
  store_blocks(Tag32(), blocks.x.raw, get_address, 0);
  store_blocks(Tag32(), blocks.y.raw, get_address, 1);
  store_blocks(Tag32(), blocks.z.raw, get_address, 2);
  store_blocks(Tag32(), blocks.w.raw, get_address, 3);
}

#endif
#endif

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

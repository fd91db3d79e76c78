// Fixed-point functions on integer vectors, compiled once per Highway target.

#if defined(TICKARENA_PHYSICS_SIMD_MATH_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKARENA_PHYSICS_SIMD_MATH_INL
#undef TICKARENA_PHYSICS_SIMD_MATH_INL
#else
#define TICKARENA_PHYSICS_SIMD_MATH_INL
#endif

#include "simulation/physics/simd_primitives-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {

/// Locates `member` of `records[indices[lane]]` for load_rows() and store_rows().
template <typename Row, typename Index>
struct RowLocator {
  HWY_INLINE Row* operator()(uint32_t lane) const { return locate_byte(stride * indices[lane]); }

  [[nodiscard]] HWY_INLINE Row* locate_byte(size_t byte_offset) const {
    using Byte = std::conditional_t<std::is_const_v<Row>, const char, char>;
    return reinterpret_cast<Row*>(reinterpret_cast<Byte*>(first_row) + byte_offset);
  }

  Row* first_row;
  size_t stride;
  const Index* indices;
};

template <typename Record, typename Member, typename Index>
HWY_INLINE auto locate_rows(Record* records, Member member, const Index* indices) {
  using Row = std::remove_reference_t<decltype(records->*member)>;
  return RowLocator<Row, Index>{&(records->*member), sizeof(Record), indices};
}

// clang-format off
HWY_INLINE IntVector operator-(IntVector a) { return IntVector(0) - a; }
HWY_INLINE Mask operator>(IntVector a, IntVector b) { return b < a; }
HWY_INLINE IntVector negate_if(Mask mask, IntVector a) { return select(mask, -a, a); }
HWY_INLINE IntVector clamp(IntVector a, IntVector low, IntVector high) { return min(max(a, low), high); }
HWY_INLINE IntVector clamp_magnitude(IntVector a, IntVector limit) { return clamp(a, -limit, limit); }
// clang-format on

HWY_INLINE int32_t get_lane(IntVector vector, uint32_t lane) {
  int32_t lanes[kLaneCount];
  store_lanes(vector, lanes);
  return lanes[lane];
}

/// Multiplies by a Q1.30 factor.
HWY_INLINE IntVector scale(IntVector value, IntVector factor) {
  return round_shift<kUnitFractionBits>(value * factor);
}

struct PointVector {
  IntVector x, y;
};

// clang-format off
HWY_INLINE PointVector operator+(PointVector a, PointVector b) { return {a.x + b.x, a.y + b.y}; }
HWY_INLINE PointVector operator-(PointVector a, PointVector b) { return {a.x - b.x, a.y - b.y}; }
HWY_INLINE PointVector negate_if(Mask mask, PointVector a) { return {negate_if(mask, a.x), negate_if(mask, a.y)}; }
HWY_INLINE PointVector select(Mask mask, PointVector yes, PointVector no) { return {select(mask, yes.x, no.x), select(mask, yes.y, no.y)}; }
// clang-format on

/// Returns the component of `vector` along the Q1.30 `direction`.
HWY_INLINE IntVector project(PointVector vector, PointVector direction) {
  return round_shift<kUnitFractionBits>(vector.x * direction.x + vector.y * direction.y);
}

HWY_INLINE IntVector cross(PointVector vector, PointVector direction) {
  return round_shift<kUnitFractionBits>(vector.x * direction.y - vector.y * direction.x);
}

HWY_INLINE PointVector rotate(PointVector vector, PointVector rotation) {
  return {round_shift<kUnitFractionBits>(vector.x * rotation.x - vector.y * rotation.y),
          round_shift<kUnitFractionBits>(vector.x * rotation.y + vector.y * rotation.x)};
}

HWY_INLINE PointVector rotate_inverse(PointVector vector, PointVector rotation) {
  return {project(vector, rotation), cross(rotation, vector)};
}

/// Returns the half extents of the axis-aligned bounds of a rotated box.
HWY_INLINE PointVector rotate_extents(PointVector half_extents, PointVector rotation) {
  const IntVector cosine = abs(rotation.x);
  const IntVector sine = abs(rotation.y);
  return {project(half_extents, {cosine, sine}), project(half_extents, {sine, cosine})};
}

/// Returns the power of two that brings `magnitude`, which is positive and below 2^30, into
/// [2^29, 2^30). The exponent is at most 2 * `kBitCount` - 1.
#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX3_DL
template <int kBitCount = 16>
HWY_INLINE IntVector find_normalizing_factor(IntVector magnitude) {
  // Every processor with AVX-512 has this instruction, but Highway does not enable its intrinsic.
  IntVector zero_count;
  asm("vplzcntd %1, %0" : "=v"(zero_count.raw.raw) : "v"(magnitude.raw.raw));
  return hn::Shl(IntVector(1).raw, clamp(zero_count - 2, 0, 2 * kBitCount - 1).raw);
}
#else
template <int kBitCount = 16>
HWY_INLINE IntVector find_normalizing_factor(IntVector magnitude, IntVector factor = 1) {
  const Mask is_small = magnitude < (kUnitOne >> kBitCount);
  factor = select(is_small, shift_left_wrapping<kBitCount>(factor), factor);
  if constexpr (kBitCount == 1) {
    return factor;
  } else {
    return find_normalizing_factor<kBitCount / 2>(
        select(is_small, shift_left_wrapping<kBitCount>(magnitude), magnitude), factor);
  }
}
#endif

/// Returns 1 / sqrt(`square`) for a `square` in [1/4, 2]; both are in Q2.29. Newton's method from a
/// piecewise linear estimate.
HWY_INLINE IntVector compute_inverse_square_root(IntVector square) {
  const Mask is_low = square < to_q<29>(0.707);
  IntVector inverse = select(is_low, to_q<29>(2.366), to_q<29>(1.407)) -
                      round_shift<29>(square * select(is_low, to_q<29>(1.774), to_q<29>(0.373)));
  for (int iteration = 0; iteration < 3; ++iteration) {
    const IntVector half_product = round_shift<30>(round_shift<29>(square * inverse) * inverse);
    inverse = round_shift<29>(inverse * (to_q<29>(1.5) - half_product));
  }
  return inverse;
}

/// Returns the Q1.30 direction of `vector`, whose components must be below 2^30. The direction of
/// the zero vector is the x axis.
HWY_INLINE PointVector normalize(PointVector vector) {
  vector.x = select(is_equal(vector.x | vector.y, 0), 1, vector.x);
  const IntVector factor = find_normalizing_factor(max(abs(vector.x), abs(vector.y)));
  const IntVector x = multiply_narrow(vector.x, factor);
  const IntVector y = multiply_narrow(vector.y, factor);
  const IntVector inverse = compute_inverse_square_root(round_shift<31>(x * x + y * y));
  return {round_shift<29>(x * inverse), round_shift<29>(y * inverse)};
}

/// Returns the Q1.30 reciprocal of the Q5.26 `value` in [1, 11], at most 0.03% too small.
HWY_INLINE IntVector compute_reciprocal(IntVector value) {
  const Mask is_low = value < to_q<26>(2);
  const Mask is_high = value > to_q<26>(4);
  const IntVector intercept =
      select(is_low, to_q<30>(1.4118), select(is_high, to_q<30>(0.299), to_q<30>(0.7059)));
  const IntVector slope =
      select(is_low, to_q<30>(0.4706), select(is_high, to_q<30>(0.01995), to_q<30>(0.11765)));
  IntVector inverse = intercept - round_shift<26>(value * slope);
  for (int iteration = 0; iteration < 2; ++iteration) {
    inverse = inverse + scale(inverse, kUnitOne - round_shift<26>(value * inverse));
  }
  return inverse;
}

/// Returns `numerator` / `denominator` in Q1.30, at most 0.03% too small, or 1 if `numerator`,
/// which must not be negative, is not below `denominator`.
HWY_INLINE IntVector compute_fraction(IntVector numerator, IntVector denominator) {
  const IntVector divisor = clamp(denominator, 1, kUnitOne - 1);
  const IntVector factor = find_normalizing_factor(divisor);
  const IntVector fraction = round_shift<29>(multiply_narrow(min(numerator, divisor), factor) *
                                             compute_reciprocal(round_shift<3>(divisor * factor)));
  return select(numerator < denominator, min(fraction, kUnitOne), kUnitOne);
}

/// Returns the Q1.30 cosine and sine of `angle`, exact at multiples of a quarter turn.
HWY_INLINE PointVector compute_rotation(IntVector angle) {
  constexpr int32_t kEighthTurn = kQuarterTurn / 2;
  const IntVector shifted = add_wrapping(angle, kEighthTurn);
  // Taylor series in radians on [-pi/4, pi/4).
  const IntVector x =
      scale((shifted & (kUnitOne - 1)) - kEighthTurn, to_q<30>(kRadiansPerTurn / 4));
  const IntVector square = scale(x, x);
  IntVector sine = to_q<30>(-1.0 / 5040) + scale(square, to_q<30>(1.0 / 362880));
  sine = to_q<30>(1.0 / 120) + scale(square, sine);
  sine = to_q<30>(-1.0 / 6) + scale(square, sine);
  sine = x + scale(x, scale(square, sine));
  IntVector cosine = to_q<30>(-1.0 / 720) + scale(square, to_q<30>(1.0 / 40580));
  cosine = to_q<30>(1.0 / 24) + scale(square, cosine);
  cosine = to_q<30>(-1.0 / 2) + scale(square, cosine);
  cosine = kUnitOne + scale(square, cosine);
  const Mask is_even_quadrant = is_equal(shifted & kUnitOne, 0);
  return negate_if(shifted < 0,
                   select(is_even_quadrant, PointVector{cosine, sine}, PointVector{-sine, cosine}));
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

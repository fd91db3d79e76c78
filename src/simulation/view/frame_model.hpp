#pragma once

#include <array>
#include <bit>
#include <type_traits>

#include "simulation/view/predictor.hpp"
#include "simulation/view/range_coder.hpp"

namespace tickarena::view {

inline constexpr int kAgeClassCount = 7;

/// Maps the ages 0-1, 2, 3-4, 5-8, 9-16, 17-32 and 33-127 to the classes 0 to 6.
inline constexpr auto kAgeClasses = [] {
  std::array<uint8_t, kAgeMax + 1> classes{};
  for (unsigned age = 1; age <= kAgeMax; ++age) {
    classes[age] = std::min<int>(std::bit_width(age - 1), kAgeClassCount - 1);
  }
  return classes;
}();

template <typename Element, size_t kSize, size_t... kInnerSizes>
struct MultiArrayType {
  using Type = std::array<typename MultiArrayType<Element, kInnerSizes...>::Type, kSize>;
};

template <typename Element, size_t kSize>
struct MultiArrayType<Element, kSize> {
  using Type = std::array<Element, kSize>;
};

template <typename Element, size_t... kSizes>
using MultiArray = typename MultiArrayType<Element, kSizes...>::Type;

/// Codes one axis of a body that has an event.
struct CorrectionModel {
  static constexpr int kExponentModelCount = 3;
  /// The magnitude of the last correction: at most 1, 2, more.
  static constexpr int kSizeClassCount = 3;
  /// The magnitude of the velocity: at most 8, at most 48, more.
  static constexpr int kSpeedClassCount = 3;

  /// By the size class, the speed class and the mask of the body's earlier axes that are corrected
  /// in this tick.
  MultiArray<BitModel, kSizeClassCount, kSpeedClassCount, 4> is_corrected;
  /// The sign differs from that of the last correction. By the speed class, and by whether that is
  /// so for the sign of the velocity and for that of the frame's previous correction of this axis.
  MultiArray<BitModel, kSpeedClassCount, 2, 2> is_reversed;
  /// The unary digits of the exponent, by the size class and by whether an earlier axis had a
  /// correction above 1.
  MultiArray<BitModel, kSizeClassCount, 2, kExponentModelCount> exceeds_exponent;
};

/// The probabilities with which frames are coded. They start at 1/2 and adapt to the arena, so
/// they are part of the view: snapshots carry them and the view hash reads their bytes.
struct FrameModel {
  [[nodiscard]] ByteView get_bytes() const {
    return {reinterpret_cast<const char*>(this), sizeof(*this)};
  }

  BitModel has_properties;
  BitModel has_objects;
  BitModel has_motion;
  NumberModel wake_count;
  NumberModel wake_gap;
  /// By is_driven and the age classes of the three axes.
  MultiArray<BitModel, 2, kAgeClassCount, kAgeClassCount, kAgeClassCount> has_event;
  /// By whether the axis is the angle.
  std::array<NumberModel, 2> resting_offset;
  /// By is_driven, axis and age class.
  MultiArray<CorrectionModel, 2, kAxisCount, kAgeClassCount> correction;
};
static_assert(std::has_unique_object_representations_v<FrameModel>);

/// FrameModel as a sequence, for snapshots.
using FlatFrameModel = std::array<BitModel, sizeof(FrameModel) / sizeof(BitModel)>;

}  // namespace tickarena::view

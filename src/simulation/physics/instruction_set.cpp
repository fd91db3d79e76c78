#include "simulation/physics/instruction_set.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "simulation/physics/kernel_target.hpp"
#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/instruction_set.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/simd_primitives-inl.hpp"

namespace tickarena::physics::HWY_NAMESPACE {

int64_t get_kernel_target() {
  return HWY_TARGET;
}

size_t get_lane_count() {
  return kLaneCount;
}

}  // namespace tickarena::physics::HWY_NAMESPACE

#if HWY_ONCE
namespace tickarena::physics {
namespace {

const std::vector<int64_t>& get_targets() {
#ifdef HWY_COMPILE_ONLY_STATIC
  static const std::vector<int64_t> targets = {HWY_STATIC_TARGET};
#else
  // Read once, because a selection narrows what Highway reports.
  static const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
#endif
  return targets;
}

}  // namespace

HWY_EXPORT(get_kernel_target);
HWY_EXPORT(get_lane_count);

namespace {

/// Up to this many lanes, the 8 of AVX3_DL are faster than the 16 of AVX3 and than any other
/// target.
constexpr size_t kNarrowLaneCountMax = 64;

/// By the argument of select_kernel_target(); the last element is for all greater ones.
using TargetTable = std::array<KernelTarget, kNarrowLaneCountMax + 2>;

/// Uses `best_target` and the ones that it implies.
TargetTable make_target_table([[maybe_unused]] int64_t best_target) {
  TargetTable table{};
#if (HWY_TARGETS & (HWY_TARGETS - 1)) != 0
  const auto find_index = [](int64_t target) {
    hwy::ChosenTarget chosen;
    chosen.Update(target);
    return KernelTarget{static_cast<uint8_t>(chosen.GetIndex())};
  };
  table.fill(find_index(best_target));
  if (best_target == HWY_AVX3_DL) {
    table.back() = find_index(HWY_AVX3);
    return table;
  }
  // Highway lists the targets from the best to the worst.
  for (const int64_t target : get_targets()) {
    if (const KernelTarget index = find_index(target); target > best_target) {
      std::fill_n(table.begin(), TICKARENA_DISPATCH(index, get_lane_count)() + 1, index);
    }
  }
#endif
  return table;
}

TargetTable& get_target_table() {
  static TargetTable table = make_target_table(get_targets().front());
  return table;
}

}  // namespace

KernelTarget select_kernel_target(size_t lane_count) {
  const TargetTable& table = get_target_table();
  return table[std::min(lane_count, table.size() - 1)];
}

std::vector<std::string> list_instruction_sets() {
  std::vector<std::string> names;
  for (const int64_t target : get_targets()) {
    names.emplace_back(hwy::TargetName(target));
  }
  return names;
}

std::string get_instruction_set() {
  return hwy::TargetName(HWY_DYNAMIC_DISPATCH(get_kernel_target)());
}

Result<void> select_instruction_set(std::string_view name) {
  for (const int64_t target : get_targets()) {
    if (name == hwy::TargetName(target)) {
#ifndef HWY_COMPILE_ONLY_STATIC
      // The frozen engines are not compiled for AVX3_DL.
      hwy::SetSupportedTargetsForTest(target == HWY_AVX3_DL ? target | HWY_AVX3 : target);
#endif
      get_target_table() = make_target_table(target);
      return {};
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "instruction_set={} is not one of {}", name,
                    fmt::join(list_instruction_sets(), ", "));
}

}  // namespace tickarena::physics
#endif

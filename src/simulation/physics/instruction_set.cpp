#include "simulation/physics/instruction_set.hpp"

#include <fmt/format.h>

#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/instruction_set.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

namespace tickarena::physics::HWY_NAMESPACE {

int64_t get_kernel_target() {
  return HWY_TARGET;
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
      hwy::SetSupportedTargetsForTest(target);
#endif
      return {};
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "instruction_set={} is not one of {}", name,
                    fmt::join(list_instruction_sets(), ", "));
}

}  // namespace tickarena::physics
#endif

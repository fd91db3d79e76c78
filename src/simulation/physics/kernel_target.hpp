#pragma once

#include <cstddef>
#include <cstdint>

namespace tickarena::physics {

/// An index into the table of a function that HWY_EXPORT has exported.
enum class KernelTarget : uint8_t {};

/// Returns the fastest target for a kernel that has work for `lane_count` lanes at a time. Wide
/// vectors cost more per operation, and all targets give the same results.
[[nodiscard]] KernelTarget select_kernel_target(size_t lane_count);

}  // namespace tickarena::physics

/// Like HWY_DYNAMIC_DISPATCH, for a given KernelTarget.
#define TICKARENA_DISPATCH(target, function) \
  (*HWY_DISPATCH_TABLE(function)[static_cast<size_t>(target)])

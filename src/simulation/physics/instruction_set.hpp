#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"

/// Controls which SIMD kernels run, for tests and benchmarks. Results never depend on it.
namespace tickarena::physics {

/// Returns Highway's names of the instruction sets that this build and CPU support, best first.
[[nodiscard]] std::vector<std::string> list_instruction_sets();

[[nodiscard]] std::string get_instruction_set();

/// Affects the whole process; no engine may be in use on another thread. Returns kInvalidArgument
/// unless `name` is listed.
[[nodiscard]] Result<void> select_instruction_set(std::string_view name);

}  // namespace tickarena::physics

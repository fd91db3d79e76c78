#pragma once

#include <fmt/core.h>

#include <string_view>

namespace tickarena {

/// Prints the failed `condition` and its source location to standard error, then aborts.
[[noreturn]] void fail_assertion(const char* file, int line, std::string_view condition);

template <typename Left, typename Right>
void assert_equal(const Left& left, const Right& right, const char* file, int line,
                  const char* condition) {
  if (!(left == right)) [[unlikely]] {
    fail_assertion(file, line, fmt::format("{} ({} != {})", condition, left, right));
  }
}

}  // namespace tickarena

/// Aborts on a broken invariant, in every build type. Client input must never reach one.
#define TICKARENA_ASSERT(condition) \
  ((condition) ? void() : ::tickarena::fail_assertion(__FILE__, __LINE__, #condition))

#define TICKARENA_ASSERT_EQ(left, right) \
  ::tickarena::assert_equal((left), (right), __FILE__, __LINE__, #left " == " #right)

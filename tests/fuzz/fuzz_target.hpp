#pragma once

#include <string_view>
#include <vector>

#include "base/assert.hpp"
#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena::fuzz {

struct FuzzTarget {
  std::string_view name;
  /// Returns inputs that run_input() must accept.
  std::vector<Bytes> (*make_seeds)();
  /// Returns true if the parser accepted `input`. Aborts if a property does not hold.
  bool (*run_input)(ByteView input);
};

[[nodiscard]] std::vector<FuzzTarget> get_message_targets();
[[nodiscard]] std::vector<FuzzTarget> get_stream_targets();
[[nodiscard]] std::vector<FuzzTarget> get_text_targets();
[[nodiscard]] std::vector<FuzzTarget> get_tls_targets();
[[nodiscard]] std::vector<FuzzTarget> get_world_targets();
[[nodiscard]] std::vector<FuzzTarget> get_view_targets();
[[nodiscard]] std::vector<FuzzTarget> get_storage_targets();
[[nodiscard]] FuzzTarget get_cluster_target();

/// Unlike a size prefix, a separator stays valid when a mutation inserts or removes bytes.
inline constexpr ByteView kPartSeparator = "\xF5\xA7|\xF5";

/// Returns at least one part.
[[nodiscard]] inline std::vector<ByteView> split_parts(ByteView input) {
  std::vector<ByteView> parts;
  for (size_t end = 0; (end = input.find(kPartSeparator)) != ByteView::npos;) {
    parts.push_back(input.substr(0, end));
    input.remove_prefix(end + kPartSeparator.size());
  }
  parts.push_back(input);
  return parts;
}

[[nodiscard]] inline Bytes join_parts(const std::vector<Bytes>& parts) {
  Bytes input = parts.at(0);
  for (size_t index = 1; index < parts.size(); ++index) {
    input.append(kPartSeparator).append(parts[index]);
  }
  return input;
}

template <typename Value>
void assert_success(const Result<Value>& result, const char* file, int line) {
  if (!result) {
    fail_assertion(file, line, result.error().message);
  }
}

}  // namespace tickarena::fuzz

/// Aborts with the error message of the Result `expression`, if it has one.
#define FUZZ_ASSERT_SUCCESS(expression) \
  ::tickarena::fuzz::assert_success((expression), __FILE__, __LINE__)

#pragma once

#include <fmt/core.h>
#include <tl/expected.hpp>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace tickarena {

/// The values and their names (get_error_name()) are part of the client protocol: append only.
enum class ErrorCode : uint8_t {
  kMalformed = 1,
  kTooLarge = 2,
  kInvalidArgument = 3,
  kUnauthenticated = 4,
  kTokenExpired = 5,
  kPermissionDenied = 6,
  kNotFound = 7,
  kRateLimited = 8,
  kTickClosed = 9,
  kNoQuorum = 10,
  kOverloaded = 11,
  kUnavailable = 12,
  kLimitExceeded = 13,
  kSuspended = 14,
  kProtocolViolation = 15,
  kUnsupportedVersion = 16,
  kCorruptData = 17,
  kIoError = 18,
  kTimeout = 19,
  kConflict = 20,
  kTokenRevoked = 21,
  kOutcomeUnknown = 22,
};

/// Returns the stable snake_case name of `code`, or "unknown" for a value outside the enum.
[[nodiscard]] std::string_view get_error_name(ErrorCode code);
/// The inverse of get_error_name().
[[nodiscard]] std::optional<ErrorCode> parse_error_name(std::string_view name);

struct Error {
  ErrorCode code;
  /// Names the parameter and value that caused the error.
  std::string message;
};

template <typename Value>
using Result = tl::expected<Value, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace tickarena

/// Returns the error of `expression`, a Result, from the enclosing function.
#define TICKARENA_RETURN_IF_ERROR(expression)                        \
  do {                                                               \
    if (auto&& tickarena_result = (expression); !tickarena_result) { \
      return tl::unexpected(tickarena_result.error());               \
    }                                                                \
  } while (false)

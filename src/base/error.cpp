#include "base/error.hpp"

namespace tickarena {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kMalformed:
      return "malformed";
    case ErrorCode::kTooLarge:
      return "too_large";
    case ErrorCode::kInvalidArgument:
      return "invalid_argument";
    case ErrorCode::kUnauthenticated:
      return "unauthenticated";
    case ErrorCode::kTokenExpired:
      return "token_expired";
    case ErrorCode::kPermissionDenied:
      return "permission_denied";
    case ErrorCode::kNotFound:
      return "not_found";
    case ErrorCode::kRateLimited:
      return "rate_limited";
    case ErrorCode::kTickClosed:
      return "tick_closed";
    case ErrorCode::kNoQuorum:
      return "no_quorum";
    case ErrorCode::kOverloaded:
      return "overloaded";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kLimitExceeded:
      return "limit_exceeded";
    case ErrorCode::kSuspended:
      return "suspended";
    case ErrorCode::kProtocolViolation:
      return "protocol_violation";
    case ErrorCode::kUnsupportedVersion:
      return "unsupported_version";
    case ErrorCode::kCorruptData:
      return "corrupt_data";
    case ErrorCode::kIoError:
      return "io_error";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kConflict:
      return "conflict";
    case ErrorCode::kTokenRevoked:
      return "token_revoked";
    case ErrorCode::kOutcomeUnknown:
      return "outcome_unknown";
  }
  return "unknown";
}

std::optional<ErrorCode> parse_error_name(std::string_view name) {
  for (auto code = ErrorCode::kMalformed; get_error_name(code) != "unknown";
       code = static_cast<ErrorCode>(static_cast<int>(code) + 1)) {
    if (get_error_name(code) == name) {
      return code;
    }
  }
  return std::nullopt;
}

}  // namespace tickarena

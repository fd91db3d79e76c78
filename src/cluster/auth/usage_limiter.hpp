#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/error.hpp"

namespace tickarena {

struct TokenClaims;

/// How much of one resource of a node each user may hold.
struct UsageLimits {
  /// A plural for error messages, such as "connections".
  std::string_view resource_name;
  /// Of all users together.
  size_t capacity = 0;
  /// Of one subject in one arena.
  size_t identity_max = SIZE_MAX;
  /// Of a link and all identities that came from it.
  size_t link_max = SIZE_MAX;
  size_t spectator_link_max = link_max;
  /// Of an account and all links that came from it.
  size_t teacher_max = SIZE_MAX;
  /// A teacher's spectators have a share of their own, so that they cannot lock out the class.
  bool separates_spectators = false;
};

/// The limits on the authenticated WebSockets of a node that can hold `capacity`.
[[nodiscard]] UsageLimits make_connection_limits(size_t capacity);

/// Holds an amount of a resource until its last copy is destroyed, on any thread. It may outlive
/// its limiter.
using UsageLease = std::shared_ptr<const void>;

/// Shares one resource between identities, links and teachers. Thread-safe.
///
/// Besides the fixed limits, a link or teacher that holds more than one identity's limit may only
/// hold a multiple of what is still free. So one large audience can use most of an idle node, but
/// never all of it (journal/usage-limits.md).
class UsageLimiter {
 public:
  explicit UsageLimiter(UsageLimits limits);

  /// Fails with kRateLimited beyond the share of `claims`, and with kOverloaded if the node has too
  /// little left.
  [[nodiscard]] Result<UsageLease> acquire(const TokenClaims& claims, size_t amount = 1);

 private:
  struct State;
  struct Lease;

  std::shared_ptr<State> state_;
};

}  // namespace tickarena

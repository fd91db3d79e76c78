#pragma once

#include <optional>

#include "base/time.hpp"

namespace tickarena {

/// The token bucket of one identity in one arena. It lives on the leader, through which every
/// command passes, so it holds across gateways and sessions.
class RateLimiter {
 public:
  /// Returns false if a command at `now` exceeds the limit.
  [[nodiscard]] bool try_consume(Instant now);

  /// Call when a session opens a later epoch. The client may then resend everything that it issued
  /// while it was cut off, so the bucket fills for that time beyond its usual capacity.
  void allow_resend(Instant now);

 private:
  void refill(Instant now, double capacity);

  double token_count_ = 0;
  std::optional<Instant> refilled_at_;
};

}  // namespace tickarena

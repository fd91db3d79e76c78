#pragma once

#include <optional>

#include "base/limits.hpp"
#include "base/time.hpp"

namespace tickarena {

/// The token bucket of one identity in one arena. It lives on the leader, through which every
/// command passes, so it holds across gateways and sessions.
class RateLimiter {
 public:
  /// Returns false if a command at `now` exceeds the limit.
  [[nodiscard]] bool try_consume(Instant now);

  /// Call when a session opens a later epoch. The client may then resend everything that it issued
  /// while it was cut off, so the burst may use all of the rate that the identity has not used.
  void allow_resend(Instant now);
  /// Call for an admitted command that is dropped without an outcome, since it will be resent.
  void refund_command();

 private:
  static constexpr double kReserveCapacity =
      limits::kCommandBurstMax + limits::kUnresolvedCommandCountMax;

  void refill(Instant now);

  /// Two buckets with the same rate and different capacities. Each command takes a token from both.
  double token_count_ = limits::kCommandBurstMax;
  double reserve_token_count_ = kReserveCapacity;
  std::optional<Instant> refilled_at_;
};

}  // namespace tickarena

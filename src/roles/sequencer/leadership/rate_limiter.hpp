#pragma once

#include "base/limits.hpp"
#include "base/token_bucket.hpp"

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
  /// A stalled connection delivers the commands of its silence together. So after a silence of a
  /// steady sender, the burst grows by what that sender can have issued meanwhile.
  void record_arrival(Instant now);

  static constexpr double kReserveCapacity =
      limits::kCommandBurstMax + limits::kUnresolvedCommandCountMax;

  /// A bucket that refills at exactly the mean rate of Poisson arrivals is a random walk without
  /// drift and empties sooner or later. With this margin the probability is about e^-32 per
  /// command.
  static constexpr double kTokensPerSecond = 1.2 * limits::kCommandsPerSecondMax;

  /// Each command takes a token from both.
  TokenBucket burst_{kTokensPerSecond, limits::kCommandBurstMax};
  TokenBucket reserve_{kTokensPerSecond, kReserveCapacity};
  std::optional<Instant> last_arrival_at_;
  /// Commands have arrived since then without a refusal, and without a silence other than a stall.
  Instant steady_since_{};
  /// An exponential moving average with a time constant of 1 s.
  double commands_per_s_ = 0;
};

}  // namespace tickarena

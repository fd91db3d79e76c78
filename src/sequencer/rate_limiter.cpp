#include "sequencer/rate_limiter.hpp"

#include <algorithm>

#include "base/limits.hpp"

namespace tickarena {
namespace {

/// A bucket that refills at exactly the mean rate of Poisson arrivals is a random walk without
/// drift and empties sooner or later. With this margin the probability is about e^-32 per command.
constexpr double kTokensPerSecond = 1.2 * limits::kCommandsPerSecondMax;

}  // namespace

bool RateLimiter::try_consume(Instant now) {
  refill(now, limits::kCommandBurstMax);
  if (token_count_ < 1) {
    return false;
  }
  token_count_ -= 1;
  return true;
}

void RateLimiter::allow_resend(Instant now) {
  refill(now, limits::kCommandBurstMax + limits::kUnresolvedCommandCountMax);
}

void RateLimiter::refill(Instant now, double capacity) {
  const double added_count =
      refilled_at_ ? std::chrono::duration<double>(now - *refilled_at_).count() * kTokensPerSecond
                   : capacity;
  token_count_ = std::max(token_count_, std::min(token_count_ + added_count, capacity));
  refilled_at_ = now;
}

}  // namespace tickarena

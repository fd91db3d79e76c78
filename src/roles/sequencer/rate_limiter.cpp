#include "roles/sequencer/rate_limiter.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// A bucket that refills at exactly the mean rate of Poisson arrivals is a random walk without
/// drift and empties sooner or later. With this margin the probability is about e^-32 per command.
constexpr double kTokensPerSecond = 1.2 * limits::kCommandsPerSecondMax;

}  // namespace

bool RateLimiter::try_consume(Instant now) {
  refill(now);
  if (token_count_ < 1) {
    return false;
  }
  token_count_ -= 1;
  reserve_token_count_ -= 1;
  return true;
}

void RateLimiter::allow_resend(Instant now) {
  refill(now);
  token_count_ = reserve_token_count_;
}

void RateLimiter::refund_command() {
  reserve_token_count_ = std::min(reserve_token_count_ + 1, kReserveCapacity);
  token_count_ = std::min(token_count_ + 1, reserve_token_count_);
}

void RateLimiter::refill(Instant now) {
  const double added_count =
      std::chrono::duration<double>(now - refilled_at_.value_or(now)).count() * kTokensPerSecond;
  reserve_token_count_ = std::min(reserve_token_count_ + added_count, kReserveCapacity);
  token_count_ = std::max(token_count_,
                          std::min<double>(token_count_ + added_count, limits::kCommandBurstMax));
  refilled_at_ = now;
}

}  // namespace tickarena

#include "roles/sequencer/leadership/rate_limiter.hpp"

#include <algorithm>
#include <cmath>

namespace tickarena {
namespace {

/// The ordinary burst covers a shorter silence.
constexpr Duration kStallDurationMin = 1500ms;
constexpr Duration kSteadyDurationMin = 500ms;
constexpr double kSteadyCommandsPerSecondMin = 2;
/// The moving average of random arrivals is at times far below their rate.
constexpr double kRateMargin = 3;

}  // namespace

bool RateLimiter::try_consume(Instant now) {
  record_arrival(now);
  const bool is_admitted = burst_.try_consume(now) && reserve_.try_consume(now);
  if (!is_admitted) {
    steady_since_ = now;
  }
  return is_admitted;
}

void RateLimiter::record_arrival(Instant now) {
  const Instant previous_at = last_arrival_at_.value_or(now);
  const std::chrono::duration<double> silence = now - previous_at;
  const bool is_steady = commands_per_s_ >= kSteadyCommandsPerSecondMin &&
                         previous_at - steady_since_ >= kSteadyDurationMin;
  if (silence >= kStallDurationMin && is_steady) {
    const double backlog_count =
        std::min(kRateMargin * commands_per_s_, kTokensPerSecond) * silence.count();
    // Half of the ordinary burst is the margin for bunching.
    const double token_count =
        burst_.get_token_count() + backlog_count - limits::kCommandBurstMax / 2.0;
    burst_.refill(now);
    burst_.set_token_count(
        std::max(burst_.get_token_count(), std::min(token_count, kReserveCapacity)));
  } else if (silence >= kStallDurationMin || !last_arrival_at_) {
    steady_since_ = now;
  }
  commands_per_s_ = commands_per_s_ * std::exp(-silence.count()) + 1;
  last_arrival_at_ = now;
}

void RateLimiter::allow_resend(Instant now) {
  burst_.refill(now);
  reserve_.refill(now);
  burst_.set_token_count(reserve_.get_token_count());
}

void RateLimiter::refund_command() {
  reserve_.set_token_count(std::min(reserve_.get_token_count() + 1, kReserveCapacity));
  burst_.set_token_count(std::min(burst_.get_token_count() + 1, reserve_.get_token_count()));
}

}  // namespace tickarena

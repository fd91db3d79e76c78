#include "roles/sequencer/rate_limiter.hpp"

#include <algorithm>

namespace tickarena {

bool RateLimiter::try_consume(Instant now) {
  return burst_.try_consume(now) && reserve_.try_consume(now);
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

#include "roles/sequencer/rate_limiter.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "base/limits.hpp"
#include "base/random.hpp"

namespace tickarena {
namespace {

TEST(RateLimiter, PoissonArrivalsAtTheLimitWithBunchingAreNeverRefused) {
  Random random(1);
  RateLimiter limiter;
  Duration due_time{};
  for (int index = 0; index < 1'000'000; ++index) {
    const double gap_s = -std::log(1 - random.draw_fraction()) / limits::kCommandsPerSecondMax;
    due_time += std::chrono::duration_cast<Duration>(gap_s * 1s);
    // The network delivers each half second at once.
    ASSERT_TRUE(limiter.try_consume(Instant(due_time / 500ms * 500ms))) << index;
  }
}

TEST(RateLimiter, ReopeningSessionsDoesNotRaiseTheSustainedRate) {
  RateLimiter limiter;
  int admitted_count = 0;
  for (Instant now{}; now < Instant(100s); now += 5ms) {
    admitted_count += limiter.try_consume(now) ? 1 : 0;
    limiter.allow_resend(now);
  }
  EXPECT_NEAR(admitted_count,
              100 * 36 + limits::kCommandBurstMax + limits::kUnresolvedCommandCountMax, 2);
}

TEST(RateLimiter, CommandsIssuedDuringAnOutageAreAdmittedAfterReopening) {
  RateLimiter limiter;
  ASSERT_TRUE(limiter.try_consume(Instant{}));
  // Delayed copies from the old epoch empty the bucket just before the session reopens.
  while (limiter.try_consume(Instant(10s))) {
  }
  limiter.allow_resend(Instant(10s));
  for (uint32_t index = 0; index < 10 * limits::kCommandsPerSecondMax; ++index) {
    ASSERT_TRUE(limiter.try_consume(Instant(10s))) << index;
  }
}

}  // namespace
}  // namespace tickarena

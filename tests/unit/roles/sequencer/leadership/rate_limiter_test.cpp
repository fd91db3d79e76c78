#include "roles/sequencer/leadership/rate_limiter.hpp"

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

TEST(RateLimiter, BacklogOfAStalledSenderIsAdmittedInTheSameEpoch) {
  Random random(1);
  for (const double commands_per_s : {10, 29}) {
    for (const Duration stall_duration : {3'800ms, 8'000ms, 14'000ms}) {
      RateLimiter limiter;
      Duration due_time{};
      for (int index = 0; index < 20'000; ++index) {
        const double gap_s = -std::log(1 - random.draw_fraction()) / commands_per_s;
        due_time += std::chrono::duration_cast<Duration>(gap_s * 1s);
        // The end of each minute is a stall.
        const Duration stall_end = (due_time / 1min + 1) * 1min;
        ASSERT_TRUE(limiter.try_consume(
            Instant(stall_end - due_time < stall_duration ? stall_end : due_time)))
            << commands_per_s << " " << stall_duration / 1ms << " " << index;
      }
    }
  }
}

int count_admitted_commands(RateLimiter& limiter, Instant now) {
  int admitted_count = 0;
  while (limiter.try_consume(now)) {
    ++admitted_count;
  }
  return admitted_count;
}

TEST(RateLimiter, SilenceWithoutEarlierSteadySendingDoesNotRaiseTheBurst) {
  RateLimiter limiter;
  for (int index = 0; index < 80; ++index) {
    ASSERT_TRUE(limiter.try_consume(Instant(index * 1ms)));
  }
  EXPECT_EQ(count_admitted_commands(limiter, Instant(10s)), limits::kCommandBurstMax);
  for (Instant now(10s); now < Instant(15s); now += 10ms) {
    count_admitted_commands(limiter, now);
  }
  EXPECT_EQ(count_admitted_commands(limiter, Instant(30s)), limits::kCommandBurstMax);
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

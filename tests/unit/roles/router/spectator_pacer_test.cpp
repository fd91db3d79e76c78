#include "roles/router/spectator_pacer.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

class SpectatorPacerTest : public testing::Test {
 protected:
  /// Returns the mean number of writes per spectator and second that the pacer allows, up to 60.
  double run_ticks(int tick_count, Duration delay, uint32_t viewer_count) {
    double write_count = 0;
    for (int tick = 0; tick < tick_count; ++tick) {
      now_ += kTickPeriod;
      pacer_.record_delay(delay, viewer_count);
      for (uint32_t i = 0; i < viewer_count && pacer_.get_next_write_time() <= now_; ++i) {
        pacer_.record_write(now_, viewer_count);
        ++write_count;
      }
    }
    return write_count / viewer_count / tick_count * kTicksPerSecond;
  }

  SpectatorPacer pacer_;
  Instant now_{};
};

TEST_F(SpectatorPacerTest, LateTicksReduceTheRateToAtLeastOneWritePerFourTicksUntilTheyEnd) {
  EXPECT_EQ(run_ticks(60, 1ms, 5'000), 60);
  run_ticks(15, 5ms, 5'000);
  EXPECT_NEAR(run_ticks(600, 5ms, 5'000), 16, 1);
  run_ticks(20 * kTicksPerSecond, 1ms, 5'000);
  EXPECT_EQ(run_ticks(60, 1ms, 5'000), 60);
}

TEST_F(SpectatorPacerTest, SmallAudienceKeepsOneWritePerTick) {
  EXPECT_EQ(run_ticks(600, 5ms, 500), 60);
}

}  // namespace
}  // namespace tickarena

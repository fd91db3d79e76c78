#include "roles/router/write_schedule.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

/// Returns the mean number of writes per spectator and second, up to 60.
double measure_write_rate(uint32_t spectator_count) {
  constexpr int kTickCount = 600;
  WriteSchedule schedule;
  Instant now{};
  double write_count = 0;
  for (int tick = 0; tick < kTickCount; ++tick, now += kTickPeriod) {
    for (uint32_t i = 0; i < spectator_count && schedule.get_next_write_time() <= now; ++i) {
      schedule.record_write(now, compute_small_audience_cycle(spectator_count), spectator_count);
      ++write_count;
    }
  }
  return write_count / spectator_count / kTickCount * kTicksPerSecond;
}

TEST(WriteSchedule, SmallAudiencesShareABudgetDownToOneWritePerFourTicks) {
  EXPECT_EQ(measure_write_rate(80), 60);
  EXPECT_NEAR(measure_write_rate(200), 25, 1);
  EXPECT_NEAR(measure_write_rate(5'000), 16, 1);
}

}  // namespace
}  // namespace tickarena

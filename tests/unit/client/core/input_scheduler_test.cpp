#include "client/core/input_scheduler.hpp"

#include <gtest/gtest.h>

namespace tickarena::client {
namespace {

TEST(InputScheduler, DeadlinesConvergeToJustBeforeEverySecondTick) {
  constexpr Duration kOneWayDelay = 15ms;
  for (const Duration processing_time : {1ms, 9ms}) {
    InputScheduler scheduler;
    const Instant start(1h);
    uint64_t command_count = 0;
    int timely_count = 0;
    for (int64_t tick = 1; tick <= 10'000; ++tick) {
      const Instant now = start + tick * kTickPeriod + processing_time + kOneWayDelay;
      if (const Instant deadline = scheduler.get_deadline(); scheduler.take_due_deadline(now)) {
        const Duration arrival = deadline + kOneWayDelay - start;
        scheduler.record_command(deadline, ++command_count);
        scheduler.record_acknowledgement(command_count,
                                         {static_cast<uint64_t>(arrival / kTickPeriod + 1)});
        timely_count += tick > 8'000 && arrival % kTickPeriod > kTickPeriod - 1ms ? 1 : 0;
      }
      scheduler.record_frame(now, {static_cast<uint64_t>(tick)});
      scheduler.request_deadline(now, 2 * kOneWayDelay);
    }
    EXPECT_LE(command_count, 5'000);
    EXPECT_GE(timely_count, 995);
  }
}

}  // namespace
}  // namespace tickarena::client

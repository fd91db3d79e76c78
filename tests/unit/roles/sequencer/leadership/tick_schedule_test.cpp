#include "roles/sequencer/leadership/tick_schedule.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

constexpr PartitionId kPartitionId{kTickPhaseCount};
constexpr Instant kDeadline{1000 * kTickPeriod};

TEST(TickSchedule, LatenessDoesNotAccumulate) {
  for (const Duration lateness : {0ms, 5ms, 20ms}) {
    EXPECT_EQ(get_next_tick_deadline(kPartitionId, kDeadline, kDeadline + lateness),
              kDeadline + kTickPeriod);
  }
}

TEST(TickSchedule, DeadlinesMissedDuringAPauseAreSkipped) {
  EXPECT_EQ(get_next_tick_deadline(kPartitionId, kDeadline, kDeadline + 60 * kTickPeriod + 1ms),
            kDeadline + 61 * kTickPeriod);
}

TEST(TickSchedule, NeighboringPartitionsHaveDifferentPhases) {
  EXPECT_EQ(get_next_tick_deadline(kPartitionId.next(), kDeadline, kDeadline),
            kDeadline + kTickPeriod / kTickPhaseCount);
}

}  // namespace
}  // namespace tickarena

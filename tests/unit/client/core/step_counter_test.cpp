#include "client/core/step_counter.hpp"

#include <gtest/gtest.h>

namespace tickarena::client {
namespace {

TEST(StepCounter, SkippedTicksCountOnlyBetweenRunningTicksOfOneGeneration) {
  StepCounter counter;
  const auto add_snapshot = [&](uint64_t tick, bool is_paused, uint64_t generation = 0) {
    counter.add_update({.header = {.tick = {tick}},
                        .snapshot_reason = protocol::SnapshotReason::kJoin,
                        .generation = {generation}},
                       is_paused, /*has_motion=*/false);
    return counter.get_step_count();
  };
  EXPECT_EQ(add_snapshot(100, false), 0);
  EXPECT_EQ(add_snapshot(150, false), 50);
  EXPECT_EQ(add_snapshot(200, true), 50);
  EXPECT_EQ(add_snapshot(250, false), 50);
  EXPECT_EQ(add_snapshot(10, false, 1), 50);
  EXPECT_EQ(add_snapshot(11, false, 1), 51);
}

}  // namespace
}  // namespace tickarena::client

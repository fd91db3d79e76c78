#include "roles/simulator/load_reporter.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

TEST(SimulatorReservation, FadesToTheMeasuredCostAndEndsWhileTheArenaIsHeld) {
  const Instant assigned_at{1h};
  pb::ReplicaAssignment assignment;
  assignment.set_arena_id(1);
  assignment.set_expected_tick_cost_us(5000);
  assignment.set_expected_memory_kib(2048);
  LoadReporter reporter;
  reporter.add_replica(assignment, assigned_at);
  const auto get_load = [&](Duration age, uint64_t tick) {
    pb::SimulatorLoad load;
    reporter.add_usage({1}, {1ms, {tick}, tick != 0}, assigned_at + age, load);
    return load;
  };
  EXPECT_NEAR(get_load(0s, 0).reserved_core_count(), 0.24, 0.01);
  EXPECT_EQ(get_load(0s, 0).reserved_memory_mib(), 2);
  EXPECT_NEAR(get_load(15s, 900).reserved_core_count(), 0.03, 0.005);
  EXPECT_NEAR(get_load(30s, 1800).hot_core_count(), 0.06, 0.005);
  EXPECT_EQ(get_load(31s, 1800).hot_core_count(), 0);
}

TEST(SimulatorReservation, ColdStartLastsUntilMostReplicasAreEightSecondsOld) {
  LoadReporter reporter;
  Instant now{1h};
  pb::ReplicaAssignment assignment;
  const auto run_second = [&](int new_replica_count) {
    for (; new_replica_count > 0; --new_replica_count) {
      assignment.set_arena_id(assignment.arena_id() + 1);
      reporter.add_replica(assignment, now);
    }
    now += 1s;
    pb::SimulatorLoad load;
    for (uint64_t arena_id = 1; arena_id <= assignment.arena_id(); ++arena_id) {
      reporter.add_usage({arena_id}, {}, now, load);
    }
    reporter.end_report(load);
    return load.is_established();
  };
  for (int second = 0; second < 14; ++second) {
    EXPECT_FALSE(run_second(1));
  }
  EXPECT_TRUE(run_second(0));
  EXPECT_TRUE(run_second(100));
}

}  // namespace
}  // namespace tickarena

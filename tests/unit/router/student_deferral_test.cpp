#include <gtest/gtest.h>

#include "router_fixture.hpp"

namespace tickarena {
namespace {

/// Ticks reach the viewer loop 3 ms late, which is the sign of a CPU shortage.
class StudentDeferral : public RouterFixture {
 protected:
  explicit StudentDeferral(Duration post_latency = 3ms)
      : RouterFixture(10, {.post_latency = post_latency}) {
    start_router(kRouterA, {}, 1);
    student_ = &join_viewer({.role = Role::kStudent});
  }

  uint64_t measure_lag_ticks_max() {
    simulation_.run_for(1s);
    student_->lag_ticks_max = student_->frame_count = 0;
    simulation_.run_for(1s);
    EXPECT_NEAR(student_->frame_count, kTicksPerSecond, 3);
    return student_->lag_ticks_max;
  }

  RecordingViewer* student_ = nullptr;
};

class StudentDeferralWithSpareCpu : public StudentDeferral {
 protected:
  StudentDeferralWithSpareCpu() : StudentDeferral(1ms) {}
};

TEST_F(StudentDeferralWithSpareCpu, EveryTickIsWrittenAtOnce) {
  EXPECT_EQ(measure_lag_ticks_max(), 0);
}

TEST_F(StudentDeferral, OnlyTicksWithoutCommandsShareAWrite) {
  EXPECT_EQ(measure_lag_ticks_max(), 2);
  stream_.command_count = 1;
  EXPECT_EQ(measure_lag_ticks_max(), 0);
}

TEST_F(StudentDeferral, SensorPreventsIt) {
  student_->send(protocol::encode(protocol::SetSensor{1, {100, {0}}}));
  EXPECT_EQ(measure_lag_ticks_max(), 0);
}

TEST_F(StudentDeferral, LastTickBeforeAPauseIsDelivered) {
  simulation_.run_for(1s);
  for (int tick_count = 1; tick_count <= 3; ++tick_count) {
    is_ticking_ = true;
    simulation_.run_for(tick_count * kTickPeriod);
    is_ticking_ = false;
    simulation_.run_for(50ms);
    EXPECT_EQ(student_->header->tick, stream_.get_newest_tick());
  }
}

}  // namespace
}  // namespace tickarena

#include <gtest/gtest.h>

#include "cluster/process_load_meter.hpp"
#include "cluster/resource_limits.hpp"
#include "support/simulated_environment.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

/// A simulator with two cores.
class StolenTime : public testing::Test {
 protected:
  /// Reports the load after `duration`, in which the host was busy and lost time by these
  /// percentages.
  void report_after(Duration duration, uint64_t busy_percent, uint64_t stolen_percent) {
    const uint64_t duration_ms = duration / 1ms;
    times_.busy_time += duration_ms * busy_percent;
    times_.stolen_time += duration_ms * stolen_percent;
    times_.idle_time += duration_ms * (100 - busy_percent);
    environment_.set_host_times(times_);
    simulation_.run_for(duration);
    meter_.measure_load(environment_.get_time(), load);
  }

  void report_for(Duration duration, uint64_t busy_percent, uint64_t stolen_percent) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      report_after(250ms, busy_percent, stolen_percent);
    }
  }

  pb::NodeLoad load;

 private:
  Simulation simulation_;
  SimulatedEnvironment& environment_ =
      static_cast<SimulatedEnvironment&>(simulation_.add_machine("simulator").start_process());
  ProcessLoadMeter meter_{environment_, pb::NODE_ROLE_SIMULATOR, 100ms};
  HostTimes times_;
};

TEST_F(StolenTime, LastingLossLowersTheUsableCoresUntilItEnds) {
  report_for(2min, 90, 25);
  EXPECT_NEAR(get_usable_core_count(load), 1.5, 0.02);
  report_for(2min, 90, 0);
  EXPECT_NEAR(get_usable_core_count(load), 2, 0.02);
}

TEST_F(StolenTime, JitterOfAnIdleHostAndAPauseLeaveTheCores) {
  report_for(2min, 2, 1);
  EXPECT_GT(get_usable_core_count(load), 1.97);
  report_after(1min, 100, 100);
  EXPECT_GT(get_usable_core_count(load), 1.9);
}

}  // namespace
}  // namespace tickarena

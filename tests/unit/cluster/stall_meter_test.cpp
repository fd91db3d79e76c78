#include "cluster/stall_meter.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace tickarena {
namespace {

/// The controller evicts a node above this suspension share.
constexpr float kEvictionShare = 0.27F;

/// A thread that runs only at the start of each period, as under a CPU quota.
struct ThrottledThread {
  Duration period;
  Duration run_duration;
  /// The part of its running time in which the thread uses a core.
  int cpu_percent;

  [[nodiscard]] Instant get_next_run_time(Instant time) const {
    const Duration phase = time.time_since_epoch() % period;
    return phase < run_duration ? time : time - phase + period;
  }

  [[nodiscard]] ThreadTimes get_times(Instant time) const {
    const Duration elapsed = time.time_since_epoch();
    ThreadTimes times;
    times.cpu_time = (elapsed / period * run_duration + std::min(elapsed % period, run_duration)) *
                     cpu_percent / 100;
    return times;
  }
};

TEST(StallMeter, DetectsPeriodicSuspensionAtEveryPhase) {
  for (const Duration period : {45ms, 50ms, 55ms, 100ms}) {
    for (const int cpu_percent : {0, 25, 50}) {
      const ThrottledThread thread{period, period * 3 / 10, cpu_percent};
      for (Duration phase = 0ms; phase < thread.run_duration; phase += 500us) {
        StallMeter meter;
        const Instant start{100 * period + phase};
        for (Instant now = start; now < start + 1s;
             now = thread.get_next_run_time(meter.get_deadline())) {
          meter.add_probe(now, thread.get_times(now));
        }
        ASSERT_GT(meter.get_suspension_share(), kEvictionShare)
            << "period_ms=" << period / 1ms << " cpu_percent=" << cpu_percent
            << " phase_us=" << phase / 1us;
      }
    }
  }
}

TEST(StallMeter, ReturnsToRareProbesAfterDelayByOwnWork) {
  StallMeter meter;
  ThreadTimes times;
  meter.add_probe(Instant{1h}, times);
  times.cpu_time += 30ms;
  Instant now = meter.get_deadline() + 30ms;
  meter.add_probe(now, times);
  for (int index = 0; index < 8; ++index) {
    now = meter.get_deadline();
    meter.add_probe(now, times);
  }
  EXPECT_EQ(meter.get_stall_share(), 0);
  EXPECT_EQ(meter.get_deadline() - now, 4 * StallMeter::kSampleInterval);
}

}  // namespace
}  // namespace tickarena

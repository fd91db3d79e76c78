#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace tickarena {

/// Detects a standing queue on one simulator: most jobs wait half a tick period for each of their
/// ticks, or so long that they miss the tick rate. A replica has one job at a time, so neither the
/// delay or bunching of ticks on their way to the simulator counts, nor the backlog of an arena
/// that is slow by itself.
class CongestionMeter {
 public:
  /// `total_duration` runs from the job's submission to its completion, and includes
  /// `run_duration`.
  void add_job(Duration total_duration, Duration run_duration, uint32_t tick_count) {
    const Duration budget = tick_count * kTickPeriod;
    const Duration wait_max = std::clamp<Duration>(budget - run_duration, budget / 8, budget / 2);
    late_job_excess_ += total_duration - run_duration >= wait_max ? 1 : -1;
  }

  /// Returns for how long every interval between two calls has shown a standing queue.
  [[nodiscard]] Duration measure_congestion(Instant now) {
    if (std::exchange(late_job_excess_, 0) <= 0) {
      punctual_at_ = now;
    }
    return now - std::min(now, punctual_at_);
  }

 private:
  /// The late jobs minus the others, since the last measurement.
  int64_t late_job_excess_ = 0;
  Instant punctual_at_ = kNever;
};

}  // namespace tickarena

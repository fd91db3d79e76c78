#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"

namespace tickarena {

/// Averages a process's CPU usage over a sliding window. Unlike an exponential average, it shows
/// all of a rise after kDuration, so a threshold near saturation is reached by then.
class CpuUsageWindow {
 public:
  /// Long enough that a failover or a burst of joins does not count as saturation.
  static constexpr Duration kDuration = 10s;

  /// `cpu_time` is the process's total at `now`.
  void add_sample(Instant now, Duration cpu_time) {
    samples_.push_back({now, cpu_time});
    while (samples_.size() > 1 && samples_[1].time <= now - kDuration) {
      samples_.pop_front();
    }
  }

  /// The time before the first sample counts as idle.
  [[nodiscard]] float get_mean_core_count() const {
    if (samples_.empty()) {
      return 0;
    }
    return std::chrono::duration<float>(samples_.back().cpu_time - samples_.front().cpu_time) /
           std::max(samples_.back().time - samples_.front().time, kDuration);
  }

 private:
  struct Sample {
    Instant time;
    Duration cpu_time;
  };

  std::deque<Sample> samples_;
};

}  // namespace tickarena

#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace tickarena {

/// An exponential average over about a minute, in which samples count by the time since their
/// predecessors. Until that minute has passed, it is the plain mean of the samples so far.
class MovingAverage {
 public:
  void add_sample(double value, Instant now) {
    const Duration interval =
        std::clamp<Duration>(now - std::exchange(sampled_at_, now), 1ms, kIntervalMax);
    window_ = std::min(window_ + interval, kWindow);
    mean_ += (value - mean_) * to_milliseconds(interval) / to_milliseconds(window_);
  }

  /// Returns 0 without samples.
  [[nodiscard]] double get_mean() const { return mean_; }

 private:
  static constexpr Duration kWindow = 1min;
  /// A sample does not stand for a gap in the series.
  static constexpr Duration kIntervalMax = 1s;

  double mean_ = 0;
  Duration window_{};
  Instant sampled_at_{};
};

}  // namespace tickarena

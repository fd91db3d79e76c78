#pragma once

#include <algorithm>
#include <array>

#include "base/metrics.hpp"

namespace tickarena {

/// Detects a standing queue: the median tick age exceeds the recent minimum by half a tick period.
/// A constant delay, as of a slow disk, is part of that minimum.
class CongestionMeter {
 public:
  /// Returns for how long every interval between two calls has shown a standing queue.
  [[nodiscard]] Duration measure_congestion(const DurationHistogram& tick_ages, Instant now) {
    if (now >= window_end_) {
      window_end_ = now + kWindowDuration;
      age_minima_ = {Duration::max(), age_minima_[0]};
    }
    std::array<uint64_t, DurationHistogram::kBucketCount> cumulative_counts{};
    uint64_t sample_count = 0;
    for (size_t index = 0; index < counts_.size(); ++index) {
      const uint64_t count = tick_ages.get_count(index);
      sample_count += count - counts_[index];
      counts_[index] = count;
      cumulative_counts[index] = sample_count;
    }
    const auto find_age = [&](uint64_t rank) {
      const size_t index =
          std::ranges::upper_bound(cumulative_counts, rank) - cumulative_counts.begin();
      return DurationHistogram::get_upper_bound(std::min(index, counts_.size() - 2));
    };
    if (sample_count != 0) {
      age_minima_[0] = std::min<Duration>(age_minima_[0], find_age(0));
    }
    if (sample_count == 0 ||
        find_age(sample_count / 2) - std::ranges::min(age_minima_) < kTickPeriod / 2) {
      punctual_at_ = now;
    }
    return now - std::min(now, punctual_at_);
  }

 private:
  static constexpr Duration kWindowDuration = 30s;

  std::array<uint64_t, DurationHistogram::kBucketCount> counts_{};
  /// Of the current and the previous window.
  std::array<Duration, 2> age_minima_{Duration::max(), Duration::max()};
  Instant window_end_ = Instant::min();
  Instant punctual_at_ = kNever;
};

}  // namespace tickarena

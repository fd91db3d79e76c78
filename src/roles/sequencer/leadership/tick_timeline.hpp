#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena {

/// Bounds the times at which this leader closed one arena's ticks. Stores only the gaps between
/// runs of ticks at full rate.
class TickTimeline {
 public:
  /// `tick` must exceed that of the previous call.
  void record_tick(Tick tick, Instant closed_at) {
    const Instant origin = closed_at - get_offset(tick);
    if (origin > first_origin_ + kDelayMax) {
      if (earlier_runs_.size() == kRunCountMax) {
        earlier_runs_.erase(earlier_runs_.begin());
      }
      earlier_runs_.push_back(run_);
      first_origin_ = origin;
    }
    run_ = {tick, std::max(run_.origin, origin)};
    // A suspension closes ticks without a deadline.
    if (origin < first_origin_ - kDelayMax) {
      earlier_runs_.clear();
      first_origin_ = run_.origin = origin;
    }
  }

  /// Returns a time by which `tick` had closed, or `now` if it is still open. The result is too
  /// early only for a tick from before the arena's latest suspension.
  [[nodiscard]] Instant get_close_time_max(Tick tick, Instant now) const {
    if (tick > run_.last_tick) {
      return now;
    }
    const auto run = std::ranges::lower_bound(earlier_runs_, tick, {}, &Run::last_tick);
    return std::min(now, (run == earlier_runs_.end() ? run_ : *run).origin + get_offset(tick));
  }

 private:
  /// A run ends once its ticks have been delayed by this much in total.
  static constexpr Duration kDelayMax = 6 * kTickPeriod;
  /// A further run replaces the oldest, whose ticks then get the looser bound of its successor.
  static constexpr size_t kRunCountMax = 64;

  struct Run {
    Tick last_tick;
    /// Each tick of the run closed by `origin + get_offset(tick)`.
    Instant origin = Instant::min();
  };

  [[nodiscard]] static Duration get_offset(Tick tick) {
    return static_cast<int64_t>(tick.value) * kTickPeriod;
  }

  Run run_;
  /// The origin of the first tick of `run_`.
  Instant first_origin_ = Instant::min();
  std::vector<Run> earlier_runs_;
};

}  // namespace tickarena

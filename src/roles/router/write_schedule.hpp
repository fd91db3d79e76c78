#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace tickarena {

/// Spreads writes evenly, so that each of a number of viewers is written once per cycle.
class WriteSchedule {
 public:
  void record_write(Instant now, Duration cycle, uint32_t viewer_count) {
    next_write_at_ =
        std::max(next_write_at_, now - kTickPeriod) + cycle / std::max(viewer_count, 1U);
  }

  [[nodiscard]] Instant get_next_write_time() const { return next_write_at_; }

 private:
  Instant next_write_at_ = Instant::min();
};

/// Returns the time between two writes to each of a router's `spectator_count` spectators of small
/// audiences. They share 5,000 writes per second, and each gets at least one per four ticks.
[[nodiscard]] constexpr Duration compute_small_audience_cycle(uint32_t spectator_count) {
  return std::min<Duration>(60ms, spectator_count * 200us);
}

}  // namespace tickarena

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

/// Limits the rate of a loop's writes to the spectators of small audiences while its machine is
/// short of CPU. Performs no I/O.
///
/// A loop with a core of its own needs no limit: it batches as soon as it cannot keep up. One that
/// shares cores would take them from the threads that students wait for. The sign of that is a
/// tick that reaches the loop late, so the pacer lengthens the cycle in which every spectator is
/// written once until only one tick in 200 is late (journal/fan-out.md).
class SpectatorPacer {
 public:
  static constexpr Duration kLateDelay = 2ms;
  /// Just under four ticks per write.
  static constexpr Duration kCycleMax = 60ms;

  /// Records that updates took `delay` from the router's main loop to this one.
  void record_delay(Duration delay, uint32_t router_spectator_count) {
    cycle_ += delay > kLateDelay ? kCycleIncrease : -kCycleIncrease / 200;
    cycle_max_ = std::min(kCycleMax, router_spectator_count * kCyclePerSpectatorMax);
    cycle_ = std::clamp(cycle_, {}, cycle_max_);
  }

  /// Uses the longest cycle for a short time, which leaves the CPU to low-priority TLS handshakes.
  void record_handshake_backlog(Instant now) { longest_cycle_until_ = now + kCycleMax; }

  /// Records a write to one of the loop's `spectator_count` spectators.
  void record_write(Instant now, uint32_t spectator_count) {
    const Duration cycle = now < longest_cycle_until_ ? cycle_max_ : cycle_;
    schedule_.record_write(now, cycle, spectator_count);
  }

  [[nodiscard]] Instant get_next_write_time() const { return schedule_.get_next_write_time(); }

 private:
  static constexpr Duration kCycleIncrease = 8ms;
  /// Delaying a small audience would free no CPU.
  static constexpr Duration kCyclePerSpectatorMax = 30us;

  Duration cycle_{};
  Duration cycle_max_{};
  Instant longest_cycle_until_ = Instant::min();
  WriteSchedule schedule_;
};

}  // namespace tickarena

#pragma once

#include <cstdint>
#include <optional>
#include <queue>
#include <vector>

#include "base/time.hpp"

namespace tickarena {

/// Timers whose deadlines mostly recede before they expire. Postponing one is a single store, and
/// causes no expiry at its former deadline.
class DeadlineQueue {
 public:
  using TimerIndex = uint32_t;

  /// The new timer's deadline is kNever. Reuses the indexes of removed timers.
  [[nodiscard]] TimerIndex add_timer();
  void remove_timer(TimerIndex index);

  [[nodiscard]] Instant get_deadline(TimerIndex index) const { return timers_[index].deadline; }
  void set_deadline(TimerIndex index, Instant deadline);

  /// Returns the earliest deadline, or kNever.
  [[nodiscard]] Instant find_next_deadline();
  /// Returns the earliest timer that is due at `now`, and sets its deadline to kNever.
  [[nodiscard]] std::optional<TimerIndex> take_expired_timer(Instant now);

 private:
  struct Timer {
    Instant deadline = kNever;
    /// The time of its valid heap entry, which is not after `deadline`.
    Instant entry_time = kNever;
  };
  struct Entry {
    Instant time;
    uint64_t sequence;
    TimerIndex index;

    auto operator<=>(const Entry&) const = default;
  };

  std::vector<Timer> timers_;
  std::vector<TimerIndex> free_indexes_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  uint64_t last_sequence_ = 0;
};

}  // namespace tickarena

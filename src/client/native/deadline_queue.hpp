#pragma once

#include <cstdint>
#include <optional>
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

  [[nodiscard]] Instant get_deadline(TimerIndex index) const { return levels_[0][index]; }
  void set_deadline(TimerIndex index, Instant deadline);

  /// Returns the earliest deadline, or kNever.
  [[nodiscard]] Instant find_next_deadline();
  /// Returns the earliest timer that is due at `now`, and sets its deadline to kNever.
  [[nodiscard]] std::optional<TimerIndex> take_expired_timer(Instant now);

 private:
  /// Returns the timer with the earliest deadline. There must be one.
  [[nodiscard]] TimerIndex find_earliest_timer();

  /// A tree. Level 0 has the deadlines, and an element of each further level is a lower bound of
  /// its children. The last level has at most one element.
  std::vector<std::vector<Instant>> levels_{1};
  std::vector<TimerIndex> free_indexes_;
};

}  // namespace tickarena

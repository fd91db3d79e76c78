#pragma once

#include <algorithm>
#include <vector>

#include "base/environment.hpp"

namespace tickarena {

/// The simulation's clock. Runs events in order of time, then of scheduling.
class EventQueue {
 public:
  [[nodiscard]] Instant get_time() const { return now_; }

  void schedule(Instant time, Task task) {
    events_.push_back({std::max(time, now_), next_sequence_++, std::move(task)});
    std::push_heap(events_.begin(), events_.end(), is_later);
  }

  /// Runs the earliest event. If there is none up to `end_time`, advances the clock to `end_time`
  /// and returns false.
  bool run_next(Instant end_time) {
    if (events_.empty() || events_.front().time > end_time) {
      now_ = end_time;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end(), is_later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.task();
    return true;
  }

 private:
  struct Event {
    Instant time;
    uint64_t sequence;
    Task task;
  };

  static bool is_later(const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
  }

  std::vector<Event> events_;
  Instant now_{};
  uint64_t next_sequence_ = 0;
};

}  // namespace tickarena

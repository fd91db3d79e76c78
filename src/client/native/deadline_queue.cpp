#include "client/native/deadline_queue.hpp"

namespace tickarena {

DeadlineQueue::TimerIndex DeadlineQueue::add_timer() {
  if (free_indexes_.empty()) {
    timers_.emplace_back();
    return static_cast<TimerIndex>(timers_.size() - 1);
  }
  const TimerIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void DeadlineQueue::remove_timer(TimerIndex index) {
  timers_[index] = {};
  free_indexes_.push_back(index);
}

void DeadlineQueue::set_deadline(TimerIndex index, Instant deadline) {
  Timer& timer = timers_[index];
  timer.deadline = deadline;
  if (deadline < timer.entry_time) {
    timer.entry_time = deadline;
    entries_.push({deadline, ++last_sequence_, index});
  }
}

Instant DeadlineQueue::find_next_deadline() {
  while (!entries_.empty()) {
    const Entry entry = entries_.top();
    Timer& timer = timers_[entry.index];
    if (entry.time == timer.deadline) {
      return entry.time;
    }
    entries_.pop();
    if (entry.time == timer.entry_time) {
      timer.entry_time = kNever;
      set_deadline(entry.index, timer.deadline);
    }
  }
  return kNever;
}

std::optional<DeadlineQueue::TimerIndex> DeadlineQueue::take_expired_timer(Instant now) {
  if (find_next_deadline() > now || entries_.empty()) {
    return std::nullopt;
  }
  const TimerIndex index = entries_.top().index;
  entries_.pop();
  timers_[index] = {};
  return index;
}

}  // namespace tickarena

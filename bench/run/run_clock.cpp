#include "bench/run_clock.hpp"

#include <utility>

#include "base/prefetch.hpp"

namespace tickarena::bench {
namespace {

/// Bounds one poll, so that a burst of due tasks does not keep the loop from reading.
constexpr int kTasksPerPollMax = 256;

}  // namespace

RunClock::RunClock(Environment& environment, Instant start)
    : environment_(environment), start_(start) {
  environment.add_poller(*this);
}

void RunClock::schedule_task(Duration elapsed, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(static_cast<uint32_t>(tasks_.size()));
    tasks_.emplace_back();
  }
  timers_.push({elapsed, ++scheduled_count_, free_task_indexes_.back()});
  tasks_[free_task_indexes_.back()] = std::move(task);
  free_task_indexes_.pop_back();
}

Instant RunClock::poll() {
  const Duration elapsed = get_elapsed();
  for (int count = 0; count < kTasksPerPollMax && !timers_.empty() && timers_.top().due <= elapsed;
       ++count) {
    const uint32_t task_index = timers_.top().task_index;
    prefetch_line(&tasks_[task_index]);
    timers_.pop();
    free_task_indexes_.push_back(task_index);
    std::exchange(tasks_[task_index], nullptr)();
  }
  return timers_.empty() ? kNever : to_instant(timers_.top().due);
}

Instant convert_unix_time(double unix_time_s) {
  // The narrowest of a few readings discards one during which the thread was preempted.
  Duration width_min = Duration::max();
  Instant result;
  for (int attempt = 0; attempt < 5; ++attempt) {
    const Instant before = std::chrono::steady_clock::now();
    const double now_s = get_unix_time_s();
    if (const Duration width = std::chrono::steady_clock::now() - before; width < width_min) {
      width_min = width;
      result = before + to_duration(unix_time_s - now_s);
    }
  }
  return result;
}

double get_unix_time_s() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace tickarena::bench

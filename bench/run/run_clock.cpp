#include "bench/run_clock.hpp"

#include <algorithm>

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
  tasks_.push_back({{elapsed, ++scheduled_count_}, std::move(task)});
  std::ranges::push_heap(tasks_, std::greater{}, &TimedTask::key);
}

Instant RunClock::poll() {
  const Duration elapsed = get_elapsed();
  for (int count = 0; count < kTasksPerPollMax && !tasks_.empty() && tasks_[0].key.first <= elapsed;
       ++count) {
    std::ranges::pop_heap(tasks_, std::greater{}, &TimedTask::key);
    const Task task = std::move(tasks_.back().task);
    tasks_.pop_back();
    task();
  }
  return tasks_.empty() ? kNever : to_instant(tasks_[0].key.first);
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

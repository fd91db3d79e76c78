#pragma once

#include <queue>
#include <vector>

#include "base/environment.hpp"
#include "bench/workload.hpp"

namespace tickarena::bench {

/// Time since the start of the run, and timers in that time.
class RunClock final : private Poller {
 public:
  /// Registers with `environment`, so it must live until the event loop stops.
  RunClock(Environment& environment, Instant start);

  [[nodiscard]] Duration get_elapsed() const { return environment_.get_time() - start_; }
  [[nodiscard]] Instant to_instant(Duration elapsed) const { return start_ + elapsed; }

  /// Runs `task` once `elapsed` is reached. Tasks for the same time run in the order of the calls.
  void schedule_task(Duration elapsed, Task task);

 private:
  /// Small, because moving these is most of the cost of a timer.
  struct Timer {
    Duration due;
    /// The number of the call, modulo 2^32.
    uint32_t sequence;
    uint32_t task_index;

    bool operator>(const Timer& other) const {
      return due != other.due ? due > other.due
                              : static_cast<int32_t>(sequence - other.sequence) > 0;
    }
  };

  Instant poll() override;

  Environment& environment_;
  Instant start_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::vector<Task> tasks_;
  std::vector<uint32_t> free_task_indexes_;
  uint32_t scheduled_count_ = 0;
};

/// Returns the reading of this machine's monotonic clock at `unix_time_s`.
[[nodiscard]] Instant convert_unix_time(double unix_time_s);
[[nodiscard]] double get_unix_time_s();

/// Returns `elapsed` as a time of proto/benchmark.proto, which is never 0.
constexpr int64_t to_record_time(Duration elapsed) {
  return std::max<int64_t>(to_microseconds(elapsed), 1);
}

}  // namespace tickarena::bench

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <latch>

#include "runtime/reactor.hpp"
#include "runtime/tls.hpp"

namespace tickarena {
namespace {

constexpr Duration kTimeout = 60s;

TEST(HandshakePriority, StepsRunOnceWhileTheLowPriorityThreadGetsNoCpuTime) {
  Reactor reactor([](Duration) {});
  std::latch is_blocked(1);
  std::latch is_released(1);
  std::atomic<int> blocking_run_count = 0;
  std::array<std::atomic<int>, 16> run_counts{};
  size_t finished_count = 0;
  bool has_timed_out = false;
  TlsContext context({}, /*handshake_thread_count=*/1);
  const auto submit_step = [&](Task step) {
    context.run_handshake_step(/*has_low_priority=*/true, kNever, std::move(step), reactor);
  };

  submit_step([&] {
    if (++blocking_run_count == 1) {
      is_blocked.count_down();
      is_released.wait();
    }
  });
  is_blocked.wait();
  for (std::atomic<int>& run_count : run_counts) {
    submit_step([&] {
      ++run_count;
      reactor.post([&] { ++finished_count; });
    });
  }
  reactor.post_at(std::chrono::steady_clock::now() + kTimeout, [&] { has_timed_out = true; });
  while (finished_count < run_counts.size() && !has_timed_out) {
    reactor.dispatch_batch(/*may_wait=*/true);
  }
  EXPECT_EQ(finished_count, run_counts.size());

  // The reactor no longer runs, so this step follows whatever the low-priority queue still holds.
  std::latch is_drained(1);
  submit_step([&] { is_drained.count_down(); });
  is_released.count_down();
  is_drained.wait();
  context.stop_handshakes();
  EXPECT_EQ(blocking_run_count, 1);
  for (const std::atomic<int>& run_count : run_counts) {
    EXPECT_EQ(run_count, 1);
  }
}

}  // namespace
}  // namespace tickarena

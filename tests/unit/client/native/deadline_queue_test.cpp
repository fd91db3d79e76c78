#include "client/native/deadline_queue.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"

namespace tickarena {
namespace {

/// The parameter is the final number of timers.
class DeadlineQueueTest : public testing::TestWithParam<size_t> {};

INSTANTIATE_TEST_SUITE_P(TimerCounts, DeadlineQueueTest, testing::Values(1, 12, 300));

TEST_P(DeadlineQueueTest, MatchesALinearSearch) {
  Random random(1);
  DeadlineQueue queue;
  std::map<DeadlineQueue::TimerIndex, Instant> deadlines;
  Instant now{};
  int expiry_count = 0;
  for (int step = 0; step < 20'000; ++step, now += 1ms) {
    while (deadlines.size() < std::min<size_t>(GetParam(), 12 + step / 20)) {
      ASSERT_TRUE(deadlines.emplace(queue.add_timer(), kNever).second);
    }
    const auto entry = std::next(deadlines.begin(), random.draw_below(deadlines.size()));
    if (const uint64_t choice = random.draw_below(20); choice == 0) {
      queue.remove_timer(entry->first);
      deadlines.erase(entry);
    } else {
      const Instant limit = choice == 1 ? kNever : Instant::min();
      entry->second = choice <= 2 ? limit : now + 1ms * random.draw_between(0, 30);
      queue.set_deadline(entry->first, entry->second);
    }
    if (random.draw_below(2) == 0) {
      continue;
    }
    Instant expected_deadline = kNever;
    for (const auto& [index, deadline] : deadlines) {
      ASSERT_EQ(queue.get_deadline(index), deadline);
      expected_deadline = std::min(expected_deadline, deadline);
    }
    ASSERT_EQ(queue.find_next_deadline(), expected_deadline);
    const auto expired_index = queue.take_expired_timer(now);
    ASSERT_EQ(expired_index.has_value(), expected_deadline <= now);
    if (expired_index) {
      ASSERT_EQ(deadlines.at(*expired_index), expected_deadline);
      deadlines.at(*expired_index) = kNever;
      ++expiry_count;
    }
  }
  EXPECT_GT(expiry_count, GetParam() == 1 ? 500 : 1000);
}

}  // namespace
}  // namespace tickarena

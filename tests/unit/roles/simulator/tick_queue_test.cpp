#include "roles/simulator/tick_queue.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace tickarena {
namespace {

std::shared_ptr<pb::HistoryPage> make_page(Tick first_tick, uint64_t tick_count) {
  auto page = std::make_shared<pb::HistoryPage>();
  page->set_first_tick(first_tick.value);
  page->set_tick_count(tick_count);
  return page;
}

TEST(TickQueue, PrefersPushedTicksToAnOverlappingPage) {
  TickQueue queue;
  queue.add_pushed_tick({.tick = {13}, .requests_checkpoint = true});
  EXPECT_EQ(queue.find_missing_range(), std::nullopt);
  queue.start_after({10});
  EXPECT_EQ(queue.find_missing_range(), (TickRange{{11}, {12}}));
  EXPECT_EQ(queue.get_lag(), 3);
  queue.add_page(make_page({11}, 3));
  EXPECT_EQ(queue.pop_tick().tick, Tick{11});
  EXPECT_EQ(queue.pop_tick().tick, Tick{12});
  EXPECT_TRUE(queue.pop_tick().requests_checkpoint);
  EXPECT_FALSE(queue.has_ready_tick());
}

TEST(TickQueue, OverflowDropsTheOldestTicksAndPullsThem) {
  TickQueue queue;
  queue.start_after({0});
  for (uint64_t tick = 1; tick <= TickQueue::kPushedTickCountMax + 5; ++tick) {
    queue.add_pushed_tick({.tick = {tick}});
  }
  EXPECT_EQ(queue.find_missing_range(), (TickRange{{1}, {5}}));
}

TEST(TickQueue, YieldsEveryTickOnceUnderLossRepetitionAndLatePages) {
  Random random(1);
  TickQueue queue;
  queue.start_after({0});
  uint64_t committed_tick = 10;
  Tick popped_tick;
  std::optional<TickRange> requested_range;
  for (int step = 0; step < 60'000; ++step) {
    // The last steps commit nothing, so that the queue drains.
    const int64_t action = random.draw_between(step < 30'000 ? 0 : 4, 9);
    if (action < 3) {
      committed_tick += random.draw_below(20) == 0 ? 3 : 1;
      queue.add_pushed_tick({.tick = {committed_tick}});
    } else if (action == 3) {
      queue.add_pushed_tick({.tick = {committed_tick - random.draw_below(5)}});
    } else if (action == 4 && requested_range) {
      queue.add_page(make_page(requested_range->first, 1 + random.draw_below(8)));
      requested_range.reset();
    } else if (queue.has_ready_tick()) {
      popped_tick = popped_tick.next();
      ASSERT_EQ(queue.pop_tick().tick, popped_tick);
    }
    requested_range = requested_range ? requested_range : queue.find_missing_range();
  }
  EXPECT_EQ(popped_tick.value, committed_tick);
}

}  // namespace
}  // namespace tickarena

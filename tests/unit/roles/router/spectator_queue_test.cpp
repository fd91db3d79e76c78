#include "roles/router/spectator_queue.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <iterator>

#include "roles/router/frame_verifier.hpp"

namespace tickarena {
namespace {

using testing::Each;

/// An audience whose spectators all hold the same tick at the start, as after a stall.
struct TestAudience {
  explicit TestAudience(uint32_t spectator_count) : spectators(spectator_count) {
    verifier.set_replicas({{ReplicaId{1}}, {ReplicaId{2}}});
    audience.reading_spectator_count = spectator_count;
    for (Viewer& spectator : spectators) {
      spectator.audience = &audience;
      spectator.next_tick = next_tick;
      audience.current_viewers[kSpectatorPriority].push_back(spectator);
    }
  }

  void add_frame(Instant now) {
    Bytes frame;
    ByteWriter writer(frame);
    view::write_frame_header({.tick = std::exchange(next_tick, next_tick.next())}, writer);
    verifier.add_frame({1}, frame, now, now);
    verifier.add_frame({2}, frame, now, now);
    audience.ring.add_frame(verifier.take_frame(now));
  }

  Tick next_tick{1};
  FrameVerifier verifier;
  Audience audience;
  std::deque<Viewer> spectators;
};

class SpectatorQueueTest : public testing::Test {
 protected:
  /// Returns the number of ticks in each write.
  std::vector<uint64_t> write_due_spectators() {
    std::vector<uint64_t> tick_counts;
    while (queue_.is_due(now_)) {
      queue_.record_write();
      Viewer& viewer = queue_.get_viewers().front();
      viewer.unlink();
      const Tick end_tick = viewer.audience->ring.get_end_tick();
      tick_counts.push_back(end_tick.value - std::exchange(viewer.next_tick, end_tick).value);
      viewer.audience->current_viewers[kSpectatorPriority].push_back(viewer);
    }
    return tick_counts;
  }

  /// Adds a frame after `delay`, and returns the writes that are due at once.
  std::vector<uint64_t> add_frame(TestAudience& target, Duration delay) {
    now_ += delay;
    target.add_frame(now_);
    queue_.add_frame(target.audience);
    return write_due_spectators();
  }

  /// Returns the writes until kBurstDelay after a frame. All of that takes `duration`.
  std::vector<uint64_t> deliver_frame(TestAudience& target, Duration duration = kTickPeriod) {
    std::vector<uint64_t> tick_counts = add_frame(target, duration - SpectatorQueue::kBurstDelay);
    now_ += SpectatorQueue::kBurstDelay;
    std::ranges::copy(write_due_spectators(), std::back_inserter(tick_counts));
    return tick_counts;
  }

  /// Returns the mean number of writes per spectator and second.
  double measure_small_audience_write_rate(uint32_t spectator_count) {
    constexpr int kTickCount = 600;
    TestAudience target(spectator_count);
    queue_.set_ticks_per_write(compute_small_audience_ticks_per_write(spectator_count));
    size_t write_count = 0;
    for (int tick = 0; tick < kTickCount; ++tick) {
      write_count += deliver_frame(target).size();
    }
    return static_cast<double>(write_count) / spectator_count / kTickCount * kTicksPerSecond;
  }

  SpectatorQueue queue_{SpectatorQueue::kTicksPerWriteMax};
  Instant now_{};
};

TEST_F(SpectatorQueueTest, SmallAudiencesShareABudgetDownToOneWritePerFiveTicks) {
  EXPECT_EQ(measure_small_audience_write_rate(83), 60);
  EXPECT_NEAR(measure_small_audience_write_rate(84), 30, 0.1);
  EXPECT_NEAR(measure_small_audience_write_rate(200), 20, 0.1);
  EXPECT_NEAR(measure_small_audience_write_rate(5'000), 12, 0.1);
  EXPECT_EQ(measure_small_audience_write_rate(83), 60);
}

TEST_F(SpectatorQueueTest, EachFrameIsFollowedByWritesToAFifthOfItsOwnAudience) {
  TestAudience first(1'000);
  TestAudience second(200);
  for (int tick = 0; tick < 100; ++tick) {
    const std::vector<uint64_t> first_writes = deliver_frame(first, kTickPeriod / 2);
    const std::vector<uint64_t> second_writes = deliver_frame(second, kTickPeriod / 2);
    EXPECT_THAT(first_writes, Each(testing::Le(5)));
    EXPECT_THAT(second_writes, Each(testing::Le(5)));
    if (tick >= 20) {
      EXPECT_EQ(first_writes, std::vector<uint64_t>(200, 5));
      EXPECT_EQ(second_writes, std::vector<uint64_t>(40, 5));
    }
  }
}

TEST_F(SpectatorQueueTest, BurstStartsTwoMillisecondsAfterItsFrame) {
  TestAudience target(200);
  for (int tick = 0; tick < 20; ++tick) {
    EXPECT_THAT(add_frame(target, kTickPeriod - 2ms), testing::IsEmpty());
    ASSERT_EQ(queue_.get_deadline(), now_ + 2ms);
    now_ += 2ms;
    EXPECT_GE(write_due_spectators().size(), 40);
  }
}

TEST_F(SpectatorQueueTest, FewerSpectatorsAreWrittenWithTheirFrame) {
  TestAudience target(199);
  EXPECT_EQ(add_frame(target, kTickPeriod).size(), 39);
}

TEST_F(SpectatorQueueTest, LateSpectatorsAreWrittenWithTheirFrame) {
  TestAudience target(1'000);
  ASSERT_THAT(add_frame(target, kTickPeriod), testing::IsEmpty());
  EXPECT_EQ(add_frame(target, SpectatorQueue::kWaitMax).size(), 1'000);
}

TEST_F(SpectatorQueueTest, SpectatorsAreWrittenAtTheDeadlineIfFramesStop) {
  TestAudience target(100);
  ASSERT_EQ(add_frame(target, kTickPeriod).size(), 20);
  ASSERT_EQ(queue_.get_deadline(), now_ + 76ms);
  now_ += 75ms;
  EXPECT_THAT(write_due_spectators(), testing::IsEmpty());
  now_ += 1ms;
  EXPECT_EQ(write_due_spectators().size(), 80);
  EXPECT_EQ(queue_.get_deadline(), kNever);
}

}  // namespace
}  // namespace tickarena

#include <gtest/gtest.h>

#include "client/core/redundancy_policy.hpp"
#include "client/core/view_cursor.hpp"

namespace tickarena::client {
namespace {

class RedundancyPolicyTest : public ::testing::Test {
 protected:
  RedundancyPolicyTest() { stream_ticks(1s, 20ms); }

  void stream_ticks(Duration duration, Duration age) {
    for (const Instant end = now + duration; now < end; policy.poll(now, true)) {
      policy.record_update(now, age);
      now += kTickPeriod;
    }
  }

  /// Returns true if both paths are used after the silence.
  bool run_silence() {
    now += RedundancyPolicy::kSilenceMax - kTickPeriod;
    policy.poll(now, true);
    return policy.is_redundant(now);
  }

  Instant now = Instant(1h);
  RedundancyPolicy policy;
};

TEST_F(RedundancyPolicyTest, RetransmissionsAreNoFullLink) {
  EXPECT_TRUE(run_silence());
  stream_ticks(100ms, 120ms);
  stream_ticks(3s, 20ms);
  EXPECT_TRUE(policy.is_redundant(now));
  stream_ticks(1s, 20ms);
  EXPECT_FALSE(policy.is_redundant(now));
}

TEST_F(RedundancyPolicyTest, BacksOffExponentiallyOnAFullLink) {
  for (const Duration backoff : {2s, 4s, 8s, 16s}) {
    EXPECT_TRUE(run_silence());
    stream_ticks(300ms, 100ms);
    EXPECT_FALSE(policy.is_redundant(now));
    stream_ticks(backoff - 300ms, 20ms);
    EXPECT_FALSE(run_silence());
    stream_ticks(300ms, 20ms);
  }
}

TEST_F(RedundancyPolicyTest, LocalStallIsNotBlamedOnThePath) {
  now += 100ms;
  policy.poll(now, true);
  stream_ticks(100ms, 20ms);
  EXPECT_FALSE(policy.is_redundant(now));
}

TEST_F(RedundancyPolicyTest, OnlyASilenceThatBothPathsSharedIsUndone) {
  const auto end_silence = [&](Duration delay, Duration age, Duration skew) {
    stream_ticks(5s, 20ms);
    EXPECT_TRUE(run_silence());
    now += delay;
    policy.record_update(now, age);
    policy.record_path_ticks(now, {8}, {7}, 30ms);
    now += skew;
    policy.record_path_ticks(now, {8}, {8}, 30ms);
    return policy.is_redundant(now);
  };
  EXPECT_FALSE(end_silence(60ms, 110ms, 1ms)) << "no router had the tick";
  EXPECT_FALSE(end_silence(10ms, 20ms, 20ms)) << "the tick closed late";
  EXPECT_TRUE(end_silence(10ms, 60ms, 20ms)) << "a retransmission preceded the standby's answer";
  EXPECT_TRUE(end_silence(60ms, 110ms, 50ms)) << "one path stayed silent";
}

TEST(ViewCursor, DuplicateWithAnotherHashRequiresASnapshot) {
  ViewCursor cursor(/*decodes_frames=*/false);
  ASSERT_TRUE(cursor.load_snapshot({.tick = {5}, .state_hash = 1}, {}, {}));
  ASSERT_TRUE(cursor.apply_frame({.tick = {6}, .state_hash = 2}, {}));
  EXPECT_TRUE(cursor.check_duplicate({.tick = {5}, .state_hash = 1}));
  EXPECT_TRUE(cursor.can_resume());
  EXPECT_FALSE(cursor.check_duplicate({.tick = {6}, .state_hash = 3}));
  EXPECT_FALSE(cursor.can_resume());
}

}  // namespace
}  // namespace tickarena::client

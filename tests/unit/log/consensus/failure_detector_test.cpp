#include "log/consensus/failure_detector.hpp"

#include <gtest/gtest.h>

namespace tickarena::raft {
namespace {

constexpr NodeId kPeer{2};

/// Returns the timeout that applies after `kPeer` was silent for `silence`, then alive for `delay`.
Duration measure_next_timeout(Duration silence, Duration delay) {
  const LogOptions options;
  FailureDetector detector(options);
  Instant now{1h};
  detector.watch(kPeer, true, now);
  now += silence;
  detector.check_timeouts(now);
  EXPECT_FALSE(detector.is_alive(kPeer));
  detector.record_message(kPeer, true, now);
  now += delay;
  detector.record_message(kPeer, true, now);
  return detector.check_timeouts(now) - now;
}

TEST(FailureDetector, ExtendsTheTimeoutOfASlowPeerForAWhile) {
  EXPECT_EQ(measure_next_timeout(200ms, 1s), 400ms);
  EXPECT_EQ(measure_next_timeout(200ms, 1min), LogOptions().failure_timeout);
}

TEST(FailureDetector, KeepsTheTimeoutOfAPeerThatWasDown) {
  EXPECT_EQ(measure_next_timeout(1s, 1s), LogOptions().failure_timeout);
}

}  // namespace
}  // namespace tickarena::raft

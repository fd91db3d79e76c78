#include "roles/router/frame_verifier.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

constexpr ReplicaId kReplicaA{1};
constexpr ReplicaId kReplicaB{2};
constexpr ReplicaId kReplicaC{3};

Bytes make_frame(uint64_t tick, ByteView body = "correct") {
  Bytes frame;
  ByteWriter writer(frame);
  view::write_frame_header({.tick = {tick}}, writer);
  writer.write_bytes(body);
  return frame;
}

class FrameVerifierTest : public testing::Test {
 protected:
  FrameVerifierTest() { verifier_.set_replicas({{kReplicaA}, {kReplicaB}, {kReplicaC}}); }

  void add(ReplicaId replica_id, const Bytes& frame) {
    verifier_.add_frame(replica_id, frame, std::nullopt, now_);
  }

  void add_matching_pair(uint64_t tick) {
    add(kReplicaA, make_frame(tick));
    add(kReplicaB, make_frame(tick));
  }

  std::vector<uint64_t> take_ticks() {
    std::vector<uint64_t> ticks;
    while (const SharedFrame frame = verifier_.take_frame(now_)) {
      EXPECT_EQ(frame->get_payload(), make_frame(frame->get_tick().value));
      ticks.push_back(frame->get_tick().value);
    }
    return ticks;
  }

  FrameVerifier verifier_;
  Instant now_{};
};

using Ticks = std::vector<uint64_t>;

TEST_F(FrameVerifierTest, ReleasesATickOnceWhenTwoReplicasAgree) {
  add(kReplicaA, make_frame(5));
  add(kReplicaA, make_frame(5));
  EXPECT_EQ(take_ticks(), Ticks{});
  add(kReplicaB, make_frame(5));
  EXPECT_EQ(take_ticks(), Ticks{5});
  add(kReplicaC, make_frame(5));
  add_matching_pair(5);
  EXPECT_EQ(take_ticks(), Ticks{});
}

TEST_F(FrameVerifierTest, ComparesAllBytesAndNotOnlyTheHashes) {
  add(kReplicaA, make_frame(5, "diverged"));
  add(kReplicaB, make_frame(5));
  EXPECT_EQ(take_ticks(), Ticks{});
  add(kReplicaC, make_frame(5));
  EXPECT_EQ(take_ticks(), Ticks{5});
}

TEST_F(FrameVerifierTest, CountsOnlyLoggedReplicasFromTheirFirstTick) {
  add(kReplicaC, make_frame(5));
  verifier_.set_replicas({{kReplicaA}, {kReplicaB, Tick{6}}});
  add(ReplicaId{9}, make_frame(5));
  add_matching_pair(5);
  EXPECT_EQ(take_ticks(), Ticks{});
  add_matching_pair(6);
  EXPECT_EQ(take_ticks(), Ticks{6});
}

TEST_F(FrameVerifierTest, HoldsLaterTicksUntilTheThirdReplicaDecides) {
  add_matching_pair(5);
  add(kReplicaA, make_frame(6, "diverged"));
  add(kReplicaB, make_frame(6));
  add_matching_pair(7);
  EXPECT_EQ(take_ticks(), Ticks{5});
  add(kReplicaC, make_frame(6));
  add(kReplicaC, make_frame(7));
  EXPECT_EQ(take_ticks(), (Ticks{6, 7}));
}

TEST_F(FrameVerifierTest, ReplicasThatDisagreeOnOneTickDoNotVerifyTheNext) {
  constexpr ReplicaId kReplicaD{4};
  add_matching_pair(5);
  add(kReplicaA, make_frame(6, "diverged"));
  add(kReplicaB, make_frame(6, "diverged differently"));
  add(kReplicaA, make_frame(7, "diverged alike"));
  add(kReplicaB, make_frame(7, "diverged alike"));
  now_ += FrameVerifier::kGapTimeout;
  EXPECT_EQ(take_ticks(), Ticks{5});
  verifier_.set_replicas({{kReplicaB}, {kReplicaC}, {kReplicaD}});
  for (const ReplicaId replica_id : {kReplicaC, kReplicaD}) {
    add(replica_id, make_frame(6));
    add(replica_id, make_frame(7));
  }
  EXPECT_EQ(take_ticks(), (Ticks{6, 7}));
}

TEST_F(FrameVerifierTest, SkipsAnUnobtainableTickAfterTheGapTimeout) {
  add_matching_pair(5);
  add_matching_pair(9);
  EXPECT_EQ(take_ticks(), Ticks{5});
  now_ += FrameVerifier::kGapTimeout;
  EXPECT_EQ(take_ticks(), Ticks{9});
  add_matching_pair(6);
  EXPECT_EQ(take_ticks(), Ticks{});
}

TEST_F(FrameVerifierTest, BoundsTheFramesOfALoneReplica) {
  const uint64_t last_tick = FrameVerifier::kPendingFrameCountMax + 1;
  for (uint64_t tick = 1; tick <= last_tick; ++tick) {
    add(kReplicaA, make_frame(tick));
  }
  add(kReplicaB, make_frame(1));
  add(kReplicaB, make_frame(2));
  EXPECT_EQ(take_ticks(), Ticks{2});
}

TEST_F(FrameVerifierTest, KeepsTheTighterBoundOnTheClosingTime) {
  verifier_.add_frame(kReplicaA, make_frame(5), Instant(3s), now_);
  verifier_.add_frame(kReplicaB, make_frame(5), std::nullopt, now_);
  EXPECT_EQ(verifier_.take_frame(now_)->get_closed_at(), Instant(3s));
}

}  // namespace
}  // namespace tickarena

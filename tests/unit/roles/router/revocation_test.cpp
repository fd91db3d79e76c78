#include "router_fixture.hpp"

namespace tickarena {
namespace {

class RouterRevocations : public RouterFixture {
 protected:
  RouterRevocations() {
    sequencers_[kLeaderId]->link_count = 1;
    start_router(kRouterA, {}, 0);
  }

  void expect_refusal(const RecordingViewer& viewer, ErrorCode expected_code) {
    simulation_.run_for(4s);
    EXPECT_EQ(viewer.error_code, expected_code);
    EXPECT_FALSE(viewer.header);
  }

  RecordingViewer& connect_with_claims(TokenClaims claims) {
    claims.arena_id = kArenaId;
    claims.expires_at = viewer_environment_->get_wall_time() + 1h;
    return connect_raw_viewer(protocol::encode(protocol::Subscribe{.token = sign_token(claims)}));
  }
};

TEST_F(RouterRevocations, LinkThatTheLeaderLacksGetsNoView) {
  expect_refusal(connect_viewer({.link_id = 2}), ErrorCode::kTokenRevoked);
  join_viewer({.link_id = 1});
  expect_refusal(connect_viewer({.link_id = 2}), ErrorCode::kTokenRevoked);
  expect_refusal(connect_with_claims({.link_id = 1, .link_nonce = 7}), ErrorCode::kTokenRevoked);
}

TEST_F(RouterRevocations, LinkThatIsNewerThanTheRoutersListIsAdmitted) {
  join_viewer({.link_id = 1});
  sequencers_[kLeaderId]->link_count = 2;
  EXPECT_TRUE(wait_until_live(connect_viewer({.link_id = 2})));
}

TEST_F(RouterRevocations, UnknownLinkWithoutALeaderGetsARetryableError) {
  join_viewer({.link_id = 1});
  set_leader(kLeaderId, false);
  simulation_.run_for(100ms);
  expect_refusal(connect_viewer({.link_id = 2}), ErrorCode::kUnavailable);
}

TEST_F(RouterRevocations, RemovedStudentTakesNoLinkWithThem) {
  sequencers_[kLeaderId]->removed_subjects = {"assistant"};
  EXPECT_TRUE(wait_until_live(
      connect_with_claims({.grantor = "assistant", .link_id = 1, .link_nonce = 1})));
}

TEST_F(RouterRevocations, RouterWithoutALeaderStopsSendingFrames) {
  const RecordingViewer& viewer = join_viewer();
  set_leader(kLeaderId, false);
  simulation_.run_for(1200ms);
  const auto frame_count = viewer.frame_count;
  simulation_.run_for(3s);
  EXPECT_EQ(viewer.frame_count, frame_count);
  set_leader(kFollowerId, true);
  EXPECT_TRUE(wait_until_live(viewer));
}

TEST_F(RouterRevocations, BacklogThatPrecedesTheLeadersAnswerReachesNoRevokedViewer) {
  const RecordingViewer& viewer = join_viewer({.role = Role::kStudent, .subject = "eve"});
  const RecordingViewer& other_viewer = join_viewer();
  set_leader(kLeaderId, false);
  is_ticking_ = false;
  simulation_.run_for(2s);
  sequencers_[kFollowerId]->removed_subjects = {"eve"};
  const auto frame_count = viewer.frame_count;
  for (int index = 0; index < 100; ++index) {
    stream_.add_tick(simulation_.get_time());
  }
  is_ticking_ = true;
  simulation_.run_for(50ms);
  set_leader(kFollowerId, true);
  EXPECT_TRUE(wait_until_live(other_viewer));
  EXPECT_EQ(other_viewer.snapshot_reasons.size(), 1);
  EXPECT_EQ(viewer.error_code, ErrorCode::kTokenRevoked);
  EXPECT_EQ(viewer.frame_count, frame_count);
}

}  // namespace
}  // namespace tickarena

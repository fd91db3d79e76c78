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

}  // namespace
}  // namespace tickarena

#include <gmock/gmock.h>

#include "roles/router/viewer_loop.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

using protocol::SnapshotReason;
using testing::ElementsAre;
using testing::IsEmpty;

using Admission = RouterFixture;

TEST_F(Admission, RouterWithOneEventLoopServesViewers) {
  start_router(kRouterA, {}, 0);
  RecordingViewer& viewer = join_viewer({.role = Role::kStudent});
  viewer.send(protocol::encode(protocol::Probe{17}));
  simulation_.run_for(1s);
  EXPECT_GE(viewer.frame_count, 59);
  EXPECT_EQ(viewer.probe_answer.value().probe_id, 17);
}

TEST_F(Admission, FramesThatWaitedForAStandbyAreSentAtOnceAfterItsPromotion) {
  start_router(kRouterA);
  const std::string token =
      sign_token({Role::kStudent, kArenaId, "ada", viewer_environment_->get_wall_time() + 1h});
  RecordingViewer& viewer =
      connect_raw_viewer(protocol::encode(protocol::Subscribe{.token = token, .is_standby = true}));
  simulation_.run_for(2s);
  viewer.send(protocol::encode(protocol::SetDelivery{protocol::Delivery::kEveryTick}));
  ASSERT_TRUE(wait_until_live(viewer));
  for (int count = 0; count < 30; ++count) {
    const Tick tick = stream_.get_newest_tick().next();
    ASSERT_TRUE(simulation_.run_until([&] { return stream_.get_newest_tick() == tick; }, 1s));
    simulation_.run_for(4ms);
    ASSERT_EQ(viewer.header.value().tick, tick);
  }
}

TEST_F(Admission, BadFirstMessagesGetAnErrorAndNoFrames) {
  start_router(kRouterA);
  const std::chrono::sys_seconds now = viewer_environment_->get_wall_time();
  const auto make_subscribe = [](const std::string& token) {
    return protocol::encode(protocol::Subscribe{.token = token});
  };
  const std::vector<std::pair<Bytes, ErrorCode>> cases = {
      {"\x7f garbage", ErrorCode::kMalformed},
      {protocol::encode(protocol::Probe{}), ErrorCode::kProtocolViolation},
      {make_subscribe("not.a.token"), ErrorCode::kUnauthenticated},
      {make_subscribe(sign_token({Role::kStudent, kArenaId, "a", now - 1s})),
       ErrorCode::kTokenExpired},
      {make_subscribe(sign_token({Role::kTeacher, {}, "a", now + 1h})),
       ErrorCode::kPermissionDenied},
      {"", ErrorCode::kTimeout}};
  for (const auto& [message, expected_code] : cases) {
    RecordingViewer& viewer = connect_raw_viewer(message);
    ASSERT_TRUE(simulation_.run_until([&] { return viewer.is_closed; }, 11s));
    EXPECT_EQ(viewer.error_code, expected_code);
    EXPECT_FALSE(viewer.header);
  }
  EXPECT_THAT(sequencers_[kLeaderId]->watcher_ids, IsEmpty());
}

TEST_F(Admission, ExpiryOfTheTokenEndsTheStream) {
  start_router(kRouterA);
  RecordingViewer& viewer = join_viewer({.token_lifetime = 3s});
  simulation_.run_for(4s);
  EXPECT_EQ(viewer.error_code, ErrorCode::kTokenExpired);
  EXPECT_TRUE(viewer.is_closed);
}

TEST_F(Admission, RemovedStudentGetsNoViewWithoutALeaderOrAsTheFirstViewerOfALoop) {
  start_router(kRouterA, {}, 4);
  set_leader(kLeaderId, false);
  simulation_.run_for(100ms);
  std::vector<const RecordingViewer*> viewers{
      &connect_viewer({.role = Role::kStudent, .subject = "eve"})};
  RecordingViewer& classmate = connect_viewer({.role = Role::kStudent});
  simulation_.run_for(1s);
  sequencers_[kFollowerId]->removed_subjects = {"eve"};
  set_leader(kFollowerId, true);
  ASSERT_TRUE(wait_until_live(classmate));
  for (int index = 0; index < 12; ++index) {
    viewers.push_back(&connect_viewer(
        {.role = Role::kStudent, .resume_from = classmate.header, .subject = "eve"}));
    simulation_.run_for(100ms);
  }
  for (const RecordingViewer* viewer : viewers) {
    EXPECT_EQ(viewer->error_code, ErrorCode::kTokenRevoked);
    EXPECT_EQ(viewer->frame_count, 0);
  }
  EXPECT_FALSE(viewers[0]->header);
}

TEST_F(Admission, ProbeFloodClosesOnlyItsSender) {
  start_router(kRouterA, {}, 0);
  RecordingViewer& bystander = join_viewer();
  RecordingViewer& sender = join_viewer();
  for (uint64_t probe_id = 0; probe_id < 100; ++probe_id) {
    sender.send(protocol::encode(protocol::Probe{probe_id}));
  }
  simulation_.run_for(1s);
  EXPECT_EQ(sender.error_code, ErrorCode::kRateLimited);
  EXPECT_TRUE(bystander.is_live());
}

TEST_F(Admission, FullRouterRefusesOrRedirectsSpectatorsAndKeepsRoomForStudents) {
  start_router(kRouterA, {.viewer_capacity = 20});
  RecordingViewer& first_viewer = join_viewer();
  for (int i = 1; i < 19; ++i) {
    join_viewer();
  }
  RecordingViewer& refused = connect_viewer();
  ASSERT_TRUE(simulation_.run_until([&] { return refused.is_closed; }, 1s));
  EXPECT_EQ(refused.redirect_url, "");
  EXPECT_EQ(refused.retry_after_ms, 250);
  const RecordingViewer* last_refused = nullptr;
  for (int i = 0; i < 40; ++i) {
    last_refused = &connect_viewer();
    simulation_.run_for(250ms);
  }
  EXPECT_EQ(last_refused->retry_after_ms, 3'000);

  start_router(kRouterB);
  get_map_entry(kRouterB).mutable_load()->set_viewer_capacity(100);
  publish_map();
  simulation_.run_for(100ms);
  RecordingViewer& redirected = connect_viewer();
  ASSERT_TRUE(simulation_.run_until([&] { return redirected.is_closed; }, 1s));
  EXPECT_EQ(redirected.redirect_url, "ws://simulated-22:80/v1/view");

  join_viewer({.role = Role::kStudent}).close();
  first_viewer.close();
  simulation_.run_for(100ms);
  EXPECT_TRUE(join_viewer().is_live());
}

TEST_F(Admission, EarlierRefusalsDoNotLengthenTheRetryTimeAfterAPause) {
  start_router(kRouterA, {.viewer_capacity = 20});
  for (int i = 0; i < 19; ++i) {
    join_viewer();
  }
  for (int i = 0; i < 3; ++i) {
    const RecordingViewer& refused = connect_viewer();
    simulation_.run_for(4s);
    EXPECT_EQ(refused.retry_after_ms, 250) << i;
  }
}

TEST_F(Admission, ArenaWithoutViewersIsReleasedAndCanBeOpenedAgain) {
  start_router(kRouterA);
  join_viewer().close();
  simulation_.run_for(ViewerLoop::kAudienceLingerTime + 1s);
  EXPECT_THAT(sequencers_[kLeaderId]->watcher_ids, IsEmpty());
  EXPECT_THAT(simulators_[kSimulatorA]->subscriptions, IsEmpty());
  EXPECT_TRUE(join_viewer().is_live());
}

// mattermost/mattermost-webapp#10960: mass reconnects loaded the backend.
TEST_F(Admission, SurgeOfJoinersCostsTheSimulatorsOneSnapshot) {
  start_router(kRouterA);
  std::vector<RecordingViewer*> viewers;
  for (int i = 0; i < 300; ++i) {
    viewers.push_back(&connect_viewer());
    simulation_.run_for(5ms);
  }
  simulation_.run_for(200ms);
  for (const RecordingViewer* viewer : viewers) {
    ASSERT_TRUE(viewer->is_live_among(viewers.size()));
  }
  EXPECT_EQ(count_source_snapshots(), 1);
}

class Resume : public RouterFixture {
 protected:
  Resume() {
    start_router(kRouterA);
    // Keeps the router's ring filled.
    join_viewer();
  }

  view::FrameHeader get_header(Tick tick) {
    return view::parse_frame_header(stream_.frames.at(tick.value)).value();
  }
};

// centrifugal/centrifuge-go#150: recovered messages were delivered twice.
TEST_F(Resume, ContinuesWithTheNextTickAfterFiveSeconds) {
  const view::FrameHeader header = get_header(stream_.get_newest_tick());
  simulation_.run_for(5s);
  RecordingViewer& viewer = join_viewer({.role = Role::kStudent, .resume_from = header});
  EXPECT_THAT(viewer.snapshot_reasons, IsEmpty());
  EXPECT_EQ(viewer.frame_count, viewer.header->tick.value - header.tick.value);
}

TEST_F(Resume, WorksOnARouterThatDidNotServeTheArena) {
  start_router(kRouterB);
  const view::FrameHeader header = get_header(stream_.get_newest_tick());
  kill_node(kRouterA);
  simulation_.run_for(1s);
  EXPECT_THAT(join_viewer({.router_id = kRouterB, .resume_from = header}).snapshot_reasons,
              IsEmpty());
}

// socketio/socket.io#5538: recovery failed before the first event had set an offset.
TEST_F(Resume, WorksFromTickZero) {
  EXPECT_THAT(join_viewer({.resume_from = get_header(Tick{0})}).snapshot_reasons, IsEmpty());
}

// centrifugal/centrifugo#165: a client could not detect an incomplete recovery.
TEST_F(Resume, FromBeforeTheRingOrFromAnotherViewGetsAnExplicitSnapshot) {
  simulation_.run_for(7s);
  view::FrameHeader wrong_header = get_header(stream_.get_newest_tick());
  wrong_header.view_hash ^= 1;
  for (const view::FrameHeader& header : {wrong_header, get_header(Tick{1})}) {
    EXPECT_THAT(join_viewer({.resume_from = header}).snapshot_reasons,
                ElementsAre(SnapshotReason::kResumeUnavailable));
  }
}

TEST_F(Resume, ViewerAheadOfTheRouterWaitsAndNeverGetsAnOlderTick) {
  block_relays();
  simulation_.get_network().set_blocked(get_host(kSimulatorA), get_host(kRouterA), true);
  simulation_.get_network().set_blocked(get_host(kSimulatorB), get_host(kRouterA), true);
  simulation_.run_for(300ms);
  const view::FrameHeader header = get_header(stream_.get_newest_tick());
  RecordingViewer& viewer = connect_viewer({.resume_from = header});
  simulation_.run_for(300ms);
  EXPECT_EQ(viewer.header, header);
  simulation_.get_network().heal();
  EXPECT_TRUE(wait_until_live(viewer));
  EXPECT_THAT(viewer.snapshot_reasons, IsEmpty());

  RecordingViewer& far_ahead = connect_viewer({.resume_from = {{.tick = {UINT64_MAX - 1}}}});
  simulation_.run_for(ViewerLoop::kResumeTimeout + 1s);
  EXPECT_EQ(far_ahead.redirect_url, "");
}

TEST_F(Admission, OneIdentityCannotFillTheRouter) {
  start_router(kRouterA, {.viewer_capacity = 40});
  int live_count = 0;
  for (int i = 0; i < 40; ++i) {
    const RecordingViewer& viewer = connect_viewer({.role = Role::kStudent, .subject = "eve"});
    simulation_.run_for(100ms);
    live_count += viewer.is_closed ? 0 : 1;
  }
  EXPECT_EQ(live_count, 32);
  EXPECT_TRUE(join_viewer({.role = Role::kStudent}).is_live());
}

TEST_F(Admission, OneLinkGetsMostButNotAllOfTheRouter) {
  start_router(kRouterA, {.viewer_capacity = 180});
  std::vector<const RecordingViewer*> viewers(180);
  std::ranges::generate(viewers, [&] { return &connect_viewer({.link_id = 1}); });
  simulation_.run_for(1s);
  EXPECT_EQ(std::ranges::count(viewers, false, &RecordingViewer::is_closed), 160);
  EXPECT_TRUE(join_viewer({.link_id = 2}).is_live());
}

TEST_F(Admission, WatchErrorEndsWithItsCauseAlthoughViewersKeepRetrying) {
  start_router(kRouterA);
  for (const auto& [loss_message, expected_code] :
       {std::pair("", ErrorCode::kNotFound), std::pair("lost", ErrorCode::kCorruptData)}) {
    const RecordingViewer& open_viewer = join_viewer();
    status_.set_state(pb::ARENA_STATE_NOT_FOUND);
    status_.set_loss_message(loss_message);
    publish_status();
    for (int attempt = 0; attempt < 8; ++attempt) {
      simulation_.run_for(100ms);
      const RecordingViewer& viewer = connect_viewer();
      simulation_.run_for(100ms);
      EXPECT_EQ(viewer.error_code, expected_code);
      EXPECT_FALSE(viewer.header);
    }
    EXPECT_EQ(open_viewer.error_code, expected_code);
    // A leader forgets a watch that failed, so it publishes nothing here.
    status_.set_state(pb::ARENA_STATE_LIVE);
    for (int attempt = 0; attempt < 8; ++attempt) {
      ASSERT_TRUE(wait_until_live(connect_viewer()));
    }
  }
}

TEST_F(Admission, OnlyARouterThatOutlivedASequencerAwaitsARestoreWithoutATimeout) {
  start_router(kRouterA);
  const view::FrameHeader header = *join_viewer().header;
  kill_node(kFollowerId);
  status_.set_state(pb::ARENA_STATE_NOT_FOUND);
  status_.set_is_unknown_id(true);
  publish_status();
  start_router(kRouterB);
  const auto get_resume_error = [&](NodeId router_id) {
    const RecordingViewer& viewer = connect_viewer({.router_id = router_id, .resume_from = header});
    simulation_.run_for(200ms);
    return viewer.error_code;
  };
  EXPECT_EQ(get_resume_error(kRouterB), ErrorCode::kUnavailable);
  simulation_.run_for(15s);
  EXPECT_EQ(get_resume_error(kRouterA), ErrorCode::kUnavailable);
  EXPECT_EQ(get_resume_error(kRouterB), ErrorCode::kNotFound);
}

TEST_F(Admission, ResumingViewersRetryBetweenTheStartOfARestoreAndTheirArena) {
  start_router(kRouterA);
  const view::FrameHeader header = *join_viewer().header;
  simulation_.run_for(15s);
  status_.set_state(pb::ARENA_STATE_NOT_FOUND);
  status_.set_is_unknown_id(true);
  status_.set_log_generation(1);
  publish_status();
  // Overlapping attempts keep the feed, which therefore knows the generation.
  std::vector<const RecordingViewer*> viewers;
  for (int index = 0; index < 200; ++index) {
    viewers.push_back(&connect_viewer({.resume_from = header}));
    simulation_.run_for(200us);
  }
  simulation_.run_for(200ms);
  EXPECT_EQ(std::ranges::count(viewers, ErrorCode::kUnavailable, &RecordingViewer::error_code),
            viewers.size());
}

TEST_F(Admission, EvictedStandbyHasNoRetryTimeBecauseItsClientMayHavePromotedIt) {
  start_router(kRouterA, {.viewer_capacity = 4}, 0);
  const view::FrameHeader header = *join_viewer().header;
  const std::string token =
      sign_token({Role::kStudent, kArenaId, "ada", viewer_environment_->get_wall_time() + 1h});
  const RecordingViewer& standby = connect_raw_viewer(protocol::encode(
      protocol::Subscribe{.resume_tick = header.tick, .token = token, .is_standby = true}));
  simulation_.run_for(100ms);
  join_viewer({.role = Role::kStudent});
  join_viewer({.role = Role::kStudent});
  ASSERT_TRUE(simulation_.run_until([&] { return standby.is_closed; }, 1s));
  EXPECT_EQ(standby.redirect_url, "");
  EXPECT_EQ(standby.retry_after_ms, 0);
}

TEST_F(Admission, IdleConnectionsOfAllLoopsHoldAFifthOfTheOpenFiles) {
  struct IdleClient final : StreamHandler {
    void on_stream_opened(StreamId /*stream_id*/) override { ++open_count; }
    void on_stream_data(StreamId /*stream_id*/, ByteView /*data*/) override {}
    void on_stream_writable(StreamId /*stream_id*/) override {}
    void on_stream_closed(StreamId /*stream_id*/, CloseReason /*reason*/) override { --open_count; }
    int open_count = 0;
  };
  start_router(kRouterA, {}, 8);
  SimulatedMachine& machine = simulation_.add_machine("idle");
  Environment& environment = machine.start_process();
  auto& client = machine.emplace<IdleClient>();
  const int open_count_max = static_cast<int>(environment.get_process_usage().open_file_limit / 5);
  for (int index = 0; index < 2 * open_count_max; ++index) {
    environment.connect(get_host(kRouterA) + ":80", {}, client);
  }
  simulation_.run_for(2s);
  EXPECT_EQ(client.open_count, open_count_max);
  EXPECT_TRUE(join_viewer({.role = Role::kStudent}).is_live());
}

}  // namespace
}  // namespace tickarena

#include <gmock/gmock.h>

#include <algorithm>

#include "roles/router/viewer_loop.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

using Viewers = std::vector<RecordingViewer*>;

/// An iteration of the event loop, and so a slice of 20 writes, takes 2 ms of simulated time: the
/// router can make about 165 writes per tick.
class FanOutLoad : public RouterFixture {
 protected:
  explicit FanOutLoad(size_t body_count = 10)
      : RouterFixture(body_count, {.poll_latency = {2ms, 2ms}}) {
    start_router(kRouterA, {}, 1);
  }

  Viewers connect_viewers(size_t count, Role role = Role::kSpectator) {
    Viewers viewers(count);
    std::ranges::generate(viewers, [&] { return &connect_viewer({.role = role}); });
    return viewers;
  }

  /// Returns the largest lag of `viewers` since the previous call. All must be receiving frames.
  static uint64_t take_lag_ticks_max(const Viewers& viewers) {
    uint64_t lag_ticks_max = 0;
    for (RecordingViewer* viewer : viewers) {
      EXPECT_GT(std::exchange(viewer->frame_count, 0), 0);
      EXPECT_EQ(viewer->snapshot_reasons.size(), 1);
      lag_ticks_max = std::max(lag_ticks_max, std::exchange(viewer->lag_ticks_max, 0));
    }
    return lag_ticks_max;
  }

  void warm_up(std::initializer_list<const Viewers*> groups) {
    simulation_.run_for(2s);
    for (const Viewers* viewers : groups) {
      take_lag_ticks_max(*viewers);
    }
  }
};

TEST_F(FanOutLoad, SpectatorsGetEveryTickAtOnceWhileThereIsCapacity) {
  const Viewers spectators = connect_viewers(80);
  warm_up({&spectators});
  simulation_.run_for(1s);
  EXPECT_EQ(take_lag_ticks_max(spectators), 0);
}

TEST_F(FanOutLoad, LargeAudienceIsBatchedEvenWithCapacity) {
  const Viewers spectators = connect_viewers(130);
  warm_up({&spectators});
  simulation_.run_for(1s);
  EXPECT_EQ(take_lag_ticks_max(spectators), 4);
}

TEST_F(FanOutLoad, WithoutCapacitySpectatorsAreBatchedAndStudentsAreNot) {
  const Viewers spectators = connect_viewers(500);
  const Viewers students = connect_viewers(20, Role::kStudent);
  warm_up({&spectators, &students});
  simulation_.run_for(1s);
  EXPECT_EQ(take_lag_ticks_max(students), 0);
  EXPECT_THAT(take_lag_ticks_max(spectators), testing::AnyOf(3, 4));
}

TEST_F(FanOutLoad, StudentsWhoFillTheLoopDoNotStarveAdmittedSpectators) {
  const Viewers spectators = connect_viewers(100);
  warm_up({&spectators});
  const Viewers students = connect_viewers(3'400, Role::kStudent);
  warm_up({&students});
  simulation_.run_for(1s);
  EXPECT_LE(take_lag_ticks_max(spectators), 14);
  EXPECT_LE(take_lag_ticks_max(students), 2);
}

TEST_F(FanOutLoad, StudentsWhoFillTheLoopDoNotStarveJoiners) {
  connect_viewers(3'600, Role::kStudent);
  simulation_.run_for(2s);
  const RecordingViewer& student = connect_viewer({.role = Role::kStudent});
  const RecordingViewer& spectator = connect_viewer();
  EXPECT_TRUE(simulation_.run_until([&] { return student.header && spectator.header; }, 1s));
}

TEST_F(FanOutLoad, JoinerThatHasAwaitedASnapshotDoesNotQueueAgain) {
  join_viewer();
  Viewers joiners(2'000);
  std::ranges::generate(joiners, [&] { return &connect_raw_viewer({}); });
  // They connect, and the router discards its snapshot and view.
  simulation_.run_for(7s);
  const std::string token =
      sign_token({Role::kSpectator, kArenaId, "", viewer_environment_->get_wall_time() + 1h});
  const auto send_subscribe = [&](RecordingViewer* viewer) {
    viewer->send(protocol::encode(protocol::Subscribe{.token = token}));
  };
  // They arrive ten times as fast as the loop serves them.
  for (size_t index = 0; index < joiners.size(); index += 100) {
    std::ranges::for_each(std::span(joiners).subspan(index, 100), send_subscribe);
    simulation_.run_for(1ms);
  }
  const auto has_joined = [](const RecordingViewer* viewer) { return viewer->header.has_value(); };
  ASSERT_TRUE(simulation_.run_until(
      [&] { return std::ranges::all_of(std::span(joiners).first(100), has_joined); }, 1s));
  EXPECT_LT(std::ranges::count_if(joiners, has_joined), 300);
}

TEST_F(FanOutLoad, LateRouterDeclinesStandbysUntilItIsPunctualAgain) {
  int standby_count = 0;
  const auto connect_standby = [&] {
    const std::string token =
        sign_token({Role::kStudent, kArenaId, fmt::format("standby-{}", ++standby_count),
                    viewer_environment_->get_wall_time() + 1h});
    return &connect_raw_viewer(
        protocol::encode(protocol::Subscribe{.token = token, .is_standby = true}));
  };
  Viewers standbys(400);
  std::ranges::generate(standbys, connect_standby);
  simulation_.run_for(2s);
  ASSERT_EQ(std::ranges::count_if(standbys, &RecordingViewer::is_closed), 0);

  const Viewers students = connect_viewers(3'600, Role::kStudent);
  ASSERT_TRUE(simulation_.run_until(
      [&] { return std::ranges::any_of(standbys, &RecordingViewer::is_closed); }, 3s));
  RecordingViewer& activated = *standbys.back();
  RecordingViewer& promoted = *standbys[standbys.size() - 2];
  activated.send(protocol::encode(protocol::SetDelivery{protocol::Delivery::kOddTicks}));
  promoted.send(protocol::encode(protocol::SetDelivery{protocol::Delivery::kEveryTick}));
  const RecordingViewer& refused = *connect_standby();
  simulation_.run_for(200ms);
  EXPECT_GT(refused.retry_after_ms, 0);
  EXPECT_TRUE(activated.is_closed);
  simulation_.run_for(3s);
  EXPECT_FALSE(promoted.is_closed);
  EXPECT_EQ(std::ranges::count_if(standbys, &RecordingViewer::is_closed), standbys.size() - 1);

  std::ranges::for_each(students, &RecordingViewer::close);
  simulation_.run_for(3s);
  const RecordingViewer& accepted = *connect_standby();
  simulation_.run_for(1s);
  EXPECT_FALSE(accepted.is_closed);
  EXPECT_TRUE(promoted.is_live());
}

TEST_F(FanOutLoad, BatchedSpectatorsGetTheirProbeAnswers) {
  const Viewers spectators = connect_viewers(500);
  warm_up({&spectators});
  for (RecordingViewer* viewer : spectators) {
    viewer->send(protocol::encode(protocol::Probe{7}));
  }
  is_ticking_ = false;
  simulation_.run_for(100ms);
  EXPECT_TRUE(std::ranges::all_of(spectators, [](const RecordingViewer* viewer) {
    return viewer->probe_answer && viewer->probe_answer->probe_id == 7;
  }));
}

TEST_F(FanOutLoad, SurgeUsesOnlyWhatLiveViewersLeaveAndAdmitsStudentsFirst) {
  const Viewers spectators = connect_viewers(200);
  const Viewers students = connect_viewers(20, Role::kStudent);
  warm_up({&spectators, &students});

  const Viewers new_spectators = connect_viewers(300);
  const Viewers new_students = connect_viewers(10, Role::kStudent);
  const auto has_joined = [](const RecordingViewer* viewer) { return viewer->header.has_value(); };
  ASSERT_TRUE(
      simulation_.run_until([&] { return std::ranges::all_of(new_students, has_joined); }, 1s));
  EXPECT_LT(std::ranges::count_if(new_spectators, has_joined), 50);
  ASSERT_TRUE(
      simulation_.run_until([&] { return std::ranges::all_of(new_spectators, has_joined); }, 1s));
  simulation_.run_for(200ms);
  EXPECT_EQ(take_lag_ticks_max(students), 0);
  EXPECT_LE(take_lag_ticks_max(spectators), 5);
}

TEST_F(FanOutLoad, JoinersAreNotStarvedByAnOverloadedLoop) {
  const Viewers spectators = connect_viewers(1'000);
  simulation_.run_for(5s);
  take_lag_ticks_max(spectators);
  simulation_.run_for(1s);
  EXPECT_GT(take_lag_ticks_max(spectators), 4);
}

TEST_F(FanOutLoad, BeyondCapacitySpectatorsAreRefusedAndTheOthersStayLive) {
  const Viewers students = connect_viewers(20, Role::kStudent);
  warm_up({&students});
  Viewers spectators;
  for (int batch_index = 0; batch_index < 100; ++batch_index) {
    std::ranges::copy(connect_viewers(25), std::back_inserter(spectators));
    simulation_.run_for(30ms);
  }
  simulation_.run_for(500ms);
  const size_t refused_count = std::erase_if(spectators, [](const RecordingViewer* viewer) {
    return viewer->redirect_url == "" && viewer->retry_after_ms > 0 && !viewer->header;
  });
  EXPECT_GT(refused_count, 800);
  take_lag_ticks_max(spectators);
  join_viewer({.role = Role::kStudent});
  simulation_.run_for(500ms);
  EXPECT_LE(take_lag_ticks_max(spectators), 10);
  EXPECT_EQ(take_lag_ticks_max(students), 0);
}

/// The spectators alone fit into the loop. With the students, they wait too long for their writes.
class OverloadedLoop : public FanOutLoad {
 protected:
  OverloadedLoop() {
    const Viewers spectators = connect_viewers(200);
    warm_up({&spectators});
    students_ = connect_viewers(3'600, Role::kStudent);
    simulation_.run_for(3s);
    header_ = spectators.front()->header;
  }

  Viewers students_;
  std::optional<view::FrameHeader> header_;
};

TEST_F(OverloadedLoop, ResumingSpectatorWaitsOnItsConnectionUntilTheOverloadEnds) {
  const RecordingViewer& resuming = connect_viewer({.resume_from = header_});
  const RecordingViewer& joining = connect_viewer();
  simulation_.run_for(500ms);
  ASSERT_GT(joining.retry_after_ms, 0);
  EXPECT_EQ(resuming.frame_count, 0);

  std::ranges::for_each(students_, &RecordingViewer::close);
  EXPECT_TRUE(simulation_.run_until([&] { return resuming.is_live_among(200); }, 1s));
}

TEST_F(OverloadedLoop, ResumingSpectatorIsRefusedIfTheOverloadLasts) {
  const RecordingViewer& resuming = connect_viewer({.resume_from = header_});
  simulation_.run_for(ViewerLoop::kAdmissionTimeout);
  EXPECT_FALSE(resuming.is_closed);
  simulation_.run_for(200ms);
  EXPECT_EQ(resuming.redirect_url, "");
  EXPECT_GT(resuming.retry_after_ms, 0);
  EXPECT_EQ(resuming.frame_count, 0);
}

/// Frames are large enough to fill a socket within a few seconds.
class FanOutLoadWithLargeFrames : public FanOutLoad {
 protected:
  FanOutLoadWithLargeFrames() : FanOutLoad(1'000) {}
};

// nats-io/nats-server#5394: a slow consumer took throughput from the others.
TEST_F(FanOutLoadWithLargeFrames, StalledViewersTakeNoneOfTheCapacity) {
  const Viewers readers = connect_viewers(60);
  const Viewers stalled = connect_viewers(200);
  warm_up({&readers, &stalled});
  simulation_.run_for(500ms);
  EXPECT_GT(take_lag_ticks_max(readers), 0);
  for (RecordingViewer* viewer : stalled) {
    viewer->set_reading(false);
  }
  simulation_.run_for(5s);
  warm_up({&readers});
  simulation_.run_for(1s);
  EXPECT_EQ(take_lag_ticks_max(readers), 0);
}

}  // namespace
}  // namespace tickarena

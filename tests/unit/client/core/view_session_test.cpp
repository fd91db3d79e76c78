#include "client/core/view_session.hpp"

#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "client/core/arena_client.hpp"
#include "client/core/result_matcher.hpp"
#include "session_harness.hpp"

namespace tickarena::client {
namespace {

using namespace protocol;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// The frames and snapshots of an arena with one moving body. The second command of each tick has
/// the tick plus 1 as its result.
class TestArena {
 public:
  TestArena() {
    view::View view;
    for (uint32_t tick = 0; tick < 700; ++tick) {
      view::TickChanges changes{.tick = {tick}, .state_hash = tick, .is_reset = tick == 0};
      changes.commands = {2, {{.index = 1, .value = tick + 1}}};
      if (tick == 0) {
        changes.added_bodies.push_back({{.id = {1}, .half_extent = {view::kUnitsPerMeter, 0}}});
      }
      changes.poses.push_back({{1}, {.x = static_cast<int32_t>(tick * tick * 100)}});
      view.encode_frame(changes, frames.emplace_back());
      snapshots.push_back(view.save_snapshot());
    }
  }

  std::vector<Bytes> frames;
  std::vector<Bytes> snapshots;
};

class ViewSessionTest : public ::testing::Test, public SessionHarness, public ArenaObserver {
 protected:
  ViewSessionTest() {
    client = &arena_client;
    accept_connection();
    answer_probe();
    deliver_snapshot(10, SnapshotReason::kJoin);
  }

  Instant get_router_time() const { return now + router_clock_lead; }

  Subscribe get_subscribe() const {
    return get_sent_messages<Subscribe>(decode_router_request).at(0);
  }

  void answer_probe() {
    const uint64_t probe_id = get_sent_messages<Probe>(decode_router_request).back().probe_id;
    deliver_message(ProbeAnswer{probe_id, get_router_time()});
  }

  void deliver_snapshot(size_t tick, SnapshotReason reason) {
    deliver_message(Snapshot{reason, get_router_time(), arena.snapshots[tick]});
  }

  void deliver_frame(size_t tick, Duration age = 5ms) {
    deliver_message(Frame{get_router_time() - age, arena.frames[tick]});
  }

  /// Delivers `count` consecutive frames in real time, and answers probes.
  void stream_frames(int count, Duration age) {
    for (int index = 0; index < count && view.is_connected(); ++index) {
      deliver_frame(view.get_header()->tick.value + 1, age);
      if (view.is_connected()) {
        answer_probe();
      }
      advance_time(kTickPeriod);
    }
  }

  /// Acts as routers that reach no other node. Returns the number of requests to join again.
  int run_isolated_routers(Duration duration) {
    int rejoin_count = 0;
    for (const Instant end = now + duration; now < end; advance_time(50ms)) {
      if (is_connecting) {
        accept_connection();
      }
      if (view.is_connected()) {
        answer_probe();
        deliver_message(StreamStatus{StreamState::kStale});
      }
      rejoin_count += view.take_rejoin_request() ? 1 : 0;
    }
    return rejoin_count;
  }

  void on_view_update(const ViewUpdate& update) override {
    ticks.push_back(update.header.tick.value);
  }
  void on_view_status(ViewStatus status) override {
    statuses.push_back(get_status_name(status));
    status_changed_at = now;
  }
  void on_view_error(const Error& error) override { errors.push_back(error.code); }

  TestArena arena;
  ArenaClient arena_client{{this, this},
                           {.view = {.session = {.urls = {"a", "b"}, .token = "token", .seed = 1}}},
                           *this};
  ViewSession& view = arena_client.get_view_session();
  Duration router_clock_lead = 100h;
  std::vector<uint64_t> ticks;
  std::vector<std::string_view> statuses;
  Instant status_changed_at;
  std::vector<ErrorCode> errors;
};

TEST_F(ViewSessionTest, StaysLiveAndDecodesAHealthyStream) {
  stream_frames(600, 5ms);
  EXPECT_THAT(statuses, ElementsAre("live"));
  EXPECT_EQ(view.get_view()->save_snapshot(), arena.snapshots[610]);
  EXPECT_LE(get_sent_messages<Probe>(decode_router_request).size(), 3);
}

TEST_F(ViewSessionTest, ResumesFromItsLastTickOnTheNextRouter) {
  deliver_frame(11);
  drop_connection();
  accept_connection();
  EXPECT_EQ(get_subscribe().resume_tick, Tick{11});
  EXPECT_EQ(get_subscribe().resume_view_hash, view.get_view()->get_header().view_hash);
  router_clock_lead = -10min;
  deliver_frame(12);
  answer_probe();
  EXPECT_THAT(ticks, ElementsAre(10, 11, 12));
  EXPECT_THAT(statuses, ElementsAre("live", "connecting", "stale", "live"));
}

TEST_F(ViewSessionTest, NeverDeliversAGapARepeatOrAnOlderSnapshot) {
  deliver_frame(12);
  accept_connection();
  deliver_frame(10);
  accept_connection();
  deliver_snapshot(9, SnapshotReason::kRouterResync);
  accept_connection();
  deliver_snapshot(50, SnapshotReason::kResumeUnavailable);
  deliver_frame(51);
  EXPECT_THAT(ticks, ElementsAre(10, 50, 51));
  EXPECT_EQ(errors, std::vector(3, ErrorCode::kProtocolViolation));
}

TEST_F(ViewSessionTest, OnlyASnapshotOfANewerGenerationRewinds) {
  deliver_message(GenerationNotice{{7}});
  deliver_frame(11);
  accept_connection();
  EXPECT_EQ(get_subscribe().resume_generation, LogGeneration{});
  deliver_message(GenerationNotice{{7}});
  deliver_snapshot(4, SnapshotReason::kRouterResync);
  deliver_frame(5);
  deliver_message(GenerationNotice{{6}});
  accept_connection();
  EXPECT_EQ(get_subscribe().resume_generation, LogGeneration{7});
  deliver_message(GenerationNotice{{7}});
  deliver_snapshot(3, SnapshotReason::kRouterResync);
  EXPECT_THAT(ticks, ElementsAre(10, 4, 5));
  EXPECT_EQ(errors, std::vector(3, ErrorCode::kProtocolViolation));
}

TEST_F(ViewSessionTest, ReplacesItsViewAfterAHashMismatch) {
  view::View diverged = view::View::load_snapshot(arena.snapshots[10]).value();
  diverged.encode_frame({.tick = {11}, .added_bodies = {{{.id = {2}}}}}, arena.frames[0]);
  diverged.encode_frame({.tick = {12}}, arena.frames[12]);
  deliver_frame(11);
  deliver_frame(12);
  EXPECT_THAT(errors, ElementsAre(ErrorCode::kCorruptData));
  EXPECT_EQ(view.get_view(), nullptr);

  accept_connection();
  EXPECT_EQ(get_subscribe().resume_tick, Tick{11});
  EXPECT_NE(get_subscribe().resume_view_hash, view.get_header()->view_hash);
  deliver_snapshot(10, SnapshotReason::kResumeUnavailable);
  accept_connection();
  deliver_snapshot(13, SnapshotReason::kResumeUnavailable);
  EXPECT_THAT(ticks, ElementsAre(10, 11, 13));
  EXPECT_THAT(errors, ElementsAre(ErrorCode::kCorruptData, ErrorCode::kProtocolViolation));
}

TEST_F(ViewSessionTest, FrozenRouterIsReportedStaleInTimeAndAbandoned) {
  stream_frames(120, 5ms);
  deliver_frame(131, 100ms);
  const Instant closed_at = now - 100ms;
  advance_time(200ms);
  EXPECT_THAT(statuses, ElementsAre("live", "stale"));
  EXPECT_LT(status_changed_at - closed_at, limits::kStaleAge);
  advance_time(250ms);
  EXPECT_THAT(connected_urls, ElementsAre("a", "b"));
}

TEST_F(ViewSessionTest, SteadyButLateFramesAreStaleAndLeadToAnotherRouter) {
  stream_frames(120, 260ms);
  EXPECT_THAT(statuses, ElementsAre("live", "stale"));
  stream_frames(180, 260ms);
  advance_time(100ms);
  EXPECT_THAT(connected_urls, ElementsAre("a", "b"));
}

TEST_F(ViewSessionTest, TriesEveryRouterBeforeItBacksOff) {
  view.set_credentials("token", {"b", "c", "d", "e", "a"});
  for (const Instant deadline = now + 18s; now < deadline && connected_urls.size() < 5;) {
    if (is_connecting) {
      accept_connection();
    }
    if (view.is_connected()) {
      answer_probe();
      deliver_message(StreamStatus{StreamState::kPaused});
    }
    advance_time(50ms);
  }
  EXPECT_THAT(connected_urls, ElementsAre("a", "b", "c", "d", "e"));
}

TEST_F(ViewSessionTest, SlowViewerStaysOnItsRouter) {
  deliver_snapshot(20, SnapshotReason::kSlowViewer);
  EXPECT_EQ(view.get_status(now), ViewStatus::kLive);
  deliver_message(Snapshot{SnapshotReason::kSlowViewer, std::nullopt, arena.snapshots[30]});
  stream_frames(600, 1s);
  EXPECT_EQ(view.get_status(now), ViewStatus::kStale);
  EXPECT_THAT(connected_urls, ElementsAre("a"));
}

TEST_F(ViewSessionTest, SuspendedLocalClockDoesNotHideTheAgeOfFrames) {
  router_clock_lead += 1h;
  deliver_frame(11, 10s);
  EXPECT_EQ(view.get_status(now), ViewStatus::kStale);
  answer_probe();
  EXPECT_EQ(view.get_status(now), ViewStatus::kStale);
  deliver_frame(12);
  EXPECT_EQ(view.get_status(now), ViewStatus::kLive);
}

TEST_F(ViewSessionTest, FramesBufferedBeforeAReportedSuspensionAreStale) {
  const Instant time_before = get_router_time();
  router_clock_lead += 1h;
  view.on_clock_suspended(now, 1h);
  deliver_message(ProbeAnswer{1, time_before});
  deliver_message(Frame{time_before, arena.frames[11]});
  EXPECT_EQ(view.get_status(now), ViewStatus::kStale);
}

TEST_F(ViewSessionTest, RouterStatusHoldsUntilTheNextOne) {
  deliver_message(StreamStatus{StreamState::kPaused});
  deliver_message(StreamStatus{StreamState::kOverloaded});
  deliver_frame(11);
  deliver_message(StreamStatus{StreamState::kLive});
  EXPECT_THAT(statuses, ElementsAre("live", "paused", "overloaded", "live"));
}

TEST_F(ViewSessionTest, OverloadedArenaWithoutATickForThreeSecondsIsWaiting) {
  for (int repeat_index = 0; repeat_index < 30; ++repeat_index) {
    deliver_message(StreamStatus{StreamState::kOverloaded});
    EXPECT_EQ(statuses.back(), "overloaded");
    advance_time(100ms);
  }
  EXPECT_EQ(statuses.back(), "waiting");
  deliver_frame(11);
  EXPECT_EQ(statuses.back(), "overloaded");
}

TEST_F(ViewSessionTest, FollowsARedirectAfterItsDelayAndStopsOnAFatalError) {
  deliver_message(Redirect{300, "c"});
  advance_time(299ms);
  EXPECT_THAT(connected_urls, ElementsAre("a"));
  accept_connection();
  deliver_message(ConnectionError{ErrorCode::kNotFound, "deleted"});
  advance_time(1min);
  EXPECT_THAT(connected_urls, ElementsAre("a", "c"));
  EXPECT_EQ(statuses.back(), "failed");
}

TEST_F(ViewSessionTest, StaysLiveWhileItMovesToAnotherRouterAtOnce) {
  stream_frames(120, 5ms);
  deliver_message(Redirect{0, "c"});
  EXPECT_THAT(connected_urls, ElementsAre("a", "c"));
  advance_time(100ms);
  accept_connection();
  router_clock_lead = -10min;
  stream_frames(60, 5ms);
  EXPECT_THAT(statuses, ElementsAre("live"));
}

TEST_F(ViewSessionTest, FailsOverToAnotherRouterWhenTheTargetOfARedirectBecomesSilent) {
  deliver_message(Redirect{0, "b"});
  accept_connection();
  stream_frames(120, 5ms);
  advance_time(1s);
  EXPECT_THAT(connected_urls, ElementsAre("a", "b", "a"));
}

TEST_F(ViewSessionTest, MoveThatTakesTooLongEndsTheLiveStatusInTime) {
  stream_frames(120, 5ms);
  deliver_frame(131, 100ms);
  const Instant closed_at = now - 100ms;
  deliver_message(Redirect{0, "c"});
  advance_time(1s);
  EXPECT_THAT(statuses, ElementsAre("live", "connecting"));
  EXPECT_LT(status_changed_at - closed_at, limits::kStaleAge);
}

TEST_F(ViewSessionTest, RefusalsAreReportedAsFullAndRetriedLessOften) {
  drop_connection();
  const Instant start = now;
  for (int attempt = 0; attempt < 20; ++attempt) {
    accept_connection();
    deliver_message(Redirect{1'000, ""});
  }
  EXPECT_GT(now - start, 45s);
  EXPECT_FALSE(view.take_rejoin_request());
  accept_connection();
  answer_probe();
  deliver_frame(11);
  EXPECT_THAT(statuses, ElementsAre("live", "connecting", "full", "live"));
}

TEST_F(ViewSessionTest, TriesEveryUrlQuicklyAndThenRequestsAJoinEveryFewSeconds) {
  stream_frames(120, 5ms);
  view.set_credentials("token", {"c", "d", "e", "f", "g"});
  const Instant start = now;
  const auto refuse_connection = [&] {
    while (!is_connecting) {
      advance_time(1ms);
    }
    drop_connection();
  };
  drop_connection();
  for (int attempt = 0; attempt < 5; ++attempt) {
    EXPECT_FALSE(view.take_rejoin_request());
    refuse_connection();
  }
  EXPECT_LT(now - start, 50ms);
  int request_count = 0;
  for (; now < start + 1min; refuse_connection()) {
    request_count += view.take_rejoin_request() ? 1 : 0;
  }
  EXPECT_THAT(request_count, testing::AllOf(testing::Ge(8), testing::Le(30)));

  view.set_credentials("token", {"h"});
  advance_time({});
  EXPECT_EQ(connected_urls.back(), "h");
}

TEST_F(ViewSessionTest, SlowViewerLeavesARouterThatStopsDelivering) {
  deliver_message(Snapshot{SnapshotReason::kSlowViewer, std::nullopt, arena.snapshots[30]});
  run_isolated_routers(9s);
  EXPECT_THAT(connected_urls, testing::Contains("b"));
}

TEST_F(ViewSessionTest, RedirectToAnUnreachableRouterDoesNotSkipTheOthers) {
  view.set_credentials("token", {"a", "b", "c"});
  while (connected_urls.back() != "b") {
    drop_connection();
    accept_connection();
  }
  deliver_message(Redirect{0, "a"});
  accept_connection();
  drop_connection();
  accept_connection();
  EXPECT_EQ(connected_urls.back(), "c");
}

TEST_F(ViewSessionTest, ViewThatIsNotLiveRequestsAJoinAndUsesTheOnlyNewRouter) {
  view.set_credentials("token", {"a"});
  EXPECT_EQ(run_isolated_routers(11s), 1);
  EXPECT_THAT(run_isolated_routers(2min), testing::AllOf(testing::Ge(5), testing::Le(12)));
  view.set_credentials("token", {"c"});
  run_isolated_routers(5s);
  EXPECT_THAT(connected_urls, ElementsAre("a", "c"));
}

TEST_F(ViewSessionTest, ViewOnALongRoundTripTriesEachRouterOnce) {
  constexpr Duration kRoundTripTime = 650ms;
  view.set_credentials("token", {"a", "b"});
  drop_connection();
  connected_urls.clear();
  uint64_t probe_id = 0;
  Instant answer_at = kNever;
  for (const Instant end = now + 5min; now < end; advance_time(10ms)) {
    if (is_connecting) {
      accept_connection();
    }
    if (!view.is_connected()) {
      continue;
    }
    const uint64_t last_probe_id = get_sent_messages<Probe>(decode_router_request).back().probe_id;
    if (std::exchange(probe_id, last_probe_id) != last_probe_id) {
      answer_at = now + kRoundTripTime;
    }
    const Instant sent_at = get_router_time() - kRoundTripTime / 2;
    if (now >= answer_at) {
      answer_at = kNever;
      deliver_message(ProbeAnswer{probe_id, sent_at});
    }
    deliver_message(Snapshot{SnapshotReason::kJoin, sent_at, arena.snapshots[10]});
  }
  EXPECT_EQ(view.get_status(now), ViewStatus::kStale);
  EXPECT_EQ(connected_urls.size(), 2);
}

TEST_F(ViewSessionTest, RepeatedJoinsDoNotRestartTheRoundOfRouters) {
  for (int index = 0; index < 4; ++index) {
    view.set_credentials("token", {"a", "b", "c", "d"});
    run_isolated_routers(5s);
  }
  EXPECT_THAT(connected_urls, testing::Contains("d"));
}

TEST_F(ViewSessionTest, TimeoutsReturnToNormalWhileAConnectionIsHealthy) {
  advance_time(30s);
  accept_connection();
  for (const Instant end = now + 21s; now < end; advance_time(100ms)) {
    answer_probe();
    deliver_snapshot(10, SnapshotReason::kJoin);
  }
  ASSERT_TRUE(view.is_connected());
  advance_time(600ms);
  EXPECT_FALSE(view.is_connected());
}

/// Returns the time from the loss of an established connection to the next attempt.
Duration measure_reconnect_delay(const TestArena& arena, bool is_student, uint64_t seed) {
  SessionHarness harness;
  ArenaObserver observer;
  ArenaClient client({&harness, &harness},
                     make_client_options("token", is_student, {"a", "b"}, seed), observer);
  harness.client = &client;
  harness.accept_connection();
  harness.deliver_message(Snapshot{SnapshotReason::kJoin, std::nullopt, arena.snapshots[0]});
  harness.now += 1min;
  client.get_path(0).on_socket_closed(harness.now);
  return client.poll(harness.now) - harness.now;
}

// coder/coder#24096: synchronized reconnects amplified an outage.
TEST(Reconnect, StudentsReturnFirstAndSpectatorsAreSpreadOverASecond) {
  const TestArena arena;
  std::array<int, 10> spectator_counts{};
  for (uint64_t seed = 0; seed < 900; ++seed) {
    EXPECT_LE(measure_reconnect_delay(arena, true, seed), 20ms);
    ++spectator_counts.at(measure_reconnect_delay(arena, false, seed) / 100ms);
  }
  EXPECT_EQ(spectator_counts[0], 0);
  EXPECT_LT(std::ranges::max(spectator_counts), 140);
}

TEST(Reconnect, TokenErrorOfOneRouterNeedsTheConfirmationOfAnother) {
  SessionHarness harness;
  ArenaObserver observer;
  ArenaClient client({&harness, &harness}, make_client_options("token", true, {"a", "b"}, 1),
                     observer);
  harness.client = &client;
  harness.accept_connection();
  harness.deliver_message(SessionError{ErrorCode::kTokenExpired, ""});
  harness.deliver_message(ConnectionError{ErrorCode::kTokenExpired, ""});
  ASSERT_FALSE(client.get_command_session()->get_failure());
  harness.accept_connection();
  harness.deliver_message(ConnectionError{ErrorCode::kTokenExpired, ""});
  EXPECT_THAT(harness.connected_urls, ElementsAre("a", "b"));
  EXPECT_TRUE(client.get_command_session()->get_failure());
}

class ResultMatcherTest : public ::testing::Test {
 protected:
  std::vector<AppliedCommand> add_frame(uint64_t tick) {
    return matcher.add_update({.header = {{tick}}, .payload = arena.frames[tick]}, true);
  }

  TestArena arena;
  ResultMatcher matcher;
};

TEST_F(ResultMatcherTest, MatchesWhicheverArrivesFirst) {
  EXPECT_THAT(matcher.add_acknowledgement({1}, {1, {5}, 1}), IsEmpty());
  EXPECT_THAT(add_frame(4), IsEmpty());
  EXPECT_EQ(add_frame(5).at(0).result, (view::CommandResult{.index = 1, .value = 6}));
  EXPECT_THAT(add_frame(6), IsEmpty());
  EXPECT_EQ(matcher.add_acknowledgement({2}, {2, {5}, 0}).at(0).result, view::CommandResult{});
}

TEST_F(ResultMatcherTest, CommandSkippedByASnapshotIsAppliedWithoutAResult) {
  EXPECT_THAT(matcher.add_acknowledgement({1}, {1, {5}, 1}), IsEmpty());
  const std::vector<AppliedCommand> applied = matcher.add_update(
      {.header = {{5}}, .snapshot_reason = SnapshotReason::kJoin, .payload = arena.snapshots[5]},
      false);
  EXPECT_EQ(applied.at(0).tick, Tick{5});
  EXPECT_EQ(applied.at(0).result, std::nullopt);
}

TEST_F(ResultMatcherTest, NeverTakesAResultFromAnotherGeneration) {
  EXPECT_THAT(matcher.add_acknowledgement({1}, {1, {6}, 1}), IsEmpty());
  EXPECT_THAT(add_frame(5), IsEmpty());
  EXPECT_THAT(matcher.add_acknowledgement({2}, {2, {5}, 1}, LogGeneration{1}), IsEmpty());
  const std::vector<AppliedCommand> applied =
      matcher.add_update({.header = {{6}}, .payload = arena.frames[6], .generation = {1}}, true);
  EXPECT_EQ(applied.at(0).result, std::nullopt);
  EXPECT_EQ(applied.at(1).result, std::nullopt);
}

}  // namespace
}  // namespace tickarena::client

#include "client/core/command_session.hpp"

#include <gmock/gmock.h>

#include <set>

#include "base/limits.hpp"
#include "session_harness.hpp"

namespace tickarena::client {
namespace {

using namespace protocol;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr ArenaId kArenaId{10001};

class CommandSessionTest : public ::testing::Test, public SessionHarness, public ArenaObserver {
 protected:
  CommandSessionTest() {
    start_session(std::nullopt);
    accept_connection();
    confirm_epoch();
    deliver_snapshot();
  }

  void deliver_snapshot() {
    view::View view;
    Bytes frame;
    view.encode_frame({.is_reset = true}, frame);
    deliver_message(Snapshot{SnapshotReason::kJoin, now, view.save_snapshot()});
  }

  void start_session(std::optional<SessionCheckpoint> checkpoint, uint64_t seed = 1) {
    is_connecting = false;
    client = &arena_client.emplace(
        std::array<Socket*, kPathCount>{this, this},
        ArenaClientOptions{
            .commands = CommandSessionOptions{.seed = seed, .checkpoint = std::move(checkpoint)},
            .view = {.session = {.urls = {"a", "b"}, .token = "token", .seed = seed}}},
        *this);
    commands = client->get_command_session();
  }

  template <typename Message>
  std::vector<Message> get_requests() const {
    return get_sent_messages<Message>(decode_gateway_request);
  }

  OpenEpoch get_last_open() const { return get_requests<OpenEpoch>().back(); }

  void confirm_epoch(std::vector<SavedCommand> saved_commands = {}) {
    deliver_message(
        EpochOpened{get_last_open().epoch, kArenaId, {1}, {9}, std::move(saved_commands)});
  }

  void submit_commands(const std::vector<Bytes>& payloads) {
    for (const Bytes& payload : payloads) {
      ASSERT_TRUE(commands->submit_command(now, payload));
    }
  }

  /// Returns "sequence:payload" for each command on the current connection.
  std::vector<std::string> get_sent_commands() const {
    std::vector<std::string> sent;
    for (const SubmitCommand& command : get_requests<SubmitCommand>()) {
      sent.push_back(fmt::format("{}:{}", command.sequence, command.payload));
    }
    return sent;
  }

  void run_with_responsive_router(Duration duration) {
    for (const Instant end = now + duration; now < end && !is_connecting; advance_time(10ms)) {
      if (const auto probes = get_requests<Probe>();
          !probes.empty() && client->get_view_session().is_connected()) {
        deliver_message(ProbeAnswer{probes.back().probe_id, now});
        deliver_snapshot();
      }
    }
  }

  void on_command_pending(CommandId id) override {
    events.push_back(fmt::format("{} pending", id));
  }
  void on_command_acknowledged(CommandId id, const Acknowledgement& acknowledgement) override {
    events.push_back(fmt::format("{} at {}", id, acknowledgement.command.tick));
  }
  void on_command_refused(CommandId id, const Error& error) override {
    events.push_back(fmt::format("{} {}", id, get_error_name(error.code)));
  }
  void on_command_applied(const AppliedCommand& command) override {
    events.push_back(fmt::format("{} applied", command.id));
  }
  void on_command_session_failed(const Error& error) override {
    events.push_back(fmt::format("failed {}", get_error_name(error.code)));
  }

  std::optional<ArenaClient> arena_client;
  CommandSession* commands = nullptr;
  std::vector<std::string> events;
};

TEST_F(CommandSessionTest, ReportsEachOutcomeOnce) {
  submit_commands({"x", "y"});
  deliver_message(Refusal{2, ErrorCode::kRateLimited, ""});
  deliver_message(Acknowledgement{kArenaId, {1, {10}, 0}});
  deliver_message(Acknowledgement{kArenaId, {1, {11}, 0}});
  deliver_message(Acknowledgement{kArenaId, {2, {11}, 1}});
  EXPECT_THAT(events, ElementsAre("2 rate_limited", "1 at 10"));
  EXPECT_EQ(commands->get_unresolved_count(), 0);
}

class CommandExpiry : public CommandSessionTest {
 protected:
  /// The send timeout, and the margin for uncommitted ticks.
  static constexpr double kLifetimeTicks = 165;

  double get_last_expiry_tick() const {
    return static_cast<double>(get_requests<SubmitCommand>().back().expiry_tick.value);
  }
};

TEST_F(CommandExpiry, CountsTheTicksThatMayHaveClosedWithoutAFrame) {
  submit_commands({"x"});
  EXPECT_NEAR(get_last_expiry_tick(), 9 + kLifetimeTicks, 1);
  now += 10s;
  submit_commands({"y"});
  EXPECT_NEAR(get_last_expiry_tick(), 609 + kLifetimeTicks, 1);
}

TEST_F(CommandExpiry, FollowsTheAcknowledgementsOfAHeldArena) {
  now += 1s;
  submit_commands({"x"});
  deliver_message(Acknowledgement{kArenaId, {1, {10}, 0}});
  submit_commands({"y"});
  EXPECT_NEAR(get_last_expiry_tick(), 10 + kLifetimeTicks, 1);
}

TEST_F(CommandExpiry, FollowsTheViewOfAHeldArena) {
  run_with_responsive_router(10s);
  submit_commands({"x"});
  EXPECT_NEAR(get_last_expiry_tick(), kLifetimeTicks, 3);
}

TEST_F(CommandExpiry, IgnoresAViewOfAnotherGeneration) {
  drop_connection();
  accept_connection();
  deliver_message(SessionGeneration{{{1}}});
  deliver_message(EpochOpened{2, kArenaId, {1}, {5000}});
  run_with_responsive_router(1s);
  submit_commands({"x"});
  EXPECT_NEAR(get_last_expiry_tick(), 5060 + kLifetimeTicks, 1);
}

TEST_F(CommandExpiry, ResentCopyGetsOnlyTheRemainingTime) {
  submit_commands({"x"});
  now += 1s;
  drop_connection();
  accept_connection();
  confirm_epoch();
  EXPECT_NEAR(get_last_expiry_tick(), 9 + kLifetimeTicks - 60, 3);
}

TEST_F(CommandExpiry, ScheduledCommandHasNoneAndGivesNoBound) {
  now += 1s;
  ASSERT_TRUE(commands->submit_command(now, "x", Tick{180}));
  EXPECT_EQ(get_last_expiry_tick(), 0);
  deliver_message(Acknowledgement{kArenaId, {1, {180}, 0}});
  submit_commands({"y"});
  EXPECT_NEAR(get_last_expiry_tick(), 69 + kLifetimeTicks, 1);
}

TEST_F(CommandExpiry, ClockSuspensionRequiresANewerEpoch) {
  for (const uint32_t expected_epoch : {2, 3}) {
    now += 1ms;
    client->get_view_session().on_clock_suspended(now, 100ms);
    expected_epoch == 2 ? submit_commands({"x"}) : confirm_epoch();
    EXPECT_EQ(get_last_open().epoch, expected_epoch);
    EXPECT_THAT(get_sent_commands(), IsEmpty());
  }
  deliver_message(EpochOpened{3, kArenaId, {1}, {5000}});
  EXPECT_NEAR(get_last_expiry_tick(), 5000 + kLifetimeTicks - 6, 1);
}

TEST_F(CommandExpiry, CommandThatWasUnsavedBeforeASleepIsRefused) {
  submit_commands({"saved", "sent"});
  drop_connection();
  submit_commands({"unsent"});
  now += 1ms;
  client->get_view_session().on_clock_suspended(now, 1h);
  submit_commands({"new"});
  accept_connection();
  confirm_epoch({{1, {10}, 0}});
  EXPECT_THAT(get_sent_commands(), ElementsAre("3:new"));
  EXPECT_THAT(events,
              ElementsAre("1 pending", "2 pending", "3 unavailable", "1 at 10", "2 unavailable"));
}

TEST_F(CommandSessionTest, ResendsOnlyUnsavedCommandsInOrderAfterRouterLoss) {
  submit_commands({"v", "w", "x", "y"});
  deliver_message(Acknowledgement{kArenaId, {1, {10}, 0}});
  drop_connection();
  submit_commands({"z"});
  accept_connection();
  EXPECT_THAT(connected_urls, ElementsAre("a", "b"));
  EXPECT_EQ(get_last_open().epoch, 2);
  EXPECT_EQ(get_last_open().first_unresolved_sequence, 2);
  EXPECT_THAT(get_sent_commands(), IsEmpty());

  confirm_epoch({{3, {11}, 0}});
  EXPECT_THAT(events, ElementsAre("1 at 10", "2 pending", "3 pending", "4 pending", "3 at 11"));
  EXPECT_THAT(get_sent_commands(), ElementsAre("5:w", "6:y", "7:z"));
}

TEST_F(CommandSessionTest, ReopensOnTheSameConnectionAfterLeaderChange) {
  submit_commands({"x"});
  deliver_message(EpochEnded{1, ErrorCode::kUnavailable, 0});
  EXPECT_EQ(get_last_open().epoch, 2);
  deliver_message(EpochEnded{1, ErrorCode::kUnavailable, 0});
  deliver_message(Refusal{1, ErrorCode::kNoQuorum, ""});
  deliver_message(EpochOpened{1, kArenaId, {1}, {9}, {}});
  EXPECT_FALSE(commands->is_open());
  confirm_epoch({{1, {10}, 0}});
  EXPECT_THAT(events, ElementsAre("1 pending", "1 at 10"));
  EXPECT_THAT(connected_urls, ElementsAre("a"));
}

TEST_F(CommandSessionTest, RepeatsOnlyTheFirstFailedOpenAtOnce) {
  deliver_message(EpochEnded{1, ErrorCode::kUnavailable, 0});
  deliver_message(EpochEnded{2, ErrorCode::kUnavailable, 0});
  EXPECT_EQ(get_last_open().epoch, 3);
  deliver_message(EpochEnded{3, ErrorCode::kUnavailable, 0});
  EXPECT_EQ(get_last_open().epoch, 3);
  advance_time(30ms);
  EXPECT_EQ(get_last_open().epoch, 4);
}

TEST_F(CommandSessionTest, CommandWithAnUnknownOutcomeIsNeitherRefusedNorResent) {
  deliver_message(EpochEnded{1, ErrorCode::kUnavailable, 0});
  deliver_message(EpochOpened{2, kArenaId, {1}, {700}, {}});
  submit_commands({"x"});
  deliver_message(EpochEnded{2, ErrorCode::kUnavailable, 0});
  EXPECT_EQ(get_last_open().opened_tick, Tick{700});
  deliver_message(SessionError{ErrorCode::kOutcomeUnknown, ""});
  run_with_responsive_router(1min);
  EXPECT_THAT(events, ElementsAre("1 pending", "failed outcome_unknown"));
  EXPECT_THAT(connected_urls, ElementsAre("a"));
}

TEST_F(CommandSessionTest, PendingCommandOutlastsAnyOutageButUnsentOneIsRefused) {
  submit_commands({"saved", "lost"});
  deliver_message(EpochEnded{1, ErrorCode::kNoQuorum, 0});
  submit_commands({"unsent"});
  advance_time(10min);
  EXPECT_THAT(events, ElementsAre("1 pending", "2 pending", "3 no_quorum"));

  events.clear();
  accept_connection();
  confirm_epoch({{1, {10}, 0}});
  EXPECT_THAT(events, ElementsAre("1 at 10", "2 unavailable"));
  EXPECT_THAT(get_sent_commands(), IsEmpty());
}

TEST_F(CommandSessionTest, AbandonsFrozenRouterWithinHalfASecond) {
  run_with_responsive_router(1min);
  EXPECT_THAT(connected_urls, ElementsAre("a"));
  submit_commands({"x"});
  advance_time(500ms);
  EXPECT_THAT(connected_urls, ElementsAre("a", "b"));
  EXPECT_THAT(events, ElementsAre("1 pending"));
}

TEST_F(CommandSessionTest, AbandonsRouterThatDeliversNoOutcomes) {
  submit_commands({"x"});
  run_with_responsive_router(1900ms);
  EXPECT_THAT(connected_urls, ElementsAre("a"));
  run_with_responsive_router(300ms);
  EXPECT_THAT(connected_urls, ElementsAre("a", "b"));
}

TEST_F(CommandSessionTest, LeavesAPausedArenaToTheTimeoutOfTheView) {
  deliver_message(StreamStatus{StreamState::kPaused});
  deliver_message(EpochEnded{1, ErrorCode::kNoQuorum, 0});
  run_with_responsive_router(2900ms);
  EXPECT_THAT(connected_urls, ElementsAre("a"));
}

TEST_F(CommandSessionTest, RetryableSessionErrorKeepsTheConnection) {
  submit_commands({"x"});
  deliver_message(SessionError{ErrorCode::kOverloaded, ""});
  run_with_responsive_router(200ms);
  confirm_epoch({{1, {10}, 0}});
  EXPECT_THAT(events, ElementsAre("1 pending", "1 at 10"));
  EXPECT_THAT(connected_urls, ElementsAre("a"));
}

TEST_F(CommandSessionTest, CommandOfANewerGenerationWaitsForItsTick) {
  deliver_message(GenerationNotice{{7}});
  deliver_snapshot();
  deliver_message(SessionGeneration{{7}});
  submit_commands({"x"});
  deliver_message(Acknowledgement{kArenaId, {1, {10}, 0}});
  EXPECT_THAT(events, ElementsAre("1 at 10"));
}

TEST_F(CommandSessionTest, LocalStallIsNotBlamedOnTheRouter) {
  submit_commands({"x"});
  advance_time(160ms);
  now += 1s;
  advance_time({});
  deliver_message(Acknowledgement{kArenaId, {1, {10}, 0}});
  run_with_responsive_router(1s);
  EXPECT_THAT(connected_urls, ElementsAre("a"));
}

TEST_F(CommandSessionTest, NewCredentialsResolveWhatAFatalErrorLeftPending) {
  submit_commands({"x"});
  deliver_message(EpochEnded{1, ErrorCode::kUnavailable, 0});
  submit_commands({"y"});
  deliver_message(ConnectionError{ErrorCode::kTokenExpired, ""});
  advance_time(1min);
  EXPECT_THAT(events, ElementsAre("1 pending", "2 token_expired", "failed token_expired"));
  EXPECT_EQ(commands->submit_command(now, "z").error().code, ErrorCode::kTokenExpired);

  client->set_credentials("renewed", {"c"});
  accept_connection();
  EXPECT_THAT(connected_urls, ElementsAre("a", "c"));
  EXPECT_EQ(get_last_open().token, "renewed");
  confirm_epoch({{1, {10}, 0}});
  EXPECT_EQ(events.back(), "1 at 10");
}

TEST_F(CommandSessionTest, CheckpointResolvesTheCommandsOfAClientThatEnded) {
  submit_commands({"x", "y"});
  const SessionId session_id = commands->get_session_id();
  start_session(commands->save_checkpoint(), /*seed=*/2);
  accept_connection();
  EXPECT_EQ(get_last_open().session_id, session_id);
  EXPECT_EQ(get_last_open().epoch, 2);
  confirm_epoch({{2, {10}, 0}});
  EXPECT_THAT(events, ElementsAre("2 at 10", "1 unavailable"));
  EXPECT_EQ(commands->submit_command(now, "z"), CommandId{3});
  EXPECT_THAT(get_sent_commands(), ElementsAre("3:z"));
}

TEST_F(CommandSessionTest, EnforcesSizeAndUnresolvedLimits) {
  EXPECT_EQ(commands->submit_command(now, Bytes(limits::kCommandBytesMax + 1, 'x')).error().code,
            ErrorCode::kTooLarge);
  submit_commands(std::vector<Bytes>(limits::kUnresolvedCommandCountMax, "x"));
  EXPECT_EQ(commands->submit_command(now, "x").error().code, ErrorCode::kLimitExceeded);
}

TEST_F(CommandSessionTest, FloodIsRefusedBeforeItExceedsTheRateOfARouter) {
  constexpr int kDurationS = 20;
  constexpr int kRouterMessagesPerSecondMax = 200;
  uint64_t sequence = 0;
  for (const Instant end = now + kDurationS * 1s; now < end; now += 1ms) {
    if (const auto id = commands->submit_command(now, "x")) {
      ASSERT_TRUE(commands->on_session_message(
          now, 0, encode(Acknowledgement{kArenaId, {++sequence, {10}, 0}})));
    } else {
      ASSERT_EQ(id.error().code, ErrorCode::kRateLimited);
    }
  }
  EXPECT_LT(sequence, kDurationS * kRouterMessagesPerSecondMax);
  EXPECT_GT(sequence,
            limits::kUnresolvedCommandCountMax + kDurationS * limits::kCommandsPerSecondMax);
}

TEST_F(CommandSessionTest, CommandThatExpiresAfterARateLimitedEpochIsRateLimited) {
  submit_commands({"x"});
  deliver_message(EpochEnded{1, ErrorCode::kRateLimited, 500});
  advance_time(10min);
  accept_connection();
  confirm_epoch();
  EXPECT_THAT(events, ElementsAre("1 pending", "1 rate_limited"));
}

TEST_F(CommandSessionTest, BacksOffWithJitterWhileEveryRouterIsDown) {
  std::set<Duration> delays;
  for (int attempt = 0; attempt < 30; ++attempt) {
    const Instant dropped_at = now;
    drop_connection();
    accept_connection();
    delays.insert(now - dropped_at);
  }
  EXPECT_GT(delays.size(), 20);
  EXPECT_GT(*delays.rbegin(), 1s);
  EXPECT_LE(*delays.rbegin(), 2001ms);
}

TEST_F(CommandSessionTest, StalledEpochTakesOnlyTheCommandsThatFitIntoABurst) {
  deliver_message(StreamStatus{StreamState::kStale});
  submit_commands({"x"});
  run_with_responsive_router(2100ms);
  std::vector<std::string> expected_commands{"1:x"};
  std::vector<std::string> expected_events{"1 pending"};
  for (int sequence = 2; sequence <= 60; ++sequence) {
    submit_commands({"y"});
    expected_commands.push_back(fmt::format("{}:y", sequence));
    expected_events.push_back(fmt::format("{} pending", sequence));
  }
  EXPECT_EQ(get_last_open().epoch, 1);
  submit_commands({"z"});
  EXPECT_THAT(connected_urls, ElementsAre("a"));
  EXPECT_EQ(get_last_open().epoch, 2);
  EXPECT_EQ(get_sent_commands(), expected_commands);
  deliver_message(Acknowledgement{kArenaId, {1, {10}, 0}});
  confirm_epoch({{1, {10}, 0}});
  for (int sequence = 61; sequence < 120; ++sequence) {
    expected_commands.push_back(fmt::format("{}:y", sequence));
  }
  expected_commands.emplace_back("120:z");
  expected_events.emplace_back("1 at 10");
  EXPECT_EQ(get_sent_commands(), expected_commands);
  EXPECT_EQ(events, expected_events);
}

TEST_F(CommandSessionTest, PendingCommandThatAnotherGenerationLacksHasAnUnknownOutcome) {
  submit_commands({"x", "y"});
  deliver_message(EpochEnded{1, ErrorCode::kUnavailable, 0});
  submit_commands({"z"});
  deliver_message(SessionGeneration{{7}});
  confirm_epoch({{1, {10}, 0}});
  EXPECT_THAT(events, ElementsAre("1 pending", "2 pending", "1 at 10", "2 outcome_unknown"));
  EXPECT_THAT(get_sent_commands(), ElementsAre("1:x", "2:y", "3:z"));
}

TEST_F(CommandSessionTest, SavedCommandsDoNotWaitForTheFramesOfASuspendedArena) {
  submit_commands({"x", "y"});
  deliver_message(Acknowledgement{kArenaId, {1, {10}, 0}});
  deliver_message(StreamStatus{StreamState::kSuspended});
  deliver_message(Acknowledgement{kArenaId, {2, {10}, 1}});
  EXPECT_THAT(events, ElementsAre("1 at 10", "1 applied", "2 at 10", "2 applied"));
}

}  // namespace
}  // namespace tickarena::client

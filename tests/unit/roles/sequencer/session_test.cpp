#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "history/records/session_records.hpp"
#include "roles/sequencer/state/history_reader.hpp"
#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using Sessions = SequencerFixture;

ErrorCode get_refusal(const FakeGateway::Handle& handle, uint64_t sequence) {
  return ErrorCode(handle.outcomes.at(sequence).error_code());
}

TEST_F(Sessions, AcknowledgedCommandsAreLoggedOnceAtTheirTickAndIndex) {
  start_cluster();
  const auto& handle = open_session({});
  for (uint64_t sequence = 1; sequence <= 5; ++sequence) {
    get_gateway().submit_command(handle, sequence);
  }
  submit_commands(handle, 6, 20);
  ASSERT_THAT(get_acknowledged_commands(handle), SizeIs(20));
  EXPECT_EQ(handle.outcomes.at(5).index(), 4);
  EXPECT_GT(handle.outcomes.at(20).commit_latency_us(), 0);
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
}

TEST_F(Sessions, ReopeningDoesNotWaitForATick) {
  start_cluster();
  submit_commands(open_session({}), 1, 2);
  for (uint32_t epoch = 2; epoch <= 20; ++epoch) {
    simulation.run_for(kTickPeriod);
    const Instant start_time = simulation.get_time();
    EXPECT_TRUE(open_session({.epoch = epoch}).opened);
    EXPECT_LT(simulation.get_time() - start_time, kTickPeriod / 2);
  }
}

TEST_F(Sessions, ReopeningsAddAtMostThreeEntriesPerTick) {
  start_cluster();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 2);
  const auto get_last_index = [&] {
    return log_hosts.at(handle.leader_id)->get_status(kPartitionId)->last_index.value;
  };
  const uint64_t start_index = get_last_index();
  const Instant end_time = simulation.get_time() + 60 * kTickPeriod;
  for (uint32_t epoch = 2; simulation.get_time() < end_time; ++epoch) {
    EXPECT_TRUE(open_session({.epoch = epoch}).opened);
  }
  EXPECT_LE(get_last_index() - start_index, 4 * 61);
}

TEST_F(Sessions, FirstCopyOfACommandDecidesItForBothPaths) {
  start_cluster();
  const auto& first = open_session({.is_joinable = true});
  submit_commands(first, 1, 2);
  const auto& second = open_session({.first_unresolved_sequence = 2, .is_join = true});
  EXPECT_THAT(second.opened->saved_commands(), SizeIs(1));
  submit_commands(second, 2, 3);
  get_gateway().submit_command(first, 3);
  get_gateway().submit_command(first, 4, Bytes(limits::kCommandBytesMax + 1, 'x'));
  submit_commands(second, 4, 5);
  for (const auto* handle : {&first, &second}) {
    EXPECT_EQ(get_refusal(*handle, 4), ErrorCode::kTooLarge);
  }
  EXPECT_THAT(export_commands(), SizeIs(4));
  EXPECT_EQ(export_commands(), get_acknowledged_commands(first));

  get_gateway().close_session(first);
  submit_commands(second, 6, 6);
  EXPECT_THAT(export_commands(), SizeIs(5));
}

TEST_F(Sessions, CommandIsSavedUpToItsExpiryTick) {
  start_cluster();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 1);
  const uint64_t tick = handle.outcomes.at(1).tick();
  for (uint64_t sequence = 2; sequence <= 30; ++sequence) {
    get_gateway().submit_command(handle, sequence, "x", 0, tick + sequence - 2);
  }
  wait_until([&] { return handle.outcomes.size() == 30; });
  const uint64_t closing_tick = handle.outcomes.at(30).tick();
  ASSERT_GT(closing_tick, tick);
  for (uint64_t sequence = 2; sequence <= 30; ++sequence) {
    EXPECT_EQ(get_refusal(handle, sequence) == ErrorCode::kTickClosed,
              tick + sequence - 2 < closing_tick);
  }
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
}

TEST_F(Sessions, HeldTicksCountTowardTheLifetimeOfACommand) {
  start_cluster();
  const auto& handle = open_session({});
  simulation.run_for(5s);
  submit_commands(handle, 1, 1);
  const uint64_t tick = handle.outcomes.at(1).tick();
  const auto hold_arena = [&](bool is_held) {
    for (const auto& [node_id, simulator] : simulators) {
      simulator->is_silent = is_held;
    }
  };
  hold_arena(true);
  simulation.run_for(4s);
  const auto& later_handle = open_session({.subject = "bob"});
  hold_arena(false);
  submit_commands(handle, 2, 2);
  ASSERT_LT(handle.outcomes.at(2).tick(), tick + 100);
  get_gateway().submit_command(handle, 3, "late", 0, tick + 165, 165);
  get_gateway().submit_command(handle, 4, "stale view", 0, tick + 400, 400);
  get_gateway().submit_command(handle, 5, "timely", 0, handle.outcomes.at(2).tick() + 165, 165);
  get_gateway().submit_command(later_handle, 1, "timely", 0, tick + 165, 165);
  wait_until([&] { return handle.outcomes.size() == 5 && later_handle.outcomes.size() == 1; });
  EXPECT_EQ(get_refusal(handle, 3), ErrorCode::kTickClosed);
  EXPECT_THAT(export_commands(), SizeIs(5));
}

TEST_F(Sessions, ExpiredCopyOfASavedCommandIsNotRefused) {
  start_cluster();
  const auto& first = open_session({.is_joinable = true});
  const auto& second = open_session({.is_join = true});
  submit_commands(first, 1, 2);
  get_gateway().submit_command(second, 2, "2", 0, first.outcomes.at(2).tick());
  submit_commands(second, 3, 3);
  EXPECT_THAT(get_acknowledged_commands(second), SizeIs(3));
}

TEST_F(Sessions, ExpiredBacklogUsesNoRateTokens) {
  start_cluster();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 1);
  uint64_t sequence = 2;
  for (; sequence < uint64_t{2} * limits::kCommandBurstMax; ++sequence) {
    get_gateway().submit_command(handle, sequence, "x", 0, 1);
  }
  submit_commands(handle, sequence, sequence);
  EXPECT_EQ(get_refusal(handle, sequence - 1), ErrorCode::kTickClosed);
  EXPECT_THAT(get_acknowledged_commands(handle), SizeIs(2));
}

TEST_F(Sessions, OnlyTheOpenEpochOfARouterCanBeJoined) {
  start_cluster();
  open_session({});
  EXPECT_TRUE(open_session({.is_join = true}).closed);
  const auto& first = open_session({.epoch = 2, .is_joinable = true});
  EXPECT_TRUE(open_session({.epoch = 1, .is_join = true}).closed);
  EXPECT_TRUE(open_session({.subject = "bob", .epoch = 2, .is_join = true}).closed);
  const auto& second = open_session({.epoch = 2, .is_join = true});
  EXPECT_TRUE(open_session({.epoch = 2, .is_join = true}).closed);
  EXPECT_FALSE(first.closed || second.closed);
  open_session({.epoch = 3});
  EXPECT_TRUE(first.closed && second.closed);
}

TEST_F(Sessions, SubjectKeepsItsParticipantAcrossSessions) {
  start_cluster();
  EXPECT_EQ(open_session({.subject = "ada"}).opened->participant_id(), 1);
  EXPECT_EQ(open_session({.subject = "bob"}).opened->participant_id(), 2);
  EXPECT_EQ(open_session({.subject = "ada", .session_id = 8}).opened->participant_id(), 1);
}

TEST_F(Sessions, NothingIsAcknowledgedWithoutQuorumAndTheNextEpochResolvesIt) {
  start_cluster();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 1);
  const auto pause_followers = [&](bool is_paused) {
    for (const NodeId node_id : {NodeId{1}, NodeId{2}, NodeId{3}}) {
      get_machine(node_id).set_paused(is_paused && node_id != handle.leader_id);
    }
  };
  pause_followers(true);
  get_gateway().submit_command(handle, 2);
  wait_until([&] { return handle.closed.has_value(); });
  EXPECT_FALSE(handle.outcomes.contains(2));

  pause_followers(false);
  simulation.run_for(2s);
  const auto& reopened = open_session({.epoch = 2, .first_unresolved_sequence = 1});
  EXPECT_EQ(get_resolved_commands(reopened), export_commands());
}

TEST_F(Sessions, NewLeaderResolvesEveryCommandAsTheLogHasIt) {
  start_cluster();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 10);
  for (uint64_t sequence = 11; sequence <= 30; ++sequence) {
    get_gateway().submit_command(handle, sequence);
    simulation.run_for(1ms);
  }
  get_machine(handle.leader_id).cut_power();

  const auto& reopened = open_session({.epoch = 2, .first_unresolved_sequence = 1});
  auto expected_commands = get_resolved_commands(reopened);
  EXPECT_GE(expected_commands.size(), get_acknowledged_commands(handle).size());
  submit_commands(reopened, 31, 31);
  expected_commands.push_back(get_acknowledged_commands(reopened).at(0));
  EXPECT_EQ(export_commands(), expected_commands);
}

TEST_F(Sessions, DelayedCommandOfAnOlderEpochIsNeverApplied) {
  start_cluster();
  const auto& handle = open_session({});
  const auto& reopened =
      open_session({.epoch = 2, .first_unresolved_sequence = 1, .gateway_id = kOtherGatewayId});
  EXPECT_THAT(get_resolved_commands(reopened), IsEmpty());
  get_gateway().submit_command(handle, 1);
  simulation.run_for(1s);
  EXPECT_EQ(ErrorCode(handle.closed.value().error_code()), ErrorCode::kUnavailable);
  EXPECT_THAT(export_commands(), IsEmpty());
}

TEST_F(Sessions, QueuedCommandIsFencedByAnEpochThatCommitsFirst) {
  start_cluster(0);
  const auto& handle = open_session({});
  get_gateway().submit_command(handle, 1);
  EXPECT_THAT(get_resolved_commands(open_session({.epoch = 2, .first_unresolved_sequence = 1})),
              IsEmpty());
  start_node(kFirstSimulatorId);
  wait_until([&] { return branches.contains("sequencer.command_fenced"); });
  EXPECT_THAT(export_commands(), IsEmpty());
}

TEST_F(Sessions, DelayedOpenOfAnOlderEpochDoesNotDisturbTheNewerOne) {
  start_cluster();
  const auto& handle = open_session({.epoch = 3});
  EXPECT_TRUE(open_session({.epoch = 2}).closed);
  EXPECT_TRUE(open_session({.epoch = 3}).closed);
  submit_commands(handle, 1, 1);
  EXPECT_THAT(get_acknowledged_commands(handle), SizeIs(1));
}

TEST_F(Sessions, RepeatedSequenceClosesTheSessionAndIsAppliedOnce) {
  start_cluster();
  submit_commands(open_session({}), 1, 1);
  const auto& reopened = open_session({.epoch = 2});
  get_gateway().submit_command(reopened, 1);
  wait_until([&] { return reopened.closed.has_value(); });
  EXPECT_EQ(ErrorCode(reopened.closed->error_code()), ErrorCode::kProtocolViolation);
  EXPECT_THAT(export_commands(), SizeIs(1));
}

TEST_F(Sessions, OutcomesThatLeftTheTableAreFoundInSegmentsTailAndSchedule) {
  options.segment_tick_count = 20;
  start_cluster();
  const auto& handle = open_session({});
  constexpr uint64_t kLastSequence = 5 * kRecentOutcomeCountMax;
  submit_commands(handle, 1, kLastSequence);
  get_gateway().submit_command(handle, kLastSequence + 1, "later",
                               inspect_arena().committed_tick() + 100);
  wait_until([&] { return handle.outcomes.contains(kLastSequence + 1); });

  auto expected_commands = get_acknowledged_commands(handle);
  expected_commands.erase(expected_commands.begin(), expected_commands.begin() + 79);
  EXPECT_EQ(get_resolved_commands(open_session({.epoch = 2, .first_unresolved_sequence = 80})),
            expected_commands);
  EXPECT_TRUE(branches.contains("sequencer.outcome_in_segment"));
}

TEST_F(Sessions, FloodOfOutcomeSearchesLeavesHistoryReadableForOthers) {
  options.segment_tick_count = 20;
  start_cluster();
  const auto& handle = open_session({});
  const auto& other_handle = open_session({.subject = "grace"});
  submit_commands(other_handle, 1, 2 * kRecentOutcomeCountMax);
  submit_commands(handle, 1, 2 * kRecentOutcomeCountMax);

  // The searches outlast the opens that follow them, as they do on a long history.
  get_machine(handle.leader_id).set_compute_delay(200ms);
  pb::OpenSession open_request;
  open_request.set_arena_id(arena_id.value);
  open_request.set_subject("ada");
  open_request.set_session_id(7);
  open_request.set_first_unresolved_sequence(1);
  const FakeGateway::Handle* last_handle = nullptr;
  for (uint32_t epoch = 2; epoch < 400; ++epoch) {
    open_request.set_epoch(epoch);
    last_handle = &get_gateway().open_session(handle.leader_id, open_request);
  }
  simulation.run_for(50ms);

  pb::ArenaRequest export_request;
  export_request.mutable_export_history()->set_arena_id(arena_id.value);
  EXPECT_EQ(call_leader(export_request).error_message(), "");
  ASSERT_TRUE(last_handle->closed);
  EXPECT_EQ(static_cast<ErrorCode>(last_handle->closed->error_code()), ErrorCode::kOverloaded);
  EXPECT_EQ(get_resolved_commands(
                open_session({.subject = "grace", .epoch = 2, .first_unresolved_sequence = 1})),
            get_acknowledged_commands(other_handle));
  simulation.run_for(10s);
  EXPECT_EQ(get_resolved_commands(open_session({.epoch = 400, .first_unresolved_sequence = 1})),
            get_acknowledged_commands(handle));
}

/// Session 7 has saved commands in about 10 segments and was evicted from the replicated state.
class SlowOutcomeSearch : public SequencerFixture {
 protected:
  static constexpr uint64_t kLastSequence = 150;

  void SetUp() override {
    options.segment_tick_count = 20;
    options.hibernation_delay_ticks = options.moving_hibernation_delay_ticks = kTicksPerSecond;
    start_cluster();
    const auto& handle = open_session({});
    submit_commands(handle, 1, kLastSequence);
    get_gateway().close_session(handle);
    saved_commands = get_acknowledged_commands(handle);
    ASSERT_THAT(saved_commands, SizeIs(kLastSequence));
    for (uint64_t index = 0; index < kSessionCountMax; ++index) {
      get_gateway().close_session(open_session({.session_id = 100 + index}));
    }
    get_machine(handle.leader_id).set_compute_delay(1s);
  }

  /// Opens the next epoch and abandons it unless it is confirmed within `timeout`.
  const FakeGateway::Handle& attempt_open(uint64_t first_sequence, Duration timeout) {
    pb::OpenSession request;
    request.set_arena_id(arena_id.value);
    request.set_subject("ada");
    request.set_session_id(7);
    request.set_epoch(++epoch);
    request.set_first_unresolved_sequence(first_sequence);
    const auto& handle = get_gateway().open_session(wait_for_leader(), request);
    simulation.run_for(timeout);
    if (!handle.opened) {
      get_gateway().close_session(handle);
    }
    return handle;
  }

  /// Repeats the open for up to 120 s, with a client's timeout.
  const FakeGateway::Handle& reopen_session(uint64_t first_sequence) {
    for (int attempt_count = 1;; ++attempt_count) {
      if (const auto& handle = attempt_open(first_sequence, 2s);
          handle.opened || attempt_count == 60) {
        return handle;
      }
    }
  }

  void save_next_command(const FakeGateway::Handle& handle) {
    ASSERT_TRUE(handle.opened);
    submit_commands(handle, kLastSequence + 1, kLastSequence + 1);
    saved_commands.push_back(get_acknowledged_commands(handle).at(0));
  }

  std::vector<ExportedCommand> saved_commands;
  uint32_t epoch = 1;
};

TEST_F(SlowOutcomeSearch, AnswersALaterEpoch) {
  ASSERT_FALSE(attempt_open(1, 2s).opened);
  const auto& handle = reopen_session(1);
  ASSERT_TRUE(handle.opened);
  EXPECT_EQ(get_resolved_commands(handle), saved_commands);
}

TEST_F(SlowOutcomeSearch, AnswersAnEpochThatOpensAfterItsEnd) {
  watch_arena();
  ASSERT_FALSE(attempt_open(1, 2s).opened);
  simulation.run_for(60s);
  const auto& handle = attempt_open(1, 500ms);
  ASSERT_TRUE(handle.opened);
  EXPECT_EQ(get_resolved_commands(handle), saved_commands);
}

TEST_F(SlowOutcomeSearch, KeepsItsArenaAwakeBetweenEpochs) {
  ASSERT_FALSE(attempt_open(1, 1s).opened);
  simulation.run_for(7s);
  EXPECT_FALSE(branches.contains("sequencer.hibernation"));
  wait_until([&] { return branches.contains("sequencer.hibernation"); }, 60s);
}

TEST_F(SlowOutcomeSearch, AnswersNoEpochWithAnotherFirstSequence) {
  ASSERT_FALSE(attempt_open(50, 2s).opened);
  const auto& handle = reopen_session(1);
  ASSERT_TRUE(handle.opened);
  EXPECT_EQ(get_resolved_commands(handle), saved_commands);
}

TEST_F(SlowOutcomeSearch, AnswersNoEpochAfterACommandWasSavedDuringIt) {
  ASSERT_FALSE(attempt_open(1, 1s).opened);
  save_next_command(attempt_open(0, 500ms));
  const auto& handle = attempt_open(1, 60s);
  ASSERT_TRUE(handle.opened);
  EXPECT_EQ(get_resolved_commands(handle), saved_commands);
}

TEST_F(SlowOutcomeSearch, AnswersNoEpochAfterACommandWasSavedSinceItsEnd) {
  save_next_command(reopen_session(1));
  const auto& handle = reopen_session(1);
  ASSERT_TRUE(handle.opened);
  EXPECT_EQ(get_resolved_commands(handle), saved_commands);
}

TEST_F(Sessions, OpenThatWouldListTooManyOutcomesIsRefused) {
  start_cluster();
  const auto& handle = open_session({});
  uint64_t sequence = 1;
  for (; sequence <= kSearchedOutcomeCountMax + 1; sequence += 60) {
    submit_commands(handle, sequence, sequence + 59);
  }
  const auto& refused = open_session({.epoch = 2, .first_unresolved_sequence = 1});
  ASSERT_TRUE(refused.closed);
  EXPECT_EQ(static_cast<ErrorCode>(refused.closed->error_code()), ErrorCode::kLimitExceeded);
  EXPECT_THAT(get_resolved_commands(
                  open_session({.epoch = 3, .first_unresolved_sequence = sequence - 100})),
              SizeIs(100));
}

TEST_F(Sessions, EvictedSessionIsClosedAndResolvedFromHistoryInEachLaterEpoch) {
  start_cluster();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 3);
  for (uint64_t index = 0; index < kSessionCountMax; ++index) {
    get_gateway().close_session(open_session({.session_id = 100 + index}));
  }
  get_gateway().submit_command(handle, 4);
  wait_until([&] { return handle.closed.has_value(); });
  for (const uint32_t epoch : {2, 3}) {
    EXPECT_EQ(get_resolved_commands(open_session({.epoch = epoch, .first_unresolved_sequence = 1})),
              get_acknowledged_commands(handle));
  }
  EXPECT_THAT(export_commands(), SizeIs(3));
}

TEST_F(Sessions, ConnectedSessionsOfOneIdentityDoNotEvictEachOther) {
  start_cluster();
  std::vector<const FakeGateway::Handle*> handles;
  while (std::ssize(handles) < int64_t{2} * kSessionCountMax) {
    handles.push_back(&open_session({.session_id = 100 + handles.size()}));
  }
  for (const FakeGateway::Handle* handle : handles) {
    get_gateway().submit_command(*handle, 1);
    wait_until([&] { return handle->closed || !handle->outcomes.empty(); });
    EXPECT_THAT(get_acknowledged_commands(*handle), SizeIs(1));
  }
}

TEST_F(Sessions, SessionsThatOpenInOneTickDoNotEvictEachOther) {
  start_cluster();
  const NodeId leader_id = wait_for_leader();
  pb::OpenSession request;
  request.set_arena_id(arena_id.value);
  request.set_subject("ada");
  request.set_epoch(1);
  std::vector<const FakeGateway::Handle*> handles;
  while (std::ssize(handles) < int64_t{2} * kSessionCountMax) {
    request.set_session_id(100 + handles.size());
    handles.push_back(&get_gateway().open_session(leader_id, request));
  }
  wait_until([&] { return handles.back()->opened.has_value(); });
  for (const FakeGateway::Handle* handle : handles) {
    get_gateway().submit_command(*handle, 1);
    wait_until([&] { return handle->closed || !handle->outcomes.empty(); });
    EXPECT_THAT(get_acknowledged_commands(*handle), SizeIs(1));
  }
}

TEST_F(Sessions, ScheduledCommandSurvivesItsLeaderAndPrecedesTheOthersOfItsTick) {
  start_cluster();
  watch_arena();
  const auto& handle = open_session({});
  const uint64_t target_tick = inspect_arena().committed_tick() + 100;
  get_gateway().submit_command(handle, 1, "first", target_tick);
  get_gateway().submit_command(handle, 2, "earlier", target_tick - 10);
  get_gateway().submit_command(handle, 3, "second", target_tick);
  wait_until([&] { return handle.outcomes.size() == 3; });
  get_machine(handle.leader_id).kill_process();
  simulation.run_for(3s);
  const auto acknowledged = get_acknowledged_commands(handle);
  EXPECT_EQ(acknowledged.at(2), (ExportedCommand{3, target_tick, 1}));
  EXPECT_THAT(export_commands(), ElementsAre(acknowledged[1], acknowledged[0], acknowledged[2]));
}

TEST_F(Sessions, CommandForTheNextTickPrecedesTheUnscheduledOnesOfThatTick) {
  start_cluster();
  watch_arena();
  const auto& handle = open_session({});
  const auto& other_handle = open_session({.subject = "grace"});
  const uint64_t tick = inspect_arena().committed_tick() + 30;
  get_gateway().submit_command(handle, 1, "early", tick);
  // An outcome arrives at the start of the next tick, so a command sent then gets that tick.
  uint64_t sequence = 10;
  do {
    get_gateway().submit_command(other_handle, ++sequence);
    while (!other_handle.outcomes.contains(sequence)) {
      simulation.run_for(100us);
    }
  } while (other_handle.outcomes.at(sequence).tick() < tick - 1);
  ASSERT_EQ(other_handle.outcomes.at(sequence).tick(), tick - 1);
  get_gateway().submit_command(handle, 2, "unscheduled");
  get_gateway().submit_command(handle, 3, "next", tick);
  get_gateway().submit_command(handle, 4, "unscheduled");
  get_gateway().submit_command(handle, 5, "next", tick);
  wait_until([&] { return handle.outcomes.size() == 5; });

  const std::vector<ExportedCommand> expected_commands{
      {1, tick, 0}, {2, tick, 3}, {3, tick, 1}, {4, tick, 4}, {5, tick, 2}};
  EXPECT_EQ(get_acknowledged_commands(handle), expected_commands);
  simulation.run_for(1s);
  EXPECT_THAT(export_commands(), testing::IsSupersetOf(expected_commands));
  EXPECT_EQ(get_resolved_commands(open_session({.epoch = 2, .first_unresolved_sequence = 1})),
            expected_commands);
}

TEST_F(Sessions, TargetTickAcceptsItsLimitOfCommandsThatArriveTogether) {
  start_cluster();
  watch_arena();
  std::vector<const FakeGateway::Handle*> handles(120);
  for (size_t index = 0; index < handles.size(); ++index) {
    handles[index] = &open_session({.subject = std::to_string(index)});
  }
  const uint64_t target_tick = inspect_arena().committed_tick() + 100;
  for (size_t index = 0; index < handles.size(); ++index) {
    for (uint64_t sequence = 1; sequence <= 30; ++sequence) {
      get_gateway().submit_command(*handles[index], sequence, "push", target_tick);
    }
    if (index % 60 == 59) {
      simulation.run_for(300ms);
    }
  }
  size_t acknowledged_count = 0;
  for (const FakeGateway::Handle* handle : handles) {
    EXPECT_EQ(handle->outcomes.size(), 30);
    acknowledged_count += get_acknowledged_commands(*handle).size();
  }
  EXPECT_EQ(acknowledged_count, 2'048);
}

TEST_F(Sessions, RefusedCommandsAreNeverApplied) {
  start_cluster();
  watch_arena();
  const auto& handle = open_session({});
  const uint64_t tick = inspect_arena().committed_tick();
  get_gateway().submit_command(handle, 1, "past", tick);
  get_gateway().submit_command(handle, 2, "distant", tick + 2 * limits::kScheduleAheadTicksMax);
  get_gateway().submit_command(handle, 3, Bytes(limits::kCommandBytesMax + 1, 'x'));
  simulation.run_for(5s);
  EXPECT_EQ(get_refusal(handle, 1), ErrorCode::kTickClosed);
  EXPECT_EQ(get_refusal(handle, 2), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_refusal(handle, 3), ErrorCode::kTooLarge);
  EXPECT_THAT(export_commands(), IsEmpty());
}

TEST_F(Sessions, RateLimitHoldsPerIdentityAcrossGateways) {
  start_cluster();
  const auto& first = open_session({});
  const auto& second = open_session({.session_id = 8, .gateway_id = kOtherGatewayId});
  const auto& bystander = open_session({.subject = "bob"});
  for (uint64_t sequence = 1; sequence <= limits::kCommandBurstMax; ++sequence) {
    get_gateway().submit_command(first, sequence);
    get_gateway(kOtherGatewayId).submit_command(second, sequence);
    get_gateway().submit_command(bystander, sequence);
  }
  simulation.run_for(1s);
  EXPECT_EQ(first.outcomes.size() + second.outcomes.size(), 2 * limits::kCommandBurstMax);
  EXPECT_EQ(get_acknowledged_commands(first).size() + get_acknowledged_commands(second).size(),
            limits::kCommandBurstMax);
  EXPECT_THAT(get_acknowledged_commands(bystander), SizeIs(limits::kCommandBurstMax));
  EXPECT_THAT(export_commands(), SizeIs(2 * limits::kCommandBurstMax));
}

TEST_F(Sessions, ResendOfEveryUnresolvedCommandAfterFailoverIsNotRateLimited) {
  start_cluster();
  get_machine(open_session({}).leader_id).kill_process();
  const auto& handle = open_session({.epoch = 2});
  for (uint64_t sequence = 1; sequence <= limits::kUnresolvedCommandCountMax; ++sequence) {
    get_gateway().submit_command(handle, sequence);
  }
  simulation.run_for(1s);
  EXPECT_THAT(get_acknowledged_commands(handle), SizeIs(limits::kUnresolvedCommandCountMax));
}

TEST_F(Sessions, CommandsThatAreResentInSeveralEpochsCountOnceTowardTheRateLimit) {
  start_cluster(0);
  constexpr uint64_t kCommandCount = 250;
  open_session({});
  uint64_t sequence = 0;
  for (uint32_t epoch = 2; epoch < 8; ++epoch) {
    const auto& handle = open_session({.epoch = epoch});
    for (uint64_t index = 0; index < kCommandCount; ++index) {
      get_gateway().submit_command(handle, ++sequence);
    }
    simulation.run_for(1500ms);
    EXPECT_THAT(handle.outcomes, IsEmpty()) << "epoch " << epoch;
  }
}

TEST_F(Sessions, CommandIsRefusedWhenNoSimulatorExists) {
  start_cluster(0);
  const auto& handle = open_session({});
  submit_commands(handle, 1, 1);
  EXPECT_EQ(get_refusal(handle, 1), ErrorCode::kOverloaded);
}

TEST_F(Sessions, InvalidOpensAreRejected) {
  start_cluster();
  EXPECT_EQ(ErrorCode(open_session({.subject = ""}).closed.value().error_code()),
            ErrorCode::kInvalidArgument);
  arena_id = make_arena_id(kPartitionId, 99);
  EXPECT_EQ(ErrorCode(open_session({}).closed.value().error_code()), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace tickarena

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "match_fixture.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "world_support/match_scene.hpp"
#include "world_support/recorded_arena.hpp"

namespace tickarena::world {
namespace {

using enum CommandStatus;
using match::Phase;
using match::PlayerStatus;
using physics::to_fixed;

TEST_F(MatchTest, PhasesLimitStudentsAndAPauseStopsTheClock) {
  create_match(R"("duration_s": 1)");
  send_command(1, ClaimRoverCommand{});
  EXPECT_EQ(drive_rover(1, 1), kOk);
  EXPECT_EQ(send_command(1, StartRoundCommand{}), kNotPermitted);
  EXPECT_EQ(send_command(kReferee, StartRoundCommand{}), kOk);
  EXPECT_EQ(drive_rover(1, 1), kWrongPhase);
  EXPECT_EQ(send_command(kReferee, StartRoundCommand{}), kWrongPhase);
  run_ticks(26);
  EXPECT_EQ(get_phase(), Phase::kCountdown);
  run_tick();
  EXPECT_EQ(get_rover_x(1), -2);
  EXPECT_EQ(drive_rover(1, 1), kOk);
  EXPECT_EQ(send_command(1, ReturnRoverCommand{}), kWrongPhase);
  send_command(kReferee, SetPausedCommand{true});
  run_ticks(100);
  send_command(kReferee, SetPausedCommand{false});
  run_ticks(56);
  EXPECT_EQ(get_scoreboard().get_clock(viewer_.get_step_count()), 59);
  EXPECT_EQ(get_phase(), Phase::kRunning);
  run_tick();
  EXPECT_EQ(get_phase(), Phase::kFinished);
  EXPECT_EQ(drive_rover(1, 1), kWrongPhase);
}

TEST_F(MatchTest, RoversStartInTheHalfOfTheirTeamAndKeepIt) {
  create_match(R"("duration_s": 9)");
  for (uint32_t id = 1; id <= 60; ++id) {
    ASSERT_EQ(send_command(id, ClaimTeamRoverCommand{static_cast<uint8_t>(id <= 40 ? 2 : 1)}), kOk);
  }
  EXPECT_EQ(send_command(61, ClaimTeamRoverCommand{3}), kInvalid);
  send_command(61, ClaimRoverCommand{});
  EXPECT_EQ(send_command(kReferee, SetTeamCommand{{40}, 1}), kOk);
  for (int pass = 0; pass < 2; ++pass) {
    send_command(1, ClaimTeamRoverCommand{1});
    for (uint32_t id = 1; id <= 61; ++id) {
      EXPECT_EQ(get_rover_x(id) > 0, id < 40) << id;
    }
    send_command(kReferee, StartRoundCommand{});
  }
  EXPECT_EQ(send_command(kReferee, SetTeamCommand{{40}, 2}), kWrongPhase);
  EXPECT_FALSE(validate_command(ClaimTeamRoverCommand{1}));
}

TEST_F(MatchTest, FastBallScoresOnceInAThinGoalAndReturns) {
  create_match(R"("zones": [{"name": "goal", "size": [0.1, 2], "position": [20, 5]}], "rules": [
    {"when": "enter", "body": "ball", "zone": "goal", "event": "Goal", "actions": [
      {"type": "add", "team": "Blue"}, {"type": "return_body"}, {"type": "return_rovers"}]},
    {"when": "team_counter", "value": 1, "actions": [{"type": "end_round"}]}])",
               R"({"radius": 0.3, "position": [0, 5], "velocity": [60, 0], "tags": ["ball"]})");
  start_round();
  drive_rover(1, 5);
  run_ticks(60);
  EXPECT_EQ(get_team_score(1), 0);
  EXPECT_EQ(get_team_score(2), 1);
  EXPECT_EQ(get_phase(), Phase::kFinished);
  EXPECT_NEAR(get_viewed_x(get_scoreboard().status.first_body_id), 0, 0.005);
  EXPECT_NEAR(get_rover_x(1), -2, 0.005);
  const match::Event goal = get_scoreboard().recent_events.at(2);
  EXPECT_EQ(std::tuple(goal.kind, goal.team, goal.amount),
            std::tuple(match::EventKind::kRule, 2U, 1));
}

TEST_F(MatchTest, GripperHoldsOnlyAFreeBodyWithinReachAndCreditsItsHolder) {
  create_match(
      R"("gripper": {"tags": ["crate"], "reach": 1.2},
    "zones": [{"name": "depot", "radius": 1, "position": [-3, 0]}], "rules": [
    {"when": "enter", "body": "crate", "zone": "depot",
     "actions": [{"type": "add", "value": 3}, {"type": "remove_body"}]}])",
      R"({"size": [0.5, 0.5], "tags": ["crate"]}, {"radius": 0.1, "position": [-1, 0.6]})");
  start_round();
  EXPECT_EQ(send_command(1, SetGripperCommand{}), kOutOfReach);
  drive_rover(1, 0.3);
  drive_rover(2, 0.3);
  run_ticks(130);
  EXPECT_EQ(send_command(2, SetGripperCommand{}), kOk);
  EXPECT_EQ(send_command(1, SetGripperCommand{}), kOutOfReach);
  EXPECT_EQ(send_command(2, SetGripperCommand{false}), kOk);
  EXPECT_EQ(send_command(1, SetGripperCommand{}), kOk);
  const BodyId crate_id = get_scoreboard().status.first_body_id;
  EXPECT_EQ(get_player(1).held_body_id, crate_id);
  drive_rover(1, -2);
  run_ticks(100);
  EXPECT_EQ(get_player(1).counters[0], 3);
  EXPECT_EQ(get_team_score(1), 3);
  EXPECT_EQ(get_player(1).held_body_id, BodyId{});
  EXPECT_EQ(viewer_.find_body(crate_id), nullptr);
  EXPECT_TRUE(viewer_.get_joints().empty());
}

constexpr std::string_view kRingFields = R"("remaining_players": 1,
  "phases": {"running": {"can_join": false}}, "zones": [{"name": "ring", "radius": 3}], "rules": [
  {"when": "leave", "body": "rover", "zone": "ring", "actions": [{"type": "eliminate"}]},
  {"when": "stay", "body": "rover", "zone": "ring", "time_s": 1, "actions": [{"type": "add"}]}])";

TEST_F(MatchTest, CsvHasThePlayingStatusOnlyWhileTheRoundRuns) {
  create_match(kRingFields);
  start_round();
  EXPECT_THAT(format_csv(), testing::HasSubstr(",playing,"));
  drive_rover(1, -3);
  run_ticks(100);
  ASSERT_EQ(get_phase(), Phase::kFinished);
  EXPECT_THAT(format_csv(), testing::Not(testing::HasSubstr(",playing,")));
}

TEST_F(MatchTest, LastPlayerWinsAndALateJoinerWaits) {
  create_match(kRingFields);
  start_round();
  send_command(3, ClaimRoverCommand{});
  EXPECT_EQ(drive_rover(3, 1), kWrongPhase);
  run_ticks(120);
  drive_rover(1, -3);
  run_ticks(100);
  EXPECT_EQ(get_phase(), Phase::kFinished);
  EXPECT_EQ(format_csv(),
            fmt::format("round,kind,rank,team,participant_id,name,status,time_s,\"score\"\r\n"
                        "1,team,1,\"Red\",,,,,2\r\n1,team,1,\"Blue\",,,,,2\r\n"
                        "1,player,1,\"Blue\",2,\"\",played,,2\r\n"
                        "1,player,2,\"Red\",1,\"'=Ada\",eliminated,{:.3f}0,2\r\n",
                        get_scoreboard().status.end_clock / 60.0));
  EXPECT_THAT(match::format_results_csv(get_world().collect_results().value(), {{{1}, "Zoë"}}),
              testing::StartsWith("\xEF\xBB\xBFround,"));
  start_round();
  EXPECT_EQ(drive_rover(3, 1), kOk);
}

TEST_F(MatchTest, CsvMarksANameThatASpreadsheetWouldChangeAsANumber) {
  create_match(kRingFields);
  start_round();
  const match::Results results = get_world().collect_results().value();
  for (const std::string name : {"007", "1e5", "1.50", ".5", "1,000", "1234567890123456"}) {
    EXPECT_THAT(match::format_results_csv(results, {{{1}, name}}),
                testing::HasSubstr(",\"'" + name + "\","));
  }
  for (const std::string name : {"0", "42", "7b", "Ee", "E5", "007 Bond"}) {
    EXPECT_THAT(match::format_results_csv(results, {{{1}, name}}),
                testing::HasSubstr(",\"" + name + "\","));
  }
}

TEST_F(MatchTest, LateJoinersWaitOutsideTheSumoRingAndStartTheNextRoundInside) {
  start_world(scene::compile_scene(R"({"kind": "sumo", "match": {"countdown_s": 0.5}})").value());
  const auto get_distance_from_center = [&](uint32_t id) {
    const view::Pose pose =
        viewer_.find_pose(get_world().get_ownership().rovers.get_value({id})).value();
    return std::hypot(physics::to_double(pose.x), physics::to_double(pose.y));
  };
  start_round();
  constexpr uint32_t kLastId = 32;
  for (uint32_t id = 3; id <= kLastId; ++id) {
    ASSERT_EQ(send_command(id, ClaimRoverCommand{}), kOk);
    EXPECT_GT(get_distance_from_center(id), 9) << id;
  }
  ASSERT_EQ(send_command(kReferee, EndRoundCommand{}), kOk);
  start_round();
  for (uint32_t id = 1; id <= kLastId; ++id) {
    EXPECT_LT(get_distance_from_center(id), 7.5) << id;
    EXPECT_EQ(get_player(id).status, PlayerStatus::kPlaying) << id;
  }
}

TEST_F(MatchTest, RemovedPlayerKeepsTheirRowAndCannotPlayAgainInTheRound) {
  create_match(R"("duration_s": 9)");
  start_round();
  send_command(kReferee, RemoveParticipantCommand{{1}, false});
  EXPECT_EQ(send_command(1, ClaimTeamRoverCommand{2}), kOk);
  EXPECT_EQ(get_player(1).team, 1);
  EXPECT_EQ(get_player(1).status, PlayerStatus::kEliminated);
  EXPECT_EQ(drive_rover(1, 1), kWrongPhase);
}

TEST_F(MatchTest, ClearedStudentKeepsTheirScoreAndPlaysOnTheirReturn) {
  start_document(R"({"kind": "collect"})");
  claim_rovers(1);
  start_round_without({});
  ASSERT_EQ(send_command(kReferee, AdjustScoreCommand{.participant_id = {1}, .amount = 2}), kOk);
  ASSERT_EQ(send_command(kApiSender.value, RemoveParticipantCommand{{1}, false}), kOk);
  EXPECT_EQ(drive_rover(1, 1), kNoRover);
  ASSERT_EQ(send_command(kReferee, ClaimRoverCommand{}), kOk);
  ASSERT_EQ(send_command(1, ClaimRoverCommand{}), kOk);
  EXPECT_EQ(drive_rover(1, 1), kOk);
  EXPECT_EQ(get_player(1).counters[0], 2);
  EXPECT_FALSE(get_player(kReferee).is_playing());
}

TEST_F(MatchTest, ClearedStudentIsEliminatedByTheirRemoval) {
  start_document(R"({"kind": "collect"})");
  claim_rovers(1);
  start_round_without({});
  ASSERT_EQ(send_command(kApiSender.value, RemoveParticipantCommand{{1}, false}), kOk);
  ASSERT_EQ(send_command(kApiSender.value, RemoveParticipantCommand{{1}, false}), kOk);
  ASSERT_TRUE(get_player(1).is_playing());
  ASSERT_EQ(send_command(kReferee, RemoveParticipantCommand{{1}, true}), kOk);
  EXPECT_EQ(get_player(1).status, PlayerStatus::kEliminated);
}

TEST_F(MatchTest, ClearedStudentDoesNotKeepARaceRunningAfterTheOthersHaveFinished) {
  for (const bool is_cleared_first : {true, false}) {
    create_match(R"("phases": {"running": {"can_join": true}}, "rules": [
        {"when": "player_counter", "value": 9, "actions": [{"type": "finish"}]}])");
    start_round();
    std::array<std::pair<uint32_t, Command>, 2> commands{
        {{kApiSender.value, RemoveParticipantCommand{{1}, false}},
         {kReferee, AdjustScoreCommand{.participant_id = {2}, .amount = 9}}}};
    if (!is_cleared_first) {
      std::ranges::reverse(commands);
    }
    for (const auto& [sender, command] : commands) {
      ASSERT_EQ(get_phase(), Phase::kRunning);
      ASSERT_EQ(send_command(sender, command), kOk);
      run_ticks(2);
    }
    EXPECT_EQ(get_player(2).status, PlayerStatus::kFinished);
    EXPECT_EQ(get_phase(), Phase::kFinished);
  }
}

TEST_F(MatchTest, ClearedStudentCannotOutlastTheOthers) {
  for (const char* fields : {R"("remaining_players": 1)", R"("rules": [{"when": "player_counter",
         "value": 9, "actions": [{"type": "eliminate"}]}])"}) {
    create_match(fmt::format(R"("phases": {{"running": {{"can_join": true}}}}, {})", fields));
    start_round();
    ASSERT_EQ(send_command(kApiSender.value, RemoveParticipantCommand{{1}, false}), kOk);
    EXPECT_EQ(get_player(1).status, PlayerStatus::kEliminated);
  }
}

TEST_F(MatchTest, CorrectionChangesTheRoundThatItNames) {
  create_match(R"("duration_s": 9)");
  EXPECT_EQ(send_command(kReferee, AdjustScoreCommand{.team = 1, .amount = 1}), kWrongPhase);
  start_round();
  send_command(kReferee, EndRoundCommand{});
  start_round();
  EXPECT_EQ(send_command(kReferee, AdjustScoreCommand{1, {1}, 0, 0, -4}), kOk);
  EXPECT_EQ(send_command(kReferee, AdjustScoreCommand{.team = 2, .amount = INT32_MAX}), kOk);
  for (const AdjustScoreCommand& command : std::initializer_list<AdjustScoreCommand>{
           {3, {1}}, {1, {9}}, {1, {}, 3}, {0, {1}, 0, 1}, {0, {1}, 1}}) {
    EXPECT_EQ(send_command(kReferee, command), kInvalid);
  }
  EXPECT_THAT(
      format_csv(),
      testing::AllOf(
          testing::HasSubstr("1,team,2,\"Red\",,,,,-4\r\n"),
          testing::HasSubstr("2,team,1,\"Blue\",,,,,1000000000\r\n2,team,2,\"Red\",,,,,0\r\n")));
}

TEST_F(MatchTest, ResultsStateHowManyRoundsTheWorldHasDropped) {
  create_match(R"("duration_s": 0.1)");
  for (size_t round = 0; round < kPastRoundCountMax + 3; ++round) {
    start_round();
  }
  EXPECT_THAT(match::format_results_json(get_world().collect_results().value(), {}),
              testing::HasSubstr(R"("omitted_round_count":2,"rounds":[{"round":3,)"));
}

TEST_F(MatchTest, ResultsAreValidUtf8WhateverAnImportedNameHolds) {
  create_match(kRingFields);
  start_round();
  match::Results results = get_world().collect_results().value();
  results.definition.teams.at(0).name = "R\xFF\xC3\xA9";
  const auto has_name = testing::HasSubstr("\"R\xEF\xBF\xBD\xC3\xA9\"");
  EXPECT_THAT(match::format_results_json(results, {}), has_name);
  EXPECT_THAT(match::format_results_csv(results, {}), has_name);
}

TEST_F(MatchTest, ForkKeepsScoresWithoutGivingThemToItsOwnParticipants) {
  create_match(kRingFields);
  start_round();
  run_ticks(130);
  Bytes checkpoint;
  get_world().save(checkpoint);
  start_world(checkpoint);
  send_command(1, ClaimRoverCommand{});
  EXPECT_EQ(get_team_score(1), 2);
  EXPECT_EQ(get_player(match::kInheritedIdOffset + 1).counters[0], 2);
  EXPECT_EQ(get_player(1).counters[0], 0);
  EXPECT_EQ(get_scoreboard().get_clock(viewer_.get_step_count()), 131);
}

TEST(Match, CommandsFailInASceneWithoutOne) {
  World world = World::create(scene::compile_scene("{}").value()).value();
  for (const Command& command : std::initializer_list<Command>{
           SetGripperCommand{}, ClaimTeamRoverCommand{}, StartRoundCommand{}, EndRoundCommand{},
           AdjustScoreCommand{.team = 1}, SetTeamCommand{}, AnnounceNamesCommand{}}) {
    const Bytes data = encode_command(command);
    world.run_tick(std::array{TickCommand{{1}, true, data}});
    EXPECT_EQ(world.get_events().results.at(0).status, kNotInScene);
  }
}

TEST(Match, CheckpointAndSnapshotOfEveryTickContinueIdentically) {
  RecordedArena arena(kMatchSceneDocument, 1);
  std::set<uint32_t> reported_rules;
  std::vector<TickCommand> commands;
  while (arena.get_tick().value < 3000) {
    FrameProducer successor = FrameProducer::load(arena.get_producer().save()).value();
    view::View viewer = view::View::load_snapshot(successor.get_view().save_snapshot()).value();
    const RecordedArena::Record& record = arena.run_tick();
    convert_commands(record.logged_tick.commands(), commands);
    Bytes frame;
    successor.run_tick(commands, frame);
    ASSERT_EQ(frame, record.frame) << arena.get_tick().value;
    ASSERT_TRUE(viewer.apply_frame(frame));
    const MatchState& state = arena.get_producer().get_world().find_match()->state;
    ASSERT_TRUE(decode_match(viewer).value().scoreboard == state.scoreboard);
    for (const match::Event& event : state.tick_events) {
      if (event.kind == match::EventKind::kRule) {
        reported_rules.insert(event.index);
      }
    }
  }
  EXPECT_THAT(reported_rules, testing::ElementsAre(0, 2, 7));
}

TEST(Zone, ContainsItsEdgesAndNothingBeyond) {
  const match::Zone line{.radius = to_fixed(0.5),
                         .points = {to_fixed(-500, -500), {}, to_fixed(500, 0)}};
  EXPECT_TRUE(contains_point(line, to_fixed(250, 0.5)));
  EXPECT_FALSE(contains_point(line, to_fixed(250, 0.50001)));
  EXPECT_TRUE(contains_point(line, to_fixed(-250, -250.7)));
  EXPECT_FALSE(contains_point(line, to_fixed(-250, -250.71)));
  EXPECT_FALSE(contains_point(line, to_fixed(500.4, 0.4)));
  for (const uint32_t initial_hint : {0U, 1U, 2U, UINT32_MAX}) {
    uint32_t hint = initial_hint;
    EXPECT_FALSE(contains_point(line, to_fixed(250, 1), hint));
    EXPECT_TRUE(contains_point(line, to_fixed(-250, -250), hint) && hint == 0);
    EXPECT_TRUE(contains_point(line, to_fixed(250, 0), hint) && hint == 1);
  }
  const match::Zone triangle{.points = {{}, to_fixed(2, 0), to_fixed(0, 2)}};
  EXPECT_TRUE(contains_point(triangle, to_fixed(1, 1)));
  EXPECT_FALSE(contains_point(triangle, to_fixed(1, 1.00001)));
}

}  // namespace
}  // namespace tickarena::world

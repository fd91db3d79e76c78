#include <gmock/gmock.h>

#include "match_fixture.hpp"
#include "simulation/formats/engine_upgrade.hpp"

namespace tickarena::world {
namespace {

using enum CommandStatus;
using match::Phase;
using match::PlayerStatus;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kRace = R"({"linear_damping": 2, "bodies": [],
  "rover_starts": [{"position": [0, 0]}, {"position": [0, 2]}],
  "match": {"zones": [{"name": "finish", "size": [1, 20], "position": [2, 0]}], "rules": [
    {"when": "enter", "body": "rover", "zone": "finish", "actions": [{"type": "finish"}]}]}})";

constexpr int kReturnStepCount = 5 * kTicksPerSecond;

using AttendanceTest = MatchTest;

TEST_F(AttendanceTest, AbsentStudentWaitsOutsideTheRingAndPlaysALaterRound) {
  start_document(R"({"kind": "sumo"})");
  claim_rovers(4);
  start_round_without({{{2}, {3}}});
  run_ticks(kReturnStepCount);
  for (const uint32_t id : {2, 3}) {
    EXPECT_EQ(drive_rover(id, 1), kWrongPhase);
    EXPECT_GT(get_rover_distance(id, 0, 0), 9);
  }
  drive_rover(1, -3);
  run_ticks(120);
  EXPECT_EQ(get_phase(), Phase::kFinished);
  EXPECT_THAT(format_csv(), HasSubstr("\n1,player,1,,4,"));
  EXPECT_THAT(format_csv(), Not(HasSubstr(",,2,\"\"")));
  start_round_without({});
  for (uint32_t id = 1; id <= 4; ++id) {
    EXPECT_TRUE(get_player(id).is_playing());
    EXPECT_NEAR(get_rover_distance(id, 0, 0), 5.5, 0.01);
  }
}

TEST_F(AttendanceTest, AbsentStudentLeavesTheirStartToAPresentOneAndDoesNotProlongTheRound) {
  start_document(kRace);
  claim_rovers(3);
  start_round_without({{{1}, {1}}});
  EXPECT_EQ(get_rover_distance(3, 0, 0), 0);
  drive_rover(2, 3);
  drive_rover(3, 3);
  run_ticks(120);
  EXPECT_EQ(get_phase(), Phase::kFinished);
}

TEST_F(AttendanceTest, ReturningStudentPlaysAtOnceIfThePhaseAdmitsPlayers) {
  for (const Command& command :
       {Command(ClaimRoverCommand{}), Command(DriveCommand{kOwnRover, 0, 0, 1})}) {
    start_document(kRace);
    claim_rovers(2);
    start_round_without({{{1}, {1}}});
    ASSERT_EQ(get_player(1).status, PlayerStatus::kWaiting);
    EXPECT_EQ(send_command(1, command), kOk);
    EXPECT_TRUE(get_player(1).is_playing());
    EXPECT_EQ(get_rover_distance(1, 0, 0), 0);
  }
}

TEST_F(AttendanceTest, TeacherIsNeitherRankedNorAwaitedWhileAStudentPlays) {
  for (const int teacher_order : {0, 1, 2}) {
    start_document(kRace);
    for (int order = 0; order < 3; ++order) {
      if (order == teacher_order) {
        ASSERT_EQ(send_command(kReferee, ClaimRoverCommand{}), kOk);
      }
      if (order == 0) {
        claim_rovers(1);
      } else if (order == 1) {
        start_round_without({});
      }
    }
    EXPECT_EQ(drive_rover(kReferee, 0), kOk);
    drive_rover(1, 3);
    run_ticks(120);
    EXPECT_EQ(get_phase(), Phase::kFinished) << teacher_order;
    EXPECT_THAT(format_csv(), Not(HasSubstr(",100,"))) << teacher_order;
  }
}

TEST_F(AttendanceTest, TeacherPlaysAloneAndThenLeavesTheTeamToStudents) {
  create_match(R"("duration_s": 9)");
  send_command(kReferee, ClaimRoverCommand{});
  for (int pass = 0; pass < 2; ++pass) {
    start_round_without({{{1}, {2}}});
    EXPECT_TRUE(get_player(kReferee).is_playing());
    EXPECT_EQ(get_player(kReferee).team, 1);
    EXPECT_EQ(get_rover_x(kReferee), -2);
    send_command(kReferee, EndRoundCommand{});
    producer_.emplace(FrameProducer::load(producer_->save()).value());
    start_round();
    EXPECT_EQ(get_player(kReferee).team, 0);
    EXPECT_EQ(get_rover_x(1), -2);
    EXPECT_EQ(get_rover_x(2), 2);
    send_command(kReferee, EndRoundCommand{});
  }
}

TEST_F(AttendanceTest, BeginsAtTheUpgradeToVersion5) {
  Scene scene = decode_scene(scene::compile_scene(kRace).value()).value();
  scene.engine_version = 4;
  start_world(encode_scene(scene));
  claim_rovers(2);
  run_tick(std::array{TickCommand{{3}, true, encode_command(ClaimRoverCommand{})}});
  send_command(kReferee, ClaimRoverCommand{});
  EXPECT_EQ(send_command(kReferee, StartRoundCommand{{{{1}, {1}}}}), kInvalid);
  run_tick(std::array{TickCommand{{}, false, encode_engine_upgrade(5)}});
  ASSERT_EQ(send_command(kReferee, StartRoundCommand{{{{1}, {1}}}, {{3}, {kReferee}}}), kOk);
  EXPECT_FALSE(get_player(1).is_playing());
  EXPECT_TRUE(get_player(2).is_playing());
  EXPECT_FALSE(get_player(3).is_playing());
  EXPECT_FALSE(get_player(kReferee).is_playing());
}

TEST_F(AttendanceTest, StudentWhoDrivesInTheCountdownPlays) {
  start_document(R"({"kind": "sumo"})");
  claim_rovers(3);
  ASSERT_EQ(send_command(kReferee, StartRoundCommand{{{{1}, {1}}}}), kOk);
  EXPECT_EQ(drive_rover(1, 1), kWrongPhase);
  EXPECT_TRUE(get_player(1).is_playing());
  EXPECT_NEAR(get_rover_distance(1, 0, 0), 5.5, 0.01);
}

TEST_F(AttendanceTest, StudentWhoCannotJoinLeavesTheRoundToTheTeacher) {
  start_document(R"({"kind": "sumo"})");
  send_command(kReferee, ClaimRoverCommand{});
  start_round_without({});
  claim_rovers(1);
  EXPECT_TRUE(get_player(kReferee).is_playing());
  EXPECT_EQ(get_phase(), Phase::kRunning);
  send_command(kReferee, EndRoundCommand{});
  start_round_without({});
  EXPECT_TRUE(get_player(1).is_playing());
  EXPECT_FALSE(get_player(kReferee).is_playing());
}

TEST_F(AttendanceTest, RoundWithOnlyAbsentPlayersRunsUntilOneHasReturnedAndFinished) {
  start_document(kRace);
  claim_rovers(2);
  start_round_without({{{1}, {2}}});
  run_ticks(2 * kReturnStepCount);
  ASSERT_EQ(drive_rover(1, 3), kOk);
  run_ticks(120);
  EXPECT_EQ(get_player(1).status, PlayerStatus::kFinished);
  EXPECT_EQ(get_phase(), Phase::kFinished);
}

TEST_F(AttendanceTest, RoundWithOnlyAbsentPlayersEndsOnceNoneCanReturn) {
  start_document(R"({"kind": "sumo"})");
  claim_rovers(2);
  start_round_without({{{1}, {2}}});
  run_ticks(kReturnStepCount - 1);
  EXPECT_EQ(get_phase(), Phase::kRunning);
  run_tick();
  EXPECT_EQ(get_phase(), Phase::kFinished);
}

TEST_F(AttendanceTest, FirstSecondsOfARoundAdmitAnAbsentStudentButNoNewcomer) {
  start_document(R"({"kind": "sumo"})");
  claim_rovers(3);
  start_round_without({{{1}, {1}}});
  run_ticks(kReturnStepCount - 10);
  for (const uint32_t id : {1, 4, 4}) {
    ASSERT_EQ(send_command(id, ClaimRoverCommand{}), kOk);
  }
  EXPECT_TRUE(get_player(1).is_playing());
  EXPECT_NEAR(get_rover_distance(1, 0, 0), 5.5, 0.01);
  EXPECT_EQ(get_player(4).status, PlayerStatus::kWaiting);
}

TEST_F(AttendanceTest, HashDependsOnRolesOnlyWithSeveralPlayers) {
  const auto compute_hash = [&](bool is_teacher, uint32_t student_count) {
    start_document(R"({"kind": "football"})");
    run_tick(std::array{TickCommand{{kReferee}, is_teacher, encode_command(ClaimRoverCommand{})}});
    claim_rovers(student_count);
    StartRoundCommand command;
    command.teacher_ids.assign(is_teacher ? 1 : 0, {kReferee});
    EXPECT_EQ(send_command(kReferee, command), kOk);
    return get_world().get_hash();
  };
  EXPECT_EQ(compute_hash(true, 0), compute_hash(false, 0));
  EXPECT_NE(compute_hash(true, 1), compute_hash(false, 1));
}

TEST(RoundAbsences, ClientCannotSendThem) {
  for (const Command& command : {Command(StartRoundCommand{{{{1}, {kParticipantIdMax}}}}),
                                 Command(StartRoundCommand{.teacher_ids = {{1}, {9}}})}) {
    EXPECT_EQ(decode_command(encode_command(command)), command);
    EXPECT_FALSE(validate_command(command));
  }
  EXPECT_FALSE(decode_command(encode_command(StartRoundCommand{}) + '\0'));
}

}  // namespace
}  // namespace tickarena::world

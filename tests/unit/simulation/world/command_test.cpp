#include "simulation/formats/command.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/limits.hpp"

namespace tickarena::world {
namespace {

using physics::to_fixed;
using physics::to_force;
using testing::HasSubstr;

std::vector<Command> make_one_of_each() {
  return {ClaimRoverCommand{},
          SetGripperCommand{false},
          ClaimTeamRoverCommand{2},
          ForceCommand{BodyId{7}, {to_force(1), to_force(-2)}, to_force(0.5), 6},
          DriveCommand{kOwnRover, to_fixed(1), to_fixed(-1), 120},
          SpawnCommand{{.shape = physics::make_circle(to_fixed(0.3)), .position = to_fixed(1, 2)}},
          JointCommand{{.type = physics::JointType::kSpring, .body_b = BodyId{4}}},
          RemoveBodyCommand{BodyId{9}},
          RemoveJointCommand{JointId{3}},
          FittedJointCommand{{.body_b = {4}}, {.has_anchor_b = true}},
          ReturnRoverCommand{{7}},
          DragCommand{{3}, {-1, 2}, 9},
          SetMotorCommand{.joint_id = {2}, .speed = 5, .target = -3},
          SetPausedCommand{true},
          SingleStepCommand{},
          ResetCommand{},
          SetSpawnLockedCommand{false},
          RemoveParticipantCommand{ParticipantId{5}, true},
          ChangePermissionsCommand{.can_move_others = false, .joint_quota = 4},
          SetPermissionsCommand{{.can_move_others = true, .body_quota = 3}},
          StartRoundCommand{},
          EndRoundCommand{},
          AdjustScoreCommand{3, {4}, 0, 1, -5},
          SetTeamCommand{{6}, 2},
          AnnounceNamesCommand{}};
}

TEST(Command, EveryTypeSurvivesEncoding) {
  ASSERT_EQ(make_one_of_each().size(), std::variant_size_v<Command>);
  for (const Command& command : make_one_of_each()) {
    const Bytes bytes = encode_command(command);
    EXPECT_LE(bytes.size(), limits::kCommandBytesMax);
    EXPECT_TRUE(decode_command(bytes) == command) << command.index();
  }
}

TEST(Command, ForceHasTheDocumentedBytes) {
  const Bytes bytes = encode_command(ForceCommand{kOwnRover, {to_force(100), to_force(-2)}, 0, 6});
  const std::vector<uint8_t> values(bytes.begin(), bytes.end());
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(values, " ")),
            "02 00 00 00 00 00 00 64 00 00 00 fe ff 00 00 00 00 06");
}

TEST(Command, TruncatedAndExtendedBytesAreMalformed) {
  for (const Command& command : make_one_of_each()) {
    const Bytes bytes = encode_command(command);
    for (size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_EQ(decode_command(bytes.substr(0, size)).error().code, ErrorCode::kMalformed);
    }
    EXPECT_EQ(decode_command(bytes + '\0').error().code, ErrorCode::kMalformed);
  }
  EXPECT_THAT(decode_command("\x63").error().message, HasSubstr("type=99"));
  EXPECT_EQ(decode_command("\x10\x02").error().code, ErrorCode::kMalformed);
}

TEST(Command, OutOfRangeValuesAreNamed) {
  const auto get_message = [](const Command& command) {
    return decode_command(encode_command(command)).error().message;
  };
  EXPECT_THAT(get_message(ForceCommand{.duration_ticks = 0}), HasSubstr("duration_ticks=0"));
  EXPECT_THAT(get_message(DriveCommand{.duration_ticks = 121}), HasSubstr("duration_ticks=121"));
  EXPECT_THAT(get_message(ForceCommand{.force = {INT32_MIN, 0}}), HasSubstr("force_n=-32768"));
  EXPECT_THAT(get_message(DriveCommand{.left_speed = to_fixed(50)}),
              HasSubstr("left_speed_m_s=50"));
  EXPECT_THAT(get_message(SpawnCommand{}), HasSubstr("radius_m=0"));
  EXPECT_THAT(get_message(RemoveParticipantCommand{}), HasSubstr("participant_id=0"));
}

TEST(Command, ControlsAndUnusualSpawnsRequireTeacher) {
  const std::vector<Command> commands = make_one_of_each();
  for (size_t index = 0; index < commands.size(); ++index) {
    EXPECT_EQ(requires_teacher(commands[index]), index >= 13) << index;
  }
  const physics::Shape small = physics::make_circle(kStudentHalfExtentMax);
  EXPECT_FALSE(requires_teacher(SpawnCommand{{.shape = small}}));
  EXPECT_TRUE(requires_teacher(SpawnCommand{{.type = physics::BodyType::kStatic, .shape = small}}));
  EXPECT_TRUE(
      requires_teacher(SpawnCommand{{.shape = physics::make_box(1, kStudentHalfExtentMax + 1)}}));
}

TEST(Command, StatusesHaveStableNames) {
  EXPECT_EQ(get_status_name(CommandStatus::kArenaFull), "arena_full");
  EXPECT_EQ(get_status_name(CommandStatus::kTooFrequent), "too_frequent");
  EXPECT_EQ(get_status_name(static_cast<CommandStatus>(200)), "unknown");
}

}  // namespace
}  // namespace tickarena::world

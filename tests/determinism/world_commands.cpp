#include "determinism/world_commands.hpp"

namespace tickarena {
namespace {

using physics::to_fixed;
using namespace world;

constexpr uint32_t kParticipantCount = 6;

int32_t draw_signed(Random& random, int32_t magnitude) {
  return static_cast<int32_t>(random.draw_between(-magnitude, magnitude));
}

BodyId draw_body_id(const World& world, Random& random) {
  const EngineView engine = world.get_engine();
  if (random.draw_below(3) == 0 || engine.get_body_index_limit() == 0) {
    return kOwnRover;
  }
  return engine.get_body_id(random.draw_below(engine.get_body_index_limit()));
}

JointId draw_joint_id(const World& world, Random& random) {
  const std::vector<JointId> ids = world.get_engine().get_joint_ids();
  return ids.empty() ? JointId{1} : ids[random.draw_below(ids.size())];
}

SpawnCommand draw_spawn(const World& world, Random& random) {
  const auto size = static_cast<physics::Fixed>(random.draw_between(to_fixed(0.1), to_fixed(0.6)));
  const physics::Shape triangle{.type = physics::ShapeType::kPolygon,
                                .vertex_count = 3,
                                .vertices = {{{0, 0}, {3 * size, 0}, {0, 2 * size}}}};
  const std::array shapes = {physics::make_circle(size), physics::make_box(size, size), triangle};
  const Rectangle& bounds = world.get_bounds();
  return {
      {.type =
           random.draw_below(10) == 0 ? physics::BodyType::kStatic : physics::BodyType::kDynamic,
       .shape = shapes[random.draw_below(shapes.size())],
       .position = {static_cast<int32_t>(random.draw_between(bounds.minimum.x, bounds.maximum.x)),
                    static_cast<int32_t>(random.draw_between(bounds.minimum.y, bounds.maximum.y))},
       .angle = static_cast<physics::Angle>(random.draw())}};
}

Command draw_teacher_command(Random& random) {
  const auto draw_flag = [&](uint64_t odds) { return random.draw_below(odds) == 0; };
  switch (random.draw_below(8)) {
    case 0:
      return ResetCommand{};
    case 1:
      return SingleStepCommand{};
    case 2:
      return SetSpawnLockedCommand{draw_flag(4)};
    case 3:
      return RemoveParticipantCommand{
          {1 + static_cast<uint32_t>(random.draw_below(kParticipantCount))}, draw_flag(4)};
    case 4:
      return SetPermissionsCommand{{!draw_flag(4), draw_flag(2), draw_flag(2), 8, 8}};
    case 5:
      return ChangePermissionsCommand{.is_drive_only = draw_flag(8)};
    default:
      return SetPausedCommand{draw_flag(4)};
  }
}

Command draw_fields(const World& world, Random& random) {
  const uint64_t choice = random.draw_below(100);
  const auto duration_ticks = static_cast<uint8_t>(random.draw_between(1, 30));
  if (choice < 10) {
    return ClaimRoverCommand{};
  }
  if (choice < 12) {
    return ReturnRoverCommand{draw_body_id(world, random)};
  }
  if (choice < 17) {
    return SetMotorCommand{
        draw_joint_id(world, random), to_fixed(2),
        random.draw_below(2) == 0 ? std::optional(draw_signed(random, to_fixed(4))) : std::nullopt,
        physics::to_force(100)};
  }
  if (choice < 25 && world.get_engine().get_version() > kNewestFrozenVersion) {
    const int32_t coordinate_max = choice == 24 ? physics::kCoordinateMax : to_fixed(4);
    return DragCommand{draw_body_id(world, random),
                       {draw_signed(random, coordinate_max), draw_signed(random, coordinate_max)},
                       duration_ticks};
  }
  if (choice < 45) {
    const int32_t force = physics::to_force(200);
    return ForceCommand{draw_body_id(world, random),
                        {draw_signed(random, force), draw_signed(random, force)},
                        draw_signed(random, force / 20),
                        duration_ticks};
  }
  if (choice < 65) {
    return DriveCommand{kOwnRover, draw_signed(random, to_fixed(5)),
                        draw_signed(random, to_fixed(5)), duration_ticks};
  }
  if (choice < 75) {
    return draw_spawn(world, random);
  }
  if (choice < 83) {
    return JointCommand{{.type = static_cast<physics::JointType>(random.draw_below(5)),
                         .body_a = draw_body_id(world, random),
                         .body_b = draw_body_id(world, random)}};
  }
  if (choice < 90) {
    return RemoveBodyCommand{draw_body_id(world, random)};
  }
  if (choice < 94) {
    return RemoveJointCommand{draw_joint_id(world, random)};
  }
  return draw_teacher_command(random);
}

OwnedCommand draw_match_command(Random& random) {
  const auto draw_byte = [&](uint64_t limit) {
    return static_cast<uint8_t>(random.draw_below(limit));
  };
  const ParticipantId student_id{2U + draw_byte(4)};
  const auto commands = std::to_array<Command>(
      {SetGripperCommand{draw_byte(4) != 0}, ClaimTeamRoverCommand{draw_byte(4)},
       StartRoundCommand{},
       draw_byte(16) == 0 ? Command(EndRoundCommand{}) : AnnounceNamesCommand{},
       AdjustScoreCommand{
           draw_byte(3), {draw_byte(4)}, draw_byte(2), draw_byte(3), draw_byte(5) - 2},
       SetTeamCommand{student_id, draw_byte(4)}});
  const Command& command = commands[draw_byte(commands.size())];
  const bool is_teacher = requires_teacher(command);
  return {is_teacher ? ParticipantId{1} : student_id, is_teacher, encode_command(command)};
}

}  // namespace

OwnedCommand draw_owned_command(const World& world, Random& random) {
  if (world.find_match() && random.draw_below(4) == 0) {
    return draw_match_command(random);
  }
  const ParticipantId sender{1 + static_cast<uint32_t>(random.draw_below(kParticipantCount))};
  Bytes data = encode_command(draw_fields(world, random));
  if (random.draw_below(20) == 0) {
    const size_t index = random.draw_below(data.size());
    data[index] = static_cast<char>(random.draw());
  }
  return {sender, sender.value == 1, std::move(data)};
}

}  // namespace tickarena

#include "determinism/world_runs.hpp"

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "determinism/world_commands.hpp"
#include "simulation/formats/engine_upgrade.hpp"

// Draws appear only in statements of their own or in braced lists, whose order is defined.
namespace tickarena::world {
namespace {

using physics::Fixed;
using physics::kFixedOne;
using physics::to_fixed;

constexpr ParticipantId kTeacherId{1};

OwnedCommand make_command(ParticipantId sender, const Command& command) {
  return {sender, sender == kTeacherId, encode_command(command)};
}

match::Definition make_run_match() {
  using enum match::ActionType;
  using enum match::Trigger;
  constexpr match::BodySelector kRover = match::kRoverSelector;
  constexpr match::BodySelector kCrate = 1;
  return {.countdown_steps = 2,
          .duration_steps = 90,
          .counter_names = {"score", "steps"},
          .teams = {{"Red", 0, 0, 1, to_fixed(-3, -3), {}}, {"Blue", 0, 1, 2, {}, to_fixed(3, 3)}},
          .zones = {{.radius = to_fixed(2.05), .points = {{}}},
                    {.radius = to_fixed(1), .points = {to_fixed(-4, -3), to_fixed(4, 1)}},
                    {.points = {to_fixed(-2, -2), to_fixed(2, -2), to_fixed(2, 3)}}},
          .tag_names = {"crate"},
          .tagged_bodies = {{5, kCrate}, {6, kCrate}, {7, kCrate}, {9, kCrate}},
          .rules = {{kLeave, kRover, 0, 0, {}, 0, "Out", {{kAdd, 0, 0, -1}, {kReturnBody}}},
                    {kEnter, kRover, 2, 0, {}, 2, "In", {{kSet, 0, 1, 4}, {kEliminate}}},
                    {kStay, kRover, 0, 3, {}, 0, "", {{kAdd, 1, 0, 1}}},
                    {kStay, kCrate, 1, 20, {}, 0, "Lost", {{kRemoveBody}}},
                    {kStay, kCrate, 2, 7, {}, 0, "", {{kAdd, 0, 0, 2}, {kReturnBody}}},
                    {kPlayerCounter, 0, 0, 0, {{1, 9}}, 0, "Finish", {{kFinish}}},
                    {kTeamCounter, 0, 0, 0, {{1, 25}}, 0, "", {{kEndRound}}},
                    {kClock, 0, 0, 10, {}, 0, "Restart", {{kReturnRovers}}}},
          .gripper_selector = kCrate,
          .gripper_reach = to_fixed(2)};
}

Scene make_run_scene(const WorldRun& run) {
  const Fixed half_extent = to_fixed(run.kind == WorldRun::Kind::kLimits ? 100 : 4);
  Scene scene{
      .engine_version = run.versions[0],
      .settings = {.linear_damping = to_fixed(2), .angular_damping = to_fixed(2)},
      .bounds = {{-half_extent, -half_extent}, {half_extent, half_extent}},
      .permissions = {.body_quota = 3, .joint_quota = 3},
      .starts_asleep = true,
      .rovers = {.start_poses = {{to_fixed(-2, 0)}, {to_fixed(2, 3.65)}, {to_fixed(2, 0), 1 << 29}},
                 .area = {to_fixed(-0.2, -0.2), to_fixed(0.2, 0.2)}},
      .body_names = {{4, "crate"}}};
  if (run.kind == WorldRun::Kind::kSideView) {
    scene.settings = {.gravity = to_fixed(0, -10)};
    scene.body_names = {};
  } else if (run.kind == WorldRun::Kind::kLimits) {
    scene.rovers.area = {scene.bounds.minimum, {-kFixedOne, half_extent}};
  }
  for (const Fixed offset : {-half_extent - kFixedOne, half_extent + kFixedOne}) {
    constexpr physics::BodyType kStatic = physics::BodyType::kStatic;
    scene.bodies.push_back({kStatic, physics::make_box(kFixedOne, half_extent), {offset, 0}});
    scene.bodies.push_back({kStatic, physics::make_box(half_extent, kFixedOne), {0, offset}});
  }
  for (Fixed x = to_fixed(-3); x <= to_fixed(3); x += kFixedOne) {
    scene.bodies.push_back(
        {.shape = physics::make_box(kFixedOne / 4, kFixedOne / 4), .position = {x, to_fixed(-2)}});
  }
  scene.joints.push_back({.body_a = {5}, .body_b = {6}});
  if (run.kind == WorldRun::Kind::kMatch) {
    scene.match = make_run_match();
  }
  return scene;
}

/// Draws the commands and fields that draw_owned_command() omits.
Command draw_rare_command(const World& world, Random& random) {
  const auto draw_flag = [&] { return random.draw_below(2) == 0; };
  const auto draw_id = [&] {
    return world.get_engine().get_body_id(
        random.draw_below(world.get_engine().get_body_index_limit()));
  };
  const ParticipantId student_id{2 + static_cast<uint32_t>(random.draw_below(3))};
  switch (random.draw_below(6)) {
    case 0:
      return ChangePermissionsCommand{draw_flag(), draw_flag(), draw_flag(), 4, 2, false};
    case 1:
      return SpawnCommand{{.shape = physics::make_circle(to_fixed(0.7)),
                           .angular_velocity = draw_flag() ? physics::kAngularSpeedMax : 0}};
    case 2:
      return DriveCommand{world.get_ownership().rovers.get_value(student_id), kFixedOne, 0, 20};
    case 3:
      return ReturnRoverCommand{world.get_ownership().rovers.get_value(student_id)};
    default:
      return FittedJointCommand{
          {.type = draw_flag() ? physics::JointType::kRevolute : physics::JointType::kPrismatic,
           .body_a = draw_id(),
           .body_b = draw_id(),
           .has_limits = draw_flag(),
           .lower_limit = -kFixedOne,
           .upper_limit = kFixedOne},
          {draw_flag(), draw_flag()}};
  }
}

std::vector<OwnedCommand> draw_tick_commands(const World& world, Random& random) {
  std::vector<OwnedCommand> commands;
  for (uint64_t count = random.draw_below(12); count > 0; --count) {
    commands.push_back(draw_owned_command(world, random));
  }
  if (random.draw_below(3) == 0) {
    commands.push_back(make_command(kTeacherId, draw_rare_command(world, random)));
  }
  if (world.find_match() && world.get_engine().get_version() >= 5 && random.draw_below(8) == 0) {
    const ParticipantId absent_id{2 + static_cast<uint32_t>(random.draw_below(4))};
    const StartRoundCommand start{{{absent_id, absent_id}}, {kTeacherId}};
    commands.insert(commands.begin(), make_command(kTeacherId, start));
  }
  return commands;
}

/// Returns 10,000 commands of a type that `tick` selects.
std::vector<OwnedCommand> make_excess_commands(uint32_t tick) {
  std::vector<OwnedCommand> commands = {make_command(kTeacherId, SetPausedCommand{})};
  for (uint32_t index = 0; index < 10'000; ++index) {
    const physics::Vector2 position{static_cast<Fixed>(index % 100) * kFixedOne,
                                    static_cast<Fixed>(index / 100) * kFixedOne};
    const physics::Shape ball = physics::make_circle(kFixedOne / 4);
    if (tick == 0) {
      commands.push_back(
          make_command(kTeacherId, SpawnCommand{{.shape = ball, .position = position}}));
    } else if (tick == 1) {
      commands.push_back(make_command(
          kTeacherId, SpawnCommand{{physics::BodyType::kStatic, ball, {position.x, -position.y}}}));
    } else if (tick == 2) {
      commands.push_back(make_command({index}, ClaimRoverCommand{}));
    } else if (tick == 3) {
      commands.push_back(make_command({index / 20}, ForceCommand{{5 + index % 20}, {1, 0}}));
      commands.back().is_teacher = true;
    } else if (tick == 4) {
      commands.push_back(
          make_command(kTeacherId, RemoveParticipantCommand{{kParticipantIdMax + 5000 - index}}));
    } else {
      commands.push_back(
          {index % 2 == 0 ? kApiSender : kTeacherId, true,
           encode_command(RemoveParticipantCommand{{kParticipantIdMax + 5000 - index}, false})});
      if (index == 10) {
        break;
      }
    }
  }
  return commands;
}

Bytes save_world(const World& world) {
  Bytes checkpoint;
  world.save(checkpoint);
  return checkpoint;
}

World unwrap_world(Result<World> world) {
  if (!world) {
    fail_assertion(__FILE__, __LINE__, world.error().message);
  }
  return std::move(*world);
}

}  // namespace

uint64_t compute_world_run_hash(const WorldRun& run) {
  const bool is_random = run.kind != WorldRun::Kind::kLimits;
  const uint32_t tick_count = is_random ? 400 : 6;
  Random random(1000 * run.seed + uint64_t{100} * static_cast<uint32_t>(run.kind) +
                uint64_t{10} * run.versions[0] + run.versions[1]);
  World world = unwrap_world(World::create(encode_scene(make_run_scene(run))));
  uint64_t hash = 0;
  for (uint32_t tick = 0; tick < tick_count; ++tick) {
    std::vector<OwnedCommand> owned_commands =
        is_random ? draw_tick_commands(world, random) : make_excess_commands(tick);
    if (tick == tick_count / 2) {
      owned_commands.push_back({.data = encode_engine_upgrade(run.versions[1])});
    }
    std::vector<TickCommand> commands;
    commands.reserve(owned_commands.size());
    for (const OwnedCommand& command : owned_commands) {
      commands.push_back({command.sender, command.is_teacher, command.data});
    }
    world.run_tick(commands);
    hash = mix_bits(hash + world.get_hash());
    for (const CommandResult& result : world.get_events().results) {
      hash = mix_bits(hash + result.index + (static_cast<uint64_t>(result.status) << 24) +
                      (uint64_t{result.value} << 32));
    }
    if (tick % 100 == 99) {
      const Bytes checkpoint = save_world(world);
      world = unwrap_world(tick == 299 ? World::create(checkpoint) : World::load(checkpoint));
    }
  }
  TICKARENA_ASSERT_EQ(world.get_engine().get_version(), run.versions[1]);
  TICKARENA_ASSERT(run.seed != 0 || !world.find_match() ||
                   world.collect_results()->rounds.size() > 1);
  return hash_bytes(save_world(world), hash);
}

}  // namespace tickarena::world

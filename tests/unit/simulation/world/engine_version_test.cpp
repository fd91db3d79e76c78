#include <gmock/gmock.h>

#include <cmath>

#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/measurement.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::world {
namespace {

World create_version_one_world() {
  Scene scene =
      decode_scene(scene::compile_scene(R"({"kind": "pile", "bodies": 30})").value()).value();
  scene.engine_version = 1;
  return World::create(encode_scene(scene)).value();
}

void upgrade_world(World& world) {
  const Bytes upgrade = encode_engine_upgrade(physics::kNewestEngineVersion);
  world.run_tick(std::array{TickCommand{{}, false, upgrade}});
  EXPECT_EQ(world.get_engine().get_version(), physics::kNewestEngineVersion);
}

void run_ticks(World& world, int tick_count) {
  for (int tick = 0; tick < tick_count; ++tick) {
    world.run_tick({});
  }
}

TEST(EngineUpgrade, PrecedesOtherCommandsOfItsTick) {
  World world = create_version_one_world();
  const Bytes joint = encode_command(FittedJointCommand{{.body_a = {5}, .body_b = {6}}, {}});
  const Bytes upgrade = encode_engine_upgrade(2);
  const std::array commands{TickCommand{{1}, true, joint}, TickCommand{{}, false, upgrade}};
  world.run_tick(std::span(commands).first(1));
  EXPECT_EQ(world.get_events().results.at(0).status, CommandStatus::kInvalid);
  world.run_tick(commands);
  EXPECT_EQ(world.get_engine().get_version(), 2);
  EXPECT_EQ(world.get_events().command_count, 2);
  ASSERT_EQ(world.get_events().results.size(), 1);
  EXPECT_EQ(world.get_events().results[0].status, CommandStatus::kOk);
}

TEST(EngineUpgrade, ParticipantCannotSendIt) {
  World world = create_version_one_world();
  const Bytes upgrade = encode_engine_upgrade(2);
  EXPECT_FALSE(decode_command(upgrade));
  world.run_tick(std::array{TickCommand{{1}, true, upgrade}});
  EXPECT_EQ(world.get_engine().get_version(), 1);
}

TEST(EngineUpgrade, CheckpointOfEveryTickContinuesToSameHash) {
  World world = create_version_one_world();
  for (uint32_t tick = 1; tick < 60 * physics::kNewestEngineVersion; ++tick) {
    const physics::EngineVersion version = 1 + (tick - 1) / 60;
    const Bytes upgrade = encode_engine_upgrade(version + 1);
    const TickCommand command{{}, false, upgrade};
    Bytes checkpoint;
    world.save(checkpoint);
    ASSERT_EQ(read_engine_version(checkpoint), version);
    World loaded = World::load(checkpoint).value();
    const std::span commands(&command, tick % 60 == 0 ? 1 : 0);
    world.run_tick(commands);
    loaded.run_tick(commands);
    ASSERT_EQ(loaded.find_difference(world), std::nullopt) << tick;
  }
}

TEST(EngineUpgrade, CheckpointOfASingleStepIsNotMeasuredAsPaused) {
  World world = create_version_one_world();
  const Bytes pause = encode_command(SetPausedCommand{true});
  const Bytes step = encode_command(SingleStepCommand{});
  world.run_tick(std::array{TickCommand{{1}, true, pause}});
  for (const physics::EngineVersion version : {1, 2, 3, 4}) {
    world.run_tick(std::array{TickCommand{{1}, true, step}});
    ASSERT_EQ(measure_body(world, 0).back(), 0);
    Bytes checkpoint;
    world.save(checkpoint);
    ASSERT_EQ(read_engine_version(checkpoint), version);
    const double is_paused = measure_body(World::load(checkpoint).value(), 0).back();
    EXPECT_THAT(is_paused, testing::NanSensitiveDoubleEq(version < 3 ? std::nan("") : 0));
    const Bytes upgrade = encode_engine_upgrade(version + 1);
    world.run_tick(std::array{TickCommand{{}, false, upgrade}});
  }
}

TEST(EngineUpgrade, KeepsOwnersStartsAndHeldCommands) {
  Scene scene =
      decode_scene(
          scene::compile_scene(R"({"rover_starts": [{"position": [0, 0]}, {"position": [0, 5]}]})")
              .value())
          .value();
  scene.engine_version = kNewestFrozenVersion;
  World world = World::create(encode_scene(scene)).value();
  const Bytes claim = encode_command(ClaimRoverCommand{});
  const Bytes drive =
      encode_command(DriveCommand{kOwnRover, physics::kFixedOne, physics::kFixedOne, 60});
  world.run_tick(
      std::to_array<TickCommand>({{{3}, false, claim}, {{2}, false, claim}, {{2}, false, drive}}));
  const auto get_rover = [&] {
    return world.get_engine().get_body_state(
        world.get_engine().find_body(world.get_ownership().rovers.get_value({2})).value());
  };
  upgrade_world(world);
  run_ticks(world, 30);
  EXPECT_NEAR(physics::to_double(get_rover().velocity.x), 1, 0.001);
  const Bytes reset = encode_command(ResetCommand{});
  world.run_tick(std::array{TickCommand{{1}, true, reset}});
  EXPECT_EQ(get_rover().pose.position, physics::to_fixed(0, 5));
}

struct Displacement {
  double distance = 0;
  double rise = 0;
};

/// Lets `scene` come to rest, upgrades and wakes it, and returns the maximum over its bodies and 5
/// s.
Displacement measure_upgrade_displacement(const Scene& scene) {
  World world = World::create(encode_scene(scene)).value();
  run_ticks(world, 1800);
  EXPECT_TRUE(world.is_idle());
  const World start = world;
  upgrade_world(world);
  const Bytes touch = encode_command(
      ForceCommand{{static_cast<uint32_t>(scene.bodies.size())}, {physics::to_force(0.01), 0}});
  world.run_tick(std::array{TickCommand{{1}, true, touch}});
  EXPECT_FALSE(world.is_idle());
  Displacement displacement;
  for (int tick = 0; tick < 300; ++tick) {
    world.run_tick({});
    for (physics::BodyIndex index = 0; index < scene.bodies.size(); ++index) {
      const physics::Vector2 origin = start.get_engine().get_pose(index).position;
      const physics::Vector2 position = world.get_engine().get_pose(index).position;
      const double rise = physics::to_double(position.y - origin.y);
      displacement = {std::max(displacement.distance,
                               std::hypot(physics::to_double(position.x - origin.x), rise)),
                      std::max(displacement.rise, rise)};
    }
  }
  return displacement;
}

TEST(EngineUpgrade, TowersWallsAndPilesStayAsTheyRested) {
  using physics::to_fixed;
  struct Stack {
    physics::Shape shape;
    int column_count;
    int row_count;
    /// Of every other row.
    double shift;
  };
  const physics::Shape crate = physics::make_box(to_fixed(0.25), to_fixed(0.25));
  for (physics::EngineVersion version = 1; version <= kNewestFrozenVersion; ++version) {
    for (const Stack& stack :
         {Stack{crate, 1, 12, 0}, Stack{crate, 4, 12, 0}, Stack{crate, 10, 10, 0.2},
          Stack{physics::make_circle(to_fixed(0.25)), 12, 12, 0.25}}) {
      constexpr physics::BodyType kStatic = physics::BodyType::kStatic;
      const physics::Shape wall = physics::make_box(to_fixed(10), to_fixed(10));
      Scene scene{.engine_version = version,
                  .settings = {.gravity = to_fixed(0, -10)},
                  .bodies = {{kStatic, wall, to_fixed(0, -10)}}};
      if (stack.shape != crate) {
        scene.bodies.push_back({kStatic, wall, to_fixed(-10.25, 0)});
        scene.bodies.push_back({kStatic, wall, to_fixed(10 + 0.5 * stack.column_count, 0)});
      }
      for (int row = 0; row < stack.row_count; ++row) {
        for (int column = 0; column < stack.column_count; ++column) {
          scene.bodies.push_back(
              {.shape = stack.shape,
               .position = to_fixed(0.5 * column + row % 2 * stack.shift, 0.25 + 0.5 * row)});
        }
      }
      SCOPED_TRACE(fmt::format("version={} column_count={}", version, stack.column_count));
      const Displacement displacement = measure_upgrade_displacement(scene);
      // The contacts of version 1 were a fifth softer than the softest of later versions.
      EXPECT_LT(displacement.rise, version == 1 ? 0.007 : 0.002);
      EXPECT_LT(displacement.distance, version == 1 ? 0.007 : 0.005);
    }
  }
}

}  // namespace
}  // namespace tickarena::world

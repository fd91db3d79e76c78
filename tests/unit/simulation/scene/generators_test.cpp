#include "simulation/scene/generators.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/world/world.hpp"

namespace tickarena::scene {
namespace {

using physics::BodyType;
using world::World;

World create_world(const GeneratorParameters& parameters) {
  Result<World> world = World::create(world::encode_scene(generate_scene(parameters).value()));
  EXPECT_TRUE(world) << parameters.kind << ": " << world.error().message;
  return std::move(world).value();
}

/// Claims rovers in a paused world, and returns how many of them were placed on another body.
int claim_rovers(World& world, uint32_t rover_count) {
  const Bytes pause = world::encode_command(world::SetPausedCommand{true});
  const Bytes claim = world::encode_command(world::ClaimRoverCommand{});
  std::vector<world::TickCommand> commands = {{ParticipantId{1}, true, pause}};
  for (uint32_t index = 1; index <= rover_count; ++index) {
    commands.push_back({ParticipantId{index}, false, claim});
  }
  world.run_tick(commands);
  EXPECT_EQ(world.get_ownership().rovers.get_size(), rover_count);
  physics::Engine engine = *world.get_engine().find_current_engine();
  int overlap_count = 0;
  for (const auto& [owner, rover_id] : world.get_ownership().rovers.get_entries()) {
    const physics::BodyIndex index = engine.find_body(rover_id).value();
    const physics::Vector2 position = engine.get_pose(index).position;
    EXPECT_TRUE(world.get_bounds().contains(position));
    engine.remove_body(index);
    overlap_count += engine.overlaps_circle(position, physics::to_fixed(0.54)) ? 1 : 0;
  }
  return overlap_count;
}

TEST(Generators, WorkloadKindsHaveTheRequestedBodiesAndRoomForRovers) {
  for (const std::string kind : {"field", "pile", "chains", "maze"}) {
    for (const auto& [body_count, rover_count] :
         {std::pair(0U, 0U), {1U, 2U}, {21U, 300U}, {175U, 25U}, {4700U, 300U}, {5000U, 1000U}}) {
      SCOPED_TRACE(fmt::format("{} bodies={} rovers={}", kind, body_count, rover_count));
      const GeneratorParameters parameters{kind, body_count, rover_count};
      const world::Scene scene = generate_scene(parameters).value();
      EXPECT_EQ(
          std::ranges::count(scene.bodies, BodyType::kDynamic, &physics::BodyDefinition::type),
          body_count);
      World world = create_world(parameters);
      EXPECT_EQ(claim_rovers(world, rover_count), 0);
    }
  }
}

TEST(Generators, EveryKindHasRoomForAClass) {
  for (const std::string_view kind : get_generator_kinds()) {
    World world = create_world({.kind = std::string(kind)});
    EXPECT_EQ(claim_rovers(world, 30), 0) << kind;
  }
}

TEST(Generators, UnexpectedRoversFindFreePositions) {
  World world = create_world({.kind = "field", .body_count = 4700, .rover_count = 0});
  EXPECT_EQ(claim_rovers(world, 300), 0);
}

TEST(Generators, SeedSelectsTheScene) {
  const world::Scene scene = generate_scene({.kind = "maze", .seed = 1}).value();
  EXPECT_TRUE(generate_scene({.kind = "maze", .seed = 1}) == scene);
  EXPECT_FALSE(generate_scene({.kind = "maze", .seed = 2}) == scene);
}

TEST(Generators, FieldCostsNothingUntilItIsTouched) {
  EXPECT_TRUE(create_world({.kind = "field", .body_count = 4950}).is_idle());
}

TEST(Generators, BodiesStayWithinTheBounds) {
  for (const std::string_view kind : get_generator_kinds()) {
    World world = create_world({.kind = std::string(kind)});
    for (int index = 0; index < 300; ++index) {
      world.run_tick({});
    }
    const world::EngineView engine = world.get_engine();
    for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
      const physics::BodyDefinition body = engine.get_body_definition(index);
      EXPECT_TRUE(body.type == BodyType::kStatic || world.get_bounds().contains(body.position))
          << kind;
    }
  }
}

TEST(Generators, FirstDemoRoverDrivesIntoTheCrates) {
  World world = create_world({.kind = "demo"});
  for (int index = 0; index < 120; ++index) {
    world.run_tick({});
  }
  const Bytes claim = world::encode_command(world::ClaimRoverCommand{});
  const Bytes drive = world::encode_command(
      world::DriveCommand{world::kOwnRover, physics::to_fixed(3), physics::to_fixed(3), 120});
  const std::vector<world::TickCommand> commands = {{ParticipantId{1}, false, claim},
                                                    {ParticipantId{1}, false, drive}};
  world.run_tick(commands);
  for (int index = 0; index < 90; ++index) {
    world.run_tick({});
  }
  EXPECT_GE(world.get_engine().get_statistics().awake_body_count, 8);
}

}  // namespace
}  // namespace tickarena::scene

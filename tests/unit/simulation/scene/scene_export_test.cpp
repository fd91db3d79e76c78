#include "simulation/scene/scene_export.hpp"

#include <gtest/gtest.h>

#include "simulation/scene/scene_document.hpp"

namespace tickarena::scene {
namespace {

world::World create_world(std::string_view document) {
  const Result<Bytes> bytes = compile_scene(document);
  EXPECT_TRUE(bytes) << bytes.error().message;
  return world::World::create(bytes.value()).value();
}

world::Scene get_scene(const world::World& world) {
  return world.find_scene_bytes().and_then(world::decode_scene).value();
}

TEST(SceneExport, EveryTemplateCompilesToTheSameScene) {
  for (const char* kind : {"demo", "field", "chains", "maze", "sumo", "empty", "pile", "pendulums",
                           "line_following", "collect", "maze_race", "football", "team_event"}) {
    SCOPED_TRACE(kind);
    const world::World world = create_world(fmt::format(R"({{"kind": "{}"}})", kind));
    const world::World copy = create_world(export_scene(world).value());
    const world::Scene expected = get_scene(world);
    const world::Scene actual = get_scene(copy);
    EXPECT_TRUE(actual.bodies == expected.bodies);
    EXPECT_TRUE(actual.match == expected.match);
    EXPECT_TRUE(actual.rovers == expected.rovers);
    EXPECT_TRUE(actual.settings == expected.settings);
    EXPECT_TRUE(copy.get_controls() == world.get_controls());
    ASSERT_EQ(copy.get_engine().get_joint_ids(), world.get_engine().get_joint_ids());
    for (const JointId id : world.get_engine().get_joint_ids()) {
      EXPECT_TRUE(copy.get_engine().find_joint(id) == world.get_engine().find_joint(id));
    }
  }
}

TEST(SceneExport, KeepsMovingAndSpawnedBodiesButNoRover) {
  for (const char* kind : {"pendulums", "pile", "collect"}) {
    SCOPED_TRACE(kind);
    world::World world = create_world(fmt::format(R"({{"kind": "{}"}})", kind));
    const size_t body_count = get_scene(world).bodies.size();
    const Bytes claim = world::encode_command(world::ClaimRoverCommand{});
    const Bytes spawn = world::encode_command(
        world::SpawnCommand{{.shape = physics::make_circle(physics::to_fixed(0.2)),
                             .position = physics::to_fixed(1, 5)}});
    world.run_tick(std::vector<world::TickCommand>{{{1}, true, claim}, {{1}, true, spawn}});
    for (int count = 0; count < 50; ++count) {
      world.run_tick({});
    }
    const world::Scene scene = get_scene(create_world(export_scene(world).value()));
    ASSERT_EQ(scene.bodies.size(), body_count + 1);
    const world::EngineView engine = world.get_engine();
    for (uint32_t index = 0; index < body_count; ++index) {
      const physics::BodyState state = engine.get_body_state(engine.find_body({index + 1}).value());
      EXPECT_EQ(scene.bodies[index].position, state.pose.position);
      EXPECT_EQ(scene.bodies[index].velocity, state.velocity);
    }
  }
}

}  // namespace
}  // namespace tickarena::scene

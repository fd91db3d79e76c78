#include "simulation/scene/scene_export.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "determinism/world_commands.hpp"
#include "simulation/scene/scene_document.hpp"
#include "world_support/match_scene.hpp"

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

TEST(SceneExport, ListedStartsKeepTheRoverAreaOfTheKind) {
  for (const char* kind : {"sumo", "maze_race", "pendulums", "empty"}) {
    SCOPED_TRACE(kind);
    const auto get_area = [&](std::string_view fields) {
      const std::string document = fmt::format(R"({{"kind": "{}"{}}})", kind, fields);
      return get_scene(create_world(document)).rovers.area;
    };
    EXPECT_TRUE(get_area(R"(, "rover_starts": [])") == get_area(""));
  }
}

TEST(SceneExport, KeepsTheStartsAndAreasOfAnyThreeTeams) {
  const auto format_team = [](int index, int kind) {
    const std::array<std::string, 3> placements = {
        "", fmt::format(R"(, "rover_area": {{"min": [-6, {}], "max": [-3, 5]}})", index),
        fmt::format(R"(, "rover_starts": [{{"position": [0, {}]}}])", 2 * index)};
    return fmt::format(R"({{"name": "{}", "color": "#ff0000"{}}})", index, placements.at(kind));
  };
  for (int kinds = 0; kinds < 27; ++kinds) {
    const std::string document = fmt::format(
        R"({{"kind": "empty", "rover_starts": [{{"position": [4, 0]}}],
             "match": {{"teams": [{}, {}, {}]}}}})",
        format_team(0, kinds % 3), format_team(1, kinds / 3 % 3), format_team(2, kinds / 9));
    SCOPED_TRACE(document);
    const world::Scene expected = get_scene(create_world(document));
    const world::Scene actual =
        get_scene(create_world(export_scene(create_world(document)).value()));
    EXPECT_TRUE(actual.match == expected.match);
    EXPECT_TRUE(actual.rovers == expected.rovers);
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

void run_command(world::World& world, const world::Command& command, int tick_count) {
  const Bytes data = world::encode_command(command);
  world.run_tick(std::array{world::TickCommand{{1}, true, data}});
  for (int count = 0; count < tick_count; ++count) {
    world.run_tick({});
  }
}

TEST(SceneExport, StateAfterRandomCommandsCreatesAWorld) {
  constexpr std::string_view kFallingScene = R"({"gravity": [0, -100],
      "rover_starts": [{"position": [0, 0]}], "bodies": [{"radius": 0.2, "position": [3, -490]}]})";
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    world::World world = create_world(std::array{
        kMatchSceneDocument, kFallingScene, std::string_view(R"({"kind": "sumo"})")}[seed % 3]);
    for (int tick = 1; tick <= 300; ++tick) {
      const OwnedCommand command = draw_owned_command(world, random);
      world.run_tick(std::array{world::TickCommand{command.sender, true, command.data}});
      if (tick % 30 == 0) {
        const Result<std::string> document = export_scene(world);
        ASSERT_TRUE(document) << "seed=" << seed << ": " << document.error().message;
        create_world(*document);
      }
    }
  }
}

TEST(SceneExport, KeepsAnOpenDoorAndOmitsACoveredStartAndTheRuleOfARemovedBody) {
  world::World world = create_world(R"({"linear_damping": 2, "angular_damping": 2,
    "rover_starts": [{"position": [-3, 0]}, {"position": [-6, 0]}],
    "bodies": [{"name": "post", "type": "static", "radius": 0.1, "position": [0, 3]},
               {"name": "door", "size": [2, 0.1], "position": [1, 3]},
               {"radius": 0.2, "tags": ["coin"]}],
    "joints": [{"type": "revolute", "body_a": "post", "body_b": "door", "anchor_b": [-1, 0],
                "limits": [-1.57, 1.57], "motor_speed": 2, "motor_force_max": 100}],
    "match": {"zones": [{"name": "bank", "size": [2, 8], "position": [3, 0.1]}],
      "gripper": {"tags": ["coin"]}, "rules": [
        {"when": "enter", "body": "coin", "zone": "bank", "actions": [{"type": "add"}]},
        {"when": "enter", "body": "rover", "zone": "bank", "actions": [{"type": "add"}]}]}})");
  run_command(world, world::RemoveBodyCommand{{3}}, 0);
  run_command(world, world::SetSpawnLockedCommand{true}, 0);
  run_command(
      world,
      world::SpawnCommand{{physics::BodyType::kStatic, physics::make_circle(physics::kFixedOne),
                           physics::to_fixed(-3, 0)}},
      90);
  const std::string document = export_scene(world).value();
  EXPECT_THAT(document, testing::HasSubstr(R"("size":[2.0,8.0],"position":[3.0,0.1])"));
  const world::Scene scene = get_scene(create_world(document));
  EXPECT_EQ(scene.joints.at(0).lower_limit, physics::to_fixed(-3));
  EXPECT_NEAR(physics::to_double(scene.joints.at(0).upper_limit), 0, 0.01);
  EXPECT_EQ(scene.rovers.start_poses, std::vector<world::StartPose>{{physics::to_fixed(-6, 0)}});
  EXPECT_EQ(scene.match->rules.size(), 1);
  EXPECT_EQ(scene.permissions.body_quota, 0);
}

TEST(SceneExport, ReturnedMechanismKeepsItsStartsAndLimits) {
  world::World world = create_world(R"({"linear_damping": 1,
    "bodies": [{"name": "ball", "radius": 0.2, "velocity": [3, 0], "tags": ["ball"]},
               {"name": "tail", "radius": 0.2, "position": [-1, 0], "velocity": [0, 3]},
               {"name": "tip", "radius": 0.2, "position": [-2, 0]},
               {"name": "crate", "radius": 0.2, "position": [0, -5], "velocity": [1, 0]}],
    "joints": [{"type": "revolute", "body_a": "ball", "body_b": "tail", "limits": [-1, 1]},
               {"type": "distance", "body_a": "tip", "body_b": "tail"}],
    "match": {"zones": [{"name": "goal", "radius": 1, "position": [9, 0]}], "rules": [
      {"when": "enter", "body": "ball", "zone": "goal", "actions": [{"type": "return_body"}]}]}})");
  run_command(world, world::JointCommand{{.body_a = {1}, .body_b = {4}}}, 60);
  ASSERT_EQ(world.get_engine().get_joint_ids().size(), 3);
  const world::Scene expected = get_scene(world);
  const world::Scene actual = get_scene(create_world(export_scene(world).value()));
  for (size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(actual.bodies.at(index) == expected.bodies[index], index != 3) << index;
  }
  ASSERT_EQ(actual.joints.size(), 2);
  EXPECT_EQ(actual.joints[0].upper_limit, physics::kFixedOne);
}

std::string format_arm_scene(std::string_view joint_fields) {
  return fmt::format(R"({{"gravity": [0, 0],
    "bodies": [{{"name": "base", "type": "static", "size": [0.3, 0.3]}},
               {{"name": "arm", "size": [2, 0.2], "position": [1, 0]}}],
    "joints": [{{"body_a": "base", "body_b": "arm", "anchor_a": [0, 0], "motor_force_max": 200, {}}}]}})",
                     joint_fields);
}

TEST(SceneExport, MotorCompletesItsMoveInTheCopyAndAfterEachReset) {
  for (const auto& [fields, magnitude] :
       {std::pair(R"("type": "revolute")", 2.5),
        std::pair(R"("type": "revolute", "limits": [-1.4, 1.4])", 1.4),
        std::pair(R"("type": "prismatic")", 2.5)}) {
    SCOPED_TRACE(fields);
    world::World world = create_world(format_arm_scene(fields));
    // Without limits, the second move crosses the half turn.
    for (const auto& [target, tick_count] :
         {std::pair(-magnitude, 300), std::pair(magnitude, 10)}) {
      run_command(world,
                  world::SetMotorCommand{.joint_id = {1},
                                         .speed = physics::to_fixed(1.5),
                                         .target = physics::to_fixed(target)},
                  tick_count);
    }
    world::World copy = create_world(export_scene(world).value());
    run_command(world, world::SetPausedCommand{false}, 400);
    for (const world::Command& command :
         {world::Command(world::SetPausedCommand{false}), world::Command(world::ResetCommand{})}) {
      run_command(copy, command, 400);
      const physics::BodyDefinition expected =
          get_scene(create_world(export_scene(world).value())).bodies.at(1);
      const physics::BodyDefinition actual =
          get_scene(create_world(export_scene(copy).value())).bodies.at(1);
      EXPECT_NEAR(physics::to_double(actual.position.x), physics::to_double(expected.position.x),
                  0.01);
      EXPECT_NEAR(physics::to_double(actual.position.y), physics::to_double(expected.position.y),
                  0.01);
    }
  }
}

TEST(SceneExport, MotorTargetNeedsAMotorThatReachesItAndEngineVersion5) {
  for (const char* fields :
       {R"("type": "revolute", "motor_target": 1)",
        R"("type": "revolute", "motor_target": 4, "motor_speed": 1)",
        R"("type": "prismatic", "motor_target": 2, "motor_speed": 1, "limits": [0, 1])"}) {
    const Result<Bytes> bytes = compile_scene(format_arm_scene(fields));
    ASSERT_FALSE(bytes) << fields;
    EXPECT_THAT(bytes.error().message, testing::HasSubstr("needs a motor_speed"));
  }
  world::Scene scene = get_scene(
      create_world(format_arm_scene(R"("type": "revolute", "motor_target": 1, "motor_speed": 1)")));
  scene.engine_version = 4;
  EXPECT_FALSE(world::decode_scene(world::encode_scene(scene)));

  scene.motor_targets.clear();
  world::World world = world::World::create(world::encode_scene(scene)).value();
  run_command(world,
              world::SetMotorCommand{
                  .joint_id = {1}, .speed = physics::kFixedOne, .target = physics::kFixedOne},
              10);
  const world::Scene exported = get_scene(create_world(export_scene(world).value()));
  EXPECT_THAT(exported.motor_targets, testing::IsEmpty());
  EXPECT_EQ(exported.joints.at(0).motor_speed, 0);
}

TEST(SceneExport, BallThatRulesReturnKeepsItsStart) {
  world::World world = create_world(R"({"kind": "football"})");
  run_command(world, world::DragCommand{{9}, physics::to_fixed(0, 3), 60}, 60);
  ASSERT_NE(world.get_engine().get_body_state(8).pose.position, physics::Vector2{});
  EXPECT_EQ(get_scene(create_world(export_scene(world).value())).bodies.at(8).position,
            physics::Vector2{});
}

}  // namespace
}  // namespace tickarena::scene

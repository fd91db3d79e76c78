#include <gmock/gmock.h>

#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::scene {
namespace {

Result<Bytes> compile_joint_scene(std::string_view fields) {
  return compile_scene(fmt::format(R"({{"bodies": [
      {{"name": "a", "size": [1, 1], "position": [1, 2], "angle": 0.5}},
      {{"name": "b", "size": [1, 1], "position": [4, 1], "angle": -1}}],
      "joints": [{{"body_a": "a", "body_b": "b", {}}}]}})",
                                   fields));
}

TEST(SceneRules, JointWithOmittedAnchorsHoldsBodiesAsPlaced) {
  for (const std::string_view type : {"weld", "revolute", "prismatic"}) {
    for (const std::string_view anchor :
         {"", R"(, "anchor_a": [1, 0])", R"(, "anchor_b": [0, 1])"}) {
      const Bytes scene =
          compile_joint_scene(fmt::format(R"("type": "{}"{})", type, anchor)).value();
      world::World world = world::World::create(scene).value();
      for (int index = 0; index < 60; ++index) {
        world.run_tick({});
      }
      const physics::Vector2 position = world.get_engine().get_pose(1).position;
      EXPECT_NEAR(physics::to_double(position.x), 4, 0.001) << type << anchor;
      EXPECT_NEAR(physics::to_double(position.y), 1, 0.001) << type << anchor;
    }
  }
}

TEST(SceneRules, FieldWithoutEffectIsRefused) {
  for (const Result<Bytes>& result :
       {compile_joint_scene(R"("type": "revolute", "motor_speed": 1)"),
        compile_joint_scene(R"("type": "distance", "motor_speed": 1, "motor_force_max": 1)"),
        compile_joint_scene(R"("type": "distance", "frequency": 2)"),
        compile_joint_scene(R"("type": "spring", "limits": [0, 1])"),
        compile_joint_scene(R"("type": "weld", "length": 1)"),
        compile_joint_scene(R"("type": "revolute", "axis_angle": 1)"),
        compile_scene(R"({"bodies": [{"type": "static", "radius": 1, "density": 2}]})"),
        compile_scene(R"({"bodies": [], "rovers": 3})")}) {
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("would have no effect"));
  }
}

TEST(SceneRules, BodyWithoutRoomIsRefusedByName) {
  std::string bodies = R"({"radius": 1})";
  for (int number = 2; number <= 33; ++number) {
    bodies += fmt::format(R"(, {{"name": "ball {}", "radius": 1}})", number);
  }
  const Result<Bytes> result = compile_scene(fmt::format(R"({{"bodies": [{}]}})", bodies));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr(R"(body "ball 33")"));
}

TEST(SceneRules, BodyNamesFollowResetAndCheckpoint) {
  world::World world =
      world::World::create(compile_joint_scene(R"("type": "weld")").value()).value();
  EXPECT_EQ(world.get_body_name({2}), "b");
  const Bytes reset = world::encode_command(world::ResetCommand{});
  world.run_tick(std::array{world::TickCommand{{1}, true, reset}});
  Bytes checkpoint;
  world.save(checkpoint);
  const world::World fork = world::World::create(checkpoint).value();
  EXPECT_EQ(fork.get_body_name({2}), "");
  EXPECT_EQ(fork.get_body_name({4}), "b");
}

TEST(SceneText, ZeroLengthAndNulByteAreRefusedWithTheirLine) {
  const auto get_message = [](const std::string& document) {
    const Result<Bytes> scene = compile_scene(document);
    return scene ? std::string() : scene.error().message;
  };
  for (const std::string_view line_end : {"\n", "\r", "\r\n"}) {
    EXPECT_THAT(
        get_message(fmt::format(
            R"({{"bodies": [{{"name": "a", "radius": 1}}, {{"name": "b", "radius": 1}}],{0})"
            R"("joints": [{{"type": "spring", "body_a": "a", "body_b": "b",{0})"
            R"("length": 0}}]}})",
            line_end)),
        testing::ContainsRegex("line 3.*length must be above 0"));
    EXPECT_THAT(get_message(fmt::format(R"({{"kind": "empty"}}{}{}text)", line_end, '\0')),
                testing::ContainsRegex("line 2.*NUL"));
  }
}

}  // namespace
}  // namespace tickarena::scene

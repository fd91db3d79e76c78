#include "simulation/scene/scene_document.hpp"

#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "simulation/scene/generators.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::scene {
namespace {

using physics::to_fixed;
using testing::HasSubstr;
using testing::StartsWith;

world::Scene compile_valid_scene(std::string_view document) {
  const Result<Bytes> bytes = compile_scene(document);
  EXPECT_TRUE(bytes) << bytes.error().message;
  EXPECT_TRUE(world::World::create(bytes.value()));
  return world::decode_scene(bytes.value()).value();
}

std::string get_error(std::string_view document) {
  const Result<Bytes> bytes = compile_scene(document);
  return bytes ? "no error" : bytes.error().message;
}

TEST(SceneDocument, FixedKindsRefuseABodyCount) {
  for (const std::string_view kind : {"demo", "sumo", "empty", "pendulums"}) {
    EXPECT_THAT(get_error(fmt::format(R"({{"kind": "{}", "bodies": 5}})", kind)),
                HasSubstr("bodies=5 would have no effect"));
  }
  EXPECT_FALSE(compile_scene(R"({"kind": "demo", "bodies": 0})"));
  EXPECT_TRUE(compile_scene(R"({"kind": "empty", "bodies": 0})"));
  EXPECT_TRUE(compile_scene(R"({"kind": "sumo", "bodies": [{"radius": 1}]})"));
}

TEST(SceneDocument, KindSelectsAGenerator) {
  EXPECT_TRUE(compile_valid_scene(R"({"kind": "pile", "bodies": 40, "rovers": 2, "seed": 9})") ==
              generate_scene({"pile", 40, 2, 9}).value());
  EXPECT_TRUE(compile_valid_scene("{}") == generate_scene({.kind = "empty"}).value());
  EXPECT_TRUE(compile_scene(R"({"kind": "field", "seed": 18446744073709551615})"));
}

TEST(SceneDocument, ExplicitBodiesAndJointsAreInSiUnits) {
  const world::Scene scene = compile_valid_scene(R"({
    "version": 1, "gravity": [0, -9.81], "bounds": {"min": [-5, 0], "max": [5, 8]},
    "permissions": {"can_move_others": true, "body_quota": 7},
    "rover_starts": [{"position": [1, 1], "angle": 1.5707963267948966}],
    "bodies": [
      {"name": "梁", "type": "static", "size": [4, 0.2], "position": [0, 6]},
      {"name": "bob", "radius": 0.25, "position": [2, 6], "velocity": [0, -1], "density": 20},
      {"vertices": [[0, 0], [1, 0], [0, 1]], "restitution": 0.5}
    ],
    "joints": [{"type": "revolute", "body_a": "梁", "body_b": "bob", "anchor_b": [-2, 0],
                "limits": [-1, 0.5], "motor_speed": 2, "motor_force_max": 40}]
  })");
  EXPECT_EQ(scene.settings.gravity, to_fixed(0, -9.81));
  EXPECT_EQ(scene.rovers.area, scene.bounds);
  EXPECT_EQ(scene.rovers.start_poses.at(0).angle, physics::kQuarterTurn);
  EXPECT_EQ(scene.permissions, (world::Permissions{.can_move_others = true, .body_quota = 7}));
  ASSERT_EQ(scene.bodies.size(), 3);
  EXPECT_EQ(scene.bodies[0].shape, physics::make_box(to_fixed(2), to_fixed(0.1)));
  EXPECT_EQ(scene.bodies[1].density, to_fixed(20));
  EXPECT_EQ(scene.bodies[2].shape.vertex_count, 3);
  EXPECT_EQ(scene.joints.at(0).body_b, BodyId{2});
  EXPECT_EQ(scene.joints.at(0).upper_limit, to_fixed(0.5));
  EXPECT_EQ(scene.joints.at(0).motor_force_max, physics::to_force(40));
}

TEST(SceneDocument, ExplicitBodiesExtendAGenerator) {
  const world::Scene scene = compile_valid_scene(R"({"kind": "chains", "gravity": [0, -1],
    "bodies": [{"name": "a", "radius": 0.1}, {"name": "b", "size": [0.1, 0.1], "position": [1, 0]}],
    "joints": [{"type": "spring", "body_a": "a", "body_b": "b"}]})");
  EXPECT_EQ(scene.joints.back().body_b.value, scene.bodies.size());
  EXPECT_FALSE(scene.starts_asleep);
}

TEST(SceneDocument, FilesSavedOnWindowsWork) {
  EXPECT_TRUE(compile_scene("\xEF\xBB\xBF{\r\n\"kind\": \"maze\"\r\n}\r\n") ==
              compile_scene(R"({"kind": "maze"})").value());
  EXPECT_THAT(get_error("\xEF\xBB\xBF{\r\n\"rovers\": -1\r\n}"), StartsWith("line 2: rovers: -1"));
  EXPECT_THAT(get_error("\xFF\xFE{"), HasSubstr("UTF-16"));
  EXPECT_THAT(get_error(std::string("{\0}\0", 4)), HasSubstr("UTF-16"));
  EXPECT_THAT(get_error("{\"kind\": \"Tr\xE4nke\"}"), HasSubstr("save the document as UTF-8"));
  EXPECT_THAT(get_error("// Lesson 1\n{}"), HasSubstr("JSON has no comments"));
  EXPECT_THAT(get_error("{“kind”: “maze”}"), HasSubstr("curly quotes"));
  EXPECT_THAT(
      get_error(R"({"match": {"title": "Гонка роботов по лабиринту для седьмого класса"}})"),
      HasSubstr("got 86 bytes of UTF-8"));
}

TEST(SceneDocument, ErrorsNameLineAndField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[]", "line 1: scene: expected an object"},
      {"", "line 1: invalid JSON"},
      {"{\n\"kind\": \"field\",\n}", "line 3: invalid JSON: unexpected '}'"},
      {"{\"seed\": 1e999}", "line 1: invalid JSON: number overflow"},
      {"{\n\"version\": 2, \"future\": 1}", "line 2: version: 2 is not the supported version 1"},
      {"{\n\n\"kind\": \"moon\"}", "line 3: kind: \"moon\" is not one of demo, field"},
      {"{\"bodies\": 5001\n}", "line 1: bodies: 5001 is not an integer in the range [0, 5000]"},
      {"{\"seed\": 1,\n\"seed\": 2}", "line 2: seed: the field appears twice"},
      {"{\"gravity\": [0]}", "line 1: gravity: expected [x, y]"},
      {"{\"gravity\": [0,\n\"down\"]}", "line 2: gravity[1]: expected a number"},
      {"{\"gravity\": [0, -500]}", "line 1: gravity: gravity_m_s2=-500 is outside"},
      {R"({"bounds": {"min": [1, 1], "max": [0, 0]}})",
       "line 1: bounds: the rectangle from (1, 1)"},
      {R"({"rover_starts": [{}]})", "line 1: rover_starts[0].position: the field is required"},
      {"{\"bodies\": [{\"radius\": 1},\n{}]}", "line 2: bodies[1]: expected exactly one of"},
      {"{\"bodies\": [{\"radius\": 1,\n\"mass\": 2}]}", "line 2: bodies[0].mass: unknown field"},
      {"{\"bodies\": [{\"radius\": 1,\n\"density\": 0\n}]}",
       "line 2: bodies[0].density: density_kg_m2=0 is outside"},
      {R"({"bodies": [{"radius": 1e30}]})", "line 1: bodies[0].radius: the magnitude of 1e+30"},
      {R"({"bodies": [{"vertices": [[0, 0], [0, 1], [1, 0]]}]})",
       "line 1: bodies[0].vertices: vertices are not strictly convex"},
      {R"({"bodies": [{"name": "a", "radius": 1}, {"name": "a", "radius": 1}]})",
       "line 1: bodies[1].name: an earlier body"},
      {R"({"joints": [{"type": "weld", "body_a": "x", "body_b": "y"}]})",
       "line 1: joints[0].body_a: no body has the name \"x\""},
      {R"({"bodies": [{"name": "a", "type": "static", "radius": 1},
                      {"name": "b", "type": "static", "radius": 1}],
           "joints": [{"type": "weld", "body_a": "a", "body_b": "b"}]})",
       "line 3: joints[0]: "},
  };
  for (const auto& [document, expected_prefix] : cases) {
    EXPECT_THAT(get_error(document), StartsWith(expected_prefix)) << document;
  }
}

TEST(SceneDocument, OversizedDocumentsAreRefused) {
  EXPECT_EQ(compile_scene(std::string(limits::kSceneBytesMax + 1, ' ')).error().code,
            ErrorCode::kTooLarge);
  EXPECT_THAT(get_error(std::string(100'000, '[')), HasSubstr("nested more than"));
  std::string document = R"({"bodies": [{"radius": 0.1})";
  for (uint32_t index = 0; index < world::kDynamicBodyCountMax; ++index) {
    document += R"(,{"radius": 0.1})";
  }
  EXPECT_THAT(get_error(document + "]}"), HasSubstr("dynamic_body_count=5001"));
}

}  // namespace
}  // namespace tickarena::scene

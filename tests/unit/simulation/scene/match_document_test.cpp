#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"
#include "world_support/match_scene.hpp"

namespace tickarena::scene {
namespace {

std::string get_compile_error(std::string_view document) {
  const Result<Bytes> scene = compile_scene(document);
  return scene ? "" : scene.error().message;
}

TEST(MatchDocument, ErrorNamesTheLineAndTheField) {
  for (const auto& [original, replacement, expected] :
       std::initializer_list<std::array<std::string_view, 3>>{
           {R"("zone": "goal")", R"("zone": "gaol")",
            R"(line 17: match.rules[0].zone: "gaol" is not one of goal, ring, line, corner)"},
           {R"("body": "crate")", R"("body": "box")",
            R"(line 19: match.rules[1].body: "box" is not one of ball, crate, rover)"},
           {R"("team": "Red")", R"("team": "Green")", "line 18: match.rules[0].actions[0].team: "},
           {R"("value": 5)", R"("value": 0.5)",
            "line 20: match.rules[1].actions[0].value: 0.5 is not an integer"},
           {R"("time_s": 0.25,)", "", "line 23: match.rules[3].time_s: the field is required"},
           {R"("when": "stay")", R"("when": "enter")",
            "line 23: match.rules[3].time_s: the field would have no effect"},
           {"end_round", "finish", R"(line 28: match.rules[6].actions[0]: type="finish" needs)"},
           {"#00ff00", "green", "line 12: match.zones[0].color: "},
           {"[1, -1], [0, 1]", "[0, 1], [1, -1]",
            "line 15: match.zones[3]: the vertices do not form"},
           {R"("name": "Blue")", R"("name": "Red")", "line 11: match.teams[1].name: "},
           {R"("reach": 2)", R"("reach": 18)",
            "line 9: match.gripper.reach: 18 m is outside the range [0.01, 2]"}}) {
    std::string document(kMatchSceneDocument);
    document.replace(document.find(original), original.size(), replacement);
    EXPECT_THAT(get_compile_error(document), testing::StartsWith(std::string(expected)));
  }
}

TEST(MatchDocument, RulesHaveALimit) {
  std::vector<std::string> rules(32, R"({"when": "clock", "time_s": 1, "event": "Bell"})");
  const auto compile_rules = [&] {
    return get_compile_error(
        fmt::format(R"({{"match": {{"rules": [{}]}}}})", fmt::join(rules, ",")));
  };
  EXPECT_EQ(compile_rules(), "");
  rules.push_back(rules[0]);
  EXPECT_EQ(compile_rules(), "line 1: match.rules: 33 elements exceed the maximum of 32");
}

TEST(MatchDocument, TemplateAcceptsAnotherDurationButNoOtherRules) {
  for (const std::string_view kind :
       {"line_following", "collect", "maze_race", "football", "sumo", "team_event"}) {
    const Bytes bytes =
        compile_scene(fmt::format(R"({{"kind": "{}", "match": {{"duration_s": 2}}}})", kind))
            .value();
    const world::World world = world::World::create(bytes).value();
    EXPECT_EQ(world.find_match()->definition.duration_steps, 120);
    EXPECT_FALSE(world.find_match()->definition.rules.empty());
  }
  EXPECT_THAT(get_compile_error(R"({"kind": "sumo", "match": {"rules": []}})"),
              testing::HasSubstr("match.rules: unknown field"));
}

TEST(MatchDocument, SumoRingIsAZoneInsteadOfMovableBodies) {
  const world::Scene scene =
      world::decode_scene(compile_scene(R"({"kind": "sumo"})").value()).value();
  for (const physics::BodyDefinition& body : scene.bodies) {
    EXPECT_TRUE(body.type == physics::BodyType::kStatic || body.position == physics::Vector2{});
  }
  ASSERT_TRUE(scene.match);
  EXPECT_EQ(scene.match->zones.at(0).radius, physics::to_fixed(8));
}

TEST(MatchDocument, TagsNeedAMatch) {
  EXPECT_THAT(get_compile_error(R"({"bodies": [{"radius": 1, "tags": ["ball"]}]})"),
              testing::HasSubstr("bodies[0].tags: the field would have no effect"));
}

TEST(MatchDocument, RuleThatCannotActIsRefused) {
  const std::string ball_rule = R"("when": "enter", "body": "ball", "zone": "goal", )";
  for (const auto& [rule, expected] : std::initializer_list<std::pair<std::string, std::string>>{
           {ball_rule + R"("actions": [{"type": "add"}])",
            "actions[0]: type=\"add\" needs a player"},
           {ball_rule + R"("actions": [{"type": "finish"}])", "type=\"finish\" needs a player"},
           {ball_rule + R"("value": 1, "event": "a")", "its team or value needs a player"},
           {R"("when": "enter", "body": "post", "zone": "goal", "event": "a")", "can move"},
           {R"("when": "team_counter", "value": 1, "event": "a")", "the match has no teams"},
           {R"("when": "clock", "time_s": 61, "event": "a")", "time_s exceeds duration_s"},
           {R"("when": "player_counter", "value": 0, "event": "a")", "in the first step"}}) {
    EXPECT_THAT(get_compile_error(fmt::format(R"({{"bodies": [{{"radius": 1, "tags": ["ball"]}},
        {{"type": "static", "radius": 1, "position": [3, 0], "tags": ["post"]}}],
        "match": {{"duration_s": 60, "zones": [{{"name": "goal", "radius": 1}}],
        "rules": [{{{}}}]}}}})",
                                              rule)),
                testing::AllOf(testing::HasSubstr("match.rules[0]"), testing::HasSubstr(expected)));
  }
}

TEST(MatchDocument, TemplateRefusesMoreRoversThanItsStarts) {
  EXPECT_EQ(get_compile_error(R"({"kind": "collect", "rovers": 40})"),
            R"(line 1: rovers: kind="collect" has starts for 32 rovers, not for 40)");
  EXPECT_EQ(get_compile_error(R"({"kind": "team_event", "rovers": 300})"), "");
}

TEST(RoverStarts, StartInsideAStaticBodyIsRefused) {
  EXPECT_EQ(
      get_compile_error(R"({"bodies": [{"type": "static", "size": [2, 2]}],
                                  "rover_starts": [{"position": [3, 0]}, {"position": [1, 0]}]})"),
      "line 2: rover_starts[1].position: a rover at this position would overlap a static body");
}

}  // namespace
}  // namespace tickarena::scene

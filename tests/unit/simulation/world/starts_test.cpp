#include <fmt/format.h>

#include "base/random.hpp"
#include "match_fixture.hpp"

namespace tickarena::world {
namespace {

using StartsTest = MatchTest;

/// Returns a document with starts among walls, all of which the compiler accepts.
std::string draw_crowded_document(Random& random) {
  const auto draw_pose = [&] {
    const auto draw_number = [&] {
      return static_cast<double>(random.draw_between(-300, 300)) / 100;
    };
    const std::array numbers{draw_number(), draw_number(), draw_number()};
    return fmt::format(R"("position": [{}, {}], "angle": {})", numbers[0], numbers[1], numbers[2]);
  };
  std::vector<std::string> walls(5);
  std::ranges::generate(walls, [&] {
    return fmt::format(R"({{"type": "static", "size": [2, 0.2], {}}})", draw_pose());
  });
  std::vector<std::string> starts;
  const auto format_document = [&] {
    return fmt::format(R"({{"starts_asleep": true, "bodies": [{}], "rover_starts": [{}],
        "match": {{"countdown_s": 0}}}})",
                       fmt::join(walls, ", "), fmt::join(starts, ", "));
  };
  for (int attempt = 0; attempt < 60; ++attempt) {
    starts.push_back(fmt::format("{{{}}}", draw_pose()));
    if (!scene::compile_scene(format_document())) {
      starts.pop_back();
    }
  }
  return format_document();
}

TEST_F(StartsTest, EveryAcceptedStartOfARandomSceneIsUsed) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Random random(seed);
    start_document(draw_crowded_document(random));
    const std::vector<StartPose> starts =
        get_world().find_scene_bytes().and_then(decode_scene).value().rovers.start_poses;
    ASSERT_GE(starts.size(), 10);
    send_command(kReferee, SetPausedCommand{true});
    claim_rovers(starts.size());
    for (int pass = 0; pass < 2; ++pass) {
      for (uint32_t id = 1; id <= starts.size(); ++id) {
        EXPECT_EQ(get_rover_pose(id).position, starts[id - 1].position) << seed << " " << id;
      }
      ASSERT_EQ(send_command(kReferee,
                             ReturnRoverCommand{get_world().get_ownership().rovers.get_value({1})}),
                CommandStatus::kOk);
      if (pass == 0) {
        start_round_without({});
      }
    }
  }
}

TEST_F(StartsTest, TemplatesHave32EquallyDistantStarts) {
  for (const auto& [kind, x, distance] :
       {std::tuple("maze_race", -3.0, 12.0), {"sumo", 0, 5.5}, {"collect", 0, 12}}) {
    start_document(fmt::format(R"({{"kind": "{}", "rovers": 32}})", kind));
    claim_rovers(32);
    start_round_without({});
    for (uint32_t id = 1; id <= 32; ++id) {
      EXPECT_NEAR(get_rover_distance(id, x, 0), distance, 0.01) << kind << " " << id;
    }
  }
}

TEST_F(StartsTest, FurtherStudentsBeginBesideTheStartOnItsSideOfWallsAndZones) {
  start_document(R"({"starts_asleep": true, "rover_starts": [{"position": [0, 0], "angle": 1}],
      "bodies": [{"type": "static", "size": [20, 0.2], "position": [0, -1]}],
      "match": {"zones": [{"name": "finish", "size": [8, 20], "position": [6, 0]}], "rules": [
        {"when": "enter", "body": "rover", "zone": "finish", "actions": [{"type": "finish"}]}]}})");
  claim_rovers(24);
  start_round_without({});
  for (uint32_t id = 1; id <= 24; ++id) {
    const physics::Pose pose = get_rover_pose(id);
    EXPECT_LT(physics::to_double(pose.position.x), 2) << id;
    EXPECT_GT(physics::to_double(pose.position.y), -1) << id;
    EXPECT_LT(get_rover_distance(id, 0, 0), 10) << id;
    EXPECT_EQ(pose.angle, physics::to_angle(1)) << id;
  }
}

TEST_F(StartsTest, RoversThatShareAStartReturnToDifferentPoses) {
  create_match(
      R"("rules": [{"when": "clock", "time_s": 2, "actions": [{"type": "return_rovers"}]}])");
  start_round();
  drive_rover(1, -2);
  run_ticks(60);
  send_command(3, ClaimRoverCommand{});
  ASSERT_EQ(get_rover_distance(3, -2, 0), 0);
  while (get_scoreboard().get_clock(viewer_.get_step_count()) < 120) {
    run_tick();
  }
  EXPECT_EQ(get_rover_distance(1, -2, 0), 0);
  EXPECT_GT(get_rover_distance(3, -2, 0), 0.8);
}

TEST_F(StartsTest, FewRoversPerStepSearchForRoomAndTheOthersReturnToTheirStarts) {
  constexpr uint32_t kRoverCount = 100;
  const std::vector<std::string> actions(match::kActionCountMax, R"({"type": "return_body"})");
  const std::vector<std::string> rules(
      match::kRuleCountMax, fmt::format(R"({{"when": "stay", "body": "rover", "zone": "floor",
          "time_s": 0.1, "actions": [{}]}})",
                                        fmt::join(actions, ", ")));
  start_document(fmt::format(R"({{"bodies": [], "rover_area": {{"min": [-3, -3], "max": [3, 3]}},
      "match": {{"countdown_s": 0, "zones": [{{"name": "floor", "radius": 400}}], "rules": [{}]}}}})",
                             fmt::join(rules, ", ")));
  claim_rovers(kRoverCount);
  send_command(kReferee, SetPausedCommand{true});
  start_round_without({});
  std::vector<physics::Vector2> starts;
  for (uint32_t id = 1; id <= kRoverCount; ++id) {
    starts.push_back(get_rover_pose(id).position);
  }
  send_command(kReferee, SetPausedCommand{false});
  run_ticks(5);
  uint32_t returned_count = 0;
  for (uint32_t id = 1; id <= kRoverCount; ++id) {
    returned_count += get_rover_pose(id).position == starts[id - 1] ? 1 : 0;
  }
  EXPECT_GE(returned_count, kRoverCount - 4);
}

TEST_F(StartsTest, ReturnedBodyKeepsItsMechanismAndRepeatsItsMotion) {
  start_document(R"({"gravity": [0, -10], "bodies": [
      {"name": "beam", "type": "static", "radius": 0.1, "position": [0, 4]},
      {"name": "link", "radius": 0.2, "position": [1, 4]},
      {"name": "bob", "radius": 0.2, "position": [2, 4], "tags": ["moving"]},
      {"type": "kinematic", "radius": 0.2, "position": [5, 4], "velocity": [0, -3], "tags": ["moving"]}],
    "joints": [{"type": "distance", "body_a": "beam", "body_b": "link"},
               {"type": "distance", "body_a": "link", "body_b": "bob"}],
    "match": {"countdown_s": 0, "teams": [{"name": "Red", "color": "#ff0000"}],
      "zones": [{"name": "low", "size": [20, 2], "position": [0, 1.5]}],
      "rules": [{"when": "enter", "body": "moving", "zone": "low",
                 "actions": [{"type": "add", "team": "Red"}, {"type": "return_body"}]}]}})");
  start_round_without({});
  for (int step = 0; step < 600; ++step) {
    FrameProducer loaded = FrameProducer::load(producer_->save()).value();
    Bytes frame;
    loaded.run_tick({}, frame);
    run_tick();
    ASSERT_EQ(loaded.get_world().get_hash(), get_world().get_hash());
    const EngineView engine = get_world().get_engine();
    ASSERT_EQ(engine.get_joint_ids().size(), 2);
    for (const JointId id : engine.get_joint_ids()) {
      ASSERT_NEAR(physics::to_double(engine.find_joint_position(id).value()), 1, 0.02);
    }
  }
  // The kinematic body scores after 0.5 s, and the bob after about 0.6 s.
  EXPECT_NEAR(get_team_score(1), 20 + 17, 3);
}

}  // namespace
}  // namespace tickarena::world

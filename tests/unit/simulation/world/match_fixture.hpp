#pragma once

#include <gtest/gtest.h>

#include <cmath>

#include "simulation/scene/scene_document.hpp"
#include "simulation/world/frame_producer.hpp"
#include "simulation/world/match_sections.hpp"

namespace tickarena::world {

inline constexpr uint32_t kReferee = 100;

/// Runs a match on an open floor. After each tick, it compares a viewer with the world.
class MatchTest : public testing::Test {
 protected:
  void create_match(std::string_view match_fields, std::string_view bodies = "") {
    const Result<Bytes> scene = scene::compile_scene(fmt::format(
        R"({{"linear_damping": 2, "bodies": [{}], "permissions": {{"is_drive_only": true}},
        "match": {{"countdown_s": 0.5, "teams": [
          {{"name": "Red", "color": "#ff0000", "rover_starts": [{{"position": [-2, 0]}}],
            "rover_area": {{"min": [-9, -9], "max": [-1, 9]}}}},
          {{"name": "Blue", "color": "#0000ff",
            "rover_starts": [{{"position": [2, 0], "angle": 3.14159}}],
            "rover_area": {{"min": [1, -9], "max": [9, 9]}}}}], {}}}}})",
        bodies, match_fields));
    ASSERT_TRUE(scene) << scene.error().message;
    start_world(*scene);
  }

  void start_document(std::string_view document) {
    const Result<Bytes> scene = scene::compile_scene(document);
    ASSERT_TRUE(scene) << scene.error().message;
    start_world(*scene);
  }

  void start_world(ByteView scene) {
    producer_.emplace(FrameProducer::create(scene).value());
    viewer_ = view::View::load_snapshot(producer_->get_view().save_snapshot()).value();
  }

  void run_tick(std::span<const TickCommand> commands = {}) {
    Bytes frame;
    producer_->run_tick(commands, frame);
    ASSERT_TRUE(viewer_.apply_frame(frame));
    ASSERT_TRUE(decode_match(viewer_).value().scoreboard == get_scoreboard());
  }

  void run_ticks(int tick_count) {
    for (; tick_count > 0; --tick_count) {
      run_tick();
    }
  }

  CommandStatus send_command(uint32_t sender, const Command& command) {
    const Bytes data = encode_command(command);
    run_tick(
        std::array{TickCommand{{sender}, sender == kReferee || sender == kApiSender.value, data}});
    const auto& results = get_world().get_events().results;
    return results.empty() ? CommandStatus::kOk : results[0].status;
  }

  /// Participants 1 and 2 play for Red and Blue.
  void start_round() {
    ASSERT_EQ(send_command(1, ClaimRoverCommand{}), CommandStatus::kOk);
    ASSERT_EQ(send_command(2, ClaimRoverCommand{}), CommandStatus::kOk);
    run_ticks(kResetIntervalTicks);
    ASSERT_EQ(send_command(kReferee, StartRoundCommand{}), CommandStatus::kOk);
    run_ticks(29);
    ASSERT_EQ(get_phase(), match::Phase::kRunning);
  }

  void claim_rovers(uint32_t last_id) {
    for (uint32_t id = 1; id <= last_id; ++id) {
      ASSERT_EQ(send_command(id, ClaimRoverCommand{}), CommandStatus::kOk);
    }
  }

  /// Also runs the countdown.
  void start_round_without(std::vector<ParticipantRange> absent_participants) {
    run_ticks(kResetIntervalTicks);
    ASSERT_EQ(send_command(kReferee, StartRoundCommand{std::move(absent_participants)}),
              CommandStatus::kOk);
    while (get_phase() == match::Phase::kCountdown) {
      run_tick();
    }
  }

  CommandStatus drive_rover(uint32_t sender, double speed) {
    return send_command(
        sender, DriveCommand{kOwnRover, physics::to_fixed(speed), physics::to_fixed(speed), 120});
  }

  const World& get_world() { return producer_->get_world(); }
  const match::Scoreboard& get_scoreboard() { return get_world().find_match()->state.scoreboard; }
  match::Phase get_phase() { return get_scoreboard().status.phase; }
  const match::Player& get_player(uint32_t id) { return *get_scoreboard().find_player({id}); }
  int32_t get_team_score(size_t team) { return get_scoreboard().team_counters[team - 1][0]; }
  double get_viewed_x(BodyId body_id) {
    return physics::to_double(viewer_.find_pose(body_id).value().x);
  }
  double get_rover_x(uint32_t id) {
    return get_viewed_x(get_world().get_ownership().rovers.get_value({id}));
  }
  physics::Pose get_rover_pose(uint32_t id) {
    const EngineView engine = get_world().get_engine();
    const BodyId rover_id = get_world().get_ownership().rovers.get_value({id});
    return engine.get_body_state(engine.find_body(rover_id).value()).pose;
  }
  double get_rover_distance(uint32_t id, double x, double y) {
    const physics::Vector2 position = get_rover_pose(id).position;
    return std::hypot(physics::to_double(position.x) - x, physics::to_double(position.y) - y);
  }
  std::string format_csv() {
    return match::format_results_csv(get_world().collect_results().value(), {{{1}, "=Ada"}});
  }

  std::optional<FrameProducer> producer_;
  view::View viewer_;
};

}  // namespace tickarena::world

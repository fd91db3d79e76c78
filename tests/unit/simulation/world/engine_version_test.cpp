#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

/// A known issue: only a checkpoint of engine version 3 records whether its tick stepped.
TEST(EngineUpgrade, OlderCheckpointOfASingleStepIsNotMeasuredAsPaused) {
  World world = create_version_one_world();
  const Bytes pause = encode_command(SetPausedCommand{true});
  const Bytes step = encode_command(SingleStepCommand{});
  world.run_tick(std::array{TickCommand{{1}, true, pause}});
  for (const physics::EngineVersion version : {1, 2}) {
    world.run_tick(std::array{TickCommand{{1}, true, step}});
    ASSERT_EQ(measure_body(world, 0).back(), 0);
    Bytes checkpoint;
    world.save(checkpoint);
    ASSERT_EQ(read_engine_version(checkpoint), version);
    const double is_paused = measure_body(World::load(checkpoint).value(), 0).back();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(is_paused, 0), "is_paused");
    const Bytes upgrade = encode_engine_upgrade(version + 1);
    world.run_tick(std::array{TickCommand{{}, false, upgrade}});
  }
}

}  // namespace
}  // namespace tickarena::world

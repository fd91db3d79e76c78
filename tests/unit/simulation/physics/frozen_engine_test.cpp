#include <gmock/gmock.h>

#include <fstream>

#include "determinism/frozen_command_stream.hpp"
#include "frozen_test_world.hpp"
#include "simulation/frozen/physics/parameters.hpp"

namespace tickarena::physics {
namespace {

using FrozenEngine = frozen::physics::Engine;

Bytes save_engine(const FrozenEngine& engine) {
  Bytes checkpoint;
  engine.save(checkpoint);
  return checkpoint;
}

// The file holds Replica(Profile::kHeap, 31, 100) after 170 ticks, as engine version 1 saved it.
TEST(Checkpoint, RecordingOfEngineVersionOneStillLoadsAndContinues) {
  std::ifstream file(TICKARENA_PHYSICS_RECORDING, std::ios::binary);
  const Bytes checkpoint{std::istreambuf_iterator<char>(file), {}};
  FrozenEngine engine = FrozenEngine::load(checkpoint).value();
  EXPECT_TRUE(save_engine(engine) == checkpoint);
  for (int step = 0; step < 600; ++step) {
    engine.step();
  }
  EXPECT_EQ(engine.compute_hash(), 0x74eee5ae6b7c3438U);
}

TEST(Checkpoint, UpgradeDependsOnlyOnTheState) {
  using frozen::physics::CommandStream;
  CommandStream stream(CommandStream::Profile::kHeap, 3);
  FrozenEngine engine = stream.create_engine(100, 1);
  for (int tick = 0; tick < 100; ++tick) {
    engine.step();
    stream.issue_commands(engine);
  }
  FrozenEngine loaded = FrozenEngine::load(save_engine(engine)).value();
  EXPECT_EQ(loaded.get_version(), 1);
  engine.upgrade_to(2);
  EXPECT_NE(engine.compute_hash(), loaded.compute_hash());
  EXPECT_EQ(engine.find_difference(loaded), "engine_version is 2 and 1");
  loaded.upgrade_to(2);
  loaded = FrozenEngine::load(save_engine(loaded)).value();
  EXPECT_EQ(loaded.get_version(), 2);
  for (int step = 0; step < 100; ++step) {
    engine.step();
    loaded.step();
  }
  EXPECT_EQ(engine.find_difference(loaded), std::nullopt);
  EXPECT_EQ(engine.compute_hash(), loaded.compute_hash());
  EXPECT_TRUE(save_engine(engine) == save_engine(loaded));
}

TEST(StateHash, VersionTwoShowsACorruptAwakeBodyAtOnceAndASleeperWithinTheScrubPeriod) {
  for (const bool is_asleep : {false, true}) {
    FrozenTestWorld world(kTopDown, 2);
    for (int index = 0; index < 700; ++index) {
      world.add_body({.shape = make_ball(0.2), .position = to_fixed(0.5 * index, 0)}, is_asleep);
    }
    FrozenEngine corrupt(world.engine);
    corrupt.corrupt_body(600);
    EXPECT_THAT(world.engine.find_difference(corrupt).value(),
                testing::HasSubstr("body_id=601: position.x"));
    int step_count = 0;
    for (; step_count < 1000 && corrupt.compute_hash() == world.engine.compute_hash();
         ++step_count) {
      corrupt.step();
      world.engine.step();
    }
    EXPECT_LT(step_count, is_asleep ? 512 : 1);
  }
}

class VersionLimits : public testing::TestWithParam<EngineVersion> {};

INSTANTIATE_TEST_SUITE_P(Versions, VersionLimits, testing::Values(1, 2, 3));

TEST_P(VersionLimits, CrowdPulledIntoOneSpotHasBoundedContactsAndStaysEnclosed) {
  FrozenTestWorld world(kEmptySpace, GetParam());
  for (const double offset : {-8 - 0.05, 8 + 0.05}) {
    world.add_wall(make_crate(0.05, 8.1), offset, 0);
    world.add_wall(make_crate(8.1, 0.05), 0, offset);
  }
  for (int index = 0; index < 2500; ++index) {
    const int row = index / 50;
    world.add_body({.shape = make_ball(0.14),
                    .position = to_fixed(0.3 * (index % 50 - 25), 0.3 * (row - 25))});
  }
  // Reloading changes the layout of the box tree, which must not decide what the limits drop.
  FrozenEngine reloaded(world.engine);
  for (int step = 0; step < 40; ++step) {
    reloaded = FrozenEngine::load(save_engine(reloaded)).value();
    for (FrozenEngine* engine : {&world.engine, &reloaded}) {
      for (BodyIndex index = 4; index < engine->get_body_index_limit(); ++index) {
        engine->apply_force(index, {kForceMax, kForceMax}, 0);
      }
      engine->step();
    }
    ASSERT_LE(world.engine.get_statistics().contact_count, frozen::physics::kPairCountMax);
    ASSERT_EQ(world.engine.compute_hash(), reloaded.compute_hash()) << "step=" << step;
  }
  for (BodyIndex index = 4; index < world.engine.get_body_index_limit(); ++index) {
    const auto [x, y] = world.engine.get_pose(index).position;
    EXPECT_LE(std::max(std::abs(x), std::abs(y)), to_fixed(8));
  }
  // The result of engine version 1.
  if (GetParam() == 1) {
    EXPECT_EQ(world.engine.compute_hash(), 0xff3c6643b64dac2aU);
  }
}

}  // namespace
}  // namespace tickarena::physics

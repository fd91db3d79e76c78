#include <gmock/gmock.h>

#include <thread>

#include "determinism/command_stream.hpp"
#include "test_world.hpp"

namespace tickarena::physics {
namespace {

using Profile = CommandStream::Profile;

struct Replica {
  Replica(Profile profile, uint64_t seed, uint32_t body_count)
      : stream(profile, seed), engine(stream.create_engine(body_count)) {}

  void run_ticks(int tick_count) {
    for (int tick = 0; tick < tick_count; ++tick) {
      engine.step();
      stream.issue_commands(engine);
    }
  }

  void reload() { engine = Engine::load(save_engine(engine)).value(); }

  CommandStream stream;
  Engine engine;
};

void expect_equal_engines(const Engine& engine, const Engine& other_engine) {
  EXPECT_EQ(engine.find_difference(other_engine), std::nullopt);
  EXPECT_EQ(engine.compute_hash(), other_engine.compute_hash());
  EXPECT_TRUE(save_engine(engine) == save_engine(other_engine));
}

class CheckpointProperty : public testing::TestWithParam<std::tuple<Profile, uint64_t>> {};

// A reloaded engine has another tree layout, hash table layout and joint list order, and this runs
// through dense contact, sleep, wake and index reuse.
TEST_P(CheckpointProperty, EngineReloadedAtRandomTicksEqualsOneThatNeverIs) {
  const auto [profile, seed] = GetParam();
  Replica original(profile, seed, profile == Profile::kExtreme ? 40 : 150);
  Replica reloaded = original;
  Random random(seed);
  for (int tick = 0; tick < 700; ++tick) {
    if (random.draw_below(8) == 0) {
      reloaded.reload();
    }
    original.run_ticks(1);
    reloaded.run_ticks(1);
    ASSERT_EQ(original.engine.compute_hash(), reloaded.engine.compute_hash())
        << "tick=" << tick << " " << original.engine.find_difference(reloaded.engine).value_or("");
  }
  EXPECT_EQ(original.stream.get_result_hash(), reloaded.stream.get_result_hash());
  expect_equal_engines(original.engine, reloaded.engine);
}

INSTANTIATE_TEST_SUITE_P(Streams, CheckpointProperty,
                         testing::Combine(testing::Values(Profile::kHeap, Profile::kFloor,
                                                          Profile::kExtreme),
                                          testing::Values(11, 12, 13)));

TEST(Checkpoint, SleepingStackWakesIdenticallyAfterALoad) {
  TestWorld world(kSideView);
  world.add_floor();
  for (int level = 0; level < 6; ++level) {
    world.add_body(
        {.shape = make_crate(0.5, 0.5), .position = to_fixed(0.05 * level, level + 0.5)});
  }
  world.run_for(3);
  ASSERT_FALSE(world.engine.has_awake_bodies());
  Engine loaded = Engine::load(save_engine(world.engine)).value();
  for (Engine* engine : {&world.engine, &loaded}) {
    engine->apply_force(3, {to_force(2000), 0}, 0);
    for (int step = 0; step < 120; ++step) {
      engine->step();
    }
  }
  expect_equal_engines(world.engine, loaded);
}

TEST(Checkpoint, IdsAreNeverReusedAndIndicesAreReusedLowestFirst) {
  TestWorld world(kTopDown);
  for (int index = 0; index < 5; ++index) {
    world.add_body({.shape = make_ball(0.5), .position = to_fixed(index, 0)});
  }
  world.run_for(0.1);
  for (const BodyIndex index : {1, 4, 3}) {
    world.engine.remove_body(index);
  }
  Engine loaded = Engine::load(save_engine(world.engine)).value();
  for (Engine* engine : {&world.engine, &loaded}) {
    EXPECT_EQ(engine->create_body({.shape = make_crate(1, 1)}).value(), BodyId{6});
    EXPECT_EQ(engine->find_body(BodyId{6}), 1);
    EXPECT_EQ(engine->find_body(BodyId{2}), std::nullopt);
    engine->step();
  }
  expect_equal_engines(world.engine, loaded);
}

TEST(Checkpoint, ResultDoesNotDependOnTheThreadOrOnItsOtherEngines) {
  Replica alone(Profile::kHeap, 1, 100);
  Replica interleaved = alone;
  Replica neighbor(Profile::kExtreme, 2, 150);
  std::thread([&] { alone.run_ticks(100); }).join();
  for (int tick = 0; tick < 100; ++tick) {
    neighbor.run_ticks(1);
    interleaved.run_ticks(1);
  }
  expect_equal_engines(alone.engine, interleaved.engine);
}

TEST(Checkpoint, EveryTruncationAndAnExtraByteAreRefused) {
  Replica replica(Profile::kHeap, 1, 15);
  replica.run_ticks(100);
  const Bytes checkpoint = save_engine(replica.engine);
  for (size_t size = 0; size < checkpoint.size(); ++size) {
    const Result<Engine> result = Engine::load(ByteView(checkpoint).substr(0, size));
    ASSERT_FALSE(result.has_value());
    ASSERT_EQ(result.error().code, ErrorCode::kCorruptData);
  }
  EXPECT_FALSE(Engine::load(checkpoint + "x").has_value());
}

TEST(Checkpoint, RelocatedBodyStopsReleasesItsLoadAndReloads) {
  TestWorld world(kSideView);
  const BodyIndex floor = world.add_floor();
  const BodyIndex lower =
      world.add_body({.shape = make_crate(0.5, 0.5), .position = to_fixed(0, 0.5)});
  const BodyIndex upper =
      world.add_body({.shape = make_crate(0.5, 0.5), .position = to_fixed(0, 1.5)});
  EXPECT_EQ(world.engine.get_mass(lower), int64_t{5} << kMassFractionBits);
  world.run_for(0.2);
  EXPECT_FALSE(world.engine.set_pose(floor, {}));
  EXPECT_FALSE(world.engine.set_pose(lower, {to_fixed(501, 0)}));
  ASSERT_TRUE(world.engine.set_pose(lower, {to_fixed(490, 5), kQuarterTurn}));
  Engine loaded = Engine::load(save_engine(world.engine)).value();
  for (int step = 0; step < 60; ++step) {
    world.engine.step();
    loaded.step();
  }
  expect_equal_engines(world.engine, loaded);
  EXPECT_NEAR(world.get_sample(lower).y, 0, 1e-3);
  EXPECT_EQ(world.engine.get_pose(lower).angle, kQuarterTurn);
  EXPECT_NEAR(world.get_sample(upper).y, 0.5, 0.01);
}

TEST(Checkpoint, ChangedMotorWakesItsJointAndReloads) {
  for (const JointType type : {JointType::kRevolute, JointType::kPrismatic}) {
    TestWorld world(kTopDown);
    const BodyIndex pivot = world.add_pivot();
    const JointId joint_id =
        world.add_joint(pivot, world.add_body({.shape = make_ball(0.5)}), {.type = type});
    world.run_for(1);
    EXPECT_FALSE(world.engine.set_motor(JointId{9}, 0, 0));
    EXPECT_FALSE(world.engine.set_motor(joint_id, to_fixed(200), to_force(1)));
    ASSERT_TRUE(world.engine.set_motor(joint_id, to_fixed(-0.5), to_force(1000)));
    Engine loaded = Engine::load(save_engine(world.engine)).value();
    for (int step = 0; step < 120; ++step) {
      world.engine.step();
      loaded.step();
    }
    expect_equal_engines(world.engine, loaded);
    EXPECT_NEAR(to_double(world.engine.find_joint_position(joint_id).value()), -1, 0.01);
  }
}

TEST(Checkpoint, OtherEngineVersionIsRefused) {
  Bytes checkpoint = save_engine(Engine(kSideView));
  checkpoint[0] = 99;
  const Result<Engine> result = Engine::load(checkpoint);
  ASSERT_FALSE(result.has_value());
  EXPECT_EQ(result.error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_THAT(result.error().message, testing::HasSubstr("engine_version=99"));
}

TEST(StateHash, CoversEverySavedField) {
  Replica replica(Profile::kFloor, 5, 25);
  replica.run_ticks(150);
  ASSERT_GT(replica.engine.get_statistics().joint_count, 0);
  const Bytes checkpoint = save_engine(replica.engine);
  uint32_t accepted_count = 0;
  for (size_t offset = 0; offset < checkpoint.size(); ++offset) {
    Bytes damaged = checkpoint;
    damaged[offset] ^= 1;
    const Result<Engine> loaded = Engine::load(damaged);
    if (loaded && save_engine(*loaded) != checkpoint) {
      ++accepted_count;
      ASSERT_NE(loaded->compute_hash(), replica.engine.compute_hash()) << "offset=" << offset;
      ASSERT_NE(loaded->find_difference(replica.engine), std::nullopt) << "offset=" << offset;
    }
  }
  EXPECT_GT(accepted_count, checkpoint.size() / 2);
}

TEST(Checkpoint, AcceptsTheBoxOfTheLargestBodyAfterALargeTurn) {
  Engine engine(Settings{});
  ASSERT_TRUE(engine.create_body({.shape = make_box(kMovingHalfExtentMax, kMovingHalfExtentMax)}));
  const auto encode_box = [](int16_t minimum, int16_t maximum) {
    Bytes bytes;
    ByteWriter writer(bytes);
    for (const int16_t cell : {minimum, minimum, maximum, maximum}) {
      writer.write(cell);
    }
    return bytes;
  };
  Bytes checkpoint;
  engine.save(checkpoint);
  // A cell is 1/64 m wide.
  const size_t offset = checkpoint.find(encode_box(-642, 641));
  ASSERT_NE(offset, Bytes::npos);
  EXPECT_TRUE(Engine::load(checkpoint.replace(offset, 8, encode_box(-44 * 64, 44 * 64))));
  EXPECT_FALSE(Engine::load(checkpoint.replace(offset, 8, encode_box(-50 * 64, 50 * 64))));
}

}  // namespace
}  // namespace tickarena::physics

#include <gmock/gmock.h>

#include "determinism/command_stream.hpp"
#include "test_world.hpp"

namespace tickarena::physics {
namespace {

TEST(Sleep, ImpactWakesARowOfSeparateSleepersInTheSameStep) {
  TestWorld world(kTopDown);
  for (int index = 0; index < 5; ++index) {
    world.add_body({.shape = make_ball(0.5), .position = to_fixed(index, 0)}, /*is_asleep=*/true);
  }
  const BodyIndex distant =
      world.add_body({.shape = make_ball(0.5), .position = to_fixed(0, 5)}, /*is_asleep=*/true);
  world.add_body(
      {.shape = make_ball(0.5), .position = to_fixed(-1.05, 0), .velocity = to_fixed(6, 0)});
  world.engine.step();
  EXPECT_THAT(
      std::vector(world.engine.get_moved_bodies().begin(), world.engine.get_moved_bodies().end()),
      testing::ElementsAre(0, 1, 2, 3, 4, 6));
  EXPECT_FALSE(world.get_sample(distant).is_awake);
}

TEST(Sleep, RemovingTheFloorDropsItsSleepers) {
  TestWorld world(kSideView);
  const BodyIndex floor = world.add_floor();
  const BodyIndex crate =
      world.add_body({.shape = make_crate(0.5, 0.5), .position = to_fixed(0, 0.5)});
  world.run_for(1);
  ASSERT_FALSE(world.engine.has_awake_bodies());
  world.engine.remove_body(floor);
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(crate).y, -4.5, 0.01);
}

TEST(Sleep, NewWallPushesASleeperOut) {
  TestWorld world(kTopDown);
  const BodyIndex ball = world.add_body({.shape = make_ball(0.5)}, /*is_asleep=*/true);
  world.add_wall(make_crate(0.5, 5), -0.7, 0);
  world.run_for(2);
  EXPECT_NEAR(world.get_sample(ball).x, 0.3, 0.01);
}

TEST(Sleep, MovedBodiesIncludeEveryChangedPoseAndEveryNewSleeper) {
  CommandStream stream(CommandStream::Profile::kFloor, 7);
  Engine engine = stream.create_engine(80);
  uint32_t sleep_count = 0;
  for (int tick = 0; tick < 600; ++tick) {
    stream.issue_commands(engine);
    const Engine before(engine);
    engine.step();
    for (BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
      if (engine.get_body_id(index) != BodyId{} &&
          engine.get_body_state(index) != before.get_body_state(index)) {
        ASSERT_TRUE(std::ranges::binary_search(engine.get_moved_bodies(), index));
        sleep_count += engine.get_body_state(index).is_awake ? 0 : 1;
      }
    }
  }
  EXPECT_GT(sleep_count, 50);
}

}  // namespace
}  // namespace tickarena::physics

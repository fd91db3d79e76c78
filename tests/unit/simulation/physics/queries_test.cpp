#include "test_world.hpp"

namespace tickarena::physics {
namespace {

TEST(RayCast, ReturnsTheNearestSurfaceAndIgnoresTheBodyAroundItsOrigin) {
  for (const Shape& shape : {make_crate(1, 1), make_polygon_crate(1, 1)}) {
    TestWorld world(kTopDown);
    world.add_body({.shape = make_crate(0.45, 0.3)});
    world.add_wall(make_crate(0.5, 50), 20, 0);
    world.add_body({.shape = shape, .position = to_fixed(5, 0.5), .angle = kQuarterTurn / 2});
    const RayHit hit = world.engine.cast_ray({}, 0, to_fixed(30)).value();
    EXPECT_EQ(hit.body_id, BodyId{3});
    EXPECT_NEAR(to_double(hit.distance), 5.5 - std::sqrt(2), 1e-5);
    EXPECT_NEAR(to_double(hit.normal.x), -std::sqrt(0.5), 1e-5);
    EXPECT_NEAR(to_double(hit.normal.y), -std::sqrt(0.5), 1e-5);
    EXPECT_FALSE(world.engine.cast_ray({}, 0, to_fixed(4)).has_value());
    EXPECT_FALSE(world.engine.cast_ray({}, 2 * kQuarterTurn, kRayLengthMax).has_value());
    EXPECT_NEAR(to_double(world.engine.cast_ray({}, to_angle(-1), kRayLengthMax)->distance),
                19.5 / std::cos(1), 1e-4);
  }
}

TEST(RayCast, HitsACircleThatWasStruckOutOfItsBoxDuringTheLastStep) {
  TestWorld world(kEmptySpace);
  const BodyIndex ball = world.add_body({.shape = make_ball(0.1)});
  world.add_body(
      {.shape = make_ball(0.1), .position = to_fixed(-0.21, 0), .velocity = to_fixed(50, 0)});
  world.engine.step();
  const Sample sample = world.get_sample(ball);
  ASSERT_GT(sample.x, 0.3);
  const RayHit hit =
      world.engine.cast_ray(to_fixed(sample.x + 0.06, -1), kQuarterTurn, to_fixed(2)).value();
  EXPECT_NEAR(to_double(hit.distance), 0.92, 1e-4);
  EXPECT_NEAR(to_double(hit.normal.x), 0.6, 1e-3);
}

TEST(OverlapQuery, FindsCirclesAndBoxes) {
  TestWorld world(kTopDown);
  world.add_body({.shape = make_ball(1)});
  world.add_wall(make_crate(1, 3), 10, 0);
  EXPECT_TRUE(world.engine.overlaps_circle(to_fixed(1, 1), to_fixed(0.5)));
  EXPECT_FALSE(world.engine.overlaps_circle(to_fixed(1.1, 1.1), to_fixed(0.5)));
  EXPECT_TRUE(world.engine.overlaps_circle(to_fixed(8.6, 2), to_fixed(0.5)));
  EXPECT_FALSE(world.engine.overlaps_circle(to_fixed(8.4, 2), to_fixed(0.5)));
}

}  // namespace
}  // namespace tickarena::physics

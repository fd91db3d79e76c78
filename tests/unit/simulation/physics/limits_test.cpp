#include <gmock/gmock.h>

#include "base/random.hpp"
#include "simulation/physics/parameters.hpp"
#include "test_world.hpp"

namespace tickarena::physics {
namespace {

using testing::HasSubstr;

template <typename Value>
void expect_error(const Result<Value>& result, ErrorCode code, const std::string& text) {
  ASSERT_FALSE(result.has_value());
  EXPECT_EQ(result.error().code, code);
  EXPECT_THAT(result.error().message, HasSubstr(text));
}

/// Adds four walls of the least thickness whose inner faces are at +-`half_extent`.
void add_thin_enclosure(TestWorld& world, double half_extent) {
  for (const double offset : {-half_extent - 0.05, half_extent + 0.05}) {
    world.add_wall(make_crate(0.05, half_extent + 0.1), offset, 0);
    world.add_wall(make_crate(half_extent + 0.1, 0.05), 0, offset);
  }
}

uint32_t count_escaped_bodies(const TestWorld& world, double half_extent) {
  uint32_t count = 0;
  for (BodyIndex index = 4; index < world.engine.get_body_index_limit(); ++index) {
    const Sample sample = world.get_sample(index);
    count += std::max(std::abs(sample.x), std::abs(sample.y)) > half_extent;
  }
  return count;
}

TEST(Limits, InvalidBodyIsRefusedWithItsParameterAndChangesNothing) {
  Engine engine(kSideView);
  const uint64_t hash = engine.compute_hash();
  const auto expect_refusal = [&](const BodyDefinition& body, const std::string& text) {
    expect_error(engine.create_body(body), ErrorCode::kInvalidArgument, text);
  };
  Shape clockwise = make_polygon_crate(1, 1);
  std::swap(clockwise.vertices[1], clockwise.vertices[3]);
  expect_refusal({.shape = make_ball(0.04)}, "radius_m=0.04");
  expect_refusal({.shape = make_crate(1, 11)}, "height_m=22 is outside the range [0.1, 20]");
  expect_refusal({.shape = make_crate(0.01, 1)}, "width_m=0.02 is outside the range [0.1, 20]");
  expect_refusal({.shape = clockwise}, "counterclockwise");
  expect_refusal({.shape = make_polygon_crate(1, 0.02)}, "centroid_to_edge_m=0.02");
  expect_refusal({.shape = {.type = ShapeType::kPolygon, .vertex_count = 9}}, "vertex_count=9");
  expect_refusal({.shape = make_ball(1), .position = {INT32_MIN, 0}}, "position_m=-2048");
  expect_refusal({.shape = make_ball(1), .velocity = to_fixed(0, 61)}, "velocity_m_s=61");
  expect_refusal({.shape = make_ball(1), .density = 0}, "density_kg_m2=0");
  expect_refusal({.type = BodyType::kStatic, .shape = make_ball(1), .angular_velocity = kFixedOne},
                 "angular_velocity_rad_s=1");
  EXPECT_EQ(engine.compute_hash(), hash);
}

TEST(Limits, InvalidJointIsRefused) {
  TestWorld world(kSideView);
  world.add_pivot();
  world.add_floor();
  world.add_body({.shape = make_ball(1), .position = to_fixed(0, 40)});
  world.add_body({.shape = make_ball(1), .position = to_fixed(0, 60)});
  Engine& engine = world.engine;
  constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;
  expect_error(engine.create_joint({.body_a = {1}, .body_b = {9}}), ErrorCode::kNotFound,
               "body_id=9");
  expect_error(engine.create_joint({.body_a = {3}, .body_b = {3}}), kInvalid, "both 3");
  expect_error(engine.create_joint({.body_a = {1}, .body_b = {2}}), kInvalid, "dynamic");
  expect_error(engine.create_joint({.body_a = {1}, .body_b = {4}}), kInvalid,
               "anchor_distance_m=60");
  expect_error(engine.create_joint({.body_a = {1}, .body_b = {3}, .anchor_b = to_fixed(16, 0)}),
               kInvalid, "anchor_m=(16, 0)");
  for (uint32_t count = 0; count < kJointsPerBodyMax; ++count) {
    world.add_joint(0, 2, {});
  }
  expect_error(engine.create_joint({.body_a = {3}, .body_b = {4}}), ErrorCode::kLimitExceeded,
               "body_id=3");
}

TEST(Limits, BodyAndJointCountsAreBounded) {
  TestWorld world(kTopDown);
  for (uint32_t index = 0; index < kBodyCountMax; ++index) {
    const uint32_t row = index / 32;
    world.add_body({.shape = make_ball(0.2), .position = to_fixed(index % 32, row)});
  }
  for (uint32_t index = 0; index < kJointCountMax; ++index) {
    world.add_joint(index, index + 1, {});
  }
  expect_error(world.engine.create_body({.shape = make_ball(1)}), ErrorCode::kLimitExceeded,
               "body_count=8192");
  expect_error(world.engine.create_joint({.body_a = {1}, .body_b = {3}}), ErrorCode::kLimitExceeded,
               "joint_count=5120");
  world.run_for(0.6);
  EXPECT_FALSE(world.engine.has_awake_bodies());
  EXPECT_TRUE(Engine::load(save_engine(world.engine)).has_value());
}

TEST(Limits, FiveThousandSpawnsAtOnePointAreMostlyRefused) {
  TestWorld world(kTopDown);
  uint32_t accepted_count = 0;
  for (int count = 0; count < 5000; ++count) {
    accepted_count += world.engine.create_body({.shape = make_ball(0.3)}).has_value();
  }
  EXPECT_EQ(accepted_count, kStackedBodyCountMax);
  world.run_for(1);
  EXPECT_TRUE(world.engine.create_body({.shape = make_ball(0.3), .position = to_fixed(0, 0.5)})
                  .has_value());
}

TEST(Limits, CoincidentBodiesSeparate) {
  for (const Shape& shape : {make_ball(0.3), make_crate(0.3, 0.3), make_polygon_crate(0.3, 0.3)}) {
    for (const Shape& other_shape : {make_ball(0.3), shape}) {
      TestWorld world(kTopDown);
      world.add_body({.shape = shape});
      world.add_body({.shape = other_shape});
      world.run_for(2);
      EXPECT_NEAR(std::abs(world.get_sample(0).x - world.get_sample(1).x), 0.6, 0.03);
    }
  }
}

TEST(Limits, CrowdPulledIntoOneSpotHasBoundedContactsAndStaysEnclosed) {
  TestWorld world(kEmptySpace);
  add_thin_enclosure(world, 8);
  for (int index = 0; index < 2500; ++index) {
    const int row = index / 50;
    world.add_body({.shape = make_ball(0.14),
                    .position = to_fixed(0.3 * (index % 50 - 25), 0.3 * (row - 25))});
  }
  // Reloading changes the layout of the box tree, which must not decide what the limits drop.
  Engine reloaded(world.engine);
  for (int step = 0; step < 40; ++step) {
    reloaded = Engine::load(save_engine(reloaded)).value();
    for (Engine* engine : {&world.engine, &reloaded}) {
      for (BodyIndex index = 4; index < engine->get_body_index_limit(); ++index) {
        engine->apply_force(index, {kForceMax, kForceMax}, 0);
      }
      engine->step();
    }
    ASSERT_LE(world.engine.get_statistics().contact_count, kPairCountMax);
    ASSERT_EQ(world.engine.compute_hash(), reloaded.compute_hash()) << "step=" << step;
  }
  EXPECT_EQ(count_escaped_bodies(world, 8), 0);
}

TEST(Limits, NothingPassesThroughAThinWallAtTheMaximumSpeed) {
  Random random(1);
  TestWorld world(kEmptySpace);
  add_thin_enclosure(world, 3);
  for (int index = 0; index < 60; ++index) {
    const double size = index % 4 == 0 ? 0.25 : 0.05;
    const std::array shapes = {make_ball(size), make_crate(size, 0.05),
                               make_polygon_crate(size, size)};
    const int row = index / 8;
    world.add_body({.shape = shapes[index % 3],
                    .position = to_fixed(0.7 * (index % 8 - 3.5), 0.7 * (row - 3.5)),
                    .density = index % 4 == 0 ? kDensityMax : kDensityMin,
                    .restitution = index % 2 == 0 ? kRestitutionMax : 0});
  }
  for (int step = 0; step < 1200; ++step) {
    const auto index = static_cast<BodyIndex>(random.draw_between(4, 63));
    const Vector2 velocity{step % 2 == 0 ? kSpeedMax : -kSpeedMax,
                           static_cast<Fixed>(random.draw_between(-kSpeedMax, kSpeedMax))};
    world.engine.set_velocity(index, velocity, kAngularSpeedMax);
    world.engine.step();
    ASSERT_EQ(count_escaped_bodies(world, 3), 0) << "step=" << step;
  }
}

TEST(Limits, HeaviestBodyMovesAndLightestSpinsAtTheExpectedRate) {
  TestWorld world(kEmptySpace);
  const BodyIndex heavy = world.add_body({.shape = make_crate(10, 10), .density = kDensityMax});
  const BodyIndex light = world.add_body(
      {.shape = make_ball(0.05), .position = to_fixed(0, 50), .density = kDensityMin});
  for (int step = 0; step < 60; ++step) {
    world.engine.apply_force(heavy, {kForceMax, 0}, 0);
    world.engine.apply_force(light, {}, 1);
    world.engine.step();
  }
  EXPECT_NEAR(world.get_sample(heavy).velocity_x, 30'000.0 / 400'000, 2e-4);
  const double light_inertia = 0.1 * kRadiansPerTurn / 4 * std::pow(0.05, 4);
  EXPECT_NEAR(world.get_sample(light).angular_velocity, 1.0 / kForceOne / light_inertia, 0.1);
}

TEST(Limits, HeavyBodyOnALightOneStaysAboveTheFloor) {
  TestWorld world(kSideView);
  world.add_floor();
  const BodyIndex light = world.add_body(
      {.shape = make_ball(0.05), .position = to_fixed(0, 0.05), .density = kDensityMin});
  const BodyIndex heavy = world.add_body(
      {.shape = make_crate(10, 10), .position = to_fixed(0, 11), .density = kDensityMax});
  world.run_for(3);
  EXPECT_GT(world.get_sample(light).y, 0);
  EXPECT_NEAR(world.get_sample(heavy).y, 10, 0.11);
}

TEST(Limits, PlankWithMoreContactsThanRegularColorsCarriesThemAll) {
  TestWorld world(kSideView);
  world.add_floor();
  world.add_body({.shape = make_crate(10, 0.2), .position = to_fixed(0, 0.2)});
  for (int index = 0; index < 90; ++index) {
    world.add_body(
        {.shape = make_crate(0.08, 0.08), .position = to_fixed(0.22 * (index - 44.5), 0.48)});
  }
  world.run_for(2);
  EXPECT_FALSE(world.engine.has_awake_bodies());
  for (BodyIndex index = 2; index < 92; ++index) {
    EXPECT_NEAR(world.get_sample(index).y, 0.48, 0.005);
  }
}

TEST(Limits, FallingBodyStopsAndSleepsAtTheCoordinateLimit) {
  TestWorld world(kSideView);
  const BodyIndex ball = world.add_body({.shape = make_ball(0.2)});
  world.run_for(15);
  EXPECT_EQ(world.engine.get_pose(ball).position.y, -kCoordinateMax);
  EXPECT_FALSE(world.engine.has_awake_bodies());
}

}  // namespace
}  // namespace tickarena::physics

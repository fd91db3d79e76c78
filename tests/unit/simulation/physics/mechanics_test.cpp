#include <numbers>

#include "base/random.hpp"
#include "test_world.hpp"

namespace tickarena::physics {
namespace {

using std::numbers::pi;

TEST(Mechanics, ProjectileFollowsTheParabola) {
  TestWorld world(kSideView);
  const BodyIndex ball = world.add_body({.shape = make_ball(0.1), .velocity = to_fixed(7, 12)});
  world.run_for(2);
  const Sample sample = world.get_sample(ball);
  EXPECT_NEAR(sample.x, 7 * 2, 1e-3);
  EXPECT_NEAR(sample.y, 12 * 2 - kGravity * 2 * 2 / 2, 1e-3);
  EXPECT_NEAR(sample.velocity_y, 12 - kGravity * 2, 1e-3);
}

TEST(Mechanics, SlowBodyInEmptySpaceKeepsMoving) {
  TestWorld world(kEmptySpace);
  const BodyIndex ball =
      world.add_body({.shape = make_ball(0.1), .velocity = to_fixed(0.01, -0.01)});
  world.run_for(10);
  EXPECT_NEAR(world.get_sample(ball).x, 0.1, 1e-3);
  EXPECT_EQ(world.get_sample(ball).y, -world.get_sample(ball).x);
}

TEST(Mechanics, DampingDecaysExponentially) {
  TestWorld world(kTopDown);
  const BodyIndex crate = world.add_body(
      {.shape = make_crate(0.3, 0.2), .velocity = to_fixed(4, 0), .angular_velocity = to_fixed(3)});
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(crate).velocity_x, 4 * std::exp(-2), 1e-3);
  EXPECT_NEAR(world.get_sample(crate).angular_velocity, 3 * std::exp(-2), 1e-3);
}

TEST(Mechanics, ForceAndTorqueObeyNewtonsSecondLaw) {
  struct Case {
    Shape shape;
    double area;
    double inertia_per_mass;
  };
  const Shape triangle{.type = ShapeType::kPolygon,
                       .vertex_count = 3,
                       .vertices = {to_fixed(0, 0), to_fixed(2, 0), to_fixed(0, 1)}};
  for (const Case& test_case :
       {Case{make_ball(0.5), pi / 4, 0.125}, Case{make_crate(1, 0.5), 2, 5.0 / 12},
        Case{triangle, 1, 5.0 / 18}}) {
    TestWorld world(kEmptySpace);
    const BodyIndex body = world.add_body({.shape = test_case.shape, .density = to_fixed(4)});
    for (int step = 0; step < 60; ++step) {
      world.engine.apply_force(body, {to_force(10), 0}, to_force(2));
      world.engine.step();
    }
    const double mass = 4 * test_case.area;
    EXPECT_NEAR(world.get_sample(body).velocity_x, 10 / mass, 1e-3);
    EXPECT_NEAR(world.get_sample(body).angular_velocity, 2 / (mass * test_case.inertia_per_mass),
                1e-3);
  }
}

TEST(Mechanics, HeadOnCollisionMatchesTheRestitutionFormula) {
  for (const Shape& shape : {make_ball(0.5), make_crate(0.5, 0.5), make_polygon_crate(0.5, 0.5)}) {
    for (const double restitution : {0.0, 0.5, 1.0}) {
      SCOPED_TRACE(
          fmt::format("shape={} restitution={}", static_cast<int>(shape.type), restitution));
      TestWorld world(kEmptySpace);
      const BodyIndex light = world.add_body({.shape = shape,
                                              .velocity = to_fixed(4, 0),
                                              .density = to_fixed(1),
                                              .restitution = to_fixed(restitution)});
      const BodyIndex heavy =
          world.add_body({.shape = shape, .position = to_fixed(2.03, 0), .density = to_fixed(3)});
      world.run_for(1);
      EXPECT_NEAR(world.get_sample(light).velocity_x, 1 - 3 * restitution, 0.02);
      EXPECT_NEAR(world.get_sample(heavy).velocity_x, 1 + restitution, 0.02);
      EXPECT_NEAR(world.get_sample(light).angular_velocity, 0, 0.02);
    }
  }
}

TEST(Mechanics, GlancingElasticCollisionOfEqualBallsMakesARightAngle) {
  TestWorld world(kEmptySpace);
  const BodyDefinition ball{.shape = make_ball(0.5), .friction = 0, .restitution = kFixedOne};
  BodyDefinition cue_ball = ball;
  cue_ball.position = to_fixed(-3, 0.5);
  cue_ball.velocity = to_fixed(2, 0);
  const BodyIndex target_index = world.add_body(ball);
  const BodyIndex cue_index = world.add_body(cue_ball);
  world.run_for(2);
  const Sample cue = world.get_sample(cue_index);
  const Sample target = world.get_sample(target_index);
  EXPECT_NEAR(cue.velocity_x * target.velocity_x + cue.velocity_y * target.velocity_y, 0, 0.01);
  EXPECT_NEAR(std::atan2(target.velocity_y, target.velocity_x), -pi / 6, 0.03);
}

TEST(Mechanics, BounceHeightIsRestitutionSquared) {
  for (const double restitution : {0.5, 0.8, 1.0}) {
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex ball = world.add_body({.shape = make_ball(0.2),
                                           .position = to_fixed(0, 3.2),
                                           .restitution = to_fixed(restitution)});
    world.run_for(0.85);
    double height = 0;
    for (int step = 0; step < 60; ++step) {
      world.engine.step();
      height = std::max(height, world.get_sample(ball).y - 0.2);
    }
    EXPECT_NEAR(height, 3 * restitution * restitution, 0.03);
  }
}

TEST(Mechanics, NewtonsCradlePassesTheImpactToTheLastBall) {
  TestWorld world(kEmptySpace);
  for (int index = 0; index < 7; ++index) {
    world.add_body({.shape = make_ball(0.25),
                    .position = to_fixed(index == 0 ? -1 : 0.5 * index, 0),
                    .velocity = to_fixed(index == 0 ? 3 : 0, 0),
                    .restitution = kFixedOne});
  }
  world.run_for(1);
  for (BodyIndex index = 0; index < 7; ++index) {
    EXPECT_NEAR(world.get_sample(index).velocity_x, index == 6 ? 3 : 0, 0.01);
  }
}

TEST(Mechanics, ElasticGasKeepsItsEnergy) {
  TestWorld world(kEmptySpace);
  Random random(1);
  for (int index = 0; index < 100; ++index) {
    const int row = index / 10;
    const double direction = 2 * pi * random.draw_fraction();
    world.add_body({.shape = make_ball(0.2),
                    .position = to_fixed(index % 10 - 4.5, row - 4.5),
                    .velocity = to_fixed(3 * std::cos(direction), 3 * std::sin(direction)),
                    .friction = 0,
                    .restitution = kFixedOne});
  }
  for (const double offset : {-5.5, 5.5}) {
    world.add_wall(make_crate(0.5, 6), offset, 0);
    world.add_wall(make_crate(6, 0.5), 0, offset);
  }
  world.run_for(30);
  double mean_square_speed = 0;
  for (BodyIndex index = 0; index < 100; ++index) {
    const Sample ball = world.get_sample(index);
    mean_square_speed +=
        (ball.velocity_x * ball.velocity_x + ball.velocity_y * ball.velocity_y) / 100;
  }
  EXPECT_NEAR(mean_square_speed, 9, 0.3);
}

TEST(Mechanics, PitOfBouncyBallsComesToRest) {
  TestWorld world(kSideView);
  world.add_floor();
  world.add_wall(make_crate(0.5, 30), -5.5, 0);
  world.add_wall(make_crate(0.5, 30), 5.5, 0);
  for (int index = 0; index < 400; ++index) {
    const int row = index / 16;
    world.add_body({.shape = make_ball(0.2 + 0.01 * (index % 7)),
                    .position = to_fixed(0.6 * (index % 16 - 7.5) + 0.1 * (row % 2), 1 + 0.6 * row),
                    .restitution = to_fixed(0.8)});
  }
  world.run_for(20);
  EXPECT_FALSE(world.engine.has_awake_bodies());
}

/// Returns the acceleration down a slope, measured between 1 s and 2 s.
double measure_slope_acceleration(const Shape& shape, double slope, double friction) {
  TestWorld world(kSideView);
  world.add_body({.type = BodyType::kStatic,
                  .shape = make_crate(100, 0.5),
                  .angle = to_angle(-slope),
                  .friction = to_fixed(friction)});
  const BodyIndex body = world.add_body({.shape = shape,
                                         .position = to_fixed(std::sin(slope), std::cos(slope)),
                                         .angle = to_angle(-slope),
                                         .friction = to_fixed(friction)});
  world.run_for(1);
  const double start_speed = world.get_sample(body).velocity_x;
  world.run_for(1);
  return (world.get_sample(body).velocity_x - start_speed) / std::cos(slope);
}

TEST(Mechanics, BlockSlidesOnlyOnASlopeSteeperThanItsFrictionAngle) {
  for (const Shape& shape : {make_crate(0.5, 0.5), make_polygon_crate(0.5, 0.5)}) {
    EXPECT_NEAR(measure_slope_acceleration(shape, 0.5, 0.3),
                kGravity * (std::sin(0.5) - 0.3 * std::cos(0.5)), 0.01);
    EXPECT_EQ(measure_slope_acceleration(shape, 0.28, 0.3), 0);
  }
}

TEST(Mechanics, DiscRollsWithTwoThirdsOfTheSlidingAcceleration) {
  EXPECT_NEAR(measure_slope_acceleration(make_ball(0.5), 0.3, 0.8),
              kGravity * std::sin(0.3) * 2 / 3, 0.01);
}

TEST(Mechanics, CollisionsConserveMomentumAndAngularMomentum) {
  TestWorld world(kEmptySpace);
  Random random(1);
  constexpr int kBodyCount = 36;
  for (int index = 0; index < kBodyCount; ++index) {
    const int row = index / 6;
    const double x = index % 6 * 1.5 - 3.75;
    const double y = row * 1.5 - 3.75;
    world.add_body({.shape = index % 2 == 0 ? make_crate(0.4, 0.4) : make_polygon_crate(0.4, 0.4),
                    .position = to_fixed(x, y),
                    .angle = static_cast<Angle>(random.draw()),
                    .velocity = to_fixed(1 - x - y / 3, x / 3 - y),
                    .density = to_fixed(1 + index),
                    .restitution = to_fixed(0.5)});
  }
  const auto sum_momentum = [&] {
    std::array<double, 3> sums{};
    for (BodyIndex index = 0; index < kBodyCount; ++index) {
      const Sample body = world.get_sample(index);
      const double mass = 0.64 * (1 + index);
      sums[0] += mass * body.velocity_x;
      sums[1] += mass * body.velocity_y;
      sums[2] += mass * (body.x * body.velocity_y - body.y * body.velocity_x +
                         0.32 / 3 * body.angular_velocity);
    }
    return sums;
  };
  const auto before = sum_momentum();
  world.run_for(3);
  const auto after = sum_momentum();
  EXPECT_GT(std::abs(world.get_sample(0).angular_velocity), 0.01);
  EXPECT_NEAR(after[0], before[0], 1e-3 * std::abs(before[0]));
  EXPECT_NEAR(after[1], before[1], 1e-3 * std::abs(before[1]));
  EXPECT_NEAR(after[2], before[2], 3e-2 * std::abs(before[2]));
}

TEST(Mechanics, StackOfTenBoxesStandsSleepsAndSurvivesWaking) {
  for (const Shape& shape :
       {make_crate(0.25, 0.25), make_crate(0.5, 0.5), make_polygon_crate(0.5, 0.5)}) {
    TestWorld world(kSideView);
    world.add_floor();
    const double size = shape.half_extents.x == to_fixed(0.25) ? 0.5 : 1;
    BodyIndex top = 0;
    for (int level = 0; level < 10; ++level) {
      top = world.add_body(
          {.shape = shape, .position = to_fixed(0.01 * (level % 2), (level + 0.5) * size)});
    }
    for (int round = 0; round < 5; ++round) {
      world.run_for(5);
      EXPECT_FALSE(world.engine.has_awake_bodies());
      EXPECT_NEAR(world.get_sample(top).x, 0, 0.05);
      EXPECT_NEAR(world.get_sample(top).y, 9.5 * size, 0.03);
      world.engine.apply_force(top, {0, -1}, 0);
      EXPECT_EQ(world.engine.get_statistics().awake_body_count, 10);
    }
  }
}

TEST(Mechanics, BoxSlidesOverTheSeamsOfATiledFloor) {
  TestWorld world(kSideView);
  for (int tile = 0; tile < 20; ++tile) {
    world.add_wall(make_crate(0.5, 0.5), tile, -0.5);
  }
  const BodyIndex crate = world.add_body({.shape = make_crate(0.3, 0.3),
                                          .position = to_fixed(0, 0.3),
                                          .velocity = to_fixed(3, 0),
                                          .friction = 0});
  world.run_for(5);
  EXPECT_NEAR(world.get_sample(crate).x, 15, 0.05);
}

TEST(Mechanics, BallRollsAmongLongRampsWhoseBoundingBoxesAllOverlap) {
  TestWorld world(kSideView);
  for (int ramp = -20; ramp < 20; ++ramp) {
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_crate(40, 0.05),
                    .position = to_fixed(0, ramp),
                    .angle = to_angle(-0.6)});
  }
  const BodyIndex ball =
      world.add_body({.shape = make_ball(0.2), .position = to_fixed(0, 0.25 / std::cos(0.6))});
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(ball).x, kGravity * std::sin(0.6) / 3 * std::cos(0.6), 0.02);
}

TEST(Mechanics, KinematicPlatformCarriesABodyAndIsNotSlowed) {
  TestWorld world(kSideView);
  const BodyIndex platform = world.add_body(
      {.type = BodyType::kKinematic, .shape = make_crate(3, 0.2), .velocity = to_fixed(1, 0)});
  const BodyIndex crate =
      world.add_body({.shape = make_crate(0.3, 0.3), .position = to_fixed(0, 0.5)});
  world.run_for(3);
  EXPECT_NEAR(world.get_sample(platform).x, 3, 1e-3);
  EXPECT_EQ(world.get_sample(platform).y, 0);
  EXPECT_NEAR(world.get_sample(crate).velocity_x, 1, 1e-3);
}

TEST(Mechanics, RoverDrivesStraightAndTurnsOnTheExpectedRadius) {
  TestWorld world(kTopDown);
  const BodyIndex rover = world.add_body({.shape = make_crate(0.45, 0.3)}, /*is_asleep=*/true);
  const auto drive = [&](double left_speed, double right_speed) {
    for (int step = 0; step < 60; ++step) {
      world.engine.apply_drive(rover, to_fixed(left_speed), to_fixed(right_speed));
      world.engine.step();
    }
    return world.get_sample(rover);
  };
  const Sample straight = drive(3, 3);
  EXPECT_NEAR(straight.velocity_x, 3, 0.01);
  EXPECT_EQ(straight.y, 0);
  const Sample turning = drive(1.7, 2.3);
  EXPECT_NEAR(turning.angular_velocity, 1, 0.01);
  EXPECT_NEAR(std::hypot(turning.velocity_x, turning.velocity_y), 2, 0.01);
  EXPECT_NEAR(std::atan2(turning.velocity_y, turning.velocity_x), turning.angle, 0.03);
  EXPECT_FALSE(drive(0, 0).is_awake);
}

}  // namespace
}  // namespace tickarena::physics

#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

/// Adds a body with the default material of scenes that moves along the x axis.
BodyIndex add_axial_body(TestWorld& world, const Shape& shape, double x, double speed,
                         BodyType type = BodyType::kDynamic) {
  return world.add_body({.type = type,
                         .shape = shape,
                         .position = to_fixed(x, 0),
                         .velocity = to_fixed(speed, 0),
                         .density = to_fixed(5),
                         .friction = to_fixed(0.4)});
}

/// Returns the greatest gap in the hinges of an anchored chain that `ball` strikes.
double measure_struck_hinge_gap(int hinge_count, const BodyDefinition& ball) {
  TestWorld world(kTopDown);
  const Shape shape = make_crate(0.25, 0.05);
  add_axial_body(world, shape, 0, 0, BodyType::kStatic);
  for (int index = 0; index < hinge_count; ++index) {
    world.add_joint(index, add_axial_body(world, shape, 0.5 * (index + 1), 0),
                    {.type = JointType::kRevolute,
                     .anchor_a = to_fixed(0.25, 0),
                     .anchor_b = to_fixed(-0.25, 0)});
  }
  world.add_body(ball);
  double gap = 0;
  for (int step = 0; step < 20; ++step) {
    world.engine.step();
    for (int index = 0; index < hinge_count; ++index) {
      const Sample first = world.get_sample(index);
      const Sample second = world.get_sample(index + 1);
      gap = std::max(
          gap,
          std::hypot(first.x - second.x + (std::cos(first.angle) + std::cos(second.angle)) / 4,
                     first.y - second.y + (std::sin(first.angle) + std::sin(second.angle)) / 4));
    }
  }
  return gap;
}

TEST(DampedFloor, FastHeavyBallDoesNotOpenAHinge) {
  for (int count = 0; count < 60; ++count) {
    const double speed = count + 0.071735291;
    EXPECT_LT(measure_struck_hinge_gap(2, {.shape = make_ball(0.35),
                                           .position = to_fixed(0.610064979, -1.274099666),
                                           .velocity = to_fixed(0, speed),
                                           .density = to_fixed(12.173643551)}),
              0.02)
        << "speed=" << speed;
  }
}

/// Returns the 90th percentile of the gaps of chains that a ball of up to 1,500 times the mass of a
/// link strikes.
double measure_struck_chain_gap(double speed_min, double speed_max) {
  std::vector<double> gaps;
  run_trials(200, [&](Trial& trial) {
    const int hinge_count = 1 + trial.draw_index("extra_hinge_count", 8);
    gaps.push_back(measure_struck_hinge_gap(
        hinge_count,
        {.shape = make_ball(trial.draw_uniform("radius", 0.06, 0.5)),
         .position = to_fixed(trial.draw_uniform("x", 0.4, 0.5 * hinge_count + 0.3), -1.3),
         .velocity = to_fixed(0, trial.draw_uniform("speed", speed_min, speed_max)),
         .density = to_fixed(trial.draw_magnitude("density", 5, 500))}));
  });
  std::ranges::sort(gaps);
  return gaps[gaps.size() * 9 / 10];
}

TEST(Approximation, ChainThatWhipsAtTheSpeedLimitStretches) {
  EXPECT_LT(measure_struck_chain_gap(3, 20), 0.001);
  EXPECT_LT(measure_struck_chain_gap(20, 40), 0.05);
  expect_known_error(measure_struck_chain_gap(40, 60), 0.25, 0.02);
}

TEST(DampedFloor, OncomingWallDoesNotDeflectCollidingCrates) {
  TestWorld world(kTopDown);
  const Shape shape = make_crate(0.135248244, 0.135248244);
  const BodyIndex crate = add_axial_body(world, shape, -0.689664446, 5.516304796);
  add_axial_body(world, shape, 0, 0);
  add_axial_body(world, make_crate(0.091316048, 3), 0.917125416, -7.567928045,
                 BodyType::kKinematic);
  double lateral_speed = 0;
  for (int step = 0; step < 20; ++step) {
    world.engine.step();
    lateral_speed = std::max(lateral_speed, std::abs(world.get_sample(crate).velocity_y));
  }
  EXPECT_LT(lateral_speed, 0.04);
}

TEST(DampedFloor, PaddleGivesAShortInelasticRowItsOwnSpeed) {
  constexpr double kPaddleSpeed = 3.00789441;
  TestWorld world(kTopDown);
  add_axial_body(world, make_crate(0.3, 2), -0.529266808, kPaddleSpeed, BodyType::kKinematic);
  BodyIndex last_ball{};
  for (int index = 0; index < 4; ++index) {
    last_ball = add_axial_body(world, make_ball(0.091079829), 0.232159657 * index, 0);
  }
  double speed = 0;
  for (int step = 0; step < 20; ++step) {
    world.engine.step();
    speed = std::max(speed, world.get_sample(last_ball).velocity_x);
  }
  EXPECT_LT(speed / kPaddleSpeed - 1, 0.02);
}

}  // namespace
}  // namespace tickarena::physics

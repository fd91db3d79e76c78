// The result of an impact must not depend on its time within a step. The intervals in which it
// could are micrometers wide, so these tests enumerate the gaps instead of drawing them.
#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

/// Calls `measure_error` with every representable gap that closes during the third step at `speed`,
/// and expects each relative error that it returns to be below 1%.
void sweep_gaps(double speed, const std::function<double(double gap)>& measure_error) {
  for (Fixed gap = to_fixed(2 * speed / 60); gap <= to_fixed(3 * speed / 60); ++gap) {
    ASSERT_LT(measure_error(to_double(gap)), 0.01)
        << "speed " << speed << ", gap " << to_double(gap);
  }
}

/// Returns the greatest error in the velocity of a point 0.25 m from the body's center.
double measure_velocity_error(const Sample& sample, double expected_velocity_x) {
  return std::abs(sample.velocity_x - expected_velocity_x) +
         0.25 * std::abs(sample.angular_velocity);
}

struct GliderCollision {
  Settings settings = kSideView;
  int shape_kind = 0;
  double speed = 0;
  double mass_ratio = 1;
  double restitution = 1;
  double target_angle = 0;

  /// Returns the greatest velocity error after the impact, relative to `speed`.
  double operator()(double gap) const {
    TestWorld world(settings);
    if (settings.gravity != Vector2{}) {
      world.add_floor();
    }
    BodyDefinition glider{.shape = make_test_shape(shape_kind, 0.125, 2),
                          .position = to_fixed(0, 0.125),
                          .velocity = to_fixed(speed, 0),
                          .density = kFixedOne,
                          .friction = 0,
                          .restitution = to_fixed(restitution)};
    const BodyIndex striker = world.add_body(glider);
    glider.position.x = to_fixed(0.5 + gap);
    glider.angle = to_angle(target_angle);
    glider.velocity = {};
    glider.density = to_fixed(mass_ratio);
    const BodyIndex target = world.add_body(glider);
    world.run_for(gap / speed + 0.05);
    const double common_speed = speed / (1 + mass_ratio);
    return std::max(
               measure_velocity_error(world.get_sample(striker),
                                      common_speed * (1 - mass_ratio * restitution)),
               measure_velocity_error(world.get_sample(target), common_speed * (1 + restitution))) /
           speed;
  }
};

TEST(ImpactTiming, GlidersWithRoundGapsAndSpeedsExchangeVelocities) {
  for (int gap_index = 1; gap_index <= 20; ++gap_index) {
    for (int speed_index = 1; speed_index <= 22; ++speed_index) {
      const GliderCollision collide{.settings = {.gravity = to_fixed(0, -9.81)},
                                    .speed = 0.05 * speed_index};
      EXPECT_LT(collide(0.05 * gap_index), 0.01)
          << "speed " << collide.speed << ", gap " << 0.05 * gap_index;
    }
  }
}

TEST(ImpactTiming, GlidersObeyTheRestitutionFormulaAtEveryGap) {
  for (const double restitution : {1.0, 0.5, 0.0}) {
    SCOPED_TRACE(restitution);
    for (const double speed : {0.01, 0.05, 0.4}) {
      sweep_gaps(speed,
                 GliderCollision{.speed = speed, .mass_ratio = 3, .restitution = restitution});
    }
    sweep_gaps(0.1, GliderCollision{.shape_kind = 1, .speed = 0.1, .restitution = restitution});
  }
}

TEST(ImpactTiming, AlmostParallelEdgesCollideFlatAtEveryGap) {
  for (const double angle : {-1e-5, 1e-3}) {
    sweep_gaps(0.2, GliderCollision{.settings = kEmptySpace, .speed = 0.2, .target_angle = angle});
  }
}

TEST(ImpactTiming, BoxReboundsFromTwoPostsWithoutSpinAtEveryGap) {
  constexpr double kSpeed = 0.2;
  sweep_gaps(kSpeed, [&](double gap) {
    TestWorld world(kEmptySpace);
    world.add_wall(make_ball(0.1), 0.35 + gap, 0.2);
    world.add_wall(make_ball(0.1), 0.35 + gap + 3e-6, -0.2);
    const BodyIndex box = world.add_body({.shape = make_crate(0.25, 0.5),
                                          .velocity = to_fixed(kSpeed, 0),
                                          .friction = 0,
                                          .restitution = kFixedOne});
    world.run_for(0.1);
    return measure_velocity_error(world.get_sample(box), -kSpeed) / kSpeed;
  });
}

TEST(ImpactTiming, BallStrikesTwoOthersAtOnceAtEveryGap) {
  constexpr double kSpeed = 0.2;
  sweep_gaps(kSpeed, [&](double gap) {
    TestWorld world(kEmptySpace);
    const BodyIndex cue = world.add_body({.shape = make_ball(0.25),
                                          .position = to_fixed(-std::numbers::sqrt3 / 4 - gap, 0),
                                          .velocity = to_fixed(kSpeed, 0),
                                          .friction = 0,
                                          .restitution = kFixedOne});
    world.add_body({.shape = make_ball(0.25), .position = to_fixed(0, 0.25)});
    world.add_body({.shape = make_ball(0.25), .position = to_fixed(3e-6, -0.25)});
    world.run_for(0.1);
    return measure_velocity_error(world.get_sample(cue), -0.2 * kSpeed) / kSpeed;
  });
}

TEST(ImpactTiming, WeldedBodiesWithoutRestitutionStopAtEveryGap) {
  for (const double speed : {0.01, 0.05, 0.2}) {
    sweep_gaps(speed, [&](double gap) {
      TestWorld world(kEmptySpace);
      world.add_wall(make_crate(0.5, 5), 1 + gap, 0);
      BodyDefinition part{.shape = make_crate(0.5, 0.5), .velocity = to_fixed(speed, 0)};
      const BodyIndex front = world.add_body(part);
      part.position = to_fixed(-1, 0);
      part.density = to_fixed(20);
      const BodyIndex rear = world.add_body(part);
      world.add_joint(front, rear, {.type = JointType::kWeld, .anchor_a = to_fixed(-1, 0)});
      world.run_for(0.2);
      return measure_velocity_error(world.get_sample(rear), 0) / speed;
    });
  }
}

TEST(ImpactTiming, BallReboundsFromASleepingBlockAtEveryHeight) {
  for (int height_mm = 1800; height_mm < 2400; height_mm += 2) {
    const double height = height_mm / 1000.0;
    TestWorld world(kSideView);
    world.add_floor();
    world.add_body({.shape = make_crate(0.5, 0.25), .position = to_fixed(0, 0.25)});
    const BodyIndex ball = world.add_body({.shape = make_ball(0.2),
                                           .position = to_fixed(0, 0.7 + height),
                                           .restitution = to_fixed(0.5)});
    world.run_for(std::sqrt(2 * height / kGravity) + 0.1);
    const Sample sample = world.get_sample(ball);
    ASSERT_NEAR((sample.y - 0.7 + std::pow(sample.velocity_y, 2) / (2 * kGravity)) / height, 0.25,
                0.0025)
        << "height " << height;
  }
}

}  // namespace
}  // namespace tickarena::physics

#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

using std::numbers::pi;

BodyDefinition make_elastic_ball(double radius, Vector2 position, Vector2 velocity = {}) {
  return {.shape = make_ball(radius),
          .position = position,
          .velocity = velocity,
          .friction = 0,
          .restitution = kFixedOne};
}

/// Adds a wall of two boxes that meet on the x axis of `frame`. Its near face is at `distance`.
void add_split_wall(Trial& trial, TestWorld& world, const Incline& frame, double distance) {
  const double half_length = trial.draw_magnitude("half_length", 0.5, 100);
  const int kind = trial.draw_index("wall_kind", 2);
  for (const double y : {half_length, -half_length}) {
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_test_shape(kind, half_length, 0.06 / half_length),
                    .position = frame.to_world(distance + 0.06, y),
                    .angle = to_angle(frame.angle)});
  }
}

/// Half of the frames are parallel to an axis.
Incline draw_frame(Trial& trial) {
  const double angle = trial.draw_uniform("frame_angle", 0, 2 * pi);
  return {trial.draw_index("is_parallel", 2) == 1 ? std::round(angle * 2 / pi) * pi / 2 : angle};
}

TEST(ImpactSequenceProperty, RayAlongASeamHitsTheWall) {
  run_trials(200, [](Trial& trial) {
    const Incline frame = draw_frame(trial);
    const double distance = trial.draw_magnitude("distance", 0.1, 90);
    TestWorld world(kEmptySpace);
    add_split_wall(trial, world, frame, distance);
    const auto hit = world.engine.cast_ray({}, to_angle(frame.angle), kRayLengthMax);
    trial.expect_below("error", std::abs(to_double(hit.value_or(RayHit{}).distance) - distance),
                       0.0001);
  });
}

TEST(ImpactSequenceProperty, RayThatEndsJustBeforeAWallMissesIt) {
  TestWorld world(kEmptySpace);
  world.add_wall(make_crate(1, 1), 3, 0);
  EXPECT_FALSE(world.engine.cast_ray({}, 0, to_fixed(1.99999)));
  EXPECT_EQ(world.engine.cast_ray({}, 0, to_fixed(2.00001)).value().distance, to_fixed(2));
}

TEST(ImpactSequenceProperty, StruckBallReboundsFromASeam) {
  run_trials(100, [](Trial& trial) {
    const Incline frame = draw_frame(trial);
    const double radius = trial.draw_magnitude("radius", 0.06, 0.3);
    const double speed = trial.draw_magnitude("speed", 2, 55);
    const double gap = trial.draw_magnitude("gap", 0.002, 0.3);
    const double delay = trial.draw_uniform("delay", 0.02, 0.04);
    TestWorld world(kEmptySpace);
    add_split_wall(trial, world, frame, radius + gap);
    const BodyIndex struck = world.add_body(make_elastic_ball(radius, {}));
    const BodyIndex cue = world.add_body(make_elastic_ball(
        radius, frame.to_world(-2 * radius - speed * delay, 0), frame.to_world(speed, 0)));
    world.run_for(delay + 2 * gap / speed + 0.03);
    trial.expect_close("struck_x", frame.to_local(world.get_sample(struck)).x, 0, 0.003);
    trial.expect_close("cue_velocity", frame.to_local(world.get_sample(cue)).velocity_x, -speed);
  });
}

TEST(ImpactSequenceProperty, CrushedBallDoesNotPassThroughASeam) {
  for (const double speed : {0.3, 1.0, 5.0}) {
    TestWorld world(kEmptySpace);
    const BodyIndex ball = world.add_body({.shape = make_ball(0.1), .position = to_fixed(-0.4, 0)});
    world.add_body({.type = BodyType::kKinematic,
                    .shape = make_crate(0.5, 0.5),
                    .position = to_fixed(-1.3, 0),
                    .velocity = to_fixed(speed, 0)});
    world.add_wall(make_crate(0.05, 1), 0.05, -1);
    world.add_wall(make_crate(0.05, 1), 0.05, 1);
    world.run_for(1.5 / speed);
    EXPECT_LT(world.get_sample(ball).x, 0) << "speed=" << speed;
  }
}

TEST(ImpactSequenceProperty, FastBallPassesASharpCorner) {
  run_trials(40, [](Trial& trial) {
    const double speed = trial.draw_uniform("speed", 10, 40);
    const double distance = trial.draw_uniform("distance", 2, 3);
    TestWorld world(kEmptySpace);
    // The corner is at the origin.
    world.add_wall({.type = ShapeType::kPolygon,
                    .vertex_count = 3,
                    .vertices = {to_fixed(-3, -0.1), to_fixed(1.5, -0.1), to_fixed(1.5, 0.2)}},
                   3, 0.1);
    const BodyIndex ball = world.add_body({.shape = make_ball(0.05),
                                           .position = to_fixed(-0.13 - distance, -distance),
                                           .velocity = to_fixed(speed, speed)});
    world.run_for(0.5);
    trial.expect_below("error", std::abs(world.get_sample(ball).y + distance - speed / 2), 0.001);
  });
}

TEST(ImpactSequenceProperty, SecondImpactHasTheGeometryOfItsOwnTime) {
  run_trials(300, [](Trial& trial) {
    const Incline frame = draw_frame(trial);
    const double radius = trial.draw_magnitude("radius", 0.051, 0.5);
    const double speed = trial.draw_magnitude("speed", 0.3, 55);
    const double gap = trial.draw_magnitude("gap", 0.001, 0.3);
    const double angle = trial.draw_uniform("angle", -1.2, 1.2);
    const double delay = trial.draw_uniform("delay", 0.02, 0.04);
    const bool is_asleep = trial.draw_index("is_asleep", 2) == 1;
    const double damping = 2 * trial.draw_index("is_damped", speed > 3 ? 2 : 1);
    TestWorld world({.linear_damping = to_fixed(damping)});
    const BodyIndex last =
        world.add_body(make_elastic_ball(radius, frame.to_world(gap + 2 * radius * std::cos(angle),
                                                                2 * radius * std::sin(angle))),
                       is_asleep);
    const BodyIndex middle = world.add_body(make_elastic_ball(radius, {}), is_asleep);
    world.add_body(make_elastic_ball(radius, frame.to_world(-2 * radius - speed * delay, 0),
                                     frame.to_world(speed, 0)));
    const double duration = std::ceil(60 * (0.08 + 1.3 * gap / speed)) / 60;
    world.run_for(duration);
    const double final_speed = speed * std::exp(-damping * duration);
    const Incline impact_frame{frame.angle + angle};
    const Sample sample = impact_frame.to_local(world.get_sample(last));
    trial.expect_close("speed", sample.velocity_x, final_speed * std::cos(angle));
    trial.expect_close("direction", std::atan2(sample.velocity_y, sample.velocity_x), 0, 0.02);
    trial.expect_close("middle_speed", impact_frame.to_local(world.get_sample(middle)).velocity_y,
                       -final_speed * std::sin(angle), 0.005 * speed);
  });
}

TEST(ImpactSequenceProperty, FastImpactPassesAlongASpacedRow) {
  run_trials(60, [](Trial& trial) {
    const int count = 3 + trial.draw_index("extra_count", 20);
    const double speed = trial.draw_magnitude("speed", 5, 55);
    const double gap = trial.draw_magnitude("gap", 0.001, 0.2);
    TestWorld world(kEmptySpace);
    world.add_body(make_elastic_ball(0.1, to_fixed(-1.2, 0), to_fixed(speed, 0)));
    for (int index = 0; index < count; ++index) {
      world.add_body(make_elastic_ball(0.1, to_fixed(index * (0.2 + gap), 0)), /*is_asleep=*/true);
    }
    world.run_for(1.5);
    trial.expect_close("velocity", world.get_sample(count).velocity_x, speed);
    trial.expect_close("x", world.get_sample(count).x, 1.5 * speed - 1.2 + 0.2 * count);
  });
}

TEST(ImpactSequenceProperty, BounceOnADampedFloorAddsNoSpeed) {
  run_trials(60, [](Trial& trial) {
    const double damping = trial.draw_uniform("damping", 1, 15);
    const double speed = trial.draw_magnitude("speed", 2, 50);
    const double gap = speed * trial.draw_uniform("delay", 0.01, 0.03);
    TestWorld world({.linear_damping = to_fixed(damping)});
    world.add_wall(make_crate(0.5, 5), 0.6 + gap, 0);
    const BodyIndex ball = world.add_body(make_elastic_ball(0.1, {}, to_fixed(speed, 0)));
    world.run_for(0.1);
    trial.expect_close("velocity", world.get_sample(ball).velocity_x,
                       -speed * std::exp(-0.1 * damping));
  });
}

TEST(ImpactSequenceProperty, BallStaysInFrontOfAFastPaddle) {
  run_trials(200, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.051, 0.2);
    const double speed = trial.draw_uniform("speed", 10, 60);
    const double paddle_speed = trial.draw_uniform("paddle_speed", 10, 60);
    const bool is_kinematic = trial.draw_index("is_kinematic", 2) == 1;
    TestWorld world(kEmptySpace);
    const BodyIndex paddle =
        world.add_body({.type = is_kinematic ? BodyType::kKinematic : BodyType::kDynamic,
                        .shape = make_crate(0.05, 5),
                        .position = to_fixed(trial.draw_uniform("distance", 2, 4), 0),
                        .velocity = to_fixed(-paddle_speed, 0),
                        .density = kDensityMax});
    const BodyIndex ball = world.add_body(make_elastic_ball(radius, {}, to_fixed(speed, 0)));
    world.run_for(0.25);
    trial.expect_below(
        "overlap", world.get_sample(ball).x + radius + 0.05 - world.get_sample(paddle).x, 0.003);
    trial.expect_close("velocity", world.get_sample(ball).velocity_x,
                       -std::min(speed + 2 * paddle_speed, 60.0));
  });
}

}  // namespace
}  // namespace tickarena::physics

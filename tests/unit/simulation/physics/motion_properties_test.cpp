#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

using std::numbers::pi;

TEST(MotionProperty, BodyWithoutFrictionKeepsMovingAndSpinning) {
  run_trials(100, [](Trial& trial) {
    const bool has_floor = trial.draw_index("has_floor", 2) == 1;
    const int kind = trial.draw_index("kind", 4);
    const double size = trial.draw_magnitude("size", 0.051, 3);
    const double speed = trial.draw_magnitude("speed", 0.0003, 9);
    const double spin =
        !has_floor || kind == kBallKind ? trial.draw_magnitude("spin", 0.003, 10) : 0;
    const double velocity = spin != 0 && trial.draw_index("only_spins", 2) == 1 ? 0 : speed;
    TestWorld world(has_floor ? kSideView : kEmptySpace);
    world.add_floor();
    const BodyIndex body = world.add_body({.shape = make_test_shape(kind, size),
                                           .position = to_fixed(0, has_floor ? size : 20),
                                           .velocity = to_fixed(velocity, 0),
                                           .angular_velocity = to_fixed(spin),
                                           .density = trial.draw_density(),
                                           .friction = 0});
    world.run_for(10);
    trial.expect_close("x", world.get_sample(body).x, 10 * velocity);
    trial.expect_close("angular_velocity", world.get_sample(body).angular_velocity, spin,
                       spin == 0 ? 1e-3 : 0);
  });
}

TEST(MotionProperty, DampedBodyTravelsItsSpeedOverTheDampingAndSleeps) {
  run_trials(100, [](Trial& trial) {
    const double damping = trial.draw_magnitude("damping", 0.1, 30);
    const double speed = damping * trial.draw_magnitude("distance", 0.01, 2);
    const double angular_damping = trial.draw_magnitude("angular_damping", 0.1, 30);
    const double spin = angular_damping * trial.draw_magnitude("angle", 0.03, 3);
    TestWorld world(
        {.linear_damping = to_fixed(damping), .angular_damping = to_fixed(angular_damping)});
    const BodyIndex body = world.add_body({.shape = make_crate(0.3, 0.3),
                                           .velocity = to_fixed(speed, 0),
                                           .angular_velocity = to_fixed(spin)});
    world.run_for(1 + 11 / std::min(damping, angular_damping));
    trial.expect_close("x", world.get_sample(body).x, speed / damping, 8e-4);
    trial.expect_close("angle", world.get_sample(body).angle, spin / angular_damping, 3e-3);
    trial.expect_close("is_awake", world.get_sample(body).is_awake, 0);
  });
}

TEST(MotionProperty, BodyOnASlopeSlidesRollsOrStaysByItsFriction) {
  run_trials(300, [](Trial& trial) {
    const int kind = trial.draw_index("kind", 4);
    const double gravity = trial.draw_magnitude("gravity", 1.6, 25);
    const double size = trial.draw_magnitude("size", 0.051, 2);
    const double slope = trial.draw_magnitude("slope", 0.003, 0.9);
    const double friction_ratio =
        std::array{0.0, 0.2, 0.6, 0.98, 1.02, 1.5}[trial.draw_index("friction_case", 6)];
    const Fixed friction = to_fixed(friction_ratio * std::tan(slope));
    const Incline incline{-slope};
    TestWorld world({.gravity = to_fixed(0, -gravity)});
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_crate(200, 0.5),
                    .position = incline.to_world(0, -0.5),
                    .angle = to_angle(-slope),
                    .friction = friction});
    const BodyIndex body = world.add_body({.shape = make_test_shape(kind, size, 2),
                                           .position = incline.to_world(0, size),
                                           .angle = to_angle(-slope),
                                           .density = trial.draw_density(),
                                           .friction = friction,
                                           .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(3);
    const double acceleration =
        gravity * std::sin(slope) * std::max(1 - friction_ratio, kind == kBallKind ? 2.0 / 3 : 0);
    const Sample sample = incline.to_local(world.get_sample(body));
    trial.expect_close("speed", sample.velocity_x, 3 * acceleration, 6e-4);
    trial.expect_close("distance", sample.x, 4.5 * acceleration, 1e-3);
    if (acceleration == 0) {
      trial.expect_close("is_awake", sample.is_awake, 0);
    }
  });
}

TEST(MotionProperty, FrictionStopsABlockAtTheTextbookDistance) {
  run_trials(150, [](Trial& trial) {
    const double size = trial.draw_magnitude("size", 0.051, 2);
    const double friction = trial.draw_magnitude("friction", 0.002, 1.5);
    const double duration = trial.draw_magnitude("duration", 0.05, 3);
    const double speed = friction * kGravity * duration;
    TestWorld world(kSideView);
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_crate(200, 0.5),
                    .position = to_fixed(0, -0.5),
                    .friction = to_fixed(friction)});
    const BodyIndex block =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 3), size, 2),
                        .position = to_fixed(0, size),
                        .velocity = to_fixed(speed, 0),
                        .density = trial.draw_density(),
                        .friction = to_fixed(friction),
                        .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(duration + 1);
    trial.expect_close("x", world.get_sample(block).x, speed * duration / 2, 1e-4);
    trial.expect_close("is_awake", world.get_sample(block).is_awake, 0);
  });
}

TEST(MotionProperty, SlidingDiscEndsUpRollingAtTwoThirdsOfItsSpeed) {
  run_trials(60, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.05, 3);
    const double speed = trial.draw_magnitude("speed", 0.005, 16);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex disc = world.add_body({.shape = make_ball(radius),
                                           .position = to_fixed(0, radius),
                                           .velocity = to_fixed(speed, 0),
                                           .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(8);
    trial.expect_close("speed", world.get_sample(disc).velocity_x, speed * 2 / 3);
  });
}

TEST(MotionProperty, BallThatLeavesATableHasTheTextbookRange) {
  run_trials(100, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.05, 0.35);
    const double speed = trial.draw_magnitude("speed", 2, 40);
    const double height = trial.draw_magnitude("height", 0.3, 10);
    const double run_up = speed * trial.draw_uniform("run_up_s", 0.1, 0.2);
    TestWorld world(kSideView);
    world.add_wall(make_test_shape(trial.draw_index("table_kind", 2), 0.1, 100), -10, -0.1);
    const BodyIndex ball = world.add_body({.shape = make_ball(radius),
                                           .position = to_fixed(-run_up, radius),
                                           .velocity = to_fixed(speed, 0),
                                           .friction = 0});
    world.run_for(run_up / speed + std::sqrt(2 * height / kGravity));
    const Sample sample = world.get_sample(ball);
    trial.expect_close("x", sample.x, speed * std::sqrt(2 * (radius - sample.y) / kGravity));
  });
}

TEST(MotionProperty, MotorKeepsItsSpeed) {
  run_trials(100, [](Trial& trial) {
    const bool is_lift = trial.draw_index("is_lift", 2) == 1;
    const double speed = trial.draw_magnitude("speed", 0.002, 4);
    TestWorld world(trial.draw_index("is_top_down", 2) == 1 ? kTopDown : kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex body =
        world.add_body({.shape = make_ball(trial.draw_magnitude("radius", 0.05, 3)),
                        .density = to_fixed(trial.draw_magnitude("density", 0.11, 20))});
    world.add_joint(pivot, body,
                    {.type = is_lift ? JointType::kPrismatic : JointType::kRevolute,
                     .axis_angle = kQuarterTurn,
                     .motor_speed = to_fixed(speed),
                     .motor_force_max = kForceMax});
    world.run_for(10);
    const Sample sample = world.get_sample(body);
    trial.expect_close("speed", is_lift ? sample.y / 10 : sample.angular_velocity, speed);
  });
}

TEST(MotionProperty, SpringKeepsItsPeriodAndAmplitude) {
  run_trials(100, [](Trial& trial) {
    const double frequency = trial.draw_magnitude("frequency", 0.12, 14);
    const double amplitude = trial.draw_magnitude("amplitude", 0.005, 0.5);
    const double size = trial.draw_magnitude("size", 0.051, 1);
    TestWorld world(kSideView);
    const BodyIndex floor = world.add_floor();
    const BodyIndex body =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 4), size),
                        .position = to_fixed(amplitude, size),
                        .density = trial.draw_density(),
                        .friction = 0});
    world.add_joint(floor, body,
                    {.type = JointType::kSpring,
                     .anchor_a = to_fixed(-3, size + 0.5),
                     .length = to_fixed(3),
                     .frequency = to_fixed(frequency),
                     .damping_ratio = 0});
    const Oscillation motion = measure_oscillation(world, [&] { return world.get_sample(body).x; });
    trial.expect_close("period", motion.period, 1 / frequency);
    // Two samples give the amplitude of a sine wave, wherever its peak is between them.
    const double first = world.get_sample(body).x;
    world.engine.step();
    const double phase = 2 * pi / 60 / motion.period;
    trial.expect_close(
        "amplitude",
        frequency < 2 ? motion.amplitude
                      : std::hypot(first, (world.get_sample(body).x - first * std::cos(phase)) /
                                              std::sin(phase)),
        amplitude);
  });
}

TEST(MotionProperty, PendulumKeepsItsPeriodAndAmplitude) {
  run_trials(100, [](Trial& trial) {
    const bool is_hinged = trial.draw_index("is_hinged", 2) == 1;
    const double length = trial.draw_magnitude("length", 0.25, 10);
    const double angle = trial.draw_magnitude("angle", 0.005, 3);
    const double radius = trial.draw_magnitude("radius", 0.05, length / 2);
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex bob = world.add_body({.shape = make_ball(radius),
                                          .position = Incline{angle}.to_world(0, -length),
                                          .angle = to_angle(angle),
                                          .density = trial.draw_density()});
    world.add_joint(pivot, bob,
                    {.type = is_hinged ? JointType::kRevolute : JointType::kDistance,
                     .anchor_b = to_fixed(0, is_hinged ? length : 0)});
    const Oscillation swing = measure_oscillation(
        world, [&] { return std::atan2(world.get_sample(bob).x, -world.get_sample(bob).y); });
    const double effective_length = length + (is_hinged ? radius * radius / 2 / length : 0);
    trial.expect_close(
        "period", swing.period,
        4 * std::sqrt(effective_length / kGravity) * std::comp_ellint_1(std::sin(angle / 2)));
    trial.expect_close("amplitude", swing.amplitude, angle);
  });
}

TEST(MotionProperty, TetheredBallKeepsItsSpeedOnACircle) {
  run_trials(60, [](Trial& trial) {
    const bool is_hinged = trial.draw_index("is_hinged", 2) == 1;
    const double length = trial.draw_magnitude("length", 0.3, 4);
    const double rate = trial.draw_magnitude("rate", 0.01, std::min(50 / length, 60.0));
    TestWorld world(kEmptySpace);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex ball = world.add_body({.shape = make_ball(0.2),
                                           .position = to_fixed(length, 0),
                                           .velocity = to_fixed(0, rate * length),
                                           .angular_velocity = to_fixed(rate)});
    world.add_joint(pivot, ball,
                    {.type = is_hinged ? JointType::kRevolute : JointType::kDistance,
                     .anchor_b = to_fixed(is_hinged ? -length : 0, 0)});
    world.run_for(10);
    const Sample sample = world.get_sample(ball);
    trial.expect_close("speed", std::hypot(sample.velocity_x, sample.velocity_y), rate * length);
  });
}

TEST(MotionProperty, HangingSpringSettlesAtItsStaticExtension) {
  run_trials(40, [](Trial& trial) {
    const double rate = 2 * pi * trial.draw_magnitude("frequency", 0.3, 5);
    const double damping_ratio = trial.draw_magnitude("damping_ratio", 0.1, 5);
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex load = world.add_body(
        {.shape = make_ball(0.2), .position = to_fixed(0, -2), .density = trial.draw_density()});
    world.add_joint(pivot, load,
                    {.type = JointType::kSpring,
                     .frequency = to_fixed(rate / 2 / pi),
                     .damping_ratio = to_fixed(damping_ratio)});
    world.run_for(1 + 100 / rate);
    trial.expect_close("extension", -2 - world.get_sample(load).y, kGravity / rate / rate);
    trial.expect_close("is_awake", world.get_sample(load).is_awake, 0);
  });
}

TEST(MotionProperty, SpringWithAnOffCenterAnchorKeepsItsEnergy) {
  run_trials(40, [](Trial& trial) {
    const double rate = 2 * pi * trial.draw_magnitude("frequency", 0.2, 2);
    const double lever = trial.draw_uniform("lever", 0.05, 0.5);
    TestWorld world(kEmptySpace);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex disc = world.add_body(
        {.shape = make_ball(0.5), .position = to_fixed(5, 0), .velocity = to_fixed(1, 0)});
    const JointId joint_id = world.add_joint(pivot, disc,
                                             {.type = JointType::kSpring,
                                              .anchor_b = to_fixed(0, lever),
                                              .frequency = to_fixed(rate / 2 / pi),
                                              .damping_ratio = 0});
    world.run_for(10);
    const Sample sample = world.get_sample(disc);
    const double extension =
        to_double(world.engine.find_joint_position(joint_id).value()) - std::hypot(5, lever);
    const double speed = std::hypot(sample.velocity_x, sample.velocity_y,
                                    sample.angular_velocity * std::sqrt(0.125));
    trial.expect_close("equivalent_speed", std::hypot(speed, rate * extension), 1);
  });
}

}  // namespace
}  // namespace tickarena::physics

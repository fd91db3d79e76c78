#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

using std::numbers::pi;

/// Adds a ball of radius 0.1 m whose density is `density`.
BodyIndex add_bob(TestWorld& world, Vector2 position, double density) {
  return world.add_body(
      {.shape = make_ball(0.1), .position = position, .density = to_fixed(density)});
}

TEST(LinkageProperty, DoublePendulumKeepsItsEnergy) {
  run_trials(40, [](Trial& trial) {
    const bool is_hinged = trial.draw_index("is_hinged", 2) == 1;
    const double length = trial.draw_magnitude("length", 0.5, 5);
    const Incline incline{trial.draw_magnitude("angle", 0.02, pi / 2)};
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 0.05, 5);
    TestWorld world(kSideView);
    BodyIndex previous = world.add_pivot();
    // The lower link is shorter, so that its bob cannot hit the pivot.
    const std::array depths = {0.0, length, 1.6 * length};
    for (const int link : {1, 2}) {
      const BodyIndex bob =
          add_bob(world, incline.to_world(0, -depths[link]), link == 1 ? 10 : 10 * mass_ratio);
      world.add_joint(
          previous, bob,
          {.type = is_hinged ? JointType::kRevolute : JointType::kDistance,
           .anchor_b = incline.to_world(0, is_hinged ? depths[link] - depths[link - 1] : 0)});
      previous = bob;
    }
    const auto sum_energy = [&] {
      double energy = 0;
      for (const BodyIndex bob : {1, 2}) {
        const Sample sample = world.get_sample(bob);
        energy += get_mass(world, bob) *
                  (kGravity * (sample.y + depths[bob]) + compute_kinetic_energy(sample, 0.005));
      }
      return energy;
    };
    const double initial_energy = sum_energy();
    world.run_for(10);
    trial.expect_close("energy", sum_energy(), initial_energy);
  });
}

TEST(LinkageProperty, HeavyBobOnALightChainSwingsAsAPendulum) {
  run_trials(30, [](Trial& trial) {
    const int link_count = 2 + trial.draw_index("extra_link_count", 5);
    const double length = trial.draw_magnitude("length", 1.5, 6);
    const Incline incline{trial.draw_magnitude("angle", 0.02, 0.5)};
    const double density = trial.draw_magnitude("density", 30, 1000);
    TestWorld world(kSideView);
    BodyIndex bob = world.add_pivot();
    double moment = 0;
    double inertia = 0;
    for (int link = 1; link <= link_count; ++link) {
      const double radius = length * link / link_count;
      const BodyIndex previous = std::exchange(
          bob, add_bob(world, incline.to_world(0, -radius), link == link_count ? density : 1));
      world.add_joint(previous, bob, {});
      moment += get_mass(world, bob) * radius;
      inertia += get_mass(world, bob) * radius * radius;
    }
    const Oscillation swing = measure_oscillation(
        world, [&] { return std::atan2(world.get_sample(bob).x, -world.get_sample(bob).y); });
    trial.expect_close("period", swing.period,
                       4 * std::sqrt(inertia / moment / kGravity) *
                           std::comp_ellint_1(std::sin(incline.angle / 2)));
    trial.expect_close("amplitude", swing.amplitude, incline.angle);
  });
}

TEST(LinkageProperty, LoadedBeamAcceleratesAsAnAtwoodMachine) {
  run_trials(60, [](Trial& trial) {
    const double arm = trial.draw_magnitude("arm", 1, 5);
    const double density = trial.draw_magnitude("density", 2, 400);
    const double mass_ratio = 1 + trial.draw_magnitude("excess", 0.01, 1);
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex beam = world.add_body({.shape = make_crate(arm, 0.05), .density = kFixedOne});
    world.add_joint(pivot, beam, {.type = JointType::kRevolute});
    const BodyIndex light = add_bob(world, to_fixed(-arm, -5), density);
    const BodyIndex heavy = add_bob(world, to_fixed(arm, -5), density * mass_ratio);
    world.add_joint(beam, light, {.anchor_a = to_fixed(-arm, 0)});
    world.add_joint(beam, heavy, {.anchor_a = to_fixed(arm, 0)});
    world.run_for(0.25);
    const double inertia = get_mass(world, light) + get_mass(world, heavy) +
                           get_mass(world, beam) * (1 + 0.0025 / arm / arm) / 3;
    trial.expect_close(
        "speed", world.get_sample(light).velocity_y,
        0.25 * kGravity * (get_mass(world, heavy) - get_mass(world, light)) / inertia);
  });
}

TEST(LinkageProperty, CartRollsDownASlopeByTheInertiaOfItsWheels) {
  run_trials(60, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.05, 0.5);
    const Incline incline{-trial.draw_magnitude("slope", 0.005, 0.35)};
    TestWorld world(kSideView);
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_crate(200, 0.5),
                    .position = incline.to_world(0, -0.5),
                    .angle = to_angle(incline.angle)});
    const BodyIndex chassis =
        world.add_body({.shape = make_crate(1, 0.1),
                        .position = incline.to_world(0, radius + 0.1),
                        .angle = to_angle(incline.angle),
                        .density = to_fixed(trial.draw_magnitude("density", 0.5, 50))});
    for (const double offset : {-0.8, 0.8}) {
      const BodyIndex wheel = world.add_body(
          {.shape = make_ball(radius), .position = incline.to_world(offset, radius)});
      world.add_joint(chassis, wheel,
                      {.type = JointType::kRevolute, .anchor_a = to_fixed(offset, -0.1)});
    }
    world.run_for(3);
    const double wheel_mass = get_mass(world, chassis + 1);
    const double mass = get_mass(world, chassis) + 2 * wheel_mass;
    trial.expect_close("speed", incline.to_local(world.get_sample(chassis)).velocity_x,
                       -3 * kGravity * std::sin(incline.angle) * mass / (mass + wheel_mass));
  });
}

TEST(LinkageProperty, LinkedPairKeepsSpinning) {
  run_trials(60, [](Trial& trial) {
    const JointType type = std::array{JointType::kDistance, JointType::kRevolute,
                                      JointType::kWeld}[trial.draw_index("type", 3)];
    const double length = trial.draw_magnitude("length", 0.3, 1.9);
    const double rate = trial.draw_magnitude("rate", 0.02, 30);
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 0.05, 20);
    TestWorld world(kEmptySpace);
    const double radius = length * mass_ratio / (1 + mass_ratio);
    for (const double x : {radius, radius - length}) {
      world.add_body({.shape = make_ball(0.1),
                      .position = to_fixed(x, 0),
                      .velocity = to_fixed(0, rate * x),
                      .angular_velocity = to_fixed(rate),
                      .density = to_fixed(x > 0 ? 10 : 10 * mass_ratio)});
    }
    const double lever = type == JointType::kDistance ? 0 : length / 2;
    world.add_joint(
        0, 1, {.type = type, .anchor_a = to_fixed(-lever, 0), .anchor_b = to_fixed(lever, 0)});
    world.run_for(10);
    const Sample first = world.get_sample(0);
    const Sample second = world.get_sample(1);
    trial.expect_close(
        "speed",
        std::hypot(first.velocity_x - second.velocity_x, first.velocity_y - second.velocity_y),
        rate * length);
  });
}

TEST(LinkageProperty, LinkedPairOnAPopulatedDampedFloorSlowsDownByTheDamping) {
  run_trials(60, [](Trial& trial) {
    const double damping = trial.draw_magnitude("damping", 1, 4);
    const double length = trial.draw_magnitude("length", 0.3, 1.9);
    const double rate = trial.draw_magnitude("rate", 0.5, 30);
    TestWorld world({.linear_damping = to_fixed(damping)});
    for (const double x : {length / 2, -length / 2}) {
      world.add_body(
          {.shape = make_ball(0.1), .position = to_fixed(x, 0), .velocity = to_fixed(0, rate * x)});
    }
    world.add_joint(0, 1, {});
    for (int index = 0; index < 100; ++index) {
      add_bob(world, to_fixed(index, 10), 5);
    }
    world.run_for(0.5);
    const Sample sample = world.get_sample(0);
    trial.expect_close("speed", std::hypot(sample.velocity_x, sample.velocity_y),
                       rate * length / 2 * std::exp(-damping / 2));
    trial.expect_below("stretch", std::abs(2 * std::hypot(sample.x, sample.y) - length), 0.003);
  });
}

TEST(LinkageProperty, BeadOnATurningRodMovesOutwardExponentially) {
  run_trials(40, [](Trial& trial) {
    const double rate = trial.draw_magnitude("rate", 0.1, 8);
    const double radius = trial.draw_magnitude("radius", 0.1, 1);
    TestWorld world(kEmptySpace);
    const BodyIndex rod = world.add_body({.type = BodyType::kKinematic,
                                          .shape = make_crate(5, 0.05),
                                          .angular_velocity = to_fixed(rate)});
    const BodyIndex bead = world.add_body({.shape = make_ball(0.1),
                                           .position = to_fixed(radius, 0),
                                           .velocity = to_fixed(0, rate * radius),
                                           .angular_velocity = to_fixed(rate)});
    world.add_joint(rod, bead, {.type = JointType::kPrismatic});
    const double duration = std::round(120 / rate) / 60;
    world.run_for(duration);
    trial.expect_close("radius", std::hypot(world.get_sample(bead).x, world.get_sample(bead).y),
                       radius * std::cosh(rate * duration));
  });
}

TEST(LinkageProperty, WeakMotorAcceleratesAWheelByItsTorque) {
  run_trials(60, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.2, 2);
    const double acceleration = trial.draw_magnitude("acceleration", 0.005, 5);
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex wheel = world.add_body({.shape = make_ball(radius), .density = to_fixed(100)});
    const double inertia = get_mass(world, wheel) * radius * radius / 2;
    world.add_joint(pivot, wheel,
                    {.type = JointType::kRevolute,
                     .motor_speed = to_fixed(25),
                     .motor_force_max = to_force(inertia * acceleration)});
    world.run_for(4);
    trial.expect_close("angular_velocity", world.get_sample(wheel).angular_velocity,
                       4 * acceleration);
  });
}

TEST(LinkageProperty, DampedSpringDecaysByItsDampingRatio) {
  run_trials(60, [](Trial& trial) {
    const double rate = 2 * pi * trial.draw_magnitude("frequency", 0.15, 8);
    const double damping_ratio = trial.draw_magnitude("damping_ratio", 0.005, 0.9);
    const double amplitude = trial.draw_magnitude("amplitude", 0.02, 0.5);
    TestWorld world(kEmptySpace);
    const BodyIndex first = add_bob(world, {}, 10);
    const BodyIndex second =
        add_bob(world, to_fixed(2 + amplitude, 0), trial.draw_magnitude("density", 0.2, 500));
    world.add_joint(first, second,
                    {.type = JointType::kSpring,
                     .length = to_fixed(2),
                     .frequency = to_fixed(rate / 2 / pi),
                     .damping_ratio = to_fixed(damping_ratio)});
    const double damped_rate = rate * std::sqrt(1 - damping_ratio * damping_ratio);
    double error = 0;
    for (int step = 1; step < 60 * 20 / rate; ++step) {
      world.engine.step();
      const double time = step / 60.0;
      const double expected = std::exp(-damping_ratio * rate * time) *
                              (std::cos(damped_rate * time) +
                               damping_ratio * rate / damped_rate * std::sin(damped_rate * time));
      const double extension = world.get_sample(second).x - world.get_sample(first).x - 2;
      error = std::max(error, std::abs(extension / amplitude - expected));
    }
    trial.expect_below("relative_error", error, 0.02);
  });
}

TEST(LinkageProperty, SpringKeepsTheSumOfKineticAndElasticEnergy) {
  run_trials(60, [](Trial& trial) {
    const double rate = 2 * pi * trial.draw_magnitude("frequency", 0.15, 8);
    const double amplitude = trial.draw_magnitude("amplitude", 0.005, 0.5);
    TestWorld world(kEmptySpace);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex bob = add_bob(world, to_fixed(2 + amplitude, 0), 10);
    world.add_joint(pivot, bob,
                    {.type = JointType::kSpring,
                     .length = to_fixed(2),
                     .frequency = to_fixed(rate / 2 / pi),
                     .damping_ratio = 0});
    double error = 0;
    for (int step = 0; step < 600; ++step) {
      world.engine.step();
      const Sample sample = world.get_sample(bob);
      const double energy = std::pow(sample.x - 2, 2) + std::pow(sample.velocity_x / rate, 2);
      error = std::max(error, std::abs(energy / amplitude / amplitude - 1));
    }
    trial.expect_below("relative_error", error, 0.02);
  });
}

TEST(LinkageProperty, DampedPendulumDecaysAtHalfTheDampingRate) {
  run_trials(40, [](Trial& trial) {
    const double damping = trial.draw_magnitude("damping", 0.01, 3);
    const double length = trial.draw_magnitude("length", 0.3, 2);
    const Incline incline{trial.draw_magnitude("angle", 0.02, 0.1)};
    TestWorld world({.gravity = kSideView.gravity, .linear_damping = to_fixed(damping)});
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex bob = add_bob(world, incline.to_world(0, -length), 10);
    world.add_joint(pivot, bob, {});
    const double rate = std::sqrt(kGravity / length - damping * damping / 4);
    world.run_for(2 * pi / rate);
    trial.expect_close("x", world.get_sample(bob).x,
                       length * std::sin(incline.angle) * std::exp(-damping * pi / rate));
  });
}

TEST(LinkageProperty, StiffSpringKeepsItsFrequency) {
  run_trials(40, [](Trial& trial) {
    const double phase = 2 * pi * trial.draw_uniform("frequency", 10, 29) / 60;
    TestWorld world(kEmptySpace);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex bob = add_bob(world, to_fixed(2.1, 0), 10);
    world.add_joint(pivot, bob,
                    {.type = JointType::kSpring,
                     .length = to_fixed(2),
                     .frequency = to_fixed(phase * 60 / 2 / pi),
                     .damping_ratio = 0});
    world.run_for(1);
    trial.expect_close("extension", world.get_sample(bob).x - 2, 0.1 * std::cos(60 * phase), 0.004);
  });
}

TEST(LinkageProperty, BallisticPendulumSwingsWithTheMomentumOfTheBall) {
  run_trials(60, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 1, 50);
    const double density = trial.draw_magnitude("density", 0.5, 10);
    const double delay = trial.draw_uniform("delay", 0.02, 0.05);
    TestWorld world(kSideView);
    const BodyIndex beam = world.add_wall(make_ball(0.05), 0, 3);
    const BodyIndex block = world.add_body({.shape = make_crate(0.4, 0.2)});
    for (const double x : {-0.3, 0.3}) {
      world.add_joint(beam, block, {.anchor_a = to_fixed(x, 0), .anchor_b = to_fixed(x, 0)});
    }
    const BodyIndex ball =
        world.add_body({.shape = make_ball(0.05),
                        .position = to_fixed(-0.45 - speed * delay, -kGravity * delay * delay / 2),
                        .velocity = to_fixed(speed, kGravity * delay),
                        .density = to_fixed(density),
                        .friction = 0});
    world.run_for(0.1);
    trial.expect_close("speed", world.get_sample(block).velocity_x,
                       speed / (1 + get_mass(world, block) / get_mass(world, ball)) *
                           std::cos(std::sqrt(kGravity / 3) * (0.1 - delay)));
  });
}

TEST(LinkageProperty, BlockOnParallelStringsSwingsAsAPendulumAndNeverTurns) {
  run_trials(30, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.4, 10);
    const Incline incline{trial.draw_magnitude("angle", 0.005, 1.4)};
    TestWorld world(kSideView);
    const BodyIndex beam = world.add_wall(make_ball(0.05), 0, 5);
    const BodyIndex block =
        world.add_body({.shape = make_crate(0.4, 0.2), .position = incline.to_world(0, -length)});
    for (const double x : {-0.3, 0.3}) {
      world.add_joint(beam, block, {.anchor_a = to_fixed(x, -5), .anchor_b = to_fixed(x, 0)});
    }
    const Oscillation swing = measure_oscillation(
        world, [&] { return std::atan2(world.get_sample(block).x, -world.get_sample(block).y); });
    trial.expect_close(
        "period", swing.period,
        4 * std::sqrt(length / kGravity) * std::comp_ellint_1(std::sin(incline.angle / 2)));
    trial.expect_close("amplitude", swing.amplitude, incline.angle);
    trial.expect_close("block_angle", world.get_sample(block).angle, 0, 1e-3);
  });
}

TEST(LinkageProperty, ChainOrBridgeOfRandomMassesNeverGainsEnergy) {
  run_trials(30, [](Trial& trial) {
    const int link_count = 2 + trial.draw_index("extra_link_count", 14);
    const double length = trial.draw_magnitude("length", 0.25, 1.5);
    const bool is_bridge = trial.draw_index("is_bridge", 2) == 1;
    const bool is_hinged = trial.draw_index("is_hinged", 2) == 1;
    const double density_max = trial.draw_magnitude("density_max", 0.2, 1000);
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    world.add_wall(make_crate(50, 0.5), 0, -0.5 - 0.7 * link_count * length);
    const JointType type = is_hinged ? JointType::kRevolute : JointType::kDistance;
    const Vector2 lever = to_fixed(is_hinged ? length / 2 : 0, 0);
    BodyIndex previous = pivot;
    for (int link = 1; link <= link_count; ++link) {
      const BodyIndex body =
          world.add_body({.shape = is_hinged ? make_crate(length / 2, 0.05) : make_ball(0.1),
                          .position = to_fixed(link * length, 0),
                          .density = to_fixed(trial.draw_magnitude("density", 0.11, density_max))});
      world.add_joint(std::exchange(previous, body), body,
                      {.type = type, .anchor_a = lever, .anchor_b = -lever});
    }
    if (is_bridge) {
      world.add_joint(previous, pivot,
                      {.type = type,
                       .anchor_a = lever,
                       .anchor_b = to_fixed((link_count + 1) * length, 0) - lever});
    }
    const double gyration_square = is_hinged ? (length * length / 4 + 0.0025) / 3 : 0.005;
    double energy_max = 0;
    for (int step = 0; step < 600; ++step) {
      world.engine.step();
      double energy = 0;
      double mass = 0;
      for (BodyIndex index = 2; index <= previous; ++index) {
        const Sample sample = world.get_sample(index);
        mass += get_mass(world, index);
        energy += get_mass(world, index) *
                  (kGravity * sample.y + compute_kinetic_energy(sample, gyration_square));
      }
      energy_max = std::max(energy_max, energy / mass);
    }
    trial.expect_below("relative_gain", energy_max / (kGravity * link_count * length / 2), 0.01);
  });
}

}  // namespace
}  // namespace tickarena::physics

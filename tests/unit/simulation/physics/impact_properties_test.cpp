#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

TEST(ImpactProperty, GlidersOnATrackObeyTheRestitutionFormula) {
  run_trials(300, [](Trial& trial) {
    const double size = trial.draw_magnitude("size", 0.051, 2);
    const double speed = trial.draw_magnitude("speed", 0.005, 25);
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 0.02, 50);
    const double restitution = trial.draw_restitution();
    const Shape shape =
        make_test_shape(std::array{0, 1, kBallKind}[trial.draw_index("kind", 3)], size);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex first = world.add_body(
        {.shape = shape,
         .position = to_fixed(-2 * size - speed * trial.draw_uniform("delay", 0.1, 0.8), size),
         .velocity = to_fixed(speed, 0),
         .density = to_fixed(10),
         .friction = 0,
         .restitution = to_fixed(restitution)});
    const BodyIndex second = world.add_body({.shape = shape,
                                             .position = to_fixed(0, size),
                                             .density = to_fixed(10 * mass_ratio),
                                             .friction = 0,
                                             .restitution = to_fixed(restitution)});
    world.run_for(1);
    const double common_speed = speed / (1 + mass_ratio);
    trial.expect_close("first_speed", world.get_sample(first).velocity_x,
                       common_speed * (1 - mass_ratio * restitution), 0.005 * speed);
    trial.expect_close("second_speed", world.get_sample(second).velocity_x,
                       common_speed * (1 + restitution), 0.005 * speed);
  });
}

TEST(ImpactProperty, ObliqueCollisionActsAlongTheLineOfCenters) {
  run_trials(300, [](Trial& trial) {
    const double cue_radius = trial.draw_magnitude("cue_radius", 0.05, 2);
    const double target_radius = trial.draw_magnitude("target_radius", 0.05, 2);
    const double speed = trial.draw_magnitude("speed", 0.01, 29);
    const double angle = trial.draw_uniform("angle", 0, 1.4);
    const double restitution = trial.draw_restitution();
    const double distance = cue_radius + target_radius;
    TestWorld world(kEmptySpace);
    const BodyIndex target = world.add_body({.shape = make_ball(target_radius)});
    const BodyIndex cue =
        world.add_body({.shape = make_ball(cue_radius),
                        .position = to_fixed(-distance * std::cos(angle) -
                                                 speed * trial.draw_uniform("delay", 0.1, 0.8),
                                             -distance * std::sin(angle)),
                        .velocity = to_fixed(speed, 0),
                        .friction = 0,
                        .restitution = to_fixed(restitution)});
    world.run_for(1);
    const double expected_speed = (1 + restitution) * speed * std::cos(angle) /
                                  (1 + get_mass(world, target) / get_mass(world, cue));
    trial.expect_close("velocity_x", world.get_sample(target).velocity_x,
                       expected_speed * std::cos(angle), 0.005 * speed);
    trial.expect_close("velocity_y", world.get_sample(target).velocity_y,
                       expected_speed * std::sin(angle), 0.005 * speed);
  });
}

TEST(ImpactProperty, NewtonsCradleEjectsAsManyBallsAsStrikeIt) {
  run_trials(100, [](Trial& trial) {
    const int ball_count = 4 + trial.draw_index("extra_ball_count", 14);
    const int striker_count = 1 + trial.draw_index("extra_striker_count", 2);
    const bool has_strings = trial.draw_index("has_strings", 2) == 1;
    const double speed = trial.draw_magnitude("speed", 0.02, 5);
    const double gap = trial.draw_index("has_gap", 2) * speed * 0.001;
    TestWorld world(has_strings ? kSideView : kEmptySpace);
    const BodyIndex beam = world.add_wall(make_ball(0.05), 0, 10);
    for (int index = 0; index < ball_count; ++index) {
      const double x = index * (0.5 + gap);
      const BodyIndex ball =
          world.add_body({.shape = make_ball(0.25),
                          .position = to_fixed(x - (index < striker_count ? 0.02 * speed : 0), 0),
                          .velocity = to_fixed(index < striker_count ? speed : 0, 0),
                          .restitution = kFixedOne});
      if (has_strings) {
        world.add_joint(beam, ball, {.anchor_a = to_fixed(x, 0), .length = to_fixed(10)});
      }
    }
    world.run_for(0.1);
    for (int index = 0; index < ball_count; ++index) {
      trial.expect_close("velocity_x", world.get_sample(index + 1).velocity_x,
                         index < ball_count - striker_count ? 0 : speed, 0.01 * speed);
    }
  });
}

TEST(ImpactProperty, SymmetricDropReboundsToRestitutionSquaredWithoutSpin) {
  run_trials(400, [](Trial& trial) {
    const double half_width = trial.draw_magnitude("half_width", 0.06, 2);
    const double half_height = trial.draw_magnitude("half_height", 0.06, 2);
    const double height = trial.draw_magnitude("height", 0.05, 40);
    const double restitution = trial.draw_restitution();
    TestWorld world(kSideView);
    const double seam =
        trial.draw_index("has_seam", 2) == 1 ? half_width * trial.draw_uniform("seam", -1, 1) : 10;
    world.add_wall(make_crate(10, 0.5), seam - 10, -0.5);
    world.add_wall(make_crate(10, 0.5), seam + 10, -0.5);
    const BodyIndex body =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 4), half_height,
                                                 half_width / half_height),
                        .position = to_fixed(0, half_height + height),
                        .density = trial.draw_density(),
                        .friction = to_fixed(0.5 * trial.draw_index("has_friction", 2)),
                        .restitution = to_fixed(restitution)});
    run_until_after(world, std::sqrt(2 * height / kGravity));
    const Sample sample = world.get_sample(body);
    trial.expect_close("height",
                       sample.y - half_height + compute_kinetic_energy(sample, 0) / kGravity,
                       height * restitution * restitution, 2e-3);
    trial.expect_close("angular_velocity", sample.angular_velocity, 0, 0.01);
  });
}

TEST(ImpactProperty, ElasticBallKeepsItsHeight) {
  run_trials(40, [](Trial& trial) {
    const double height = trial.draw_magnitude("height", 0.01, 20);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex ball = world.add_body(
        {.shape = make_ball(0.2), .position = to_fixed(0, 0.2 + height), .restitution = kFixedOne});
    world.run_for(20);
    const Sample sample = world.get_sample(ball);
    trial.expect_close("height", sample.y - 0.2 + compute_kinetic_energy(sample, 0) / kGravity,
                       height);
  });
}

TEST(ImpactProperty, TumblingBoxNeverGainsEnergy) {
  run_trials(300, [](Trial& trial) {
    const double half_width = trial.draw_magnitude("half_width", 0.06, 1.5);
    const double half_height = trial.draw_magnitude("half_height", 0.06, 1.5);
    const double radius = std::hypot(half_width, half_height);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex box = world.add_body(
        {.shape =
             make_test_shape(trial.draw_index("kind", 2), half_height, half_width / half_height),
         .position = to_fixed(0, radius + trial.draw_magnitude("height", 0.05, 10)),
         .angle = to_angle(trial.draw_magnitude("angle", 0.001, 3)),
         .velocity = to_fixed(trial.draw_uniform("speed", -2, 2), 0),
         .friction = to_fixed(std::max(0.0, trial.draw_uniform("friction", -0.5, 2))),
         .restitution = to_fixed(trial.draw_restitution())});
    const auto compute_energy = [&] {
      const Sample sample = world.get_sample(box);
      return kGravity * sample.y + compute_kinetic_energy(sample, radius * radius / 3);
    };
    const double initial_energy = compute_energy();
    double least_energy = initial_energy;
    double gain = 0;
    for (int step = 0; step < 360; ++step) {
      world.engine.step();
      least_energy = std::min(least_energy, compute_energy());
      gain = std::max(gain, compute_energy() - least_energy);
    }
    trial.expect_below("relative_gain", gain / initial_energy, 0.01);
  });
}

TEST(ImpactProperty, SmallElasticBoxThatLandsOnACornerKeepsItsEnergy) {
  run_trials(60, [](Trial& trial) {
    const double half_width = trial.draw_magnitude("half_width", 0.06, 0.2);
    const double height = trial.draw_magnitude("height", 1, 10);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex box = world.add_body(
        {.shape = make_test_shape(trial.draw_index("kind", 2), 0.06, half_width / 0.06),
         .position = to_fixed(0, height),
         .angle = to_angle(trial.draw_uniform("angle", 0, 3)),
         .friction = 0,
         .restitution = kFixedOne});
    world.run_for(10);
    const Sample sample = world.get_sample(box);
    const double gyration_square = (half_width * half_width + 0.06 * 0.06) / 3;
    trial.expect_close(
        "height", sample.y + compute_kinetic_energy(sample, gyration_square) / kGravity, height);
  });
}

TEST(ImpactProperty, BallThatStrikesTwoOthersAtOnceMovesThemSymmetrically) {
  run_trials(50, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.05, 2);
    const double speed = trial.draw_magnitude("speed", 0.02, 30);
    TestWorld world(kEmptySpace);
    const BodyIndex cue = world.add_body(
        {.shape = make_ball(radius),
         .position = to_fixed(
             -std::numbers::sqrt3 * radius - speed * trial.draw_uniform("delay", 0.1, 0.2), 0),
         .velocity = to_fixed(speed, 0),
         .friction = 0,
         .restitution = kFixedOne});
    const BodyIndex upper =
        world.add_body({.shape = make_ball(radius), .position = to_fixed(0, radius)});
    const BodyIndex lower =
        world.add_body({.shape = make_ball(radius), .position = to_fixed(0, -radius)});
    world.run_for(0.3);
    trial.expect_close("cue_speed", world.get_sample(cue).velocity_x, -0.2 * speed);
    trial.expect_close("upper_speed", world.get_sample(upper).velocity_x, 0.6 * speed);
    trial.expect_close("lower_speed", world.get_sample(lower).velocity_x, 0.6 * speed);
  });
}

TEST(ImpactProperty, BallBouncesOffAHingedRodByItsMomentOfInertia) {
  run_trials(100, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.02, 5);
    const double lever = trial.draw_uniform("lever", 0.5, 1.9);
    const double restitution = trial.draw_restitution();
    TestWorld world(kEmptySpace);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex rod =
        world.add_body({.shape = make_crate(0.05, 1), .position = to_fixed(0, -1)});
    world.add_joint(pivot, rod, {.type = JointType::kRevolute, .anchor_b = to_fixed(0, 1)});
    const BodyIndex ball = world.add_body(
        {.shape = make_ball(0.1),
         .position = to_fixed(-0.15 - speed * trial.draw_uniform("delay", 0.16, 0.18), -lever),
         .velocity = to_fixed(speed, 0),
         .density = to_fixed(trial.draw_magnitude("density", 1, 100)),
         .friction = 0,
         .restitution = to_fixed(restitution)});
    world.run_for(0.2);
    const double inertia = get_mass(world, rod) * (1 + 1.0025 / 3);
    const double impulse =
        (1 + restitution) * speed / (1 / get_mass(world, ball) + lever * lever / inertia);
    trial.expect_close("angular_velocity", world.get_sample(rod).angular_velocity,
                       impulse * lever / inertia);
  });
}

TEST(ImpactProperty, WeldedBodiesBounceAsOne) {
  run_trials(60, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.02, 20);
    const double restitution = trial.draw_restitution();
    TestWorld world(kEmptySpace);
    world.add_wall(make_crate(0.5, 5), 1 + speed * trial.draw_uniform("delay", 0.1, 0.2), 0);
    const BodyIndex front = world.add_body({.shape = make_crate(0.5, 0.5),
                                            .velocity = to_fixed(speed, 0),
                                            .restitution = to_fixed(restitution)});
    const BodyIndex rear =
        world.add_body({.shape = make_crate(0.5, 0.5),
                        .position = to_fixed(-1, 0),
                        .velocity = to_fixed(speed, 0),
                        .density = to_fixed(trial.draw_magnitude("density", 0.2, 100))});
    world.add_joint(front, rear, {.type = JointType::kWeld, .anchor_a = to_fixed(-1, 0)});
    world.run_for(0.5);
    trial.expect_close("velocity_x", world.get_sample(rear).velocity_x, -restitution * speed,
                       0.01 * speed);
  });
}

TEST(ImpactProperty, SlowCollisionInFreeFallIsElastic) {
  run_trials(60, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.005, 1);
    const double restitution = trial.draw_restitution();
    TestWorld world(kSideView);
    const BodyIndex lower = world.add_body({.shape = make_ball(0.5)});
    const BodyIndex upper =
        world.add_body({.shape = make_ball(0.5),
                        .position = to_fixed(0, 1 + speed * trial.draw_uniform("delay", 0.1, 0.8)),
                        .velocity = to_fixed(0, -speed),
                        .restitution = to_fixed(restitution)});
    world.run_for(1);
    trial.expect_close("rebound_speed",
                       world.get_sample(upper).velocity_y - world.get_sample(lower).velocity_y,
                       restitution * speed, 0.005 * speed);
  });
}

TEST(ImpactProperty, MovingBatAddsItsSpeedToTheBall) {
  run_trials(60, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.005, 25);
    const double restitution = trial.draw_restitution();
    TestWorld world(kEmptySpace);
    world.add_body({.type = BodyType::kKinematic,
                    .shape = make_crate(0.1, 1),
                    .position = to_fixed(-0.3 - speed * trial.draw_uniform("delay", 0.1, 0.8), 0),
                    .velocity = to_fixed(speed, 0)});
    const BodyIndex ball =
        world.add_body({.shape = make_test_shape(trial.draw_index("is_ball", 2) * kBallKind, 0.2),
                        .restitution = to_fixed(restitution)});
    world.run_for(1);
    trial.expect_close("speed", world.get_sample(ball).velocity_x, (1 + restitution) * speed);
  });
}

TEST(ImpactProperty, ElasticBodiesInABoxKeepTheirEnergy) {
  // A box of the listed seed spins at over 100 rad/s.
  run_trials(24, {266}, [](Trial& trial) {
    constexpr int kBodyCount = 9;
    const int kind = trial.draw_index("is_ball", 2) * kBallKind;
    const double gravity = kGravity * trial.draw_index("has_gravity", 2);
    const double speed = trial.draw_magnitude("speed", 0.1, 10);
    TestWorld world({.gravity = to_fixed(0, -gravity)});
    for (int index = 0; index < kBodyCount; ++index) {
      const int row = index / 3;
      world.add_body({.shape = make_test_shape(kind, 0.25),
                      .position = to_fixed(index % 3 - 1, 1 + row),
                      .velocity = Incline{2.4 * index}.to_world(speed, 0),
                      .friction = 0,
                      .restitution = kFixedOne});
    }
    for (const double offset : {-2.5, 2.5}) {
      world.add_wall(make_crate(0.5, 3), offset, 2);
      world.add_wall(make_crate(3, 0.5), 0, 2 + offset);
    }
    const auto sum_energy = [&] {
      double energy = 0;
      for (BodyIndex index = 0; index < kBodyCount; ++index) {
        const Sample sample = world.get_sample(index);
        energy += gravity * sample.y + compute_kinetic_energy(sample, 0.125 / 3);
      }
      return energy;
    };
    const double initial_energy = sum_energy();
    world.run_for(10);
    trial.expect_close("energy", sum_energy(), initial_energy);
  });
}

TEST(ImpactProperty, BallBouncesOffABlockThatRestsOnTheFloor) {
  run_trials(60, [](Trial& trial) {
    const double height = trial.draw_magnitude("height", 0.2, 10);
    const double restitution = trial.draw_restitution();
    TestWorld world(kSideView);
    world.add_floor();
    world.add_body({.shape = make_crate(0.5, 0.25), .position = to_fixed(0, 0.25)});
    const BodyIndex ball =
        world.add_body({.shape = make_ball(0.2),
                        .position = to_fixed(0, 0.7 + height),
                        .density = to_fixed(trial.draw_magnitude("density", 0.2, 100)),
                        .restitution = to_fixed(restitution)});
    run_until_after(world, std::sqrt(2 * height / kGravity));
    const Sample sample = world.get_sample(ball);
    trial.expect_close("height", sample.y - 0.7 + compute_kinetic_energy(sample, 0) / kGravity,
                       height * restitution * restitution, 2e-3);
  });
}

}  // namespace
}  // namespace tickarena::physics

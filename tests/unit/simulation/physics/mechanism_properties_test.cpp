#include "distant_crowds.hpp"
#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

using std::numbers::pi;

/// A third of the trials have more than 512 contacts.
void add_random_crowd(Trial& trial, TestWorld& world) {
  add_distant_gliders(world, std::array{0, 100, 700}[trial.draw_index("crowd", 3)]);
}

TEST(MechanismProperty, PendulumSwingsThroughItsOwnPost) {
  run_trials(30, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 1, 8);
    TestWorld world(kSideView);
    const BodyIndex post =
        world.add_wall(make_crate(trial.draw_magnitude("width", 0.051, 0.5), 10), 0, 0);
    const BodyIndex bob =
        world.add_body({.shape = make_ball(trial.draw_magnitude("radius", 0.051, 0.2)),
                        .position = to_fixed(length, 0)});
    world.add_joint(post, bob, {.type = JointType::kRevolute, .anchor_b = to_fixed(-length, 0)});
    double x_min = 0;
    for (int step = 0; step < 240; ++step) {
      world.engine.step();
      x_min = std::min(x_min, world.get_sample(bob).x);
    }
    trial.expect_close("x_min", x_min, -length);
  });
}

TEST(MechanismProperty, BounceOnASprungPlatformAddsNoEnergy) {
  run_trials(30, [](Trial& trial) {
    const double height = trial.draw_magnitude("height", 0.2, 4);
    TestWorld world(kSideView);
    const BodyIndex base = world.add_wall(make_ball(0.05), 0, -20);
    const BodyIndex platform =
        world.add_body({.shape = make_crate(0.5, 0.05),
                        .density = to_fixed(trial.draw_magnitude("density", 0.3, 10))});
    const BodyIndex ball = world.add_body({.shape = make_ball(0.1),
                                           .position = to_fixed(0, 0.15 + height),
                                           .restitution = kFixedOne});
    const double frequency = trial.draw_magnitude("frequency", 3, 30);
    world.add_joint(
        base, platform,
        {.type = JointType::kSpring, .frequency = to_fixed(frequency), .damping_ratio = 0});
    world.add_joint(base, platform, {.type = JointType::kPrismatic, .axis_angle = kQuarterTurn});
    // The platform may contribute what it gains by sinking to its rest position.
    const double platform_height = kGravity / std::pow(2 * pi * frequency, 2) / 2 *
                                   get_mass(world, platform) / get_mass(world, ball);
    double height_max = 0;
    for (int step = 0; step < 1200; ++step) {
      world.engine.step();
      height_max = std::max(height_max, world.get_sample(ball).y - 0.15);
    }
    trial.expect_below("height_ratio", height_max / (height + platform_height), 1.02);
  });
}

TEST(MechanismProperty, BallReboundsFromAPaddleThatALimitOrMotorHolds) {
  run_trials(60, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.1, 20);
    const double restitution = trial.draw_restitution();
    const bool has_limits = trial.draw_index("has_limits", 2) == 1;
    const bool is_hinged = trial.draw_index("is_hinged", 2) == 1;
    TestWorld world(kEmptySpace);
    const BodyIndex base = world.add_wall(make_ball(0.05), 0, -0.5);
    const BodyIndex paddle = world.add_body({.shape = make_crate(0.05, 0.5)});
    world.add_joint(base, paddle,
                    {.type = is_hinged ? JointType::kRevolute : JointType::kPrismatic,
                     .anchor_b = to_fixed(0, -0.5),
                     .axis_angle = 2 * kQuarterTurn,
                     .has_limits = has_limits,
                     .upper_limit = kFixedOne,
                     .motor_force_max = has_limits ? 0 : kForceMax});
    const BodyIndex ball = world.add_body(
        {.shape = make_ball(0.2),
         .position = to_fixed(-0.25 - speed * trial.draw_uniform("delay", 0.1, 0.9),
                              trial.draw_uniform("y", -0.2, 0.4)),
         .velocity = to_fixed(speed, 0),
         .density = to_fixed(trial.draw_magnitude("density", 0.2, has_limits ? 1000 : 100)),
         .restitution = to_fixed(restitution)});
    add_random_crowd(trial, world);
    world.run_for(1);
    trial.expect_close("velocity", world.get_sample(ball).velocity_x, -restitution * speed, 0.002);
  });
}

TEST(MechanismProperty, WeakMotorOrLimitBehindDoesNotResistAnImpact) {
  run_trials(30, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 1, 20);
    const double force = trial.draw_magnitude("force", 0.01, 1);
    TestWorld world(kEmptySpace);
    const BodyIndex base = world.add_wall(make_ball(0.05), 0, -5);
    const BodyIndex slider = world.add_body({.shape = make_ball(0.2)});
    world.add_joint(base, slider,
                    {.type = JointType::kPrismatic,
                     .anchor_a = to_fixed(0, 5),
                     .has_limits = true,
                     .upper_limit = kJointLengthMax,
                     .motor_force_max = to_force(force)});
    const BodyIndex ball = world.add_body({.shape = make_ball(0.2),
                                           .position = to_fixed(-0.4 - 0.1 * speed, 0),
                                           .velocity = to_fixed(speed, 0),
                                           .restitution = kFixedOne});
    world.run_for(0.2);
    trial.expect_close("ball_velocity", world.get_sample(ball).velocity_x, 0, 0.002);
    trial.expect_close("slider_velocity", world.get_sample(slider).velocity_x,
                       speed - 0.1 * force / get_mass(world, slider));
  });
}

/// Releases a double pendulum horizontally at the origin, and returns the fraction of its energy
/// that remains after 10 s.
double measure_double_pendulum(TestWorld& world, double length, double mass_ratio) {
  const BodyIndex pivot = world.add_wall(make_ball(0.05), 0, 10);
  for (const int link : {1, 2}) {
    world.add_body({.shape = make_ball(0.1),
                    .position = to_fixed(link * length, 0),
                    .density = to_fixed(link == 1 ? 1 : mass_ratio)});
  }
  world.add_joint(pivot, pivot + 1, {.anchor_a = to_fixed(0, -10)});
  world.add_joint(pivot + 1, pivot + 2, {});
  world.run_for(10);
  const auto compute_height = [&](BodyIndex index) {
    const Sample sample = world.get_sample(index);
    return sample.y + 2 * length + compute_kinetic_energy(sample, 0.005) / kGravity;
  };
  return (compute_height(pivot + 1) + mass_ratio * compute_height(pivot + 2)) / (1 + mass_ratio) /
         (2 * length);
}

TEST(MechanismProperty, UnevenDoublePendulumKeepsItsEnergyInACrowd) {
  run_trials(24, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.5, 3);
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 1, 100);
    TestWorld world(kSideView);
    add_random_crowd(trial, world);
    trial.expect_close("energy_ratio", measure_double_pendulum(world, length, mass_ratio), 1);
  });
}

TEST(MechanismProperty, VeryUnevenDoublePendulumKeepsItsEnergy) {
  for (int mass_ratio = 50; mass_ratio <= 100; mass_ratio += 10) {
    TestWorld world(kSideView);
    EXPECT_NEAR(measure_double_pendulum(world, 0.5, mass_ratio), 1, 0.02) << mass_ratio;
  }
}

/// Adds a horizontal row of `link_count` boxes of `length` each, from the origin. Returns the last.
BodyIndex add_chain(TestWorld& world, JointType type, int link_count, double length,
                    double half_height) {
  BodyIndex previous = world.add_wall(make_ball(0.05), 0, 100);
  for (int link = 0; link < link_count; ++link) {
    const BodyIndex body = world.add_body({.shape = make_crate(length / 2, half_height),
                                           .position = to_fixed((link + 0.5) * length, 0)});
    world.add_joint(std::exchange(previous, body), body,
                    {.type = type,
                     .anchor_a = link == 0 ? to_fixed(0, -100) : to_fixed(length / 2, 0),
                     .anchor_b = to_fixed(-length / 2, 0)});
  }
  return previous;
}

TEST(MechanismProperty, WeldedCantileverStaysStraight) {
  run_trials(20, [](Trial& trial) {
    const int link_count = 3 + trial.draw_index("extra_link_count", 18);
    const double length = trial.draw_magnitude("length", 0.2, 2);
    TestWorld world(kSideView);
    const BodyIndex tip = add_chain(world, JointType::kWeld, link_count, length,
                                    trial.draw_magnitude("half_height", 0.051, 0.5));
    double sag = 0;
    for (int step = 0; step < 180; ++step) {
      world.engine.step();
      sag = std::max(sag, std::abs(world.get_sample(tip).y));
    }
    trial.expect_below("sag", sag, 0.005);
  });
}

TEST(MechanismProperty, BeamOfTwoHundredWeldsSagsByUnderAThousandthOfItsLength) {
  TestWorld world(kSideView);
  const BodyIndex tip = add_chain(world, JointType::kWeld, 200, 0.2, 0.25);
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(tip).y, 0, 0.04);
}

TEST(MechanismProperty, WeldedCantileverCarriesManyBodies) {
  run_trials(12, [](Trial& trial) {
    const int link_count = 4 + trial.draw_index("extra_link_count", 7);
    const Fixed density = to_fixed(trial.draw_magnitude("density", 1, 50));
    TestWorld world(kSideView);
    const BodyIndex tip = add_chain(world, JointType::kWeld, link_count, 0.75, 0.25);
    for (int index = 0; index < 5 * link_count; ++index) {
      world.add_body({.shape = make_test_shape(index % 4, 0.051, 1),
                      .position = to_fixed(0.075 + 0.15 * index, 0.301),
                      .density = density});
    }
    double sag = 0;
    for (int step = 0; step < 180; ++step) {
      world.engine.step();
      sag = std::max(sag, std::abs(world.get_sample(tip).y));
    }
    trial.expect_below("sag", sag, 0.005);
  });
}

TEST(MechanismProperty, ChainThatFallsIntoAPileGainsNoEnergy) {
  run_trials(6, [](Trial& trial) {
    const int link_count = 5 + trial.draw_index("extra_link_count", 25);
    const Fixed density = trial.draw_density();
    TestWorld world(kSideView);
    const BodyIndex tip = add_chain(world, JointType::kRevolute, link_count, 0.4, 0.05);
    for (int index = 0; index < 6 * link_count; ++index) {
      const int column = index / 3;
      world.add_body({.shape = make_ball(0.1),
                      .position = to_fixed(0.2 * column, 0.15 + 0.2 * (index % 3)),
                      .density = density});
    }
    const BodyIndex floor = world.add_wall(make_crate(100, 0.5), 0, -2.5);
    const auto compute_mean_height = [&] {
      double energy = 0;
      double mass = 0;
      for (BodyIndex index = 1; index < floor; ++index) {
        const Sample sample = world.get_sample(index);
        mass += get_mass(world, index);
        energy += get_mass(world, index) *
                  (kGravity * sample.y +
                   compute_kinetic_energy(sample, index <= tip ? 0.0425 / 3 : 0.005));
      }
      return energy / mass / kGravity;
    };
    const double initial_height = compute_mean_height();
    double gain = 0;
    for (int step = 0; step < 240; ++step) {
      world.engine.step();
      gain = std::max(gain, compute_mean_height() - initial_height);
    }
    trial.expect_below("height_gain", gain, 0.005);
  });
}

TEST(MechanismProperty, SwingingChainKeepsItsJointsClosed) {
  // The chains of the listed seeds knot themselves.
  run_trials(8, {16, 100, 147}, [](Trial& trial) {
    const int link_count = 10 + trial.draw_index("extra_link_count", 31);
    const double length = trial.draw_magnitude("length", 0.2, 0.6);
    TestWorld world(kSideView);
    const BodyIndex tip = add_chain(world, JointType::kRevolute, link_count, length, 0.05);
    double gap_max = 0;
    for (int step = 0; step < 480; ++step) {
      world.engine.step();
      for (BodyIndex index = 1; index < tip; ++index) {
        const Sample a = world.get_sample(index);
        const Sample b = world.get_sample(index + 1);
        gap_max = std::max(
            gap_max, std::hypot(b.x - a.x - length / 2 * (std::cos(a.angle) + std::cos(b.angle)),
                                b.y - a.y - length / 2 * (std::sin(a.angle) + std::sin(b.angle))));
      }
    }
    trial.expect_below("gap", gap_max, 0.003);
  });
}

TEST(MechanismProperty, PendulumKeepsItsEnergyOverManyBouncesOffAWall) {
  run_trials(12, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.5, 4);
    const Incline incline{trial.draw_uniform("angle", 0.2, 1.5)};
    const bool is_hinged = trial.draw_index("is_hinged", 2) == 1;
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    world.add_wall(make_crate(0.5, 10), -0.6, 0);
    const BodyIndex bob = world.add_body({.shape = make_ball(0.1),
                                          .position = incline.to_world(0, -length),
                                          .friction = 0,
                                          .restitution = kFixedOne});
    world.add_joint(pivot, bob,
                    {.type = is_hinged ? JointType::kRevolute : JointType::kDistance,
                     .anchor_b = incline.to_world(0, is_hinged ? length : 0)});
    world.run_for(120);
    const Sample sample = world.get_sample(bob);
    trial.expect_close("height",
                       sample.y + length + compute_kinetic_energy(sample, 0.005) / kGravity,
                       length * (1 - std::cos(incline.angle)));
  });
}

TEST(MechanismProperty, PendulumThatStrikesTheFloorWithFrictionGainsNoEnergy) {
  run_trials(200, [](Trial& trial) {
    const double length = trial.draw_uniform("length", 1, 3);
    const double height = length + trial.draw_uniform("clearance", -0.1, 0.18);
    TestWorld world(kSideView);
    const BodyIndex floor = world.add_floor();
    const BodyIndex bob =
        world.add_body({.shape = make_crate(0.05, 0.2),
                        .position = to_fixed(length, height),
                        .friction = to_fixed(trial.draw_uniform("friction", 0.2, 1)),
                        .restitution = to_fixed(trial.draw_restitution())});
    world.add_joint(floor, bob,
                    {.type = JointType::kDistance, .anchor_a = to_fixed(0, height + 0.5)});
    double energy_max = 0;
    for (int step = 0; step < 240; ++step) {
      world.engine.step();
      const Sample sample = world.get_sample(bob);
      energy_max =
          std::max(energy_max, kGravity * sample.y +
                                   compute_kinetic_energy(sample, (0.05 * 0.05 + 0.2 * 0.2) / 3));
    }
    trial.expect_below("energy_max", energy_max, 1.02 * kGravity * height);
  });
}

TEST(MechanismProperty, InelasticJointedPairStopsAtAWall) {
  run_trials(40, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.02, 10);
    const JointType type = std::array{JointType::kDistance, JointType::kRevolute,
                                      JointType::kWeld}[trial.draw_index("type", 3)];
    TestWorld world({.linear_damping = to_fixed(trial.draw_magnitude("damping", 0.01, 3))});
    world.add_wall(make_crate(0.5, 10), 0.7, 0);
    const double gap = speed * trial.draw_uniform("delay", 0.05, 0.1);
    for (const int index : {0, 1}) {
      world.add_body({.shape = make_crate(0.2, 0.2),
                      .position = to_fixed(-gap - index, 0),
                      .velocity = to_fixed(speed, 0),
                      .density = to_fixed(trial.draw_magnitude("density", 1, 100))});
    }
    world.add_joint(1, 2,
                    {.type = type, .anchor_b = to_fixed(type == JointType::kDistance ? 0 : 1, 0)});
    add_random_crowd(trial, world);
    world.run_for(0.5);
    trial.expect_close("x", world.get_sample(1).x, 0, 0.002);
    trial.expect_close("velocity", world.get_sample(2).velocity_x, 0, 0.005 * speed);
  });
}

/// Drops an inelastic ball on the middle of `column_count` touching stacks of boxes, and returns
/// how far it rises above its rest position after the impact.
double measure_rebound_from_stacks(TestWorld& world, int column_count, int row_count, double height,
                                   double density) {
  world.add_floor();
  for (int column = -column_count / 2; column <= column_count / 2; ++column) {
    for (int row = 0; row < row_count; ++row) {
      world.add_body(
          {.shape = make_crate(0.4, 0.15), .position = to_fixed(0.8 * column, 0.15 + 0.3 * row)});
    }
  }
  const double rest_y = 0.3 * (row_count + 1);
  const BodyIndex ball = world.add_body({.shape = make_ball(0.3),
                                         .position = to_fixed(0, rest_y + height),
                                         .density = to_fixed(density)});
  world.run_for(std::sqrt(2 * height / kGravity) + 0.02);
  double rebound_height = 0;
  for (int step = 0; step < 40; ++step) {
    world.engine.step();
    rebound_height = std::max(rebound_height, world.get_sample(ball).y - rest_y);
  }
  return rebound_height;
}

TEST(MechanismProperty, InelasticBallStaysOnAStackInACrowd) {
  // The stacks of the listed seeds are still settling at the impact.
  run_trials(40, {539, 753}, [](Trial& trial) {
    const int row_count = 1 + trial.draw_index("extra_row_count", 10);
    const double height = trial.draw_magnitude("height", 0.2, 5);
    const double density = trial.draw_magnitude("density", 1, 1000);
    TestWorld world(kSideView);
    add_random_crowd(trial, world);
    trial.expect_below("rebound", measure_rebound_from_stacks(world, 1, row_count, height, density),
                       0.003);
  });
}

TEST(MechanismProperty, InelasticBallStaysOnAPile) {
  run_trials(20, [](Trial& trial) {
    const int column_count = 3 + 2 * trial.draw_index("extra_column_pairs", 15);
    const int row_count = 1 + trial.draw_index("extra_row_count", 10);
    const double height = trial.draw_magnitude("height", 0.2, 5);
    const double density = trial.draw_magnitude("density", 1, 1000);
    TestWorld world(kSideView);
    trial.expect_below("rebound",
                       measure_rebound_from_stacks(world, column_count, row_count, height, density),
                       0.003);
  });
}

/// Stacks one row of boxes of `height` for each of `densities`, and returns the fraction of its
/// height that the top one loses in 3 s.
double measure_stack_compression(double height, const std::vector<double>& densities,
                                 int column_count = 1) {
  TestWorld world(kSideView);
  BodyIndex top = world.add_floor();
  double y = -height / 2;
  for (const double density : densities) {
    y += height;
    for (int column = 0; column < column_count; ++column) {
      top = world.add_body({.shape = make_crate(height, height / 2),
                            .position = to_fixed(column * (2 * height + 0.01), y),
                            .density = to_fixed(density)});
    }
  }
  world.run_for(3);
  return std::abs(1 - world.get_sample(top).y / y);
}

TEST(MechanismProperty, TallStackOfUnevenMassesKeepsItsHeight) {
  run_trials(12, [](Trial& trial) {
    std::vector densities{1.0, trial.draw_magnitude("density", 10, 100)};
    for (int count = 7 + trial.draw_index("extra_box_count", 12); count > 0; --count) {
      densities.push_back(trial.draw_magnitude("density", 1, 100));
    }
    const double height = trial.draw_magnitude("height", 0.2, 1);
    trial.expect_below("compression", measure_stack_compression(height, densities), 0.02);
  });
}

TEST(MechanismProperty, TallStackOfSimilarMassesKeepsItsHeight) {
  EXPECT_LT(measure_stack_compression(0.2, {1, 1, 1, 1, 1, 1, 7, 7, 7, 7}), 0.02);
  run_trials(20, [](Trial& trial) {
    std::vector<double> densities(static_cast<size_t>(trial.draw_magnitude("box_count", 6, 80)));
    const double density_max = trial.draw_uniform("density_max", 1, 8);
    for (double& density : densities) {
      density = trial.draw_magnitude("density", 1, density_max);
    }
    const double height = trial.draw_magnitude("height", 0.11, 0.5);
    trial.expect_below("compression", measure_stack_compression(height, densities), 0.02);
  });
}

TEST(MechanismProperty, WallOfBoxesKeepsItsHeight) {
  EXPECT_LT(measure_stack_compression(0.2, {1, 1, 1, 1, 1, 1, 7, 7}, 50), 0.02);
  run_trials(12, [](Trial& trial) {
    const int column_count = 2 + trial.draw_index("extra_column_count", 4);
    std::vector<double> densities(10 + trial.draw_index("extra_row_count", 11));
    for (double& density : densities) {
      density = trial.draw_magnitude("density", 1, 30);
    }
    const double height = trial.draw_magnitude("height", 0.11, 0.5);
    trial.expect_below("compression", measure_stack_compression(height, densities, column_count),
                       0.02);
  });
}

TEST(MechanismProperty, StackOfGraduallyRisingMassesKeepsItsHeight) {
  run_trials(20, [](Trial& trial) {
    const int box_count = 6 + trial.draw_index("extra_box_count", 7);
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 9, 1500);
    std::vector densities{0.5};
    while (std::ssize(densities) < box_count) {
      densities.push_back(densities.back() * std::pow(mass_ratio, 1.0 / (box_count - 1)));
    }
    const double height = trial.draw_magnitude("height", 0.2, 1);
    trial.expect_below("compression", measure_stack_compression(height, densities), 0.02);
  });
  EXPECT_LT(measure_stack_compression(0.3, {2, 10, 4, 2, 2, 2, 4, 6, 38, 59}), 0.02);
}

TEST(MechanismProperty, SlowLinkedPairOnAPopulatedDampedFloorStopsAtAWall) {
  constexpr double kSpeed = 0.0265;
  double rebound_speed = 0;
  for (int phase = 0; phase < 20; ++phase) {
    TestWorld world({.linear_damping = to_fixed(2.2)});
    world.add_wall(make_crate(0.5, 10), 0.7, 0);
    for (const int index : {0, 1}) {
      world.add_body({.shape = make_crate(0.2, 0.2),
                      .position = to_fixed(-kSpeed * (0.08 + 0.001 * phase) - index, 0),
                      .velocity = to_fixed(kSpeed, 0),
                      .density = to_fixed(index == 0 ? 2.4 : 17)});
    }
    world.add_joint(1, 2, {});
    add_distant_gliders(world, 100);
    world.run_for(0.5);
    rebound_speed = std::max(rebound_speed, -world.get_sample(2).velocity_x);
  }
  EXPECT_LT(rebound_speed, 0.005 * kSpeed);
}

TEST(MechanismProperty, SlidersOnARailBounceAtTheExactTime) {
  run_trials(40, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 6, 30);
    const double gap = trial.draw_uniform("gap", 0.5, 1.1);
    const double restitution = trial.draw_restitution();
    const bool is_target_static = trial.draw_index("is_target_static", 2) == 1;
    TestWorld world(trial.draw_index("has_gravity", 2) == 1 ? kSideView : kEmptySpace);
    const BodyIndex rail = world.add_pivot();
    const auto add_slider = [&](double x, double velocity) {
      const BodyIndex index =
          world.add_body({.shape = make_ball(0.1),
                          .position = to_fixed(x, 0),
                          .velocity = to_fixed(velocity, 0),
                          .density = to_fixed(trial.draw_magnitude("density", 1, 20)),
                          .restitution = to_fixed(restitution)});
      world.add_joint(rail, index, {.type = JointType::kPrismatic, .anchor_a = to_fixed(x, 0)});
      return index;
    };
    const BodyIndex slider = add_slider(0, speed);
    const BodyIndex target = is_target_static ? world.add_wall(make_crate(0.5, 5), gap + 0.6, 0)
                                              : add_slider(gap + 0.2, 0);
    const double share =
        is_target_static ? 1 : 1 / (1 + get_mass(world, slider) / get_mass(world, target));
    world.run_for(0.2);
    const double expected_x = gap + (1 - share * (1 + restitution)) * (0.2 * speed - gap);
    trial.expect_below("error", std::abs(world.get_sample(slider).x - expected_x), 0.005);
  });
}

TEST(MechanismProperty, ElasticSliderOnASlopingRailKeepsItsEnergy) {
  run_trials(20, [](Trial& trial) {
    const Incline incline{trial.draw_uniform("slope", 0.1, pi / 2)};
    const double height = trial.draw_magnitude("height", 0.2, 5);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex rail = world.add_wall(make_ball(0.05), 0, height + 0.1);
    const BodyIndex slider = world.add_body({.shape = make_ball(0.1),
                                             .position = to_fixed(0, height + 0.1),
                                             .friction = 0,
                                             .restitution = kFixedOne});
    world.add_joint(rail, slider,
                    {.type = JointType::kPrismatic, .axis_angle = convert_to_angle(incline.angle)});
    world.run_for(20);
    const Sample sample = world.get_sample(slider);
    trial.expect_close("height", sample.y - 0.1 + compute_kinetic_energy(sample, 0) / kGravity,
                       height);
  });
}

/// Returns the sag after 1 s of a horizontal beam of welded links.
double measure_beam_sag(int link_count, double length, double half_height) {
  TestWorld world(kSideView);
  const BodyIndex tip = add_chain(world, JointType::kWeld, link_count, length, half_height);
  world.run_for(1);
  return std::abs(world.get_sample(tip).y);
}

TEST(MechanismProperty, BeamOfUpToTwoHundredWeldsStaysStraight) {
  EXPECT_LT(measure_beam_sag(200, 0.2, 0.25), 0.005);
  run_trials(6, [](Trial& trial) {
    const int link_count = 100 + trial.draw_index("extra_link_count", 101);
    const double length = trial.draw_uniform("length", 0.15, 0.5);
    const double half_height = trial.draw_uniform("half_height", 0.06, 0.3);
    trial.expect_below(
        "slope", measure_beam_sag(link_count, length, half_height) / (link_count * length), 0.0002);
  });
}

/// Returns the greatest rise of the energy, as a height, of a load that a small hub holds through
/// two redundant joints.
double measure_lever_height_gain(double length, double density) {
  TestWorld world(kSideView);
  const BodyIndex base = world.add_wall(make_ball(0.05), 0, 5);
  const BodyIndex hub = world.add_body({.shape = make_ball(0.05)});
  const BodyIndex load = world.add_body(
      {.shape = make_ball(0.5), .position = to_fixed(length, 0), .density = to_fixed(density)});
  world.add_joint(base, hub, {.type = JointType::kWeld, .anchor_a = to_fixed(0, -5)});
  for (const JointType type : {JointType::kWeld, JointType::kRevolute}) {
    world.add_joint(hub, load, {.type = type, .anchor_a = to_fixed(length, 0)});
  }
  double height_min = 0;
  double height_gain = 0;
  for (int step = 0; step < 240; ++step) {
    world.engine.step();
    const Sample sample = world.get_sample(load);
    const double height = sample.y + compute_kinetic_energy(sample, 0.125) / kGravity;
    height_min = std::min(height_min, height);
    height_gain = std::max(height_gain, height - height_min);
  }
  return height_gain;
}

TEST(MechanismProperty, HeavyLoadOnALeverInALoopBarelySpringsBack) {
  run_trials(20, [](Trial& trial) {
    const double length = trial.draw_uniform("length", 1, 3);
    const double density = trial.draw_magnitude("density", 5, 50);
    trial.expect_below("height_gain", measure_lever_height_gain(length, density), 0.01 * length);
  });
}

TEST(Approximation, BeamOfFourHundredWeldsSags) {
  expect_known_error(measure_beam_sag(400, 0.2, 0.25), 4.8, 0.005);
}

TEST(Approximation, SmallBodyOnLongLeversGainsEnergy) {
  expect_known_error(measure_lever_height_gain(3, 50), 0.015, 0.005);
}

}  // namespace
}  // namespace tickarena::physics

#include "frozen_test_world.hpp"
#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

TEST(EnergyProperty, FastInelasticImpactOnSmallBoxesAddsNoEnergyAndKeepsMomentum) {
  run_trials(600, [](Trial& trial) {
    const double half_width = trial.draw_index("is_wide", 2) == 1 ? 0.25 : 0.05;
    const double spacing = 2 * half_width + 0.05 * trial.draw_index("has_gaps", 2);
    const int column_count = 3 + trial.draw_index("extra_column_count", 3);
    const int row_count = 2 + trial.draw_index("extra_row_count", 3);
    const double speed = trial.draw_magnitude("speed", 8, 25);
    TestWorld world(kEmptySpace);
    for (int column = 0; column < column_count; ++column) {
      for (int row = 0; row < row_count; ++row) {
        world.add_body({.shape = make_crate(half_width, 0.05),
                        .position = to_fixed(column * spacing, 0.05 + 0.1 * row),
                        .friction = 0});
      }
    }
    const BodyIndex crate =
        world.add_body({.shape = make_crate(0.35, 0.35),
                        .position = to_fixed(-0.6 - half_width,
                                             0.35 + trial.draw_uniform("y", 0, 0.1 * row_count)),
                        .velocity = to_fixed(speed, 0),
                        .friction = 0});
    // Energies and momenta are relative to the initial ones.
    double energy_min = 1;
    double energy_gain = 0;
    double momentum = 0;
    for (int step = 0; step < 20; ++step) {
      world.engine.step();
      double energy = 0;
      momentum = 0;
      for (BodyIndex index = 0; index <= crate; ++index) {
        const Sample sample = world.get_sample(index);
        const double mass = get_mass(world, index) / get_mass(world, crate);
        const double half_diagonal =
            index == crate ? std::hypot(0.35, 0.35) : std::hypot(half_width, 0.05);
        energy += 2 * mass * compute_kinetic_energy(sample, half_diagonal * half_diagonal / 3) /
                  (speed * speed);
        momentum += mass * sample.velocity_x / speed;
      }
      energy_min = std::min(energy_min, energy);
      energy_gain = std::max(energy_gain, energy - energy_min);
    }
    trial.expect_below("energy_gain", energy_gain, 0.01);
    trial.expect_close("momentum", momentum, 1);
  });
}

/// Returns the greatest speed of any body in 5 s.
double measure_speed_max(TestWorld& world) {
  double speed_max = 0;
  for (int step = 0; step < 300; ++step) {
    world.engine.step();
    for (const BodyIndex index : world.engine.get_moved_bodies()) {
      const Sample sample = world.get_sample(index);
      speed_max = std::max(speed_max, std::hypot(sample.velocity_x, sample.velocity_y));
    }
  }
  return speed_max;
}

TEST(EnergyProperty, TautBridgeDoesNotThrowItsLoad) {
  run_trials(16, [](Trial& trial) {
    const int plank_count = 10 + trial.draw_index("extra_plank_count", 7);
    const double size = trial.draw_uniform("size", 0.3, 0.5);
    const int column_count = 3 + trial.draw_index("extra_column_count", 2);
    TestWorld world(kSideView);
    world.add_floor();
    BodyIndex previous = world.add_wall(make_ball(0.05), 0, 4);
    for (int index = 0; index < plank_count; ++index) {
      const BodyIndex plank = world.add_body(
          {.shape = make_crate(0.25, 0.05), .position = to_fixed(0.25 + 0.5 * index, 4)});
      world.add_joint(std::exchange(previous, plank), plank,
                      {.type = JointType::kRevolute,
                       .anchor_a = to_fixed(index == 0 ? 0 : 0.25, 0),
                       .anchor_b = to_fixed(-0.25, 0)});
    }
    world.add_joint(previous, world.add_wall(make_ball(0.05), 0.5 * plank_count, 4),
                    {.type = JointType::kRevolute, .anchor_a = to_fixed(0.25, 0)});
    for (const double row : {0.5, 1.5}) {
      for (int column = 0; column < column_count; ++column) {
        world.add_body(
            {.shape = make_crate(size / 2, size / 2),
             .position = to_fixed(0.25 * plank_count + (column - 1) * size, 4.05 + row * size)});
      }
    }
    // The speed of a fall to the floor.
    trial.expect_below("speed_max", measure_speed_max(world), 10);
  });
}

/// Releases a horizontal chain with a ball toward a wall. Returns the greatest rise of the energy
/// in J/kg.
double measure_wrecking_ball_gain(Trial& trial) {
  const int link_count = 4 + trial.draw_index("extra_link_count", 9);
  const int column_count = 2 + trial.draw_index("extra_column_count", 5);
  const int row_count = 4 + trial.draw_index("extra_row_count", 5);
  const double size = trial.draw_uniform("size", 0.3, 0.5);
  const double height = 0.5 * link_count + 1.1;
  TestWorld world(kSideView);
  world.add_floor();
  std::vector<std::pair<BodyIndex, double>> gyration_squares;
  BodyIndex previous = world.add_wall(make_ball(0.05), -0.4, height);
  for (int index = 0; index <= link_count; ++index) {
    const bool is_ball = index == link_count;
    const double half_length = is_ball ? 0.4 : 0.25;
    const BodyIndex body =
        world.add_body({.shape = is_ball ? make_ball(half_length) : make_crate(half_length, 0.05),
                        .position = to_fixed(-0.4 - 0.5 * index - half_length, height),
                        .density = to_fixed(is_ball ? trial.draw_uniform("density", 50, 100) : 5)});
    world.add_joint(std::exchange(previous, body), body,
                    {.type = JointType::kRevolute,
                     .anchor_a = to_fixed(index == 0 ? 0 : -0.25, 0),
                     .anchor_b = to_fixed(half_length, 0)});
    gyration_squares.emplace_back(body, is_ball ? 0.4 * 0.4 / 2 : (0.25 * 0.25 + 0.05 * 0.05) / 3);
  }
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < column_count; ++column) {
      gyration_squares.emplace_back(
          world.add_body({.shape = make_crate(size / 2, size / 2),
                          .position = to_fixed((column + 0.5) * size, (row + 0.5) * size)}),
          size * size / 6);
    }
  }
  double energy_min = kGravity * height;
  double gain = 0;
  for (int step = 0; step < 240; ++step) {
    world.engine.step();
    double energy = 0;
    double mass = 0;
    for (const auto& [index, gyration_square] : gyration_squares) {
      const Sample sample = world.get_sample(index);
      energy += get_mass(world, index) *
                (compute_kinetic_energy(sample, gyration_square) + kGravity * sample.y);
      mass += get_mass(world, index);
    }
    energy_min = std::min(energy_min, energy / mass);
    gain = std::max(gain, energy / mass - energy_min);
  }
  return gain;
}

TEST(EnergyProperty, WreckingBallOnAChainGainsLittleEnergy) {
  run_trials(
      40, [](Trial& trial) { trial.expect_below("gain", measure_wrecking_ball_gain(trial), 1); });
}

TEST(Approximation, WreckingBallOnAChainRegainsEnergy) {
  double gain = 0;
  run_trials(40, [&](Trial& trial) { gain = std::max(gain, measure_wrecking_ball_gain(trial)); });
  expect_approximation(gain, 0.1);
}

TEST(EnergyProperty, StruckUnevenPairMovesAsOneOnADampedFloor) {
  for (const auto& [speed, gap] : {std::pair(5.0, 0.005), std::pair(3.0, 0.0)}) {
    TestWorld world(kTopDown);
    const auto add_crate = [&](double x, double velocity_x, double density) {
      return world.add_body({.shape = make_crate(0.35, 0.35),
                             .position = to_fixed(x, 0),
                             .velocity = to_fixed(velocity_x, 0),
                             .density = to_fixed(density)});
    };
    add_crate(-0.8, speed, 50);
    add_crate(0, 0, 5);
    const BodyIndex front = add_crate(0.7 + gap, 0, 50);
    world.run_for(0.5);
    const double expected_speed = speed * 50 / 105 / std::numbers::e;
    EXPECT_NEAR(world.get_sample(front).velocity_x, expected_speed, 0.02 * expected_speed);
  }
}

TEST(EnergyProperty, BodyThatIsCreatedInTheFloorKeepsItsSpeed) {
  run_trials(30, [](Trial& trial) {
    const double overlap = trial.draw_magnitude("overlap", 0.0005, 0.2);
    const double speed = trial.draw_magnitude("speed", 0.05, 5);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex body =
        world.add_body({.shape = make_test_shape(trial.draw_index("shape_kind", 4), 0.25),
                        .position = to_fixed(0, 0.25 - overlap),
                        .velocity = to_fixed(speed, 0),
                        .friction = 0});
    world.run_for(1);
    trial.expect_close("y", world.get_sample(body).y, 0.25);
    trial.expect_close("velocity_x", world.get_sample(body).velocity_x, speed);
  });
}

TEST(EnergyProperty, PistonHeatsAGasAdiabatically) {
  run_trials(10, [](Trial& trial) {
    TestWorld world(kEmptySpace);
    world.add_wall(make_crate(0.5, 3), -0.5, 0);
    for (const double y : {-2.5, 2.5}) {
      world.add_wall(make_crate(6, 0.5), 4, y);
    }
    world.add_body({.type = BodyType::kKinematic,
                    .shape = make_crate(0.5, 2),
                    .position = to_fixed(8.5, 0),
                    .velocity = to_fixed(-0.1, 0)});
    constexpr int kBallCount = 30;
    constexpr double kRadius = 0.1;
    const double speed = trial.draw_uniform("speed", 4, 12);
    std::array<BodyIndex, kBallCount> balls{};
    for (int index = 0; index < kBallCount; ++index) {
      balls[index] =
          world.add_body({.shape = make_ball(kRadius),
                          .position = to_fixed(0.3 + 0.25 * index, index % 3 - 1),
                          .velocity = to_fixed(speed * std::cos(index), speed * std::sin(index)),
                          .friction = 0,
                          .restitution = kFixedOne});
    }
    world.run_for(40);
    double energy_ratio = 0;
    for (const BodyIndex ball : balls) {
      energy_ratio +=
          compute_kinetic_energy(world.get_sample(ball), 0) / (kBallCount * speed * speed / 2);
    }
    // In two dimensions, the energy is inversely proportional to the area that a center can reach.
    const auto compute_area = [&](double length) {
      return (length - 2 * kRadius) * (4 - 2 * kRadius) -
             2 * kBallCount * std::numbers::pi * kRadius * kRadius;
    };
    trial.expect_close("energy_ratio", energy_ratio, compute_area(8) / compute_area(4), 0.25);
  });
}

/// Returns the fraction of `seed_count` stirred bins in which a body exceeds 25 m/s.
double measure_ejection_rate(uint64_t seed_count) {
  int trial_count = 0;
  int ejection_count = 0;
  run_trials(seed_count, [&](Trial& trial) {
    const double radius = trial.draw_uniform("radius", 0.75, 1.5);
    const double half_width = radius + 0.8;
    const int shape_kind = kBallKind * trial.draw_index("is_ball", 2);
    TestWorld world(kSideView);
    world.add_floor();
    for (const double sign : {-1, 1}) {
      world.add_wall(make_crate(0.5, 15), sign * (half_width + 0.5), 15);
    }
    world.add_body({.type = BodyType::kKinematic,
                    .shape = make_crate(radius, 0.1),
                    .position = to_fixed(0, half_width),
                    .angular_velocity = to_fixed(trial.draw_uniform("rate", 2, 6))});
    const int column_count = static_cast<int>(2 * half_width / 0.45);
    for (int index = 0; index < 60; ++index) {
      const int row = index / column_count;
      world.add_body(
          {.shape = make_test_shape(shape_kind, 0.175),
           .position = to_fixed(0.45 * (index % column_count + 0.5) + 0.01 * (row % 3) - half_width,
                                half_width + 0.5 + 0.4 * row)});
    }
    ++trial_count;
    ejection_count += measure_speed_max(world) > 25 ? 1 : 0;
  });
  return static_cast<double>(ejection_count) / trial_count;
}

TEST(EnergyProperty, KinematicPaddleEjectsNoBody) {
  EXPECT_EQ(measure_ejection_rate(120), 0);
}

/// Returns a wall of 4 by 12 boxes that ran for `seconds` in version 2, after its upgrade.
TestWorld make_upgraded_wall(double seconds) {
  FrozenTestWorld world(kSideView, /*version=*/2);
  world.add_floor();
  for (int row = 0; row < 12; ++row) {
    for (int column = 0; column < 4; ++column) {
      world.add_body(
          {.shape = make_crate(0.25, 0.25), .position = to_fixed(0.5 * column, 0.25 + 0.5 * row)});
    }
  }
  return world.run_and_upgrade(seconds);
}

TEST(EnergyProperty, UpgradedWallDoesNotRise) {
  for (const bool is_awake : {false, true}) {
    TestWorld world = make_upgraded_wall(is_awake ? 0.75 : 20);
    const BodyIndex top = world.engine.get_body_index_limit() - 1;
    const Sample start = world.get_sample(top);
    ASSERT_EQ(start.is_awake, is_awake);
    world.engine.apply_force(top, {to_force(0.01), 0}, 0);
    Engine loaded = Engine::load(save_engine(world.engine)).value();
    double rise = 0;
    for (int step = 0; step < 120; ++step) {
      world.engine.step();
      loaded.step();
      ASSERT_EQ(loaded.compute_hash(), world.engine.compute_hash());
      rise = std::max(rise, world.get_sample(top).y - start.y);
    }
    EXPECT_LT(rise, 0.002) << "is_awake=" << is_awake;
  }
}

/// Returns the greatest displacement of a box of separate towers that rested in version 2, in the
/// 5 s after the upgrade. A negligible force wakes them or, with `load_density`, a new box.
double measure_upgraded_tower_displacement(int tower_count, int row_count, double size,
                                           std::optional<double> load_density = {}) {
  FrozenTestWorld frozen_world(kSideView, /*version=*/2);
  frozen_world.add_floor();
  std::vector<std::pair<BodyIndex, Sample>> boxes;
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < tower_count; ++column) {
      boxes.emplace_back(
          frozen_world.add_body({.shape = make_crate(size / 2, size / 2),
                                 .position = to_fixed((size + 0.02) * column, size * (row + 0.5))}),
          Sample{});
    }
  }
  TestWorld world = frozen_world.run_and_upgrade(20);
  for (auto& [index, start] : boxes) {
    start = world.get_sample(index);
    EXPECT_FALSE(start.is_awake);
  }
  const auto& [top_index, top_start] = boxes.back();
  if (load_density) {
    world.add_body({.shape = make_crate(size / 4, size / 4),
                    .position = to_fixed(top_start.x, top_start.y + 0.75 * size),
                    .density = to_fixed(*load_density)});
  } else {
    world.engine.apply_force(top_index, {to_force(0.01), 0}, 0);
  }
  world.run_for(5);
  double displacement = 0;
  for (const auto& [index, start] : boxes) {
    const Sample end = world.get_sample(index);
    displacement = std::max(displacement, std::hypot(end.x - start.x, end.y - start.y));
  }
  return displacement;
}

TEST(EnergyProperty, UpgradedTowersDoNotMove) {
  run_trials(20, [](Trial& trial) {
    const int tower_count = 1 + trial.draw_index("extra_tower_count", 4);
    const int row_count = 8 + trial.draw_index("extra_row_count", 13);
    const double size = trial.draw_uniform("size", 0.2, 1);
    trial.expect_below("displacement",
                       measure_upgraded_tower_displacement(tower_count, row_count, size), 0.005);
  });
}

TEST(EnergyProperty, UpgradedTowerDoesNotRiseUnderANewBody) {
  EXPECT_LT(measure_upgraded_tower_displacement(1, 30, 1, 5), 0.005);
}

TEST(Approximation, UpgradedTowerYieldsUnderAHeavyBody) {
  expect_known_error(measure_upgraded_tower_displacement(1, 10, 1, 200), 0.04, 0.005);
}

TEST(EnergyProperty, UpgradedWallMatchesItsCheckpointsWhileItIsDismantled) {
  TestWorld world = make_upgraded_wall(20);
  for (BodyIndex index = 1; index < 20; ++index) {
    world.engine.remove_body(index);
    if (index % 2 == 0) {
      world.add_wall(make_ball(0.1), 20 + index, 1);
    }
    Engine loaded = Engine::load(save_engine(world.engine)).value();
    for (int step = 0; step < 5; ++step) {
      ASSERT_EQ(loaded.compute_hash(), world.engine.compute_hash());
      world.engine.step();
      loaded.step();
    }
  }
}

TEST(EnergyProperty, ElasticGlidersAtAWallKeepTheirEnergyBelowTheSpeedLimit) {
  run_trials(30, [](Trial& trial) {
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 100, 10'000);
    // The light glider has all the energy while the heavy one reverses.
    const double speed = trial.draw_uniform("peak_speed", 20, 58) / std::sqrt(mass_ratio);
    TestWorld world(kEmptySpace);
    world.add_wall(make_crate(0.5, 2), -0.5, 0);
    const auto add_glider = [&](double x, double velocity_x, double density) {
      return world.add_body({.shape = make_crate(0.5, 0.5),
                             .position = to_fixed(x, 0),
                             .velocity = to_fixed(velocity_x, 0),
                             .density = to_fixed(density),
                             .friction = 0,
                             .restitution = kFixedOne});
    };
    const BodyIndex light = add_glider(1.5, 0, 0.1);
    const BodyIndex heavy = add_glider(3, -speed, 0.1 * mass_ratio);
    world.run_for(3.3 / speed);
    trial.expect_close("energy",
                       compute_kinetic_energy(world.get_sample(heavy), 0) +
                           compute_kinetic_energy(world.get_sample(light), 0) / mass_ratio,
                       speed * speed / 2);
  });
}

}  // namespace
}  // namespace tickarena::physics

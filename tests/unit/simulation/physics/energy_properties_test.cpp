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

TEST(EnergyProperty, KinematicPaddleSeldomEjectsABody) {
  int trial_count = 0;
  int ejection_count = 0;
  run_trials(40, [&](Trial& trial) {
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
  RecordProperty("ejection_count", ejection_count);
  EXPECT_LE(ejection_count, trial_count / 4);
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

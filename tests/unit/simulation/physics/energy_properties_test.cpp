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

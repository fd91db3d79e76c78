#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

TEST(LoopProperty, LightTrussCarriesAHeavyLoad) {
  run_trials(30, [](Trial& trial) {
    const int bay_count = 2 + trial.draw_index("extra_bay_count", 5);
    const bool is_redundant = trial.draw_index("is_redundant", 2) == 1;
    const double density = trial.draw_magnitude("density", 5, 1000);
    TestWorld world(kSideView);
    BodyIndex lower = world.add_pivot();
    world.add_wall(make_ball(0.05), 0, 1);
    for (int bay = 1; bay <= bay_count; ++bay) {
      lower = world.add_body({.shape = make_ball(bay == bay_count ? 0.3 : 0.06),
                              .position = to_fixed(bay, 0),
                              .density = to_fixed(bay == bay_count ? density : 5)});
      const BodyIndex upper =
          world.add_body({.shape = make_ball(0.06), .position = to_fixed(bay, 1)});
      world.add_joint(lower, upper, {});
      world.add_joint(lower - 2, lower, {});
      world.add_joint(upper - 2, upper, {});
      world.add_joint(upper - 2, lower, {});
      if (is_redundant) {
        world.add_joint(lower - 2, upper, {});
      }
    }
    world.run_for(3);
    trial.expect_close("y", world.get_sample(lower).y, 0, 0.003);
  });
}

TEST(LoopProperty, HeavyPlatformOnParallelRodsKeepsItsEnergy) {
  run_trials(16, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.5, 3);
    const Incline incline{trial.draw_uniform("angle", 0.2, 1.3)};
    const double density = trial.draw_magnitude("density", 1, 1000);
    const int rod_count = 2 + trial.draw_index("extra_rod_count", 2);
    TestWorld world(kSideView);
    const BodyIndex base = world.add_wall(make_ball(0.05), 0, 20);
    const BodyIndex platform = world.add_body({.shape = make_crate(2, 0.1),
                                               .position = incline.to_world(0, -length),
                                               .density = to_fixed(density)});
    for (int index = 0; index < rod_count; ++index) {
      const double x = -1.8 + 3.6 * index / (rod_count - 1);
      const BodyIndex rod =
          world.add_body({.shape = make_crate(0.05, length / 2),
                          .position = to_fixed(x, 0) + incline.to_world(0, -length / 2),
                          .angle = to_angle(incline.angle),
                          .density = kFixedOne});
      world.add_joint(base, rod,
                      {.type = JointType::kRevolute,
                       .anchor_a = to_fixed(x, -20),
                       .anchor_b = to_fixed(0, length / 2)});
      world.add_joint(platform, rod,
                      {.type = JointType::kRevolute,
                       .anchor_a = to_fixed(x, 0),
                       .anchor_b = to_fixed(0, -length / 2)});
    }
    world.run_for(10);
    const Sample sample = world.get_sample(platform);
    const double mass_ratio = rod_count * get_mass(world, platform + 1) / get_mass(world, platform);
    const double gravity =
        kGravity * (1 + mass_ratio / 2) / (1 + mass_ratio * (1 + 0.0025 / length / length) / 3);
    trial.expect_close("height", sample.y + length + compute_kinetic_energy(sample, 0) / gravity,
                       length * (1 - std::cos(incline.angle)));
  });
}

TEST(LoopProperty, BodiesThatAreAllLinkedToEachOtherKeepSpinning) {
  run_trials(12, [](Trial& trial) {
    const JointType type =
        std::array{JointType::kRevolute, JointType::kWeld}[trial.draw_index("type", 2)];
    const int body_count = 3 + trial.draw_index("extra_body_count", 3);
    const double rate = trial.draw_magnitude("rate", 0.3, 5);
    TestWorld world(kEmptySpace);
    for (int index = 0; index < body_count; ++index) {
      const Incline spoke{2 * std::numbers::pi * index / body_count};
      const BodyIndex body =
          world.add_body({.shape = make_ball(trial.draw_magnitude("radius", 0.1, 0.45)),
                          .position = spoke.to_world(1, 0),
                          .velocity = spoke.to_world(0, rate),
                          .angular_velocity = to_fixed(rate)});
      for (BodyIndex other = 0; other < body; ++other) {
        world.add_joint(other, body,
                        {.type = type,
                         .anchor_a = spoke.to_world(1, 0) - world.engine.get_pose(other).position});
      }
    }
    world.run_for(5);
    const Sample first = world.get_sample(0);
    const Sample second = world.get_sample(1);
    trial.expect_close(
        "speed",
        std::hypot(first.velocity_x - second.velocity_x, first.velocity_y - second.velocity_y),
        2 * rate * std::sin(std::numbers::pi / body_count));
  });
}

TEST(LoopProperty, OverconstrainedLinkageStaysAtRest) {
  TestWorld world(kSideView);
  const BodyIndex base = world.add_wall(make_crate(4, 0.5), 1, 4.5);
  const auto add_part = [&](const Shape& shape, Vector2 position, double density) {
    return world.add_body({.shape = shape, .position = position, .density = to_fixed(density)});
  };
  const BodyIndex slider = add_part(make_ball(0.06), to_fixed(0, -1), 1);
  const BodyIndex bracket = add_part(make_crate(0.05, 0.05), to_fixed(0, 1), 1);
  const BodyIndex load = add_part(make_crate(0.45, 0.05), to_fixed(1, -1), 50);
  const BodyIndex carriage = add_part(make_ball(0.2), {}, 1);
  world.add_joint(carriage, slider, {.type = JointType::kPrismatic, .anchor_a = to_fixed(0, -1)});
  world.add_joint(base, carriage, {.type = JointType::kPrismatic, .anchor_a = to_fixed(-1, -4.5)});
  world.add_joint(carriage, bracket, {.type = JointType::kWeld, .anchor_a = to_fixed(0, 1)});
  world.add_joint(slider, carriage, {.type = JointType::kDistance});
  world.add_joint(bracket, load,
                  {.type = JointType::kPrismatic,
                   .anchor_a = to_fixed(1, -2),
                   .has_limits = true,
                   .lower_limit = to_fixed(-0.5),
                   .upper_limit = to_fixed(0.5)});
  // The joints allow only horizontal motion, so the linkage should stay at rest.
  double speed_max = 0;
  for (int step = 0; step < 600; ++step) {
    world.engine.step();
    speed_max = std::max(speed_max, std::abs(world.get_sample(slider).velocity_x));
  }
  EXPECT_LT(speed_max, 0.1);
}

}  // namespace
}  // namespace tickarena::physics

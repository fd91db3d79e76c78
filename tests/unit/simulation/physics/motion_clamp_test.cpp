#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

TEST(MotionClamp, BodyThatCrushesARowAgainstAWallReportsNoSpeedThatItLacks) {
  run_trials(20, [](Trial& trial) {
    const int crate_count = 1 + trial.draw_index("extra_crate_count", 4);
    TestWorld world(kTopDown);
    world.add_wall(make_crate(0.5, 5), -0.5, 0);
    for (const double y : {-0.601, 0.601}) {
      world.add_wall(make_crate(5, 0.5), 0, y);
    }
    for (int index = 0; index < crate_count; ++index) {
      world.add_body({.shape = make_crate(0.1, 0.1),
                      .position = to_fixed(0.1 + 0.2 * index, 0),
                      .density = kDensityMin});
    }
    // 400 kg, which the force accelerates by 1.25 m/s per step.
    const BodyIndex ram =
        world.add_body({.shape = make_crate(1, 0.1),
                        .position = to_fixed(0.2 * crate_count + trial.draw_uniform("x", 1, 2), 0),
                        .density = kDensityMax});
    for (int step = 0; step < 120; ++step) {
      world.engine.apply_force(ram, {-kForceMax, 0}, 0);
      world.engine.step();
    }
    // Adjacent centers stay half a crate apart.
    trial.expect_below("missing_length", 0.1 * (crate_count - 1) - (world.get_sample(ram).x - 1),
                       0);
    trial.expect_below("speed", std::abs(world.get_sample(ram).velocity_x), 2.5);
  });
}

TEST(MotionClamp, FarHeavierBodyComesToRestOnALightOne) {
  TestWorld world(kSideView);
  world.add_floor();
  world.add_body(
      {.shape = make_crate(0.5, 0.05), .position = to_fixed(0, 0.05), .density = kDensityMin});
  const BodyIndex heavy = world.add_body(
      {.shape = make_crate(2, 2), .position = to_fixed(0, 3), .density = kDensityMax});
  world.run_for(5);
  EXPECT_GT(world.get_sample(heavy).y, 2.01);
  EXPECT_NEAR(world.get_sample(heavy).velocity_y, 0, 0.01);
}

TEST(MotionClamp, FastKinematicWallKeepsASleepingRowInOrderAheadOfIt) {
  run_trials(20, [](Trial& trial) {
    TestWorld world(kTopDown);
    world.add_body({.type = BodyType::kKinematic,
                    .shape = make_crate(0.05, 2),
                    .position = to_fixed(-1, 0),
                    .velocity = to_fixed(trial.draw_uniform("speed", 20, 60), 0)});
    const double spacing = trial.draw_uniform("spacing", 0.13, 0.4);
    constexpr BodyIndex kBallCount = 30;
    for (BodyIndex index = 0; index < kBallCount; ++index) {
      world.add_body({.shape = make_ball(0.05), .position = to_fixed(spacing * index, 0)},
                     /*is_asleep=*/true);
    }
    double lead = -1;
    for (int step = 0; step < 60; ++step) {
      world.engine.step();
      for (BodyIndex index = 0; index < kBallCount; ++index) {
        lead = std::max(lead, world.get_sample(index).x - world.get_sample(index + 1).x);
      }
    }
    trial.expect_below("lead", lead, -0.05);
  });
}

}  // namespace
}  // namespace tickarena::physics

#include "distant_crowds.hpp"
#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

/// Adds a body at (`x`, 0) that turns about the origin at `rate`.
BodyIndex add_orbiting_body(TestWorld& world, const Shape& shape, double x, double rate,
                            double restitution = 0) {
  return world.add_body({.shape = shape,
                         .position = to_fixed(x, 0),
                         .velocity = to_fixed(0, rate * x),
                         .angular_velocity = to_fixed(rate),
                         .friction = kFixedOne,
                         .restitution = to_fixed(restitution)});
}

double compute_gyration_square(double half_width, double half_height) {
  return (half_width * half_width + half_height * half_height) / 3;
}

void expect_constant_energy(const Trial& trial, TestWorld& world,
                            const std::function<double()>& compute_energy) {
  const double initial_energy = compute_energy();
  world.run_for(30);
  trial.expect_close("energy_ratio", compute_energy() / initial_energy, 1);
}

TEST(RotationProperty, HingedBallOrWeldedPairKeepsItsEnergy) {
  run_trials(40, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.25, 1);
    const double rate = trial.draw_magnitude("rate", 8, 50);
    const bool is_hinged = trial.draw_index("is_hinged", 2) == 1;
    TestWorld world(kEmptySpace);
    const BodyIndex base =
        is_hinged ? world.add_pivot() : add_orbiting_body(world, make_ball(0.1), -length, rate);
    const BodyIndex ball = add_orbiting_body(world, make_ball(0.1), length, rate);
    world.add_joint(base, ball,
                    {.type = is_hinged ? JointType::kRevolute : JointType::kWeld,
                     .anchor_a = to_fixed(is_hinged ? 0 : length, 0),
                     .anchor_b = to_fixed(-length, 0)});
    expect_constant_energy(trial, world, [&] {
      return compute_kinetic_energy(world.get_sample(base), 0.005) +
             compute_kinetic_energy(world.get_sample(ball), 0.005);
    });
  });
}

TEST(RotationProperty, SliderAtItsLimitDoesNotBrakeARotor) {
  run_trials(16, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.5, 1.5);
    const double rate = trial.draw_uniform("rate", 3, 30);
    const double radius = trial.draw_uniform("radius", 0.1, 0.3);
    TestWorld world(kEmptySpace);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex rod = add_orbiting_body(world, make_crate(length, 0.05), 0, rate);
    const BodyIndex slider = add_orbiting_body(world, make_ball(radius), length, rate);
    world.add_joint(pivot, rod, {.type = JointType::kRevolute});
    world.add_joint(rod, slider,
                    {.type = JointType::kPrismatic,
                     .anchor_a = to_fixed(length, 0),
                     .has_limits = true,
                     .lower_limit = to_fixed(-0.4)});
    expect_constant_energy(trial, world, [&] {
      return get_mass(world, rod) * compute_kinetic_energy(world.get_sample(rod),
                                                           compute_gyration_square(length, 0.05)) +
             get_mass(world, slider) *
                 compute_kinetic_energy(world.get_sample(slider), radius * radius / 2);
    });
  });
}

void expect_constant_swing_energy(Trial& trial, int crowd_kind) {
  const double length = trial.draw_magnitude("length", 0.5, 3);
  const Incline incline{trial.draw_magnitude("angle", 0.05, 0.4)};
  TestWorld world(kSideView);
  add_distant_crowd(world, crowd_kind);
  const BodyIndex pivot = world.add_pivot();
  const auto add_part = [&](const Shape& shape, double distance, double density) {
    return world.add_body({.shape = shape,
                           .position = incline.to_world(0, -distance),
                           .angle = convert_to_angle(incline.angle),
                           .density = to_fixed(density),
                           .friction = kFixedOne});
  };
  const BodyIndex seat = add_part(make_crate(0.5, 0.05), length, 5);
  const Shape shape = make_test_shape(trial.draw_index("kind", 2), 0.1, 2);
  const BodyIndex load = add_part(shape, length - 0.15, trial.draw_magnitude("density", 1, 50));
  world.add_joint(pivot, seat, {.type = JointType::kRevolute, .anchor_b = to_fixed(0, length)});
  const auto compute_energy = [&](BodyIndex index, double distance, double gyration_square) {
    const Sample sample = world.get_sample(index);
    return get_mass(world, index) *
           (kGravity * (sample.y + distance) + compute_kinetic_energy(sample, gyration_square));
  };
  expect_constant_energy(trial, world, [&] {
    return compute_energy(seat, length, compute_gyration_square(0.5, 0.05)) +
           compute_energy(load, length - 0.15, compute_gyration_square(0.2, 0.1));
  });
}

TEST(RotationProperty, SwingWithALooseLoadKeepsItsEnergy) {
  run_trials(20, [](Trial& trial) { expect_constant_swing_energy(trial, 0); });
}

TEST(RotationProperty, SwingWithALooseLoadKeepsItsEnergyBesideACrowd) {
  run_trials(4, [](Trial& trial) {
    expect_constant_swing_energy(trial, 1 + trial.draw_index("crowd", 2));
  });
}

/// Returns the distance that a box moves on the wall of a centrifuge in 30 s.
double measure_centrifuge_slip(double radius, double rate, double restitution,
                               const Settings& settings = kEmptySpace, int crowd_kind = 0) {
  TestWorld world(settings);
  add_distant_crowd(world, crowd_kind);
  const BodyIndex pivot = world.add_pivot();
  const BodyIndex wall = add_orbiting_body(world, make_crate(0.1, 0.5), radius + 0.2, rate);
  const BodyIndex box = add_orbiting_body(world, make_crate(0.1, 0.1), radius, rate, restitution);
  world.add_joint(pivot, wall,
                  {.type = JointType::kRevolute,
                   .anchor_b = to_fixed(-radius - 0.2, 0),
                   .motor_speed = to_fixed(rate),
                   .motor_force_max = to_force(1000)});
  world.run_for(30);
  const Sample sample = Incline{world.get_sample(wall).angle}.to_local(world.get_sample(box));
  return std::hypot(sample.x - radius, sample.y);
}

TEST(RotationProperty, FrictionHoldsABoxInACentrifuge) {
  // The boxes of the listed seeds hop if their first step, without a load yet, has a stale normal.
  run_trials(16, {41, 49}, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.5, 2);
    const double rate = trial.draw_uniform("rate", 1, 10);
    trial.expect_below("slip", measure_centrifuge_slip(radius, rate, 0), 0.02);
    trial.expect_below("elastic_slip",
                       measure_centrifuge_slip(radius, rate, trial.draw_restitution()), 0.02);
  });
}

TEST(RotationProperty, FrictionHoldsABoxInACentrifugeBesideACrowd) {
  run_trials(4, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.5, 2);
    const double rate = trial.draw_uniform("rate", 1, 10);
    trial.expect_below(
        "slip",
        measure_centrifuge_slip(radius, rate, 0, kEmptySpace, 1 + trial.draw_index("crowd", 2)),
        0.02);
  });
}

TEST(RotationProperty, FrictionHoldsABoxInACentrifugeOnADampedFloor) {
  run_trials(16, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.5, 2);
    // The box needs a coefficient of friction of damping / rate.
    const double rate = trial.draw_uniform("rate", 4, 10);
    trial.expect_below("slip", measure_centrifuge_slip(radius, rate, 0, kTopDown), 0.02);
  });
}

TEST(RotationProperty, FrictionHoldsABoxOnAKinematicPaddleOnADampedFloor) {
  run_trials(12, [](Trial& trial) {
    const double radius = trial.draw_uniform("radius", 1, 2.5);
    // The box needs a coefficient of friction of about rate / damping.
    const double rate = trial.draw_uniform("rate", 0.5, 3);
    TestWorld world({.linear_damping = to_fixed(8)});
    const BodyIndex paddle = world.add_body({.type = BodyType::kKinematic,
                                             .shape = make_crate(3, 0.05),
                                             .angular_velocity = to_fixed(rate),
                                             .friction = kFixedOne});
    const BodyIndex box = world.add_body({.shape = make_crate(0.2, 0.1),
                                          .position = to_fixed(radius, 0.15),
                                          .velocity = to_fixed(-0.15 * rate, radius * rate),
                                          .angular_velocity = to_fixed(rate),
                                          .friction = kFixedOne});
    world.run_for(30);
    const Sample sample = Incline{world.get_sample(paddle).angle}.to_local(world.get_sample(box));
    trial.expect_below("slip", std::hypot(sample.x - radius, sample.y - 0.15), 0.02);
  });
}

/// Returns the factor by which the energy of a plank that rocks on a cylinder changes in 30 s.
double measure_rocking_energy(double radius, double half_length, double angle, int shape_kind,
                              int crowd_kind = 0) {
  TestWorld world(kSideView);
  add_distant_crowd(world, crowd_kind);
  world.add_wall(make_ball(radius), 0, 0);
  const BodyIndex plank =
      world.add_body({.shape = make_test_shape(shape_kind, 0.06, half_length / 0.06),
                      .position = Incline{angle}.to_world(radius * angle, radius + 0.06),
                      .angle = convert_to_angle(angle)});
  const auto compute_energy = [&] {
    const Sample sample = world.get_sample(plank);
    return kGravity * (sample.y - radius - 0.06) +
           compute_kinetic_energy(sample, compute_gyration_square(half_length, 0.06));
  };
  const double initial_energy = compute_energy();
  world.run_for(30);
  return compute_energy() / initial_energy;
}

void expect_constant_rocking_energy(Trial& trial, int crowd_kind) {
  const double radius = trial.draw_magnitude("radius", 0.3, 1.5);
  const double half_length = trial.draw_magnitude("half_length", 0.25, 1);
  const double angle = trial.draw_uniform("angle", 0.04, 0.1);
  const int shape_kind = trial.draw_index("kind", 2);
  trial.expect_close("energy_ratio",
                     measure_rocking_energy(radius, half_length, angle, shape_kind, crowd_kind), 1);
}

TEST(RotationProperty, PlankThatRocksOnACylinderKeepsItsEnergy) {
  run_trials(24, [](Trial& trial) { expect_constant_rocking_energy(trial, 0); });
}

TEST(RotationProperty, PlankThatRocksOnACylinderKeepsItsEnergyBesideACrowd) {
  run_trials(6, [](Trial& trial) {
    expect_constant_rocking_energy(trial, 1 + trial.draw_index("crowd", 2));
  });
}

TEST(RotationProperty, ShortPlankThatRocksQuicklyKeepsItsEnergy) {
  EXPECT_NEAR(measure_rocking_energy(1.4, 0.32, 0.1, 0), 1, 0.02);
  run_trials(24, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 1, 2);
    const double half_length = trial.draw_magnitude("half_length", 0.25, 0.5);
    const double angle = trial.draw_uniform("angle", 0.04, 0.4 * half_length / radius);
    const int shape_kind = trial.draw_index("kind", 2);
    trial.expect_close("energy_ratio",
                       measure_rocking_energy(radius, half_length, angle, shape_kind), 1);
  });
}

TEST(RotationProperty, PlankKeepsItsEnergyBesideTwoHundredRockingPlanks) {
  EXPECT_NEAR(measure_rocking_energy(0.5, 0.5, 0.1, 0, /*crowd_kind=*/3), 1, 0.02);
}

TEST(RotationProperty, PlankKeepsItsEnergyBesideSixHundredRockingPlanks) {
  EXPECT_NEAR(measure_rocking_energy(0.5, 0.5, 0.1, 0, /*crowd_kind=*/4), 1, 0.02);
}

/// Returns the deepest overlap of a box with a floor in 10 s.
double measure_floor_overlap(double half_width, double half_height,
                             const BodyDefinition& definition) {
  TestWorld world(kSideView);
  world.add_floor();
  const BodyIndex box = world.add_body(definition);
  double overlap = 0;
  for (int step = 0; step < 600 && std::abs(world.get_sample(box).x) < 95; ++step) {
    world.engine.step();
    const Sample sample = world.get_sample(box);
    overlap = std::max(overlap, half_width * std::abs(std::sin(sample.angle)) +
                                    half_height * std::abs(std::cos(sample.angle)) - sample.y);
  }
  return overlap;
}

TEST(RotationProperty, FastSpinningBoxStaysAboveTheFloor) {
  for (int index = 1; index <= 20; ++index) {
    EXPECT_LT(measure_floor_overlap(0.15, 0.05,
                                    {.shape = make_crate(0.15, 0.05),
                                     .position = to_fixed(0, 10),
                                     .angle = convert_to_angle(0.07 * index),
                                     .friction = 0,
                                     .restitution = kFixedOne}),
              0.005)
        << index;
  }
  run_trials(100, {144, 451, 702, 975}, [](Trial& trial) {
    const double half_height = trial.draw_magnitude("half_height", 0.051, 0.15);
    const double aspect_ratio = trial.draw_magnitude("aspect_ratio", 1, 3.5);
    const BodyDefinition definition{
        .shape = make_test_shape(trial.draw_index("kind", 2), half_height, aspect_ratio),
        .position = to_fixed(0, trial.draw_magnitude("height", 1, 15)),
        .angular_velocity = to_fixed(trial.draw_uniform("rate", -99, 99)),
        .friction = to_fixed(0.4 * trial.draw_index("friction_level", 3)),
        .restitution = to_fixed(trial.draw_restitution())};
    trial.expect_below("overlap",
                       measure_floor_overlap(half_height * aspect_ratio, half_height, definition),
                       0.005);
  });
}

}  // namespace
}  // namespace tickarena::physics

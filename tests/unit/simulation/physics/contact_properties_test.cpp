#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

/// Adds `count` boxes that slide without friction far from the origin, each with one contact.
void add_bystanders(TestWorld& world, int count) {
  world.add_wall(make_crate(200, 0.5), 0, 199.5);
  for (int index = 0; index < count; ++index) {
    world.add_body({.shape = make_crate(0.2, 0.2),
                    .position = to_fixed(index, 200.2),
                    .velocity = to_fixed(1, 0),
                    .friction = 0});
  }
}

void push_for(TestWorld& world, BodyIndex index, double force, double seconds) {
  for (int64_t step = round_to_integer(seconds * 60); step > 0; --step) {
    world.engine.apply_force(index, {to_force(force), 0}, 0);
    world.engine.step();
  }
}

TEST(ContactProperty, ForceAcceleratesARowOfGlidersByTheirTotalMass) {
  run_trials(80, [](Trial& trial) {
    const int glider_count = 1 + trial.draw_index("extra_glider_count", 3);
    const double acceleration = trial.draw_magnitude("acceleration", 0.002, 5);
    TestWorld world(kSideView);
    world.add_floor();
    double mass = 0;
    for (int index = 0; index < glider_count; ++index) {
      mass += get_mass(world,
                       world.add_body({.shape = make_crate(0.5, 0.25),
                                       .position = to_fixed(index, 0.25),
                                       .density = to_fixed(trial.draw_magnitude("density", 1, 100)),
                                       .friction = 0}));
    }
    push_for(world, 1, mass * acceleration, 3);
    trial.expect_close("speed", world.get_sample(glider_count).velocity_x, 3 * acceleration);
  });
}

TEST(ContactProperty, BlockOnAPulledPlankSlipsBeyondItsFriction) {
  run_trials(80, [](Trial& trial) {
    const double friction = trial.draw_magnitude("friction", 0.02, 0.8);
    const double pull_ratio = std::array{0.3, 0.9, 1.1, 1.5}[trial.draw_index("pull_case", 4)];
    TestWorld world(kSideView);
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_crate(100, 0.5),
                    .position = to_fixed(0, -0.5),
                    .friction = 0});
    const BodyIndex plank = world.add_body({.shape = make_crate(5, 0.05),
                                            .position = to_fixed(0, 0.05),
                                            .friction = to_fixed(friction)});
    const BodyIndex block =
        world.add_body({.shape = make_crate(0.5, 0.25),
                        .position = to_fixed(3, 0.35),
                        .density = to_fixed(trial.draw_magnitude("density", 0.2, 200)),
                        .friction = to_fixed(friction)});
    const double mass = get_mass(world, plank) + get_mass(world, block);
    push_for(world, plank, pull_ratio * friction * kGravity * mass, 0.25);
    trial.expect_close("speed", world.get_sample(block).velocity_x,
                       0.25 * std::min(pull_ratio, 1.0) * friction * kGravity);
  });
}

TEST(ContactProperty, HeavyBlockRestsOnALightOne) {
  run_trials(60, [](Trial& trial) {
    const double size = trial.draw_magnitude("size", 0.1, 1);
    TestWorld world(kSideView);
    world.add_floor();
    world.add_body(
        {.shape = make_crate(size, size), .position = to_fixed(0, size), .density = kFixedOne});
    const BodyIndex load =
        world.add_body({.shape = make_crate(size, size),
                        .position = to_fixed(0, 3 * size),
                        .density = to_fixed(trial.draw_magnitude("density", 1, 1000))});
    world.run_for(5);
    trial.expect_close("y", world.get_sample(load).y, 3 * size);
    trial.expect_close("is_awake", world.get_sample(load).is_awake, 0);
  });
}

TEST(ContactProperty, InelasticBallStaysOnASupportedBlockInABusyWorld) {
  run_trials(40, [](Trial& trial) {
    const double height = trial.draw_magnitude("height", 0.2, 3);
    TestWorld world(kSideView);
    world.add_floor();
    world.add_body({.shape = make_crate(0.3, 0.15), .position = to_fixed(0, 0.15)});
    const BodyIndex ball =
        world.add_body({.shape = make_ball(0.3),
                        .position = to_fixed(0, 0.6 + height),
                        .density = to_fixed(trial.draw_magnitude("density", 1, 1000))});
    add_bystanders(world, 70);
    world.run_for(std::sqrt(2 * height / kGravity) + 0.02);
    double rebound_height = 0;
    for (int step = 0; step < 30; ++step) {
      world.engine.step();
      rebound_height = std::max(rebound_height, world.get_sample(ball).y - 0.6);
    }
    trial.expect_close("rebound_height", rebound_height, 0, 0.002);
  });
}

TEST(ContactProperty, WedgeRecoilsUnderASlidingBlock) {
  run_trials(60, [](Trial& trial) {
    const double slope = trial.draw_uniform("slope", 0.2, 0.9);
    const double height = 6 * std::tan(slope);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex wedge = world.add_body(
        {.shape = {.type = ShapeType::kPolygon,
                   .vertex_count = 3,
                   .vertices = {to_fixed(0, 0), to_fixed(6, 0), to_fixed(0, height)}},
         .position = to_fixed(2, height / 3),
         .density = kFixedOne,
         .friction = 0});
    const BodyIndex block = world.add_body(
        {.shape = make_crate(0.3, 0.2),
         .position = to_fixed(3 + 0.2 * std::sin(slope), height / 2 + 0.2 * std::cos(slope)),
         .angle = to_angle(-slope),
         .density = to_fixed(trial.draw_magnitude("density", 2, 200))});
    world.run_for(0.4);
    trial.expect_close(
        "speed", -world.get_sample(wedge).velocity_x,
        0.4 * kGravity * std::sin(slope) * std::cos(slope) /
            (get_mass(world, wedge) / get_mass(world, block) + std::pow(std::sin(slope), 2)));
  });
}

TEST(ContactProperty, BeltBringsABlockToItsSpeed) {
  run_trials(60, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.002, 3);
    TestWorld world(kSideView);
    world.add_body({.type = BodyType::kKinematic,
                    .shape = make_crate(10, 0.5),
                    .position = to_fixed(0, -0.5),
                    .velocity = to_fixed(speed, 0)});
    const BodyIndex block = world.add_body({.shape = make_crate(0.3, 0.2),
                                            .position = to_fixed(0, 0.2),
                                            .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(3);
    trial.expect_close("x", world.get_sample(block).x,
                       3 * speed - speed * speed / (2 * 0.4 * kGravity));
  });
}

TEST(ContactProperty, BallKeepsItsEnergyOnADome) {
  run_trials(60, [](Trial& trial) {
    const double dome_radius = trial.draw_magnitude("dome_radius", 0.3, 10);
    const double radius = trial.draw_magnitude("radius", 0.05, 0.5);
    const double distance = dome_radius + radius;
    TestWorld world(kSideView);
    world.add_wall(make_ball(dome_radius), 0, 0);
    const BodyIndex ball = world.add_body({.shape = make_ball(radius),
                                           .position = Incline{-0.05}.to_world(0, distance),
                                           .friction = 0,
                                           .restitution = to_fixed(trial.draw_restitution())});
    for (int step = 0; step < 600 && world.get_sample(ball).y > 0; ++step) {
      world.engine.step();
    }
    const Sample sample = world.get_sample(ball);
    const double top = distance * std::cos(0.05);
    trial.expect_close("energy", compute_kinetic_energy(sample, 0), kGravity * (top - sample.y));
    // The ball leaves the dome at two thirds of its initial height.
    trial.expect_close("velocity_x", sample.velocity_x,
                       std::sqrt(2 * kGravity * top / 3) * 2 * top / 3 / distance);
  });
}

TEST(ContactProperty, RodFallsAboutItsFootByItsMomentOfInertia) {
  run_trials(60, [](Trial& trial) {
    const double half_length = trial.draw_magnitude("half_length", 0.4, 5);
    const Incline tilt{-trial.draw_uniform("tilt", 0.15, 0.3)};
    const Fixed friction = to_fixed(2 * trial.draw_index("has_friction", 2));
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex rod = world.add_body({.shape = make_crate(0.05, half_length),
                                          .position = tilt.to_world(-0.05, half_length),
                                          .angle = to_angle(tilt.angle),
                                          .friction = friction,
                                          .restitution = to_fixed(trial.draw_restitution())});
    const double initial_height = world.get_sample(rod).y;
    for (int step = 0; step < 600 && world.get_sample(rod).angle > -0.6; ++step) {
      world.engine.step();
    }
    const Sample sample = world.get_sample(rod);
    trial.expect_close("energy",
                       compute_kinetic_energy(sample, (half_length * half_length + 0.0025) / 3),
                       kGravity * (initial_height - sample.y));
  });
}

TEST(ContactProperty, ProjectileFollowsItsTrajectoryWithLinearDrag) {
  run_trials(60, [](Trial& trial) {
    const double gravity = trial.draw_magnitude("gravity", 0.01, 18);
    const double damping = trial.draw_magnitude("damping", 0.01, 20);
    const double speed = trial.draw_magnitude("speed", 0.05, 50);
    TestWorld world({.gravity = to_fixed(0, -gravity), .linear_damping = to_fixed(damping)});
    const BodyIndex ball =
        world.add_body({.shape = make_ball(0.1), .velocity = to_fixed(speed, 0)});
    world.run_for(3);
    const double duration = -std::expm1(-3 * damping) / damping;
    trial.expect_close("x", world.get_sample(ball).x, speed * duration);
    trial.expect_close("y", world.get_sample(ball).y, -gravity * (3 - duration) / damping);
  });
}

TEST(ContactProperty, SpinningBallReboundsByTheImpulseOfFriction) {
  run_trials(100, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.05, 0.5);
    const double speed = trial.draw_magnitude("speed", 0.2, 25);
    const double approach_speed = trial.draw_magnitude("approach_speed", 0.2, 25);
    const double spin = trial.draw_uniform("spin", -40, 40);
    const double restitution = 0.1 + 0.9 * trial.draw_restitution();
    TestWorld world(kEmptySpace);
    world.add_floor();
    const BodyIndex ball = world.add_body(
        {.shape = make_ball(radius),
         .position = to_fixed(0, radius + approach_speed * trial.draw_uniform("delay", 0.1, 0.2)),
         .velocity = to_fixed(speed, -approach_speed),
         .angular_velocity = to_fixed(spin),
         .restitution = to_fixed(restitution)});
    world.run_for(0.3);
    const double limit = 0.4 * (1 + restitution) * approach_speed;
    const double impulse = std::clamp((speed + spin * radius) / 3, -limit, limit);
    const Sample sample = world.get_sample(ball);
    trial.expect_close("velocity_x", sample.velocity_x, speed - impulse, 0.002 * speed);
    trial.expect_close("angular_velocity", sample.angular_velocity, spin - 2 * impulse / radius,
                       0.05);
  });
}

TEST(ContactProperty, OffCenterHitTurnsAFreeRod) {
  run_trials(100, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.01, 10);
    const double lever = trial.draw_uniform("lever", 0.1, 0.9);
    const double restitution = 0.3 + 0.7 * trial.draw_restitution();
    TestWorld world(kEmptySpace);
    const BodyIndex rod = world.add_body({.shape = make_crate(0.05, 1)});
    const BodyIndex ball = world.add_body(
        {.shape = make_ball(0.1),
         .position = to_fixed(-0.15 - speed * trial.draw_uniform("delay", 0.1, 0.18), -lever),
         .velocity = to_fixed(speed, 0),
         .density = to_fixed(trial.draw_magnitude("density", 0.2, 20)),
         .friction = 0,
         .restitution = to_fixed(restitution)});
    world.run_for(0.2);
    const double inertia = get_mass(world, rod) * 1.0025 / 3;
    const double impulse =
        (1 + restitution) * speed /
        (1 / get_mass(world, ball) + 1 / get_mass(world, rod) + lever * lever / inertia);
    trial.expect_close("angular_velocity", world.get_sample(rod).angular_velocity,
                       impulse * lever / inertia);
  });
}

TEST(ContactProperty, LightBallOnAHeavyOneReboundsByTheirMassRatio) {
  run_trials(60, [](Trial& trial) {
    const double height = trial.draw_magnitude("height", 0.2, 10);
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 0.01, 0.3);
    const double gap = trial.draw_magnitude("gap", 0.001, 0.01);
    TestWorld world(kSideView);
    world.add_floor();
    for (const int index : {0, 1}) {
      world.add_body({.shape = make_ball(0.2),
                      .position = to_fixed(0, 0.2 + height + index * (0.4 + gap)),
                      .density = to_fixed(index == 0 ? 100 : 100 * mass_ratio),
                      .restitution = kFixedOne});
    }
    world.run_for(std::sqrt(2 * height / kGravity) + 0.04);
    const Sample sample = world.get_sample(2);
    trial.expect_close("height", sample.y - 0.6 + compute_kinetic_energy(sample, 0) / kGravity,
                       height * std::pow((3 - mass_ratio) / (1 + mass_ratio), 2));
  });
}

TEST(ContactProperty, CollisionOfGlidersDoesNotDependOnOtherBodies) {
  run_trials(100, [](Trial& trial) {
    const double size = trial.draw_magnitude("size", 0.051, 1);
    const double speed = trial.draw_magnitude("speed", 0.001, 20);
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 0.002, 500);
    const double restitution = trial.draw_restitution();
    const Shape shape = make_test_shape(trial.draw_index("is_ball", 2) * kBallKind, size);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex first = world.add_body(
        {.shape = shape,
         .position = to_fixed(-2 * size - speed * trial.draw_uniform("delay", 0.1, 0.8), size),
         .velocity = to_fixed(speed, 0),
         .density = to_fixed(10 / std::sqrt(mass_ratio)),
         .friction = 0,
         .restitution = to_fixed(restitution)});
    const BodyIndex second = world.add_body({.shape = shape,
                                             .position = to_fixed(0, size),
                                             .density = to_fixed(10 * std::sqrt(mass_ratio)),
                                             .friction = 0});
    add_bystanders(world, 60 * trial.draw_index("has_bystanders", 2));
    world.run_for(1);
    const double common_speed = speed / (1 + mass_ratio);
    // A glider sleeps below 0.1 mm/s.
    const double tolerance = std::max(0.005 * speed, 1e-4);
    trial.expect_close("first_speed", world.get_sample(first).velocity_x,
                       common_speed * (1 - mass_ratio * restitution), tolerance);
    trial.expect_close("second_speed", world.get_sample(second).velocity_x,
                       common_speed * (1 + restitution), tolerance);
  });
}

TEST(ContactProperty, ManyDroppedBodiesReboundAsOneDoes) {
  run_trials(20, [](Trial& trial) {
    const int body_count = static_cast<int>(trial.draw_magnitude("body_count", 2, 190));
    const double height = trial.draw_magnitude("height", 0.2, 10);
    const double restitution = trial.draw_restitution();
    const Shape shape = make_test_shape(trial.draw_index("kind", 4), 0.3, 0.3);
    TestWorld world(kSideView);
    for (int index = 0; index < body_count; ++index) {
      world.add_body({.shape = shape,
                      .position = to_fixed(index - 95, 0.3 + height),
                      .restitution = to_fixed(restitution)});
      world.add_wall(make_crate(0.25, 0.5), index - 95.21, -0.5);
      world.add_wall(make_crate(0.25, 0.5), index - 94.71, -0.5);
    }
    run_until_after(world, std::sqrt(2 * height / kGravity));
    const Sample sample = world.get_sample(0);
    trial.expect_close("height", sample.y - 0.3 + compute_kinetic_energy(sample, 0) / kGravity,
                       height * restitution * restitution, 2e-3);
    trial.expect_close("angular_velocity", sample.angular_velocity, 0,
                       0.005 * std::sqrt(2 * kGravity * height));
  });
}

TEST(ContactProperty, DenseElasticCrowdNeverGainsEnergy) {
  run_trials(10, [](Trial& trial) {
    const int column_count = 3 + trial.draw_index("extra_column_count", 12);
    const double spacing = 0.5 + trial.draw_magnitude("gap", 0.0001, 0.1);
    const int kind = trial.draw_index("is_ball", 2) * kBallKind;
    const double speed = trial.draw_magnitude("speed", 0.1, 10);
    const Fixed friction = to_fixed(0.4 * trial.draw_index("has_friction", 2));
    TestWorld world(kEmptySpace);
    for (int index = 0; index < column_count * column_count; ++index) {
      const int row = index / column_count;
      world.add_body({.shape = make_test_shape(kind, 0.25),
                      .position = to_fixed(spacing * (index % column_count), spacing * row),
                      .velocity = Incline{2.4 * index}.to_world(speed, 0),
                      .friction = friction,
                      .restitution = kFixedOne});
    }
    world.run_for(1);
    double energy = 0;
    for (int index = 0; index < column_count * column_count; ++index) {
      energy += compute_kinetic_energy(world.get_sample(index), kind == 0 ? 0.125 / 3 : 0.125 / 4);
    }
    trial.expect_below("energy_ratio", 2 * energy / std::pow(speed * column_count, 2), 1.002);
  });
}

TEST(ContactProperty, BlockThatIsLaunchedUpASlopeReturns) {
  run_trials(60, [](Trial& trial) {
    const Incline incline{trial.draw_magnitude("slope", 0.01, 0.7)};
    const double friction_ratio = std::array{0.0, 0.5, 0.95}[trial.draw_index("friction_case", 3)];
    const double pull = kGravity * std::sin(incline.angle);
    const double rise_time = trial.draw_magnitude("rise_time", 0.2, 3);
    const Fixed friction = to_fixed(friction_ratio * std::tan(incline.angle));
    TestWorld world(kSideView);
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_crate(150, 0.5),
                    .position = incline.to_world(0, -0.5),
                    .angle = to_angle(incline.angle),
                    .friction = friction});
    const BodyIndex block =
        world.add_body({.shape = make_crate(0.4, 0.1),
                        .position = incline.to_world(0, 0.1),
                        .angle = to_angle(incline.angle),
                        .velocity = incline.to_world(pull * (1 + friction_ratio) * rise_time, 0),
                        .friction = friction,
                        .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(6);
    trial.expect_close("speed", -incline.to_local(world.get_sample(block)).velocity_x,
                       pull * (1 - friction_ratio) * (6 - rise_time));
  });
}

TEST(ContactProperty, BlockOnASpringLosesAFixedDistancePerSwing) {
  run_trials(40, [](Trial& trial) {
    const double rate = 2 * std::numbers::pi * trial.draw_magnitude("frequency", 0.2, 2);
    const double amplitude = trial.draw_magnitude("amplitude", 0.03, 1);
    // The spring cannot move the block within this distance of its rest length.
    const double dead_zone = amplitude / 6.5;
    const Fixed friction = to_fixed(std::min(dead_zone * rate * rate / kGravity, 2.0));
    if (friction == kFrictionMax) {
      return;
    }
    TestWorld world(kSideView);
    const BodyIndex floor = world.add_body({.type = BodyType::kStatic,
                                            .shape = make_crate(100, 0.5),
                                            .position = to_fixed(0, -0.5),
                                            .friction = friction});
    const BodyIndex block = world.add_body({.shape = make_crate(0.4, 0.1),
                                            .position = to_fixed(amplitude, 0.1),
                                            .friction = friction});
    world.add_joint(floor, block,
                    {.type = JointType::kSpring,
                     .anchor_a = to_fixed(-3, 0.6),
                     .length = to_fixed(3),
                     .frequency = to_fixed(rate / 2 / std::numbers::pi),
                     .damping_ratio = 0});
    world.run_for(10 / rate + 1);
    trial.expect_close("x", world.get_sample(block).x, -dead_zone / 2, 0.005 * amplitude);
    trial.expect_close("is_awake", world.get_sample(block).is_awake, 0);
  });
}

TEST(ContactProperty, SlowLiftCarriesItsLoad) {
  run_trials(60, [](Trial& trial) {
    const double speed =
        trial.draw_magnitude("speed", 0.0005, 2) * (2 * trial.draw_index("is_rising", 2) - 1);
    const bool has_motor = trial.draw_index("has_motor", 2) == 1;
    TestWorld world(kSideView);
    const BodyIndex shaft = world.add_wall(make_ball(0.05), 5, 0);
    const BodyIndex platform =
        world.add_body({.type = has_motor ? BodyType::kDynamic : BodyType::kKinematic,
                        .shape = make_crate(1, 0.1),
                        .velocity = to_fixed(0, speed)});
    if (has_motor) {
      world.add_joint(shaft, platform,
                      {.type = JointType::kPrismatic,
                       .anchor_a = to_fixed(-5, 0),
                       .axis_angle = kQuarterTurn,
                       .motor_speed = to_fixed(speed),
                       .motor_force_max = kForceMax});
    }
    const BodyIndex load =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 3), 0.3),
                        .position = to_fixed(0.2, 0.4),
                        .velocity = to_fixed(0, speed),
                        .density = trial.draw_density(),
                        .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(10);
    trial.expect_close("rise", world.get_sample(load).y - 0.4, 10 * speed, 5e-4);
  });
}

TEST(ContactProperty, BallRollsDownATiledSlopeAsOnOneSlab) {
  run_trials(100, [](Trial& trial) {
    const Incline incline{-trial.draw_magnitude("slope", 0.003, 0.7)};
    const int kind = trial.draw_index("kind", 4);
    const double size = trial.draw_magnitude("size", 0.051, 1);
    const double tile_width = trial.draw_magnitude("tile_width", 0.11, 5);
    const double overlap = trial.draw_index("has_overlap", 2) * 0.3 * tile_width;
    TestWorld world(kSideView);
    for (int tile = -static_cast<int>(4 / tile_width) - 1; tile * tile_width < 40; ++tile) {
      world.add_body({.type = BodyType::kStatic,
                      .shape = make_crate((tile_width + overlap) / 2, 0.1),
                      .position = incline.to_world(tile * tile_width, -0.1),
                      .angle = to_angle(incline.angle)});
    }
    const BodyIndex body = world.add_body({.shape = make_test_shape(kind, size),
                                           .position = incline.to_world(0, size),
                                           .angle = to_angle(incline.angle),
                                           .friction = to_fixed(kind == kBallKind ? 1 : 0),
                                           .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(3);
    trial.expect_close("speed", incline.to_local(world.get_sample(body)).velocity_x,
                       -kGravity * std::sin(incline.angle) * (kind == kBallKind ? 2 : 3));
  });
}

TEST(ContactProperty, GliderBetweenTwoWallsKeepsBouncing) {
  run_trials(60, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.005, 30);
    const double restitution = std::array{0.5, 0.9, 1.0}[trial.draw_index("restitution_case", 3)];
    const double half_height = trial.draw_magnitude("half_height", 0.051, 0.5);
    const double gap = 0.25 * speed;
    TestWorld world(kSideView);
    world.add_floor();
    for (const int side : {-1, 1}) {
      world.add_wall(make_crate(0.5, 1), side * (0.5 + half_height + gap), 1);
    }
    const BodyIndex glider = world.add_body(
        {.shape = make_test_shape(trial.draw_index("is_ball", 2) * kBallKind, half_height),
         .position = to_fixed(0, half_height),
         .velocity = to_fixed(speed, 0),
         .friction = 0,
         .restitution = to_fixed(restitution)});
    // Until halfway to the fourth impact.
    world.run_for(0.25 + 0.5 / restitution + 0.5 / std::pow(restitution, 2) +
                  0.25 / std::pow(restitution, 3));
    trial.expect_close("speed", -world.get_sample(glider).velocity_x,
                       speed * std::pow(restitution, 3));
  });
}

TEST(ContactProperty, SmallFastBoxReboundsFromAWallWithoutTurning) {
  run_trials(100, [](Trial& trial) {
    const double size = trial.draw_magnitude("size", 0.051, 0.3);
    const double speed = trial.draw_uniform("speed", 10, 59);
    const double restitution = trial.draw_restitution();
    TestWorld world(kEmptySpace);
    world.add_wall(make_crate(0.5, 1), 0.5 + size + speed * trial.draw_uniform("delay", 0.1, 0.2),
                   0);
    const BodyIndex box = world.add_body({.shape = make_crate(size, size),
                                          .velocity = to_fixed(speed, 0),
                                          .restitution = to_fixed(restitution)});
    world.run_for(0.25);
    trial.expect_close("angle", world.get_sample(box).angle, 0, 0.002);
    trial.expect_close("speed", -world.get_sample(box).velocity_x, restitution * speed, 1e-3);
  });
}

TEST(ContactProperty, UprightBoxReboundsAgainAndAgainWithoutSpin) {
  run_trials(60, [](Trial& trial) {
    const double half_width = trial.draw_magnitude("half_width", 0.1, 1);
    const double half_height = trial.draw_magnitude("half_height", 0.1, 1);
    const double height = trial.draw_magnitude("height", 0.3, 5);
    const double restitution = trial.draw_uniform("restitution", 0.5, 1);
    TestWorld world(kSideView);
    world.add_floor();
    const BodyIndex box = world.add_body(
        {.shape =
             make_test_shape(trial.draw_index("kind", 2), half_height, half_width / half_height),
         .position = to_fixed(trial.draw_uniform("x", -50, 50), half_height + height),
         .restitution = to_fixed(restitution)});
    // Until the top of the third rebound.
    world.run_for(std::sqrt(2 * height / kGravity) *
                  (1 + 2 * restitution + 2 * std::pow(restitution, 2) + std::pow(restitution, 3)));
    const Sample sample = world.get_sample(box);
    trial.expect_close("height",
                       sample.y - half_height + compute_kinetic_energy(sample, 0) / kGravity,
                       height * std::pow(restitution, 6));
    trial.expect_close("angular_velocity", sample.angular_velocity, 0, 0.01);
  });
}

TEST(ContactProperty, BoxTipsOnlyBeyondItsCriticalSlope) {
  run_trials(60, [](Trial& trial) {
    const double half_height = trial.draw_magnitude("half_height", 0.3, 2);
    const double aspect_ratio = trial.draw_uniform("aspect_ratio", 0.2, 0.8);
    const bool is_beyond = trial.draw_index("is_beyond", 2) == 1;
    const Incline incline{std::atan(aspect_ratio * (is_beyond ? 1.02 : 0.98))};
    TestWorld world(kSideView);
    world.add_body({.type = BodyType::kStatic,
                    .shape = make_crate(100, 0.5),
                    .position = incline.to_world(0, -0.5),
                    .angle = to_angle(incline.angle),
                    .friction = kFrictionMax});
    const BodyIndex box = world.add_body({.shape = make_test_shape(0, half_height, aspect_ratio),
                                          .position = incline.to_world(0, half_height),
                                          .angle = to_angle(incline.angle),
                                          .friction = kFrictionMax});
    double tilt = 0;
    for (int step = 0; step < 300; ++step) {
      world.engine.step();
      tilt = std::max(tilt, std::abs(world.get_sample(box).angle - incline.angle));
    }
    trial.expect_close("has_tipped", tilt > 0.1, is_beyond);
  });
}

}  // namespace
}  // namespace tickarena::physics

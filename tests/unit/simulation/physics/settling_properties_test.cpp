#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

/// Adds a floor and touching columns of square boxes. Returns the index of the last box.
BodyIndex add_flush_wall(TestWorld& world, int column_count, int row_count, double size,
                         double friction) {
  BodyIndex index = world.add_floor();
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < column_count; ++column) {
      index = world.add_body({.shape = make_crate(size / 2, size / 2),
                              .position = to_fixed(column * size, (row + 0.5) * size),
                              .friction = to_fixed(friction)});
    }
  }
  return index;
}

TEST(SettlingProperty, FlushWallStandsAndSleeps) {
  run_trials(60, [](Trial& trial) {
    const int column_count = 2 + trial.draw_index("extra_column_count", 3);
    const int row_count = 4 + trial.draw_index("extra_row_count", 9);
    const double size = 0.1 + 0.05 * trial.draw_index("size_index", 4);
    const double friction = trial.draw_uniform("friction", 0.4, 0.9);
    TestWorld world(kSideView);
    const BodyIndex top = add_flush_wall(world, column_count, row_count, size, friction);
    world.run_for(3);
    trial.expect_below("compression", 1 - world.get_sample(top).y / ((row_count - 0.5) * size),
                       0.03);
    trial.expect_below("is_awake", world.engine.has_awake_bodies() ? 1 : 0, 0.5);
  });
}

TEST(SettlingProperty, StruckWallSleeps) {
  run_trials(600, [](Trial& trial) {
    const int column_count = 2 + trial.draw_index("extra_column_count", 2);
    const int row_count = 3 + trial.draw_index("extra_row_count", 5);
    const double size = trial.draw_magnitude("size", 0.2, 1);
    const double friction = trial.draw_uniform("friction", 0.3, 0.9);
    TestWorld world(kSideView);
    add_flush_wall(world, column_count, row_count, size, friction);
    world.add_body({.shape = make_crate(size / 2, size / 2),
                    .position = to_fixed(-3 * size, 2 * size),
                    .velocity = to_fixed(trial.draw_uniform("speed", 2, 6), 0),
                    .density = to_fixed(trial.draw_magnitude("density", 1, 20))});
    world.run_for(25);
    trial.expect_below("is_awake", world.engine.has_awake_bodies() ? 1 : 0, 0.5);
  });
}

TEST(SettlingProperty, FlushWallOfUnevenMassesSleeps) {
  run_trials(200, [](Trial& trial) {
    const double size = trial.draw_magnitude("size", 0.11, 0.5);
    TestWorld world(kSideView);
    world.add_floor();
    for (int row = 2 + trial.draw_index("extra_row_count", 5); row >= 0; --row) {
      for (const double x : {0.0, size}) {
        world.add_body({.shape = make_crate(size / 2, size / 2),
                        .position = to_fixed(x, (row + 0.5) * size),
                        .density = to_fixed(trial.draw_magnitude("density", 1, 20))});
      }
    }
    world.run_for(10);
    trial.expect_below("is_awake", world.engine.has_awake_bodies() ? 1 : 0, 0.5);
  });
}

/// Throws a body at a row of `body_count` equal ones without restitution. Returns the relative
/// error of the front body's speed afterwards.
double measure_row_speed_error(double damping, const Shape& shape, double spacing, int body_count,
                               double speed) {
  constexpr double kDuration = 0.5;
  Settings settings = kEmptySpace;
  settings.linear_damping = to_fixed(damping);
  TestWorld world(settings);
  BodyIndex front = world.add_body(
      {.shape = shape, .position = to_fixed(-spacing - 0.2, 0), .velocity = to_fixed(speed, 0)});
  for (int index = 0; index < body_count; ++index) {
    front = world.add_body({.shape = shape, .position = to_fixed(index * spacing, 0)});
  }
  world.run_for(kDuration);
  const double expected = speed * std::exp(-damping * kDuration) / (body_count + 1);
  return std::abs(world.get_sample(front).velocity_x / expected - 1);
}

TEST(SettlingProperty, StruckRowOfTouchingBodiesMovesAsOne) {
  run_trials(80, [](Trial& trial) {
    const double damping = trial.draw_index("damping", 3);
    const double size = trial.draw_uniform("size", 0.2, 0.8);
    const Shape shape =
        trial.draw_index("is_ball", 2) == 1 ? make_ball(size / 2) : make_crate(size / 2, size / 2);
    const int body_count = 2 + trial.draw_index("extra_body_count", 9);
    const double speed = trial.draw_uniform("speed", 2, 9);
    trial.expect_below("error", measure_row_speed_error(damping, shape, size, body_count, speed),
                       0.02);
  });
}

TEST(SettlingProperty, StruckRowWithSmallGapsMovesAsOne) {
  EXPECT_LT(measure_row_speed_error(0, make_crate(0.25, 0.25), 0.505, 8, 4), 0.02);
  run_trials(400, [](Trial& trial) {
    const double damping = trial.draw_index("damping", 3);
    const double size = trial.draw_uniform("size", 0.2, 0.8);
    const Shape shape = make_test_shape(kBallKind * trial.draw_index("is_ball", 2), size / 2);
    const int body_count = 2 + trial.draw_index("extra_body_count", 11);
    const double speed = trial.draw_uniform("speed", 2, 9);
    // Every gap closes before the measurement.
    const double gap = trial.draw_magnitude("gap", 0.0001, 0.2 * speed / (body_count * body_count));
    trial.expect_below(
        "error", measure_row_speed_error(damping, shape, size + gap, body_count, speed), 0.02);
  });
}

/// Returns the part of its height that the body at `top_index` loses in 10 s.
double measure_compression(TestWorld& world, BodyIndex top_index) {
  const double height = world.get_sample(top_index).y;
  world.run_for(10);
  return std::abs(1 - world.get_sample(top_index).y / height);
}

TEST(SettlingProperty, FlushWallKeepsItsHeight) {
  TestWorld world(kSideView);
  EXPECT_LT(measure_compression(world, add_flush_wall(world, 4, 20, 0.1, 0.6)), 0.005);
}

/// As add_flush_wall(), but with bricks of two columns, and square boxes at the ends of every
/// second row. `column_count` must be even.
BodyIndex add_staggered_wall(TestWorld& world, int column_count, int row_count, double size,
                             double friction) {
  BodyIndex index = world.add_floor();
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < column_count;) {
      const int width = row % 2 == 1 && (column == 0 || column == column_count - 1) ? 1 : 2;
      index =
          world.add_body({.shape = make_crate(width * size / 2, size / 2),
                          .position = to_fixed((column + width / 2.0) * size, (row + 0.5) * size),
                          .friction = to_fixed(friction)});
      column += width;
    }
  }
  return index;
}

TEST(SettlingProperty, TallWallKeepsItsHeightAndSleeps) {
  run_trials(30, [](Trial& trial) {
    const auto add_wall =
        trial.draw_index("is_staggered", 2) == 1 ? add_staggered_wall : add_flush_wall;
    const int column_count = 4 + 2 * trial.draw_index("extra_brick_count", 2);
    const int row_count = 20 + trial.draw_index("extra_row_count", 21);
    const double size = trial.draw_magnitude("size", 0.1, 1);
    const double friction = trial.draw_uniform("friction", 0.3, 0.9);
    TestWorld world(kSideView);
    const BodyIndex top = add_wall(world, column_count, row_count, size, friction);
    trial.expect_below("compression", measure_compression(world, top), 0.01);
    trial.expect_below("is_awake", world.engine.has_awake_bodies() ? 1 : 0, 0.5);
  });
}

TEST(SettlingProperty, ColumnThatTouchesAStaticWallKeepsItsHeight) {
  run_trials(30, [](Trial& trial) {
    const int row_count = 20 + trial.draw_index("extra_row_count", 61);
    const double size = trial.draw_magnitude("size", 0.1, 0.5);
    TestWorld world(kSideView);
    world.add_wall(make_crate(0.5, 50), -0.5 - size / 2, 0);
    trial.expect_below("compression",
                       measure_compression(world, add_flush_wall(world, 1, row_count, size, 0.4)),
                       0.01);
  });
}

/// Slides a row without restitution into a wall on a damped floor. Returns the greatest rebound, as
/// a part of `speed`.
double measure_row_rebound(int shape_kind, int body_count, double gap, double speed) {
  constexpr double kDuration = 0.5;
  TestWorld world(kTopDown);
  BodyIndex rear = world.add_wall(make_crate(0.5, 5), -0.95, 0);
  for (int index = 0; index < body_count; ++index) {
    rear = world.add_body({.shape = make_test_shape(shape_kind, 0.35),
                           .position = to_fixed(index * (0.7 + gap), 0),
                           .velocity = to_fixed(-speed, 0)});
  }
  world.run_for(kDuration);
  return std::abs(world.get_sample(rear).velocity_x) *
         std::exp(to_double(kTopDown.linear_damping) * kDuration) / speed;
}

TEST(SettlingProperty, RowOnADampedFloorStopsAtAWall) {
  run_trials(100, [](Trial& trial) {
    const int shape_kind = kBallKind * trial.draw_index("is_ball", 2);
    const int body_count = static_cast<int>(trial.draw_magnitude("body_count", 2, 31));
    const double speed = trial.draw_magnitude("speed", 1, 9);
    trial.expect_below("rebound", measure_row_rebound(shape_kind, body_count, 0, speed), 0.02);
  });
}

TEST(SettlingProperty, StruckRowThatDriftsOnADampedFloorMovesAsOne) {
  run_trials(100, [](Trial& trial) {
    const int body_count = static_cast<int>(trial.draw_magnitude("body_count", 2, 31));
    const double speed = trial.draw_uniform("speed", 2, 9);
    const double drift_speed = trial.draw_magnitude("drift_speed", 0.005, 0.5);
    TestWorld world(kTopDown);
    const Shape shape = make_crate(0.35, 0.35);
    BodyIndex front = world.add_body(
        {.shape = shape, .position = to_fixed(-0.8, 0), .velocity = to_fixed(speed, 0)});
    for (int index = 0; index < body_count; ++index) {
      front = world.add_body({.shape = shape,
                              .position = to_fixed(0.7 * index, 0),
                              .velocity = to_fixed(drift_speed, 0)});
    }
    world.run_for(0.5);
    trial.expect_close("velocity_x", world.get_sample(front).velocity_x,
                       (speed + body_count * drift_speed) / (body_count + 1) * std::exp(-1));
  });
}

TEST(SettlingProperty, LongRowWithSubmillimeterGapsStopsAtAWall) {
  EXPECT_LT(measure_row_rebound(0, 28, 0.0003, 8), 0.02);
}

TEST(Approximation, BodyWithoutRestitutionReboundsFromALargePile) {
  constexpr int kRowCount = 10;
  constexpr double kSpeed = 8;
  TestWorld world(kTopDown);
  const Shape shape = make_crate(0.25, 0.25);
  world.add_wall(make_crate(0.5, 50), 0.5 * kRowCount + 0.25, 0);
  for (int row = 0; row < kRowCount; ++row) {
    for (int column = 0; column < kRowCount; ++column) {
      world.add_body({.shape = shape, .position = to_fixed(0.5 * column, 0.5 * row)});
    }
  }
  const BodyIndex projectile = world.add_body(
      {.shape = shape, .position = to_fixed(-0.8, 2.5), .velocity = to_fixed(kSpeed, 0)});
  double rebound = 0;
  for (int step = 0; step < 60; ++step) {
    world.engine.step();
    rebound = std::max(rebound, -world.get_sample(projectile).velocity_x / kSpeed);
  }
  expect_known_error(rebound, 0.035, 0.02);
}

/// Throws `lane_count` adjacent balls of 0.1 m, each at two others that are 5 cm apart on a damped
/// floor. Returns how far a struck ball gets ahead of the next one: negative if they keep their
/// order.
double measure_struck_ball_lead(double speed, double mass_ratio, int lane_count) {
  TestWorld world(kTopDown);
  std::vector<std::pair<BodyIndex, BodyIndex>> targets;
  for (int lane = 0; lane < lane_count; ++lane) {
    const auto add_ball = [&](double x, double velocity, double density) {
      return world.add_body({.shape = make_ball(0.05),
                             .position = to_fixed(x, 0.11 * lane),
                             .velocity = to_fixed(velocity, 0),
                             .density = to_fixed(density)});
    };
    add_ball(-0.3, speed, mass_ratio);
    const BodyIndex struck = add_ball(0, 0, 1);
    targets.emplace_back(struck, add_ball(0.15, 0, 1));
  }
  double lead = -1;
  for (int step = 0; step < 30; ++step) {
    world.engine.step();
    for (const auto& [struck, next] : targets) {
      lead = std::max(lead, world.get_sample(struck).x - world.get_sample(next).x);
    }
  }
  return lead;
}

TEST(DampedFloor, StruckBallStaysBehindTheNext) {
  for (const double mass_ratio : {1, 10, 100}) {
    for (int speed = 3; speed <= 60; ++speed) {
      EXPECT_LT(measure_struck_ball_lead(speed, mass_ratio, 1), -0.05)
          << "speed=" << speed << " mass_ratio=" << mass_ratio;
    }
  }
}

TEST(DampedFloor, RowThatIsStruckAgainstAWallGainsNoEnergy) {
  run_trials(200, [](Trial& trial) {
    TestWorld world(kTopDown);
    const int ball_count = 3 + trial.draw_index("extra_ball_count", 6);
    const double speed = trial.draw_uniform("speed", 10, 58);
    const double mass_ratio = trial.draw_magnitude("mass_ratio", 1, 100);
    world.add_wall(make_crate(0.5, 5), 0.15 * ball_count + trial.draw_uniform("offset", 0.5, 1.5),
                   0);
    std::vector<BodyIndex> balls;
    balls.reserve(ball_count);
    for (int index = 0; index < ball_count; ++index) {
      balls.push_back(world.add_body({.shape = make_ball(0.05),
                                      .position = to_fixed(0.15 * index, 0),
                                      .velocity = to_fixed(index == 0 ? speed : 0, 0),
                                      .density = to_fixed(index == 0 ? mass_ratio : 1)}));
    }
    const double initial_energy = get_mass(world, balls[0]) * speed * speed / 2;
    double energy_min = initial_energy;
    double gain = 0;
    for (int step = 0; step < 60; ++step) {
      world.engine.step();
      double energy = 0;
      for (const BodyIndex ball : balls) {
        energy += get_mass(world, ball) * compute_kinetic_energy(world.get_sample(ball), 0);
      }
      gain = std::max(gain, energy - energy_min);
      energy_min = std::min(energy_min, energy);
    }
    trial.expect_below("gain", gain / initial_energy, 0.02);
  });
}

TEST(DampedFloor, StruckBallStaysBehindTheNextInALargeIsland) {
  EXPECT_LT(measure_struck_ball_lead(40, 1, 4), 0);
  EXPECT_LT(measure_struck_ball_lead(40, 1, 40), -0.05);
}

TEST(Approximation, FarHeavierBoxSinksIntoAPile) {
  TestWorld world(kSideView);
  world.add_floor();
  world.add_wall(make_crate(0.5, 10), -0.6, 0);
  world.add_wall(make_crate(0.5, 10), 1, 0);
  const Shape shape = make_crate(0.1, 0.1);
  std::vector<BodyIndex> boxes;
  for (const double y : {0.1, 0.3, 0.5}) {
    for (const double x : {0.0, 0.2, 0.4}) {
      boxes.push_back(
          world.add_body({.shape = shape, .position = to_fixed(x, y), .density = to_fixed(1)}));
    }
  }
  boxes.push_back(
      world.add_body({.shape = shape, .position = to_fixed(0.2, 1.2), .density = to_fixed(1000)}));
  double overlap = 0;
  for (int step = 0; step < 120; ++step) {
    world.engine.step();
    for (size_t index = 1; index < boxes.size(); ++index) {
      for (size_t other_index = 0; other_index < index; ++other_index) {
        const Sample box = world.get_sample(boxes[index]);
        const Sample other = world.get_sample(boxes[other_index]);
        overlap = std::max(overlap, 0.2 - std::hypot(box.x - other.x, box.y - other.y));
      }
    }
  }
  expect_known_error(overlap, 0.095, 0.02);
}

TEST(Approximation, WallOnAKinematicBodyIsSoft) {
  TestWorld world(kSideView);
  const BodyIndex top = add_flush_wall(world, 4, 10, 0.5, 0.6);
  world.engine.remove_body(0);
  world.add_body(
      {.type = BodyType::kKinematic, .shape = make_crate(10, 0.5), .position = to_fixed(0, -0.5)});
  expect_approximation(measure_compression(world, top), 0.01);
}

TEST(SettlingProperty, WallOfThousandsOfBoxesStands) {
  TestWorld world(kSideView);
  EXPECT_LT(measure_compression(world, add_flush_wall(world, 70, 60, 0.1, 0.6)), 0.02);
}

}  // namespace
}  // namespace tickarena::physics

#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

/// Adds flush tiles along `incline`, from -4 m to `length` + 4 m.
void add_tiles(TestWorld& world, Trial& trial, const Incline& incline, double length) {
  const double half_width = trial.draw_magnitude("tile_half_width", 0.1, 1);
  const Shape shape = make_test_shape(trial.draw_index("tile_kind", 2), 0.25, 4 * half_width);
  const double seam = trial.draw_uniform("seam", 0, length);
  for (int tile = -static_cast<int>((seam + 4) / half_width / 2) - 1;
       seam + 2 * tile * half_width < length + 4; ++tile) {
    world.add_body({.type = BodyType::kStatic,
                    .shape = shape,
                    .position = incline.to_world(seam + (2 * tile + 1) * half_width, -0.25),
                    .angle = to_angle(incline.angle)});
  }
}

TEST(SeamProperty, BodyCrossesFlushTilesAsOneSlab) {
  run_trials(400, [](Trial& trial) {
    const int kind = trial.draw_index("kind", 4);
    const double size = trial.draw_magnitude("size", 0.051, 1);
    const double speed = trial.draw_magnitude("speed", 0.02, 50);
    const bool is_rolling = kind == kBallKind && speed < 100 * size;
    const bool is_body_first = trial.draw_index("is_body_first", 2) == 1;
    TestWorld world(kSideView);
    if (!is_body_first) {
      add_tiles(world, trial, {}, 3 * speed);
    }
    const BodyIndex body =
        world.add_body({.shape = make_test_shape(kind, size),
                        .position = to_fixed(0, size),
                        .velocity = to_fixed(speed, 0),
                        .angular_velocity = to_fixed(is_rolling ? -speed / size : 0),
                        .density = trial.draw_density(),
                        .friction = to_fixed(is_rolling ? 0.5 : 0),
                        .restitution = to_fixed(trial.draw_restitution())});
    if (is_body_first) {
      add_tiles(world, trial, {}, 3 * speed);
    }
    double hop = 0;
    for (int step = 0; step < 180; ++step) {
      world.engine.step();
      hop = std::max(hop, std::abs(world.get_sample(body).y - size));
    }
    trial.expect_below("hop", hop, 0.002);
    trial.expect_close("speed", world.get_sample(body).velocity_x, speed);
  });
}

TEST(SeamProperty, FrictionOnTilesIsThatOfOneSlab) {
  run_trials(150, [](Trial& trial) {
    const double size = trial.draw_magnitude("size", 0.051, 1);
    const double speed = trial.draw_magnitude("speed", 0.5, 20);
    const double distance = speed * speed / (2 * 0.4 * kGravity);
    TestWorld world(kSideView);
    add_tiles(world, trial, {}, distance);
    const BodyIndex block =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 3), size),
                        .position = to_fixed(0, size),
                        .velocity = to_fixed(speed, 0),
                        .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(6);
    trial.expect_close("x", world.get_sample(block).x, distance);
  });
}

TEST(SeamProperty, BodyThatLandsOnTilesKeepsItsTangentialVelocity) {
  run_trials(400, [](Trial& trial) {
    const Incline incline{trial.draw_uniform("wall_angle", -3, 3)};
    const double size = trial.draw_magnitude("size", 0.051, 1);
    const double speed = trial.draw_magnitude("speed", 0.2, 40);
    const double approach_speed = trial.draw_magnitude("approach_speed", 0.2, 30);
    const double restitution = trial.draw_restitution();
    TestWorld world(kEmptySpace);
    add_tiles(world, trial, incline, 0.3 * speed);
    const BodyIndex body =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 4), size),
                        .position = incline.to_world(
                            0, size + approach_speed * trial.draw_uniform("delay", 0.1, 0.2)),
                        .angle = to_angle(incline.angle),
                        .velocity = incline.to_world(speed, -approach_speed),
                        .friction = 0,
                        .restitution = to_fixed(restitution)});
    world.run_for(0.3);
    const Sample sample = incline.to_local(world.get_sample(body));
    trial.expect_close("speed", sample.velocity_x, speed, 0.005 * approach_speed);
    trial.expect_close("rebound_speed", sample.velocity_y, restitution * approach_speed,
                       0.005 * approach_speed);
  });
}

TEST(SeamProperty, RoverPressedAgainstATiledWallKeepsItsSpeed) {
  run_trials(100, [](Trial& trial) {
    const Incline incline{trial.draw_uniform("wall_angle", -3, 3)};
    const double speed = trial.draw_magnitude("speed", 0.3, 9);
    const double heading = incline.angle - trial.draw_magnitude("heading", 0.001, 0.5);
    const auto measure_travel = [&](bool has_tiles) {
      TestWorld world(kTopDown);
      if (has_tiles) {
        add_tiles(world, trial, incline, 3 * speed);
      } else {
        world.add_body({.type = BodyType::kStatic,
                        .shape = make_crate(40, 0.25),
                        .position = incline.to_world(0, -0.25),
                        .angle = to_angle(incline.angle)});
      }
      const BodyIndex rover =
          world.add_body({.shape = make_crate(0.45, 0.3),
                          .position = incline.to_world(0, 0.3 + 0.45 * (incline.angle - heading)),
                          .angle = to_angle(heading)});
      for (int step = 0; step < 180; ++step) {
        world.engine.apply_drive(rover, to_fixed(speed * 1.01), to_fixed(speed));
        world.engine.step();
      }
      return incline.to_local(world.get_sample(rover)).x;
    };
    trial.expect_close("travel", measure_travel(true), measure_travel(false));
  });
}

TEST(SeamProperty, NearMissChangesNothing) {
  run_trials(600, [](Trial& trial) {
    const Incline path{trial.draw_uniform("direction", -3, 3)};
    const double size = trial.draw_magnitude("size", 0.051, 1);
    const double obstacle_size = trial.draw_magnitude("obstacle_size", 0.051, 1);
    const double speed = trial.draw_magnitude("speed", 0.5, 59);
    const double clearance = trial.draw_magnitude("clearance", 0.0005, 0.2);
    const double start =
        2 * (size + obstacle_size) + speed * trial.draw_uniform("delay", 0.05, 0.1);
    TestWorld world(kEmptySpace);
    world.add_body(
        {.type = trial.draw_index("is_static", 2) == 1 ? BodyType::kStatic : BodyType::kDynamic,
         .shape = make_test_shape(trial.draw_index("obstacle_kind", 4), obstacle_size),
         .position = path.to_world(0, -obstacle_size),
         .angle = to_angle(path.angle)});
    const BodyIndex body =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 4), size),
                        .position = path.to_world(-start, size + clearance),
                        .angle = to_angle(path.angle),
                        .velocity = path.to_world(speed, 0),
                        .restitution = to_fixed(trial.draw_restitution())});
    world.run_for(2 * start / speed);
    const Sample sample = path.to_local(world.get_sample(body));
    trial.expect_below("velocity_change", std::hypot(sample.velocity_x - speed, sample.velocity_y),
                       1e-4);
  });
}

TEST(SeamProperty, RaisedTileStillStopsABlock) {
  run_trials(60, [](Trial& trial) {
    const double rise = trial.draw_magnitude("rise", 0.01, 0.2);
    TestWorld world(kSideView);
    world.add_wall(make_crate(2, 0.5), -2, -0.5);
    world.add_wall(make_crate(2, 0.5), 2, rise - 0.5);
    const BodyIndex block =
        world.add_body({.shape = make_test_shape(trial.draw_index("kind", 2), 0.1, 4),
                        .position = to_fixed(-0.5, 0.1),
                        .velocity = to_fixed(trial.draw_magnitude("speed", 0.1, 2), 0),
                        .friction = 0});
    world.run_for(2);
    trial.expect_below("x", world.get_sample(block).x, -0.39);
  });
}

TEST(SeamProperty, BallRollsOverARowOfRestingCrates) {
  run_trials(30, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.05, 20);
    TestWorld world(kSideView);
    world.add_floor();
    for (int crate = 0; crate < 10 + 2 * speed; ++crate) {
      world.add_body({.shape = make_crate(0.5, 0.25),
                      .position = to_fixed(crate, 0.25),
                      .density = to_fixed(20)});
    }
    const BodyIndex ball = world.add_body({.shape = make_ball(0.35),
                                           .position = to_fixed(0.45, 0.85),
                                           .velocity = to_fixed(speed, 0),
                                           .angular_velocity = to_fixed(-speed / 0.35),
                                           .restitution = to_fixed(trial.draw_restitution())});
    double hop = 0;
    for (int step = 0; step < 120; ++step) {
      world.engine.step();
      hop = std::max(hop, world.get_sample(ball).y - 0.85);
    }
    trial.expect_below("hop", hop, 0.002);
    trial.expect_close("speed", world.get_sample(ball).velocity_x, speed);
  });
}

}  // namespace
}  // namespace tickarena::physics

#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

constexpr double kRoverHalfLength = 0.45;

struct Queue {
  int rover_count = 1;
  double wheel_speed = 1;
  int body_count = 1;
  int shape_kind = kBallKind;
  double half_size = 0.05;
};

struct Overlaps {
  double peak = 0;
  /// The greatest of the last second.
  double sustained = 0;
};

/// Rovers drive a row of bodies against a wall. Measures neighbors while they are in line.
Overlaps measure_queue_overlap(const Queue& queue) {
  TestWorld world(kTopDown);
  std::vector<std::pair<BodyIndex, double>> row = {
      {world.add_wall(make_crate(0.5, 5), 0.5, 0), 0.5}};
  double x = 0;
  for (int index = 0; index < queue.body_count + queue.rover_count; ++index) {
    const bool is_rover = index >= queue.body_count;
    const double half_length = is_rover ? kRoverHalfLength : queue.half_size;
    x -= half_length + (is_rover ? 0.3 : 0.02);
    row.emplace_back(
        world.add_body({.shape = is_rover ? make_crate(kRoverHalfLength, 0.3)
                                          : make_test_shape(queue.shape_kind, queue.half_size),
                        .position = to_fixed(x, 0),
                        .density = to_fixed(is_rover ? 20 : 5)}),
        half_length);
    x -= half_length;
  }
  Overlaps overlap;
  for (int step = 0; step < 360; ++step) {
    for (const auto& [index, half_length] : std::span(row).last(queue.rover_count)) {
      world.engine.apply_drive(index, to_fixed(queue.wheel_speed), to_fixed(queue.wheel_speed));
    }
    world.engine.step();
    for (size_t index = 1; index < row.size(); ++index) {
      const Sample front = world.get_sample(row[index - 1].first);
      const Sample rear = world.get_sample(row[index].first);
      if (std::max(std::abs(front.y), std::abs(rear.y)) > 0.01) {
        return overlap;
      }
      const double depth = row[index - 1].second + row[index].second - (front.x - rear.x);
      overlap = {std::max(overlap.peak, depth),
                 step < 300 ? 0 : std::max(overlap.sustained, depth)};
    }
  }
  return overlap;
}

/// A piston presses equal inelastic bodies against a wall. Returns the greatest speed of a body,
/// as a multiple of the piston's.
double measure_jam_speed_ratio(Trial& trial) {
  TestWorld world(trial.draw_index("is_damped", 2) == 1 ? kTopDown : kEmptySpace);
  const Fixed friction = to_fixed(0.5 * trial.draw_index("friction", 3));
  const double speed = trial.draw_magnitude("speed", 0.1, 3);
  const double size = trial.draw_magnitude("size", 0.06, 0.3);
  const int shape_kind = trial.draw_index("shape_kind", 4);
  const int body_count = 1 + trial.draw_index("body_count", 6);
  const auto add_body = [&](BodyType type, const Shape& shape, double x, double y, double angle) {
    return world.add_body({.type = type,
                           .shape = shape,
                           .position = to_fixed(x, y),
                           .angle = convert_to_angle(angle),
                           .velocity = to_fixed(type == BodyType::kKinematic ? speed : 0, 0),
                           .friction = friction});
  };
  const double pitch = 3.2 * size;
  const int column_count = (body_count + 1) / 2;
  add_body(BodyType::kStatic, make_crate(0.5, 30), 0.5, 0,
           trial.draw_uniform("wall_angle", -0.13, 0.13));
  add_body(BodyType::kStatic, make_crate(30, 0.5), 0, -0.5, 0);
  const double distance = pitch * (column_count + 1);
  add_body(BodyType::kKinematic, make_crate(0.5, 10), -0.5 - distance, 0,
           trial.draw_uniform("piston_angle", -0.05, 0.05));
  std::vector<BodyIndex> bodies;
  for (int index = 0; index < body_count; ++index) {
    const int column = index / 2;
    bodies.push_back(add_body(BodyType::kDynamic, make_test_shape(shape_kind, size),
                              -pitch * (column + 1), pitch * (index % 2 + 0.5),
                              trial.draw_uniform("angle", 0, 6)));
  }
  double speed_max = 0;
  for (int step = 0; step < 60 * (distance + 0.1) / speed; ++step) {
    world.engine.step();
    for (const BodyIndex index : bodies) {
      const Sample sample = world.get_sample(index);
      speed_max = std::max(speed_max, std::hypot(sample.velocity_x, sample.velocity_y));
    }
  }
  return speed_max / speed;
}

TEST(Pressure, SlowJamGivesNoBodyTwiceThePistonsSpeed) {
  // The extra seeds gave 3.6 to 7.2 in engine version 4.
  run_trials(200, {881, 2072, 2435}, [](Trial& trial) {
    trial.expect_below("speed_ratio", measure_jam_speed_ratio(trial), 2);
  });
}

TEST(Pressure, BodiesThatRoversPinAgainstAWallOverlapByUnderTwoCentimeters) {
  run_trials(150, [](Trial& trial) {
    const Queue queue{.rover_count = 1 + trial.draw_index("extra_rover_count", 3),
                      .wheel_speed = trial.draw_magnitude("wheel_speed", 0.5, 10),
                      .body_count = trial.draw_index("body_count", 4),
                      .shape_kind = kBallKind * trial.draw_index("is_ball", 2),
                      .half_size = trial.draw_magnitude("half_size", 0.05, 0.5)};
    const Overlaps overlaps = measure_queue_overlap(queue);
    // The known error of Approximation.EightRoversCompressTheSmallestBalls begins here.
    if (queue.rover_count > 2 && queue.half_size < 0.06) {
      trial.expect_below("peak_overlap", overlaps.peak, 0.05);
      return;
    }
    trial.expect_below("sustained_overlap", overlaps.sustained, 0.02);
    // In the step of an impact at several meters per second.
    trial.expect_below("peak_overlap", overlaps.peak, 0.03);
  });
  EXPECT_LT(measure_queue_overlap({}).peak, 0.01);
}

TEST(Pressure, QueueOfEightRoversOverlapsByUnderTwoCentimeters) {
  EXPECT_LT(measure_queue_overlap({.rover_count = 8, .wheel_speed = 10, .body_count = 0}).sustained,
            0.02);
}

TEST(Approximation, EightRoversCompressTheSmallestBalls) {
  expect_known_error(measure_queue_overlap({.rover_count = 8, .body_count = 2}).peak, 0.05, 0.02);
}

}  // namespace
}  // namespace tickarena::physics

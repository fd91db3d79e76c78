#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <functional>
#include <vector>

#include "simulation/physics/engine.hpp"

namespace tickarena::physics {

inline constexpr double kGravity = 10;
inline constexpr Settings kSideView{.gravity = to_fixed(0, -kGravity)};
inline constexpr Settings kTopDown{.linear_damping = to_fixed(2), .angular_damping = to_fixed(2)};
inline constexpr Settings kEmptySpace{};

/// A body's state in SI units.
struct Sample {
  double x, y, angle, velocity_x, velocity_y, angular_velocity;
  bool is_awake;
};

inline Shape make_ball(double radius) {
  return make_circle(to_fixed(radius));
}

inline Shape make_crate(double half_width, double half_height) {
  return make_box(to_fixed(half_width), to_fixed(half_height));
}

/// Returns the outline of make_crate() as a general polygon.
inline Shape make_polygon_crate(double half_width, double half_height) {
  return {.type = ShapeType::kPolygon,
          .vertex_count = 4,
          .vertices = {to_fixed(half_width, -half_height), to_fixed(half_width, half_height),
                       to_fixed(-half_width, half_height), to_fixed(-half_width, -half_height)}};
}

/// An engine whose operations are expected to succeed.
class TestWorld {
 public:
  explicit TestWorld(const Settings& settings) : engine(settings) {}

  BodyIndex add_body(const BodyDefinition& definition, bool is_asleep = false) {
    return engine.find_body(engine.create_body(definition, is_asleep).value()).value();
  }

  BodyIndex add_wall(const Shape& shape, double x, double y) {
    return add_body({.type = BodyType::kStatic, .shape = shape, .position = to_fixed(x, y)});
  }

  /// Adds a floor whose surface is at y = 0.
  BodyIndex add_floor() { return add_wall(make_crate(100, 0.5), 0, -0.5); }

  /// Adds a small static body at the origin.
  BodyIndex add_pivot() { return add_wall(make_ball(0.05), 0, 0); }

  JointId add_joint(BodyIndex index_a, BodyIndex index_b, JointDefinition definition) {
    definition.body_a = engine.get_body_id(index_a);
    definition.body_b = engine.get_body_id(index_b);
    return engine.create_joint(definition).value();
  }

  void run_for(double seconds) {
    for (int64_t step = round_to_integer(seconds * 60); step > 0; --step) {
      engine.step();
    }
  }

  [[nodiscard]] Sample get_sample(BodyIndex index) const {
    const BodyState state = engine.get_body_state(index);
    return {to_double(state.pose.position.x),
            to_double(state.pose.position.y),
            to_radians(state.pose.angle),
            to_double(state.velocity.x),
            to_double(state.velocity.y),
            to_double(state.angular_velocity),
            state.is_awake};
  }

  Engine engine;
};

struct Oscillation {
  double period = 0;
  /// The greatest value during the last period.
  double amplitude = 0;
};

/// Observes `get_value` for six periods between downward zero crossings.
inline Oscillation measure_oscillation(TestWorld& world, const std::function<double()>& get_value) {
  std::vector<double> crossing_times;
  Oscillation oscillation;
  for (int step = 0; step < 7200 && crossing_times.size() < 7; ++step) {
    const double before = get_value();
    world.engine.step();
    const double after = get_value();
    oscillation.amplitude =
        crossing_times.size() == 6 ? std::max(oscillation.amplitude, before) : 0;
    if (before > 0 && after <= 0) {
      crossing_times.push_back((step + before / (before - after)) / 60);
    }
  }
  oscillation.period = (crossing_times.at(6) - crossing_times.at(0)) / 6;
  return oscillation;
}

inline Bytes save_engine(const Engine& engine) {
  Bytes checkpoint;
  engine.save(checkpoint);
  return checkpoint;
}

}  // namespace tickarena::physics

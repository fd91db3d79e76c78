#include "physics_bench/benchmark_scene.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

#include "simulation/world/scene.hpp"

namespace tickarena::bench {
namespace {

using physics::to_double;
using physics::to_fixed;
using std::numbers::pi;

constexpr double kRoverMass = 10.8;
constexpr double kRoverInertia = 1.053;

physics::Force quantize_force(double value, double magnitude_max, double steps_per_unit) {
  return physics::to_force(
      std::round(std::clamp(value, -magnitude_max, magnitude_max) * steps_per_unit) /
      steps_per_unit);
}

}  // namespace

BenchmarkScene::BenchmarkScene(std::string_view name) {
  if (name == "pile") {
    build_pile();
  } else if (name == "scrum") {
    build_scrum();
  } else if (name.ends_with("chains")) {
    build_chains(name == "chains" ? 20 : 250);
  } else if (name == "classroom" || name == "workshop") {
    half_extent_ = 11;
    build_field(200, 15, 25);
    if (name == "workshop") {
      add_workshop_joints();
    }
  } else {
    build_field(5000, 71, name == "field" ? 300 : name == "two_rovers" ? 2 : 0);
  }
}

double BenchmarkScene::draw_fraction() {
  random_state_ ^= random_state_ << 13;
  random_state_ ^= random_state_ >> 17;
  random_state_ ^= random_state_ << 5;
  return (random_state_ >> 8) * 0x1p-24;
}

void BenchmarkScene::add_object(double x, double y, double jitter, bool is_rotated) {
  const physics::Fixed half_size = to_fixed(0.15 + 0.25 * draw_fraction());
  const bool is_box = draw_fraction() < 0.5;
  x += jitter * (2 * draw_fraction() - 1);
  y += jitter * (2 * draw_fraction() - 1);
  bodies_.push_back(
      {.shape = is_box ? physics::make_box(half_size, half_size) : physics::make_circle(half_size),
       .position = to_fixed(x, y),
       .angle = is_rotated ? physics::to_angle(pi * (2 * draw_fraction() - 1)) : 0});
}

void BenchmarkScene::add_rover(double x, double y, double angle, double heading) {
  rovers_.push_back({static_cast<uint32_t>(bodies_.size()), 2 + 2 * draw_fraction(), heading});
  physics::BodyDefinition& rover = bodies_.emplace_back(world::kRoverDefinition);
  rover.position = to_fixed(x, y);
  rover.angle = physics::to_angle(angle);
}

void BenchmarkScene::add_wall(double x, double y, double half_width, double half_height) {
  bodies_.push_back({.type = physics::BodyType::kStatic,
                     .shape = physics::make_box(to_fixed(half_width), to_fixed(half_height)),
                     .position = to_fixed(x, y)});
}

void BenchmarkScene::add_enclosure() {
  add_wall(0, -half_extent_ - 0.5, half_extent_ + 1, 0.5);
  add_wall(0, half_extent_ + 0.5, half_extent_ + 1, 0.5);
  add_wall(-half_extent_ - 0.5, 0, 0.5, half_extent_ + 1);
  add_wall(half_extent_ + 0.5, 0, 0.5, half_extent_ + 1);
}

void BenchmarkScene::build_field(int body_count, int column_count, int rover_count) {
  for (int index = 0; index < body_count; ++index) {
    const int column = index % column_count - column_count / 2;
    const int row = index / column_count - column_count / 2;
    if (index * rover_count % body_count < rover_count) {
      const double heading = pi * (2 * draw_fraction() - 1);
      add_rover(1.4 * column, 1.4 * row, heading, heading);
    } else {
      add_object(1.4 * column, 1.4 * row, 0.1, true);
    }
  }
  add_enclosure();
}

void BenchmarkScene::add_workshop_joints() {
  using physics::JointType;
  constexpr std::array kTypes = {JointType::kRevolute, JointType::kWeld, JointType::kSpring};
  constexpr uint32_t kJointCount = 10;
  for (uint32_t number = 0; number < kJointCount; ++number) {
    const JointType type = kTypes[number % kTypes.size()];
    const uint32_t index_b = 17 + 16 * number;
    const physics::Vector2 position_b = bodies_[index_b].position;
    const std::complex anchor(
        physics::to_double(position_b.x),
        physics::to_double(position_b.y) + (type == JointType::kSpring ? 0.7 : 0));
    uint32_t index_a = index_b + 1;
    if (number % 2 == 0) {
      index_a = static_cast<uint32_t>(bodies_.size());
      add_wall(anchor.real(), anchor.imag(), 0.05, 0.05);
    }
    const physics::BodyDefinition& a = bodies_[index_a];
    const std::complex local_anchor = (anchor - std::complex(physics::to_double(a.position.x),
                                                             physics::to_double(a.position.y))) *
                                      std::polar(1.0, -physics::to_radians(a.angle));
    physics::JointDefinition& joint = joints_.emplace_back(
        physics::JointDefinition{.type = type,
                                 .body_a = {index_a + 1},
                                 .body_b = {index_b + 1},
                                 .anchor_a = to_fixed(local_anchor.real(), local_anchor.imag())});
    if (type == JointType::kRevolute) {
      joint.motor_speed = to_fixed(3);
      joint.motor_force_max = physics::to_force(50);
    }
  }
}

void BenchmarkScene::build_scrum() {
  is_converging_ = true;
  for (int index = 0; index < 4700; ++index) {
    const int row = index / 69;
    add_object(0.85 * (index % 69 - 34), 0.85 * (row - 34), 0.02, false);
  }
  for (int index = 0; index < 300; ++index) {
    const double bearing = 2 * pi * index / 300;
    add_rover(45 * std::cos(bearing), 45 * std::sin(bearing), bearing - pi, 0);
  }
  add_enclosure();
}

void BenchmarkScene::build_pile() {
  settings_ = {.gravity = to_fixed(0, -10)};
  half_extent_ = 40;
  for (int index = 0; index < 5000; ++index) {
    const int row = index / 90;
    add_object(0.85 * (index % 90 - 44.5), 19 + 0.85 * row, 0.02, false);
  }
  add_wall(0, -0.5, 41, 0.5);
  add_wall(-40.5, 40, 0.5, 40);
  add_wall(40.5, 40, 0.5, 40);
  bodies_.push_back({.type = physics::BodyType::kKinematic,
                     .shape = physics::make_box(to_fixed(8), to_fixed(0.3)),
                     .position = to_fixed(0, 10),
                     .angular_velocity = to_fixed(0.5)});
}

void BenchmarkScene::build_chains(int chain_count) {
  constexpr int kLinkCount = 20;
  settings_ = {.gravity = to_fixed(0, -10)};
  half_extent_ = 220;
  for (int chain = 0; chain < chain_count; ++chain) {
    const int row = chain / 17;
    // The first link is static, and the others are released at 45 degrees.
    for (int link = 0; link <= kLinkCount; ++link) {
      const double offset = 0.5 * link * std::sqrt(0.5);
      bodies_.push_back(
          {.type = link == 0 ? physics::BodyType::kStatic : physics::BodyType::kDynamic,
           .shape = physics::make_box(to_fixed(0.25), to_fixed(0.05)),
           .position = to_fixed(25 * (chain % 17 - 8) + offset, 14 * (row + 1) - offset),
           .angle = physics::to_angle(-pi / 4)});
      if (link != 0) {
        const auto body_count = static_cast<uint32_t>(bodies_.size());
        joints_.push_back({.type = physics::JointType::kRevolute,
                           .body_a = {body_count - 1},
                           .body_b = {body_count},
                           .anchor_a = to_fixed(0.25, 0),
                           .anchor_b = to_fixed(-0.25, 0)});
      }
    }
  }
}

world::ForceCommand BenchmarkScene::steer_rover(size_t rover_index,
                                                const physics::BodyState& state) {
  Rover& rover = rovers_[rover_index];
  const double x = to_double(state.pose.position.x);
  const double y = to_double(state.pose.position.y);
  const double center_bearing = std::atan2(-y, -x);
  rover.heading += 0.3 * (draw_fraction() - 0.5);
  if (is_converging_) {
    rover.heading = std::clamp(rover.heading, -1.0, 1.0);
  } else if (std::max(std::abs(x), std::abs(y)) > half_extent_ - 2) {
    rover.heading = center_bearing;
  }
  const double heading = rover.heading + (is_converging_ ? center_bearing : 0);
  const auto compute_force = [&](double direction, physics::Fixed velocity) {
    return quantize_force(
        kRoverMass * (8 * rover.target_speed * direction - 6 * to_double(velocity)), 300, 16);
  };
  const double turn = std::remainder(heading - physics::to_radians(state.pose.angle), 2 * pi);
  return {.force = {compute_force(std::cos(heading), state.velocity.x),
                    compute_force(std::sin(heading), state.velocity.y)},
          .torque = quantize_force(
              kRoverInertia * (40 * turn - 10 * to_double(state.angular_velocity)), 50, 256),
          .duration_ticks = kCommandPeriod};
}

bool BenchmarkScene::has_escaped(physics::Vector2 position) const {
  const bool is_open_bin = settings_.gravity.y != 0;
  return std::abs(to_double(position.x)) > half_extent_ ||
         (is_open_bin ? position.y < 0 : std::abs(to_double(position.y)) > half_extent_);
}

}  // namespace tickarena::bench

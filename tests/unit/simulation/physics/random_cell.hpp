#pragma once

#include <algorithm>
#include <vector>

#include "base/random.hpp"
#include "property_sweep.hpp"

namespace tickarena::physics {

/// Random bodies and joints in a closed cell, and random commands for them. Both depend only on the
/// seed and on the state of the cell's own bodies.
class RandomCell {
 public:
  RandomCell(TestWorld& world, uint64_t seed, Vector2 center, int body_count_max)
      : world_(world), random_(seed), center_(center) {
    const int body_count = 1 + static_cast<int>(std::pow(body_count_max, random_.draw_fraction()));
    const int column_count = static_cast<int>(std::ceil(std::sqrt(body_count)));
    // The bodies of a packed cell touch, and form rows and stacks.
    is_packed_ = draw_chance(0.4);
    const double pitch = is_packed_ ? 0.4 : draw_between(0.6, 1.2);
    half_size_ = pitch * column_count / 2 + draw_between(0.3, 2);
    restitution_max_ = std::clamp(draw_between(-0.5, 1.2), 0.0, 1.0);
    density_max_ = draw_chance(0.5) ? 2 : 300;
    speed_max_ = std::pow(50, random_.draw_fraction());
    command_rate_ = draw_chance(0.3) ? 0 : draw_between(0, 0.5);
    add_walls();
    const double sleeper_share = draw_chance(0.5) ? 0 : 0.9;
    for (int index = 0; index < body_count; ++index) {
      const int row = index / column_count;
      add_body(to_fixed(pitch * (index % column_count + 0.5 - column_count / 2.0),
                        pitch * (row + 0.5) - half_size_),
               /*is_moving=*/index == 0 || !is_packed_,
               /*is_asleep=*/index != 0 && draw_chance(sleeper_share));
    }
    if (draw_chance(0.3)) {
      add_kinematic_body();
    }
    for (int count = draw_chance(0.5) ? 0 : 1 + body_count / 3; count > 0; --count) {
      add_joint();
    }
  }

  void issue_commands() {
    if (bodies_.empty() || !draw_chance(command_rate_)) {
      return;
    }
    Engine& engine = world_.engine;
    const BodyIndex index = bodies_[random_.draw_below(bodies_.size())];
    switch (random_.draw_below(7)) {
      case 0:
        engine.set_velocity(index, draw_vector(speed_max_), to_fixed(draw_between(-40, 40)));
        break;
      case 1:
        engine.apply_force(
            index, {to_force(draw_between(-300, 300)), to_force(draw_between(-300, 300))}, 0);
        break;
      case 2:
        std::erase(bodies_, index);
        engine.remove_body(index);
        break;
      case 3:
        add_body(draw_vector(half_size_ - 0.3), /*is_moving=*/true, /*is_asleep=*/false);
        break;
      case 4:
        add_joint();
        break;
      case 5:
        for (const JointId joint_id : engine.get_joint_ids(index)) {
          engine.remove_joint(joint_id);
        }
        break;
      default:
        if (engine.get_joint_ids(index).empty()) {
          EXPECT_TRUE(engine.set_pose(index, {center_ + draw_vector(half_size_ - 0.3)}));
        }
    }
  }

  /// Returns the states of the dynamic bodies in the order of their creation.
  [[nodiscard]] std::vector<BodyState> get_states() const {
    std::vector<BodyState> states;
    states.reserve(bodies_.size());
    for (const BodyIndex index : bodies_) {
      states.push_back(world_.engine.get_body_state(index));
    }
    return states;
  }

 private:
  double draw_between(double minimum, double maximum) {
    return minimum + (maximum - minimum) * random_.draw_fraction();
  }

  bool draw_chance(double probability) { return random_.draw_fraction() < probability; }

  Vector2 draw_vector(double component_max) {
    return {to_fixed(draw_between(-component_max, component_max)),
            to_fixed(draw_between(-component_max, component_max))};
  }

  /// The floor has a seam, and there is a shelf from which a ball can roll.
  void add_walls() {
    const double x = to_double(center_.x);
    const double y = to_double(center_.y);
    const double offset = half_size_ + 0.5;
    for (const double sign : {-1, 1}) {
      world_.add_wall(make_crate(0.5, offset), x + sign * offset, y);
      world_.add_wall(make_crate(offset / 2, 0.5), x + sign * offset / 2, y - offset);
    }
    world_.add_wall(make_crate(offset, 0.5), x, y + offset);
    anchors_.push_back(world_.add_wall(make_crate(0.3, 0.05), x - half_size_, y));
  }

  void add_body(Vector2 offset, bool is_moving, bool is_asleep) {
    const auto shape_kind = static_cast<int>(is_packed_ ? kBallKind * (random_.draw_below(4) / 3)
                                                        : random_.draw_below(4));
    const double speed_max = is_moving && !is_asleep ? speed_max_ : 0;
    bodies_.push_back(world_.add_body(
        {.shape = make_test_shape(shape_kind, is_packed_ ? 0.2 : draw_between(0.06, 0.2)),
         .position = center_ + offset,
         .velocity = draw_vector(speed_max),
         .angular_velocity = to_fixed(draw_between(-speed_max, speed_max)),
         .density = to_fixed(std::pow(density_max_, random_.draw_fraction())),
         .friction = to_fixed(draw_between(0, 1)),
         .restitution = to_fixed(draw_chance(0.3) ? 0 : restitution_max_)},
        is_asleep));
  }

  void add_kinematic_body() {
    anchors_.push_back(world_.add_body(
        {.type = BodyType::kKinematic,
         .shape = make_crate(std::min(half_size_ / 2, 10.0), 0.06),
         .position = center_,
         .velocity = draw_vector(draw_chance(0.5) ? 0 : 0.5),
         .angular_velocity = to_fixed(draw_chance(0.5) ? 0 : draw_between(-5, 5))}));
  }

  void add_joint() {
    const size_t position = random_.draw_below(bodies_.size());
    const BodyIndex index_b = bodies_[position];
    const BodyIndex index_a = position == 0 || draw_chance(0.1)
                                  ? anchors_[random_.draw_below(anchors_.size())]
                                  : bodies_[position - 1];
    const Pose pose_a = world_.engine.get_pose(index_a);
    const Vector2 offset = world_.engine.get_pose(index_b).position - pose_a.position;
    if (compute_length(offset) > to_fixed(10) ||
        world_.engine.get_joint_ids(index_a).size() == kJointsPerBodyMax ||
        world_.engine.get_joint_ids(index_b).size() == kJointsPerBodyMax) {
      return;
    }
    constexpr std::array kTypes = {JointType::kDistance, JointType::kDistance,  JointType::kSpring,
                                   JointType::kRevolute, JointType::kPrismatic, JointType::kWeld};
    JointDefinition joint{.type = kTypes[random_.draw_below(kTypes.size())]};
    if (joint.type == JointType::kSpring) {
      joint.frequency = to_fixed(draw_between(0.5, 20));
    } else if (joint.type != JointType::kDistance) {
      joint.anchor_a = rotate_inverse(offset, compute_rotation(pose_a.angle));
      if (joint.type != JointType::kWeld && draw_chance(0.5)) {
        joint.has_limits = draw_chance(0.5);
        joint.lower_limit = to_fixed(-0.5);
        joint.upper_limit = to_fixed(0.5);
        joint.motor_speed = to_fixed(draw_between(-3, 3));
        joint.motor_force_max = to_force(draw_between(0, 50));
      }
    }
    world_.add_joint(index_a, index_b, joint);
  }

  TestWorld& world_;
  Random random_;
  Vector2 center_;
  bool is_packed_ = false;
  double half_size_ = 0;
  double restitution_max_ = 0;
  double density_max_ = 0;
  double speed_max_ = 0;
  /// The probability of a command in each step.
  double command_rate_ = 0;
  std::vector<BodyIndex> bodies_;
  /// The static and kinematic bodies that joints may use.
  std::vector<BodyIndex> anchors_;
};

}  // namespace tickarena::physics

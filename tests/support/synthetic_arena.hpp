#pragma once

#include <map>

#include "base/random.hpp"
#include "simulation/view/view.hpp"

namespace tickarena {

/// Random input for the view codec, without a stepper: bodies of every shape accelerate, collide,
/// sleep, wake, appear and disappear. Users must link tickarena::view.
class SyntheticArena {
 public:
  struct ExactBody {
    view::Pose pose;
    /// Per tick.
    view::Pose velocity;
    bool is_awake = true;
  };

  SyntheticArena(uint64_t seed, size_t body_count) : random_(seed), body_count_(body_count) {}

  /// Returns the changes of the next tick, starting with tick 0.
  view::TickChanges step() {
    view::TickChanges changes{.tick = next_tick_, .state_hash = random_.draw()};
    changes.is_reset = next_tick_ == Tick{};
    next_tick_ = next_tick_.next();
    if (!bodies_.empty() && random_.draw_below(8) == 0) {
      const auto body = std::next(bodies_.begin(), draw_between(0, std::ssize(bodies_) - 1));
      changes.removed_bodies.push_back(body->first);
      bodies_.erase(body);
    }
    while (bodies_.size() < body_count_) {
      changes.added_bodies.push_back(add_body());
    }
    if (random_.draw_below(16) == 0) {
      changes.added_joints.push_back({.id = {++last_joint_id_}, .body_a = {last_body_id_}});
      changes.removed_joints.push_back({last_joint_id_ - 3});
    }
    for (auto& [id, body] : bodies_) {
      if (move_body(body)) {
        changes.poses.push_back({id, body.pose, !body.is_awake});
      }
    }
    return changes;
  }

  [[nodiscard]] const std::map<BodyId, ExactBody>& get_bodies() const { return bodies_; }

 private:
  int32_t draw_between(int64_t minimum, int64_t maximum) {
    return static_cast<int32_t>(random_.draw_between(minimum, maximum));
  }
  int32_t draw_signed(int32_t magnitude) { return draw_between(-magnitude, magnitude); }

  view::AddedBody add_body() {
    view::AddedBody added{
        .body = {.id = {++last_body_id_},
                 .kind = static_cast<view::BodyKind>(random_.draw_below(4)),
                 .shape = static_cast<view::ShapeKind>(random_.draw_below(3)),
                 .owner = {static_cast<uint32_t>(random_.draw_below(3))},
                 .half_extent = {draw_between(1 << 17, 1 << 19), draw_between(1 << 17, 1 << 19)},
                 .vertices = {{0, 0}, {draw_between(1 << 17, 1 << 19), 0}, {0, 1 << 18}}},
        .pose = {draw_signed(50 << 20), draw_signed(50 << 20),
                 static_cast<uint32_t>(random_.draw())}};
    bodies_[added.body.id] = {.pose = added.pose};
    return added;
  }

  /// Returns false if the body stayed asleep.
  bool move_body(ExactBody& body) {
    if (random_.draw_below(60) == 0) {
      body.velocity = {draw_signed(1 << 16), draw_signed(1 << 16),
                       static_cast<uint32_t>(draw_signed(1 << 25))};
      body.is_awake = true;
    }
    if (!body.is_awake) {
      return false;
    }
    body.pose.x += body.velocity.x -= body.velocity.x / 20;
    body.pose.y += body.velocity.y -= body.velocity.y / 20;
    body.pose.angle += body.velocity.angle;
    body.is_awake = random_.draw_below(50) != 0;
    return true;
  }

  Random random_;
  size_t body_count_;
  Tick next_tick_;
  uint32_t last_body_id_ = 0;
  uint32_t last_joint_id_ = 0;
  std::map<BodyId, ExactBody> bodies_;
};

}  // namespace tickarena

#pragma once

#include "simulation/frozen/world/world_state.hpp"
#include "simulation/world/world_state.hpp"

/// Converts the values of the frozen library, which shares no type with the current engine.
namespace tickarena::world {

inline physics::Vector2 convert_frozen(frozen::physics::Vector2 vector) {
  return {vector.x, vector.y};
}

inline physics::Pose convert_frozen(const frozen::physics::Pose& pose) {
  return {convert_frozen(pose.position), pose.angle};
}

inline physics::BodyState convert_frozen(const frozen::physics::BodyState& body) {
  return {convert_frozen(body.pose), convert_frozen(body.velocity), body.angular_velocity,
          body.is_awake};
}

inline physics::Settings convert_frozen(const frozen::physics::Settings& settings) {
  return {convert_frozen(settings.gravity), settings.linear_damping, settings.angular_damping};
}

inline physics::Statistics convert_frozen(const frozen::physics::Statistics& statistics) {
  return {.body_count = statistics.body_count,
          .joint_count = statistics.joint_count,
          .awake_body_count = statistics.awake_body_count,
          .contact_count = statistics.contact_count,
          .memory_bytes = statistics.memory_bytes};
}

inline physics::RayHit convert_frozen(const frozen::physics::RayHit& hit) {
  return {hit.body_id, hit.distance, convert_frozen(hit.normal)};
}

inline physics::Shape convert_frozen(const frozen::physics::Shape& shape) {
  physics::Shape result{.type = static_cast<physics::ShapeType>(shape.type),
                        .half_extents = convert_frozen(shape.half_extents),
                        .vertex_count = shape.vertex_count};
  for (size_t index = 0; index < shape.vertices.size(); ++index) {
    result.vertices[index] = convert_frozen(shape.vertices[index]);
  }
  return result;
}

inline physics::BodyDefinition convert_frozen(const frozen::physics::BodyDefinition& body) {
  return {.type = static_cast<physics::BodyType>(body.type),
          .shape = convert_frozen(body.shape),
          .position = convert_frozen(body.position),
          .angle = body.angle,
          .velocity = convert_frozen(body.velocity),
          .angular_velocity = body.angular_velocity,
          .density = body.density,
          .friction = body.friction,
          .restitution = body.restitution};
}

inline physics::JointDefinition convert_frozen(const frozen::physics::JointDefinition& joint) {
  return {.type = static_cast<physics::JointType>(joint.type),
          .body_a = joint.body_a,
          .body_b = joint.body_b,
          .anchor_a = convert_frozen(joint.anchor_a),
          .anchor_b = convert_frozen(joint.anchor_b),
          .length = joint.length,
          .frequency = joint.frequency,
          .damping_ratio = joint.damping_ratio,
          .axis_angle = joint.axis_angle,
          .has_limits = joint.has_limits,
          .lower_limit = joint.lower_limit,
          .upper_limit = joint.upper_limit,
          .motor_speed = joint.motor_speed,
          .motor_force_max = joint.motor_force_max};
}

inline Rectangle convert_frozen(const frozen::world::Rectangle& rectangle) {
  return {convert_frozen(rectangle.minimum), convert_frozen(rectangle.maximum)};
}

inline Controls convert_frozen(const frozen::world::Controls& controls) {
  const frozen::world::Permissions& permissions = controls.permissions;
  return {.is_paused = controls.is_paused,
          .is_spawn_locked = controls.is_spawn_locked,
          .permissions = {.can_move_unowned = permissions.can_move_unowned,
                          .can_move_others = permissions.can_move_others,
                          .can_remove_others = permissions.can_remove_others,
                          .body_quota = permissions.body_quota,
                          .joint_quota = permissions.joint_quota},
          .is_drive_only = controls.is_drive_only};
}

template <typename Key, typename Value>
FlatMap<Key, Value> convert_frozen(const frozen::world::FlatMap<Key, Value>& map) {
  FlatMap<Key, Value> result;
  for (const auto& [key, value] : map.get_entries()) {
    result.assign(key, value);
  }
  return result;
}

inline Ownership convert_frozen(const frozen::world::Ownership& ownership) {
  return {convert_frozen(ownership.body_owners), convert_frozen(ownership.joint_owners),
          convert_frozen(ownership.rovers), convert_frozen(ownership.blocked_participants)};
}

template <typename Value>
auto convert_frozen(const std::optional<Value>& value) {
  return value ? std::optional(convert_frozen(*value)) : std::nullopt;
}

}  // namespace tickarena::world

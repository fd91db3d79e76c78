#pragma once

#include "simulation/physics/state.hpp"

/// Lists the fields of a state for hashing and for comparison. Each function calls
/// `visit(name, value)` once per field.
namespace tickarena::physics {

template <typename Visitor>
void visit_engine_fields(const State& state, Visitor&& visit) {
  visit("gravity.x", state.settings.gravity.x);
  visit("gravity.y", state.settings.gravity.y);
  visit("linear_damping", state.settings.linear_damping);
  visit("angular_damping", state.settings.angular_damping);
  visit("step_count", state.step_count);
  visit("last_body_id", state.body_ids.get_last_id().value);
  visit("body_index_limit", state.body_ids.get_index_limit());
  visit("last_joint_id", state.joint_ids.get_last_id().value);
  visit("joint_index_limit", state.joint_ids.get_index_limit());
  visit("contact_count", state.contact_count);
  visit("has_obsolete_pairs", state.has_obsolete_pairs);
}

/// The fields that a step changes.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_body_variables(const State& state, BodyIndex index,
                                                        Visitor&& visit) {
  const Body& body = state.bodies[index];
  const Box& box = state.bounds[index].box;
  visit("position.x", body.transform.position.x);
  visit("position.y", body.transform.position.y);
  visit("angle", body.motion.angle);
  visit("velocity.x", body.motion.velocity.x);
  visit("velocity.y", body.motion.velocity.y);
  visit("spin", body.motion.spin);
  visit("velocity_change.x", body.activity.velocity_change.x);
  visit("velocity_change.y", body.activity.velocity_change.y);
  visit("spin_change", body.activity.spin_change);
  visit("rest_state", body.activity.rest_step_count |
                          uint32_t{body.activity.strict_rest_step_count} << 8 |
                          uint32_t{body.activity.negligible_speed} << 16);
  visit("box.min_x", box.min_x);
  visit("box.min_y", box.min_y);
  visit("box.max_x", box.max_x);
  visit("box.max_y", box.max_y);
  visit("energy_surplus", state.properties[index].energy_surplus);
  visit("energy_reserve", state.properties[index].energy_reserve);
}

template <typename Visitor>
void visit_body_constants(const State& state, BodyIndex index, Visitor&& visit) {
  const BodyProperties& properties = state.properties[index];
  const Extent& extent = state.bodies[index].extent;
  visit("id", properties.id.value);
  visit("type", static_cast<uint8_t>(properties.type));
  visit("shape_type", static_cast<uint8_t>(properties.shape_type));
  visit("half_extents.x", extent.half_extents.x);
  visit("half_extents.y", extent.half_extents.y);
  visit("density", properties.density);
  visit("friction", properties.friction);
  visit("restitution", properties.restitution);
  visit("mass", properties.mass);
  visit("inverse_gyration_radius", extent.inverse_gyration_radius);
  if (properties.shape_type == ShapeType::kPolygon) {
    const Polygon& polygon = state.polygons[properties.polygon_index];
    visit("vertex_count", polygon.vertex_count);
    for (const Polygon::Edge& edge : polygon.edges) {
      visit("vertex.x", edge.start_x);
      visit("vertex.y", edge.start_y);
    }
  }
}

template <typename Visitor>
void visit_joint_variables(const Joint& joint, Visitor&& visit) {
  for (const int32_t impulse : joint.impulses) {
    visit("impulse", impulse);
  }
}

template <typename Visitor>
void visit_joint_constants(const Joint& joint, Visitor&& visit) {
  const JointDefinition& definition = joint.definition;
  visit("id", joint.id.value);
  visit("type", static_cast<uint8_t>(definition.type));
  visit("body_a", definition.body_a.value);
  visit("body_b", definition.body_b.value);
  visit("anchor_a.x", definition.anchor_a.x);
  visit("anchor_a.y", definition.anchor_a.y);
  visit("anchor_b.x", definition.anchor_b.x);
  visit("anchor_b.y", definition.anchor_b.y);
  visit("length", definition.length);
  visit("frequency", definition.frequency);
  visit("damping_ratio", definition.damping_ratio);
  visit("axis_angle", definition.axis_angle);
  visit("has_limits", definition.has_limits);
  visit("lower_limit", definition.lower_limit);
  visit("upper_limit", definition.upper_limit);
  visit("motor_speed", definition.motor_speed);
  visit("motor_force_max", definition.motor_force_max);
  visit("reference_angle", joint.reference_angle);
}

}  // namespace tickarena::physics

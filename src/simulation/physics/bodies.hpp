#pragma once

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

/// Extends the per-body arrays to the index limit of State::body_ids.
void resize_body_arrays(State& state);

/// Writes a valid `definition` and all fields derived from it, except the box, to a free index.
void initialize_body(State& state, BodyId id, BodyIndex index, const BodyDefinition& definition);

/// Returns the box of a body that does not move.
[[nodiscard]] Box compute_resting_box(const Body& body);

/// Adds an initialized body that has its box to the tree and the hash. It is awake unless static.
void register_body(State& state, BodyIndex index);

/// Returns the outline of a polygon body, or writes that of a box to `buffer` and returns it.
[[nodiscard]] inline const Polygon& get_polygon(const State& state, BodyIndex index,
                                                Polygon& buffer) {
  if (const uint16_t polygon_index = state.properties[index].polygon_index;
      polygon_index != kNoIndex) {
    return state.polygons[polygon_index];
  }
  const auto [x, y] = state.bodies[index].extent.half_extents;
  buffer.edges.fill({x, -y, kUnitOne, 0});
  buffer.edges[1] = {x, y, 0, kUnitOne};
  buffer.edges[2] = {-x, y, -kUnitOne, 0};
  buffer.edges[3] = {-x, -y, 0, -kUnitOne};
  buffer.vertex_count = 4;
  return buffer;
}

/// Gives `body` the pose `start` plus `displacement`, which is a sum of velocities of substeps.
void displace_body(const Pose& start, const Twist& displacement, Body& body);

[[nodiscard]] Fixed to_spin(const State& state, BodyIndex index, Fixed angular_velocity);

/// Returns body A's Q1.30 share of a change in the relative velocity; one body must be dynamic.
[[nodiscard]] int32_t compute_share(const BodyProperties& a, const BodyProperties& b);

/// Returns the change in a dynamic body's velocity that `force` causes in one substep. Saturates at
/// 2^16 m/s.
[[nodiscard]] Precise compute_precise_velocity_change(const BodyProperties& properties,
                                                      int64_t force);

void assign_pose(const Pose& pose, Body& body);

/// Returns the pose after the Q1.30 `fraction` of the motion from `start` to `end`.
[[nodiscard]] Pose interpolate_pose(const Pose& start, const Pose& end, int32_t fraction);

}  // namespace tickarena::physics

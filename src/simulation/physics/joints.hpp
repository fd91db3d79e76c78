#pragma once

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

/// Calls `visit(joint_index)` for each joint of the body, in no defined order.
template <typename Visitor>
void for_each_joint(const State& state, BodyIndex index, const Visitor& visit) {
  for (uint32_t joint_index = state.properties[index].first_joint_index; joint_index != kNoIndex;) {
    visit(joint_index);
    const Joint& joint = state.joints[joint_index];
    joint_index = joint.next_joint_indices[joint.body_indices[0] == index ? 0 : 1];
  }
}

/// Returns true if a revolute, prismatic or weld joint links the bodies. One must not be static.
[[nodiscard]] bool is_collision_disabled(const State& state, BodyIndex first_index,
                                         BodyIndex second_index);

/// Returns the length that a distance joint or spring holds:
/// for the former, the mean over the distance joints between the same anchors. With their own
/// lengths they would pull against each other, and that load would keep their island in
/// MechanismSolver.
[[nodiscard]] Fixed compute_held_length(const State& state, const Joint& joint);

/// Checks `definition` against the limits and the present bodies, and returns their indices.
[[nodiscard]] Result<std::array<uint16_t, 2>> resolve_joint_bodies(
    const State& state, const JointDefinition& definition);

/// Stores `joint`, whose saved fields and `body_indices` are set, at a free index. It is awake, so
/// its bodies must be too.
void register_joint(State& state, uint32_t joint_index, const Joint& joint);

/// Returns the softness of a spring whose anchors yield `lever_factor` times as much as its bodies'
/// centers, with the least damping that is stable. `is_midpoint` selects it for MechanismSolver.
[[nodiscard]] Softness compute_levered_softness(const JointDefinition& definition,
                                                Fixed lever_factor, bool is_midpoint);

}  // namespace tickarena::physics

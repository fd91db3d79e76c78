#pragma once

#include "simulation/world/world_state.hpp"

/// Changes of existing objects that commands and rules share. Each keeps every table of `state`
/// consistent, and reports the change in `events`.
namespace tickarena::world {

void remove_body(BodyId body_id, WorldState& state, TickEvents& events);
void remove_joint(JointId joint_id, WorldState& state, TickEvents& events);

/// Returns true if the scene of a match created the joint.
[[nodiscard]] bool is_scene_joint(JointId joint_id, const WorldState& state);

/// Puts a body at `pose`, at rest and without its held commands and joints, except for those of the
/// scene from engine version 5 on. Returns the error of Engine::validate_position().
[[nodiscard]] Result<void> relocate_body(BodyId body_id, const StartPose& pose, WorldState& state,
                                         TickEvents& events);

}  // namespace tickarena::world

#include "simulation/world/object_changes.hpp"

#include <algorithm>
#include <tuple>

#include "simulation/world/zone_tracking.hpp"

namespace tickarena::world {
namespace {

void detach_body(BodyId body_id, physics::BodyIndex index, bool keeps_scene_joints,
                 WorldState& state, TickEvents& events) {
  for (const JointId joint_id : state.engine.get_joint_ids(index)) {
    if (!keeps_scene_joints || !is_scene_joint(joint_id, state)) {
      remove_joint(joint_id, state, events);
    }
  }
  state.holds.erase_if([&](const auto& entry) { return entry.key.body_id == body_id; });
}

}  // namespace

void remove_body(BodyId body_id, WorldState& state, TickEvents& events) {
  physics::Engine& engine = state.engine;
  Ownership& ownership = state.ownership;
  const physics::BodyIndex index = *engine.find_body(body_id);
  detach_body(body_id, index, /*keeps_scene_joints=*/false, state, events);
  if (engine.get_body_definition(index).type != physics::BodyType::kDynamic) {
    --state.counters.non_dynamic_body_count;
  }
  engine.remove_body(index);
  if (ownership.is_rover(body_id)) {
    ownership.rovers.erase(ownership.body_owners.get_value(body_id));
  }
  ownership.body_owners.erase(body_id);
  state.rover_starts.erase(body_id);
  if (state.match) {
    untrack_body(body_id, *state.match);
  }
  events.removed_bodies.push_back(body_id);
}

void remove_joint(JointId joint_id, WorldState& state, TickEvents& events) {
  const std::optional<physics::JointDefinition> joint = state.engine.find_joint(joint_id);
  events.has_motor_changes |= joint && joint->motor_force_max != 0;
  state.engine.remove_joint(joint_id);
  state.ownership.joint_owners.erase(joint_id);
  state.motor_targets.erase(joint_id);
  if (state.match) {
    if (match::Player* player =
            state.match->scoreboard.find_player(state.match->grips.get_value(joint_id))) {
      player->held_body_id = {};
    }
    state.match->grips.erase(joint_id);
  }
  events.removed_joints.push_back(joint_id);
}

bool is_scene_joint(JointId joint_id, const WorldState& state) {
  const physics::JointDefinition joint = *state.engine.find_joint(joint_id);
  const uint32_t first_id = state.counters.first_scene_body_id.value;
  return !state.ownership.joint_owners.contains(joint_id) &&
         std::ranges::binary_search(
             state.scene->joined_indices,
             std::pair(joint.body_a.value - first_id, joint.body_b.value - first_id));
}

Result<void> relocate_body(BodyId body_id, const StartPose& pose, WorldState& state,
                           TickEvents& events) {
  const physics::BodyIndex index = *state.engine.find_body(body_id);
  TICKARENA_RETURN_IF_ERROR(state.engine.validate_position(index, pose.position));
  detach_body(body_id, index, /*keeps_scene_joints=*/state.engine.get_version() >= 5, state,
              events);
  // Fails only for a static body, which is still where the scene put it.
  std::ignore = state.engine.set_pose(index, {pose.position, pose.angle}, /*permits_joints=*/true);
  if (state.match) {
    reset_zones(body_id, state);
  }
  // Viewers replace an added body that exists, also while the world is paused.
  if (std::ranges::count(events.added_bodies, body_id) == 0) {
    events.added_bodies.push_back(body_id);
  }
  return {};
}

}  // namespace tickarena::world

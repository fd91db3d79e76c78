#include "simulation/world/body_returner.hpp"

#include <algorithm>
#include <tuple>

#include "simulation/world/object_changes.hpp"
#include "simulation/world/population.hpp"

namespace tickarena::world {

std::optional<StartPose> BodyReturner::select_rover_pose(BodyId rover_id) {
  if (state_.engine.get_version() >= 5) {
    if (search_count_ == kSearchCountMax) {
      return state_.rover_starts.contains(rover_id)
                 ? std::optional(state_.rover_starts.get_value(rover_id).pose)
                 : std::nullopt;
    }
    if (const std::optional<StartPose> start = find_free_own_start(rover_id, state_)) {
      return start;
    }
    ++search_count_;
  }
  return select_return_pose(rover_id, state_);
}

void BodyReturner::return_body(BodyId body_id) {
  const bool is_version_4 = state_.engine.get_version() < 5;
  if (!is_version_4 && !returned_ids_.insert(body_id).second) {
    return;
  }
  if (state_.ownership.is_rover(body_id)) {
    if (const std::optional<StartPose> pose = select_rover_pose(body_id)) {
      std::ignore = relocate_body(body_id, *pose, state_, events_);
    }
  } else if (is_version_4) {
    return_scene_body(body_id);
  } else {
    return_mechanism(body_id);
  }
}

bool BodyReturner::return_scene_body(BodyId body_id) {
  if (state_.match->bodies.contains(body_id)) {
    TrackedBody body = state_.match->bodies.get_value(body_id);
    body.participant_id = {};
    state_.match->bodies.assign(body_id, body);
  }
  const BodyStart start = state_.scene->body_starts.get_value(
      body_id.value - state_.counters.first_scene_body_id.value);
  if (!relocate_body(body_id, start.pose, state_, events_)) {
    return false;
  }
  // Nothing else could set a kinematic body in motion again.
  if (const physics::BodyIndex index = *state_.engine.find_body(body_id);
      state_.engine.get_version() >= 5 && state_.engine.get_mass(index) == 0) {
    state_.engine.set_velocity(index, start.velocity, start.angular_velocity);
  }
  return true;
}

void BodyReturner::return_mechanism(BodyId body_id) {
  const physics::Engine& engine = state_.engine;
  for (std::vector<BodyId> pending_ids = {body_id}; !pending_ids.empty();) {
    const BodyId id = pending_ids.back();
    pending_ids.pop_back();
    const physics::BodyIndex index = *engine.find_body(id);
    if (engine.get_body_definition(index).type == physics::BodyType::kStatic ||
        !return_scene_body(id)) {
      continue;
    }
    // Only the scene's joints remain.
    for (const JointId joint_id : engine.get_joint_ids(index)) {
      const physics::JointDefinition joint = *engine.find_joint(joint_id);
      if (const BodyId other_id = joint.body_a == id ? joint.body_b : joint.body_a;
          returned_ids_.insert(other_id).second) {
        pending_ids.push_back(other_id);
      }
    }
  }
}

void BodyReturner::return_rovers() {
  const bool is_version_4 = state_.engine.get_version() < 5;
  std::vector<BodyId> rover_ids;
  for (const auto& [rover_id, start] : state_.rover_starts.get_entries()) {
    const match::Player* player =
        state_.match->scoreboard.find_player(state_.ownership.body_owners.get_value(rover_id));
    const bool is_waiting = player != nullptr && player->status == match::PlayerStatus::kWaiting;
    if (state_.ownership.is_rover(rover_id) && (is_version_4 || !is_waiting)) {
      std::ignore = relocate_body(rover_id, start.pose, state_, events_);
      rover_ids.push_back(rover_id);
    }
  }
  if (is_version_4) {
    return;
  }
  // Of two rovers with one start, the older one keeps it.
  std::ranges::reverse(rover_ids);
  for (const BodyId id : rover_ids) {
    if (const std::optional<StartPose> pose = select_rover_pose(id);
        pose && *pose != state_.rover_starts.get_value(id).pose) {
      std::ignore = relocate_body(id, *pose, state_, events_);
    }
  }
}

}  // namespace tickarena::world

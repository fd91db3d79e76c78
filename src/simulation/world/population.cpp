#include "simulation/world/population.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace tickarena::world {
namespace {

/// Slightly more than the distance from a rover's center to its corners.
constexpr physics::Fixed kRoverClearance = physics::to_fixed(0.55);
constexpr uint32_t kStartPoseAttemptCount = 32;
constexpr uint32_t kRandomPoseAttemptCount = 512;

StartPose draw_pose(const Rectangle& area, Random& random) {
  return {{static_cast<physics::Fixed>(random.draw_between(area.minimum.x, area.maximum.x)),
           static_cast<physics::Fixed>(random.draw_between(area.minimum.y, area.maximum.y))}};
}

StartPose select_start_pose(WorldState& state) {
  const RoverPlacement& placement = state.scene->rovers;
  const auto is_free = [&](const StartPose& pose) {
    return !state.engine.overlaps_circle(pose.position, kRoverClearance);
  };
  uint32_t& placement_count = state.counters.placement_count;
  const auto pose_count = static_cast<uint32_t>(placement.start_poses.size());
  for (uint32_t attempt = 0; attempt < std::min(pose_count, kStartPoseAttemptCount); ++attempt) {
    const StartPose& pose = placement.start_poses[placement_count++ % pose_count];
    if (is_free(pose)) {
      return pose;
    }
  }
  Random random(placement_count++);
  StartPose pose = draw_pose(placement.area, random);
  for (uint32_t attempt = 1; attempt < kRandomPoseAttemptCount && !is_free(pose); ++attempt) {
    pose = draw_pose(placement.area, random);
  }
  return pose;
}

}  // namespace

std::shared_ptr<const StoredScene> store_scene(ByteView bytes, const Scene& scene) {
  return std::make_shared<const StoredScene>(StoredScene{Bytes(bytes), scene.bounds, scene.rovers});
}

Result<void> populate_scene(const Scene& scene, WorldState& state) {
  std::vector<BodyId> body_ids;
  body_ids.reserve(scene.bodies.size());
  state.engine.reserve_bodies(static_cast<uint32_t>(scene.bodies.size()));
  for (const physics::BodyDefinition& body : scene.bodies) {
    const Result<BodyId> body_id = state.engine.create_body(body, scene.starts_asleep);
    TICKARENA_RETURN_IF_ERROR(body_id);
    body_ids.push_back(*body_id);
    state.counters.non_dynamic_body_count += body.type != physics::BodyType::kDynamic ? 1 : 0;
  }
  for (size_t index = 0; index < scene.joints.size(); ++index) {
    physics::JointDefinition joint = scene.joints[index];
    joint.body_a = body_ids[joint.body_a.value - 1];
    joint.body_b = body_ids[joint.body_b.value - 1];
    if (const Result<JointId> joint_id = state.engine.create_joint(joint); !joint_id) {
      return make_error(ErrorCode::kInvalidArgument, "joints[{}]: {}", index,
                        joint_id.error().message);
    }
  }
  return {};
}

Result<BodyId> create_rover(ParticipantId owner, WorldState& state) {
  const StartPose pose = select_start_pose(state);
  physics::BodyDefinition rover = kRoverDefinition;
  rover.position = pose.position;
  rover.angle = pose.angle;
  Result<BodyId> body_id = state.engine.create_body(rover);
  if (body_id) {
    state.ownership.body_owners.assign(*body_id, owner);
    state.ownership.rovers.assign(owner, *body_id);
  }
  return body_id;
}

}  // namespace tickarena::world

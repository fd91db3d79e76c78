#include "simulation/world/population.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/random.hpp"
#include "simulation/formats/fixed_math.hpp"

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

StartPose select_start_pose(const WorldState& state, uint32_t& placement_count,
                            BodyId ignored_id = {}) {
  const RoverPlacement& placement = state.scene->rovers;
  const auto is_free = [&](const StartPose& pose) {
    return !state.engine.overlaps_circle(pose.position, kRoverClearance, ignored_id);
  };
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

/// Returns `pose` if a body may be created there. Otherwise searches at growing distances from it,
/// within the scene's bounds.
StartPose avoid_full_position(const WorldState& state, const StartPose& pose) {
  const Rectangle& bounds = state.scene->bounds;
  Random random(state.counters.placement_count);
  physics::Vector2 position = pose.position;
  physics::Fixed distance = kRoverClearance;
  for (uint32_t attempt = 0;
       attempt < kRandomPoseAttemptCount && state.engine.is_position_full(position); ++attempt) {
    position =
        pose.position + draw_pose({{-distance, -distance}, {distance, distance}}, random).position;
    position = {std::clamp(position.x, bounds.minimum.x, bounds.maximum.x),
                std::clamp(position.y, bounds.minimum.y, bounds.maximum.y)};
    distance = std::min(distance + distance / 8, physics::kCoordinateMax);
  }
  return {position, pose.angle};
}

/// Returns true if another body reaches into the outline that the rover would have at `pose`.
bool overlaps_rover_outline(const WorldState& state, BodyId rover_id, const StartPose& pose) {
  constexpr physics::Vector2 kHalfExtents = kRoverDefinition.shape.half_extents;
  constexpr physics::Fixed kInsetMax = std::min(kHalfExtents.x, kHalfExtents.y);
  constexpr physics::Fixed kOverlapTolerance = kInsetMax / 16;
  const physics::Vector2 rotation = physics::compute_rotation(pose.angle);
  // Inscribed circles of decreasing radius cover each corner.
  for (const physics::Fixed inset : {kInsetMax, kInsetMax / 3, kInsetMax / 9}) {
    const auto [x, y] = kHalfExtents - physics::Vector2{inset, inset};
    for (const physics::Vector2 center : {physics::Vector2{x, y}, {-x, y}, {x, -y}, {-x, -y}}) {
      if (state.engine.overlaps_circle(pose.position + physics::rotate(center, rotation),
                                       inset - kOverlapTolerance, rover_id)) {
        return true;
      }
    }
  }
  return state.engine.overlaps_circle(pose.position, kInsetMax - kOverlapTolerance, rover_id);
}

/// Sets `target_anchor` to the point of `source_anchor` in the frame of `target`.
Result<void> transform_anchor(const physics::BodyDefinition& source, physics::Vector2 source_anchor,
                              const physics::BodyDefinition& target,
                              physics::Vector2& target_anchor) {
  const physics::Vector2 point =
      source.position + physics::rotate(source_anchor, physics::compute_rotation(source.angle));
  const physics::Vector2 offset = point - target.position;
  // A longer offset could overflow in the rotation.
  if (std::max(std::abs(offset.x), std::abs(offset.y)) > physics::kCoordinateMax) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the anchor at ({:g}, {:g}) is more than {:g} m from the other body",
                      physics::to_double(point.x), physics::to_double(point.y),
                      physics::to_double(physics::kCoordinateMax));
  }
  target_anchor = physics::rotate_inverse(offset, physics::compute_rotation(target.angle));
  return {};
}

}  // namespace

std::shared_ptr<const StoredScene> store_scene(ByteView bytes, const Scene& scene) {
  return std::make_shared<const StoredScene>(
      StoredScene{Bytes(bytes), scene.bounds, scene.rovers, scene.body_names});
}

Result<void> populate_scene(const Scene& scene, WorldState& state) {
  std::vector<BodyId> body_ids;
  body_ids.reserve(scene.bodies.size());
  state.engine.reserve_bodies(static_cast<uint32_t>(scene.bodies.size()));
  for (const physics::BodyDefinition& body : scene.bodies) {
    const Result<BodyId> body_id = state.engine.create_body(body, scene.starts_asleep);
    if (!body_id) {
      return make_error(ErrorCode::kInvalidArgument, "bodies[{}]: {}", body_ids.size(),
                        body_id.error().message);
    }
    body_ids.push_back(*body_id);
    state.counters.non_dynamic_body_count += body.type != physics::BodyType::kDynamic ? 1 : 0;
  }
  if (!scene.body_names.empty()) {
    state.counters.first_scene_body_id = body_ids.front();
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

Result<void> fit_anchors(const physics::BodyDefinition& body_a,
                         const physics::BodyDefinition& body_b, SpecifiedAnchors anchors,
                         physics::JointDefinition& joint) {
  if (physics::has_rest_length(joint.type) || (anchors.has_anchor_a && anchors.has_anchor_b)) {
    return {};
  }
  const bool is_pivot_on_a =
      anchors.has_anchor_a || (!anchors.has_anchor_b && body_b.type != physics::BodyType::kDynamic);
  return is_pivot_on_a ? transform_anchor(body_a, joint.anchor_a, body_b, joint.anchor_b)
                       : transform_anchor(body_b, joint.anchor_b, body_a, joint.anchor_a);
}

Result<BodyId> create_rover(ParticipantId owner, WorldState& state) {
  const StartPose pose =
      avoid_full_position(state, select_start_pose(state, state.counters.placement_count));
  physics::BodyDefinition rover = kRoverDefinition;
  rover.position = pose.position;
  rover.angle = pose.angle;
  Result<BodyId> body_id = state.engine.create_body(rover);
  if (body_id) {
    state.ownership.body_owners.assign(*body_id, owner);
    state.ownership.rovers.assign(owner, *body_id);
    state.rover_starts.assign(*body_id, pose);
  }
  return body_id;
}

std::optional<StartPose> select_return_pose(BodyId rover_id, const WorldState& state) {
  std::optional<StartPose> other_start;
  // A start may be closer to a wall than kRoverClearance, so the outline is the last resort.
  for (const bool needs_clearance : {true, false}) {
    const auto is_free = [&](const StartPose& pose) {
      return needs_clearance
                 ? !state.engine.overlaps_circle(pose.position, kRoverClearance, rover_id)
                 : !overlaps_rover_outline(state, rover_id, pose);
    };
    if (const StartPose start = state.rover_starts.get_value(rover_id);
        state.rover_starts.contains(rover_id) && is_free(start)) {
      return start;
    }
    if (uint32_t placement_count = state.counters.placement_count; !other_start) {
      other_start = select_start_pose(state, placement_count, rover_id);
    }
    if (is_free(*other_start)) {
      return other_start;
    }
  }
  return std::nullopt;
}

}  // namespace tickarena::world

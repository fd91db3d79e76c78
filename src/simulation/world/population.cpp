#include "simulation/world/population.hpp"

#include <algorithm>
#include <bitset>
#include <cstdlib>
#include <set>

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

bool has_clearance(const WorldState& state, const StartPose& pose, BodyId ignored_id = {}) {
  return !state.engine.overlaps_circle(pose.position, kRoverClearance, ignored_id);
}

/// From engine version 5 on, a start needs room only for the rover's outline, which is what a scene
/// document must give it.
bool is_start_free(const WorldState& state, const StartPose& pose, BodyId ignored_id = {}) {
  return has_clearance(state, pose, ignored_id) ||
         (state.engine.get_version() >= 5 &&
          !overlaps_rover_outline(state.engine, ignored_id, pose));
}

/// Returns null if `owner` has no team.
const match::Team* find_team(const WorldState& state, ParticipantId owner) {
  const match::Player* player = state.match ? state.match->scoreboard.find_player(owner) : nullptr;
  return player != nullptr && player->team != 0 ? &state.scene->match->teams[player->team - 1]
                                                : nullptr;
}

/// Returns the next free start that `owner` may use and that is, or is not, another rover's start.
std::optional<RoverStart> find_listed_start(const WorldState& state, ParticipantId owner,
                                            bool is_shared, uint32_t& placement_count,
                                            BodyId ignored_id = {}) {
  const std::vector<StartPose>& poses = state.scene->rovers.start_poses;
  const match::Team* team = find_team(state, owner);
  std::bitset<kRoverCountMax> assigned_indices;
  for (const auto& [rover_id, start] : state.rover_starts.get_entries()) {
    if (start.index < poses.size()) {
      assigned_indices[start.index] = true;
    }
  }
  uint32_t attempt_count = 0;
  for (uint32_t offset = 0; offset < poses.size() && attempt_count < kStartPoseAttemptCount;
       ++offset) {
    const auto index = static_cast<uint32_t>((placement_count + offset) % poses.size());
    if (assigned_indices[index] != is_shared ||
        (team != nullptr && index - team->first_start_index >= team->start_count)) {
      continue;
    }
    if (is_start_free(state, poses[index], ignored_id)) {
      placement_count += offset + 1;
      return RoverStart{poses[index], index};
    }
    ++attempt_count;
  }
  return std::nullopt;
}

/// Returns the zones of the rules for rovers that contain `position`.
uint32_t find_rover_zones(const match::Definition& definition, physics::Vector2 position) {
  uint32_t zones = 0;
  for (const match::Rule& rule : definition.rules) {
    if (is_zone_trigger(rule.trigger) && rule.selector == match::kRoverSelector &&
        contains_point(definition.zones[rule.zone_index], position)) {
      zones |= 1U << rule.zone_index;
    }
  }
  return zones;
}

/// Returns true if the ray reaches its `length` past a few movable bodies and no static one.
bool has_line_of_sight(const physics::Engine& engine, physics::Vector2 origin,
                       physics::Angle direction, physics::Fixed length) {
  constexpr int kBodyCountMax = 8;
  constexpr physics::Fixed kEntryDepth = physics::to_fixed(0.01);
  for (int count = 0; count <= kBodyCountMax; ++count) {
    const std::optional<physics::RayHit> hit = engine.cast_ray(origin, direction, length);
    if (!hit) {
      return true;
    }
    if (engine.get_mass(*engine.find_body(hit->body_id)) == 0) {
      return false;
    }
    const physics::Fixed distance = std::min(hit->distance + kEntryDepth, length);
    origin = origin + physics::rotate({distance, 0}, physics::compute_rotation(direction));
    length -= distance;
  }
  return false;
}

/// Returns a free pose in `area` for a player who finds all `starts` occupied. It has the angle and
/// the zones of one of them. Unless the scene restricts the area, it is also near that start.
std::optional<StartPose> find_comparable_pose(const WorldState& state,
                                              std::span<const StartPose> starts,
                                              const Rectangle& area, BodyId ignored_id,
                                              Random& random) {
  constexpr uint32_t kAttemptCount = 256;
  constexpr physics::Fixed kDistanceIncrement = physics::to_fixed(0.05);
  const match::Definition& definition = *state.scene->match;
  for (uint32_t attempt = 0; attempt < kAttemptCount && !starts.empty(); ++attempt) {
    const StartPose* start = &starts[random.draw_below(starts.size())];
    StartPose pose = draw_pose(area, random);
    const auto direction = static_cast<physics::Angle>(random.draw());
    const auto distance =
        static_cast<physics::Fixed>(2 * kRoverClearance + attempt * kDistanceIncrement);
    const bool is_near_start = area == state.scene->bounds;
    if (is_near_start) {
      pose.position =
          start->position + physics::rotate({distance, 0}, physics::compute_rotation(direction));
    }
    if (!area.contains(pose.position) || !has_clearance(state, pose, ignored_id)) {
      continue;
    }
    if (!is_near_start) {
      start = &*std::ranges::min_element(starts, {}, [&](const StartPose& candidate) {
        return dot(candidate.position - pose.position, candidate.position - pose.position);
      });
    } else if (!has_line_of_sight(state.engine, start->position, direction, distance)) {
      continue;
    }
    if (find_rover_zones(definition, pose.position) ==
        find_rover_zones(definition, start->position)) {
      return StartPose{pose.position, start->angle};
    }
  }
  return std::nullopt;
}

RoverStart select_start(const WorldState& state, ParticipantId owner, uint32_t& placement_count,
                        BodyId ignored_id = {}) {
  for (const bool is_shared : {false, true}) {
    if (const auto start =
            find_listed_start(state, owner, is_shared, placement_count, ignored_id)) {
      return *start;
    }
  }
  placement_count +=
      std::min<uint32_t>(state.scene->rovers.start_poses.size(), kStartPoseAttemptCount);
  const match::Team* team = find_team(state, owner);
  const Rectangle area = team != nullptr ? Rectangle{team->area_minimum, team->area_maximum}
                                         : state.scene->rovers.area;
  Random random(placement_count++);
  if (state.match && state.engine.get_version() >= 5) {
    std::span<const StartPose> starts = state.scene->rovers.start_poses;
    if (team != nullptr) {
      starts = starts.subspan(team->first_start_index, team->start_count);
    }
    if (const auto pose = find_comparable_pose(state, starts, area, ignored_id, random)) {
      return {*pose};
    }
  }
  StartPose pose = draw_pose(area, random);
  for (uint32_t attempt = 1;
       attempt < kRandomPoseAttemptCount && !has_clearance(state, pose, ignored_id); ++attempt) {
    pose = draw_pose(area, random);
  }
  if (const auto& starts = state.scene->rovers.start_poses;
      team != nullptr ? team->start_count != 0
                      : state.match && state.engine.get_version() >= 5 && !starts.empty()) {
    pose.angle = starts[team != nullptr ? team->first_start_index : 0].angle;
  }
  return {pose};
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

RoverStart select_creation_start(WorldState& state, ParticipantId owner) {
  RoverStart start = select_start(state, owner, state.counters.placement_count);
  start.pose = avoid_full_position(state, start.pose);
  return start;
}

/// At its start, the rover of an `owner` who waits for the end of a round would be an obstacle.
std::optional<StartPose> find_waiting_pose(const WorldState& state, ParticipantId owner) {
  const match::Player* player = state.match ? state.match->scoreboard.find_player(owner) : nullptr;
  if (state.engine.get_version() < 5 || player == nullptr ||
      player->status != match::PlayerStatus::kWaiting ||
      state.match->scoreboard.status.phase == match::Phase::kFinished) {
    return std::nullopt;
  }
  return find_edge_pose(state, {});
}

/// The rover appears at `pose` if that is set, and otherwise at its `start`.
Result<BodyId> create_rover_at(ParticipantId owner, const RoverStart& start, WorldState& state,
                               const std::optional<StartPose>& pose = std::nullopt) {
  physics::BodyDefinition rover = kRoverDefinition;
  rover.position = pose.value_or(start.pose).position;
  rover.angle = pose.value_or(start.pose).angle;
  Result<BodyId> body_id = state.engine.create_body(rover);
  if (body_id) {
    state.ownership.body_owners.assign(*body_id, owner);
    state.ownership.rovers.assign(owner, *body_id);
    state.rover_starts.assign(*body_id, start);
  }
  return body_id;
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

bool overlaps_rover_outline(const physics::Engine& engine, BodyId rover_id, const StartPose& pose) {
  constexpr physics::Vector2 kHalfExtents = kRoverDefinition.shape.half_extents;
  constexpr physics::Fixed kInsetMax = std::min(kHalfExtents.x, kHalfExtents.y);
  constexpr physics::Fixed kOverlapTolerance = kInsetMax / 16;
  const physics::Vector2 rotation = physics::compute_rotation(pose.angle);
  // Inscribed circles of decreasing radius cover each corner.
  for (const physics::Fixed inset : {kInsetMax, kInsetMax / 3, kInsetMax / 9}) {
    const auto [x, y] = kHalfExtents - physics::Vector2{inset, inset};
    for (const physics::Vector2 center : {physics::Vector2{x, y}, {-x, y}, {x, -y}, {-x, -y}}) {
      if (engine.overlaps_circle(pose.position + physics::rotate(center, rotation),
                                 inset - kOverlapTolerance, rover_id)) {
        return true;
      }
    }
  }
  return engine.overlaps_circle(pose.position, kInsetMax - kOverlapTolerance, rover_id);
}

std::optional<StartPose> find_edge_pose(const WorldState& state, BodyId rover_id) {
  constexpr physics::Fixed kInset = physics::to_fixed(0.6);
  constexpr int kPosesPerEdgeMax = 256;
  const Rectangle& bounds = state.scene->bounds;
  if (bounds.minimum.y + kInset > bounds.maximum.y - kInset) {
    return std::nullopt;
  }
  for (const physics::Fixed y : {bounds.minimum.y + kInset, bounds.maximum.y - kInset}) {
    StartPose pose{{bounds.minimum.x + kInset, y}};
    for (int count = 0; count < kPosesPerEdgeMax && pose.position.x <= bounds.maximum.x - kInset;
         ++count, pose.position.x += 2 * kInset) {
      if (has_clearance(state, pose, rover_id)) {
        return pose;
      }
    }
  }
  return std::nullopt;
}

std::shared_ptr<const StoredScene> store_scene(ByteView bytes, const Scene& scene) {
  StoredScene stored{Bytes(bytes),
                     scene.bounds,
                     scene.rovers,
                     scene.body_names,
                     static_cast<uint32_t>(scene.bodies.size()),
                     scene.match};
  if (scene.match) {
    std::set<uint32_t> indices;
    for (const match::TaggedBody& tagged : scene.match->tagged_bodies) {
      indices.insert(tagged.index);
    }
    for (const physics::JointDefinition& joint : scene.joints) {
      indices.insert({joint.body_a.value - 1, joint.body_b.value - 1});
      stored.joined_indices.emplace_back(joint.body_a.value - 1, joint.body_b.value - 1);
    }
    std::ranges::sort(stored.joined_indices);
    for (const uint32_t index : indices) {
      const physics::BodyDefinition& body = scene.bodies[index];
      stored.body_starts.assign(
          index, {{body.position, body.angle}, body.velocity, body.angular_velocity});
    }
  }
  return std::make_shared<const StoredScene>(std::move(stored));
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
  if (!body_ids.empty()) {
    state.counters.first_scene_body_id = body_ids.front();
  }
  for (size_t index = 0; index < scene.joints.size(); ++index) {
    physics::JointDefinition joint = scene.joints[index];
    joint.body_a = body_ids[joint.body_a.value - 1];
    joint.body_b = body_ids[joint.body_b.value - 1];
    const Result<JointId> joint_id = state.engine.create_joint(joint);
    if (!joint_id) {
      return make_error(ErrorCode::kInvalidArgument, "joints[{}]: {}", index,
                        joint_id.error().message);
    }
    if (const auto target = scene.motor_targets.find(static_cast<uint32_t>(index));
        target != scene.motor_targets.end()) {
      state.motor_targets.assign(*joint_id, {target->second, joint.motor_speed});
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
  const RoverStart start = select_creation_start(state, owner);
  return create_rover_at(owner, start, state, find_waiting_pose(state, owner));
}

StartPose assign_new_start(BodyId rover_id, WorldState& state) {
  state.rover_starts.erase(rover_id);
  const RoverStart start = select_start(state, state.ownership.body_owners.get_value(rover_id),
                                        state.counters.placement_count, rover_id);
  state.rover_starts.assign(rover_id, start);
  return start.pose;
}

Result<void> restore_rovers(const WorldState& previous, WorldState& state) {
  // In the order of the rovers' ids, so that of two with one start, the older one keeps it.
  const auto create_missing_rovers = [&](const auto& find_start) -> Result<void> {
    for (const auto& [body_id, owner] : previous.ownership.body_owners.get_entries()) {
      if (previous.ownership.is_rover(body_id) && !state.ownership.rovers.contains(owner)) {
        if (const std::optional<RoverStart> start = find_start(body_id)) {
          TICKARENA_RETURN_IF_ERROR(create_rover_at(owner, *start, state));
        }
      }
    }
    return {};
  };
  const auto find_own_start = [&](BodyId rover_id, bool is_listed) {
    const RoverStart start = previous.rover_starts.get_value(rover_id);
    const bool is_usable = previous.rover_starts.contains(rover_id) &&
                           (start.index != RoverStart::kUnlisted) == is_listed &&
                           is_start_free(state, start.pose);
    return is_usable ? std::optional(start) : std::nullopt;
  };
  TICKARENA_RETURN_IF_ERROR(create_missing_rovers(
      [&](BodyId rover_id) { return find_own_start(rover_id, /*is_listed=*/true); }));
  // A rover that found every listed start occupied takes one that is vacant now.
  TICKARENA_RETURN_IF_ERROR(create_missing_rovers([&](BodyId rover_id) {
    return find_listed_start(state, previous.ownership.body_owners.get_value(rover_id),
                             /*is_shared=*/false, state.counters.placement_count);
  }));
  TICKARENA_RETURN_IF_ERROR(create_missing_rovers(
      [&](BodyId rover_id) { return find_own_start(rover_id, /*is_listed=*/false); }));
  for (const auto& [owner, rover_id] : previous.ownership.rovers.get_entries()) {
    if (!state.ownership.rovers.contains(owner)) {
      TICKARENA_RETURN_IF_ERROR(create_rover_at(owner, select_creation_start(state, owner), state));
    }
  }
  return {};
}

bool can_take_listed_start(BodyId rover_id, const WorldState& state) {
  uint32_t placement_count = state.counters.placement_count;
  return state.rover_starts.get_value(rover_id).index == RoverStart::kUnlisted &&
         find_listed_start(state, state.ownership.body_owners.get_value(rover_id),
                           /*is_shared=*/false, placement_count, rover_id);
}

std::optional<StartPose> find_free_own_start(BodyId rover_id, const WorldState& state) {
  const StartPose start = state.rover_starts.get_value(rover_id).pose;
  return state.rover_starts.contains(rover_id) && is_start_free(state, start, rover_id)
             ? std::optional(start)
             : std::nullopt;
}

std::optional<StartPose> select_return_pose(BodyId rover_id, const WorldState& state) {
  if (const auto start = find_free_own_start(rover_id, state)) {
    return start;
  }
  std::optional<StartPose> other_start;
  // A start may be closer to a wall than kRoverClearance, so the outline is the last resort.
  for (const bool needs_clearance : {true, false}) {
    const auto is_free = [&](const StartPose& pose) {
      return needs_clearance ? has_clearance(state, pose, rover_id)
                             : !overlaps_rover_outline(state.engine, rover_id, pose);
    };
    if (const StartPose start = state.rover_starts.get_value(rover_id).pose;
        state.rover_starts.contains(rover_id) && is_free(start)) {
      return start;
    }
    if (uint32_t placement_count = state.counters.placement_count; !other_start) {
      other_start = select_start(state, state.ownership.body_owners.get_value(rover_id),
                                 placement_count, rover_id)
                        .pose;
    }
    if (is_free(*other_start)) {
      return other_start;
    }
  }
  return std::nullopt;
}

}  // namespace tickarena::world

#include "simulation/physics/motion_clamp.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/pairs.hpp"

namespace tickarena::physics {
namespace {

/// A body returns to its start pose at this many clamps, so the iteration terminates.
constexpr uint8_t kClampCountMax = 4;
/// A center counts as inside a body within this distance of its outline.
constexpr Fixed kCenterClearance = kHalfExtentMin / 8;

/// The rotation of a circle is arbitrary.
Transform get_start_transform(const State& state, const Workspace& workspace, BodyIndex index) {
  if (!state.awake_bodies.contains(index)) {
    return state.bodies[index].transform;
  }
  const Pose& pose = workspace.start_poses[index];
  const Body& body = state.bodies[index];
  const bool has_turned = body.extent.half_extents.y != 0 && pose.angle != body.motion.angle;
  return {pose.position, has_turned ? compute_rotation(pose.angle) : body.transform.rotation};
}

/// Returns the Q1.30 fraction of a path at which a height that falls linearly from `start_height`
/// to the lower `end_height` equals `height`.
int32_t find_height_fraction(int64_t start_height, int64_t end_height, int64_t height) {
  return narrow(std::clamp<int64_t>(
      (start_height - height) * kUnitOne / (start_height - end_height), 0, kUnitOne));
}

/// A cheap test at the final poses. Returns true if `center` is farther than `distance` from
/// `body`.
bool is_center_clear(const Body& body, Vector2 center, Fixed distance) {
  const Vector2 offset = center - body.transform.position;
  // A circle counts as its bounding square, because a branch here would be mispredicted.
  const Fixed half_width = body.extent.half_extents.x;
  const Fixed half_height =
      body.extent.half_extents.y + half_width * static_cast<int>(body.extent.half_extents.y == 0);
  const Vector2 local = rotate_inverse(offset, body.transform.rotation);
  return std::max(std::abs(local.x) - half_width, std::abs(local.y) - half_height) > distance;
}

/// Returns kUnitOne unless the center of `index` enters body `obstacle_index` on a straight path in
/// that body's frame. Then returns the Q1.30 fraction at which its inner circle touches that body.
int32_t find_safe_fraction(const State& state, const Workspace& workspace, BodyIndex index,
                           BodyIndex obstacle_index) {
  const Body& obstacle = state.bodies[obstacle_index];
  const Transform obstacle_start = get_start_transform(state, workspace, obstacle_index);
  const Vector2 center = state.bodies[index].transform.position;
  Vector2 start =
      (state.awake_bodies.contains(index) ? workspace.start_poses[index].position : center) -
      obstacle_start.position;
  Vector2 end = center - obstacle.transform.position;
  const Fixed inner_radius = state.bounds[index].traits.inner_radius;
  if (state.properties[obstacle_index].shape_type == ShapeType::kCircle) {
    const Fixed radius = obstacle.extent.half_extents.x;
    // These tests need no square root or division.
    const Vector2 path = end - start;
    const int64_t clear_square =
        int64_t{radius + 2 * kCenterClearance} * (radius + 2 * kCenterClearance);
    const bool is_miss = dot(end, path) <= 0 ? dot(end, end) > clear_square
                                             : Int128{cross(start, path)} * cross(start, path) >
                                                   Int128{clear_square} * dot(path, path);
    if (is_miss || dot(start, path) >= 0 || dot(start, start) < int64_t{radius} * radius) {
      return kUnitOne;
    }
    const Vector2 direction = normalize(end - start);
    const Vector2 target = rotate_inverse(-start, direction);
    const Fixed length = project(end - start, direction);
    if (target.x <= 0 || length <= 0 ||
        compute_length({std::max(target.x - length, 0), target.y}) >= radius + kCenterClearance) {
      return kUnitOne;
    }
    const int64_t reach = radius + std::max(inner_radius, 2 * kCenterClearance);
    return find_height_fraction(target.x, target.x - length,
                                compute_square_root(reach * reach - int64_t{target.y} * target.y));
  }
  start = rotate_inverse(start, obstacle_start.rotation);
  end = rotate_inverse(end, obstacle.transform.rotation);
  int32_t entry_fraction = 0;
  int32_t exit_fraction = kUnitOne;
  int32_t safe_fraction = 0;
  Polygon buffer;
  const auto edges = get_polygon(state, obstacle_index, buffer).get_edges();
  Fixed start_distance = INT32_MIN;
  for (const Polygon::Edge& edge : edges) {
    start_distance = std::max(start_distance, project(start - edge.get_start(), edge.get_normal()));
  }
  // A body that was created inside another must be able to leave.
  if (start_distance < 0) {
    return kUnitOne;
  }
  const Fixed clearance = std::min(start_distance, kCenterClearance);
  for (const Polygon::Edge& edge : edges) {
    const Fixed start_height = project(start - edge.get_start(), edge.get_normal());
    const Fixed end_height = project(end - edge.get_start(), edge.get_normal());
    if (std::min(start_height, end_height) >= clearance) {
      return kUnitOne;
    }
    if (start_height >= clearance) {
      entry_fraction =
          std::max(entry_fraction, find_height_fraction(start_height, end_height, clearance));
      safe_fraction = std::max(
          safe_fraction,
          find_height_fraction(start_height, end_height, std::max(inner_radius, clearance)));
    } else if (end_height >= clearance) {
      exit_fraction =
          std::min(exit_fraction, find_height_fraction(-start_height, -end_height, -clearance));
    }
  }
  return entry_fraction <= exit_fraction ? safe_fraction : kUnitOne;
}

/// Makes the body's box contain its final pose, because an impact may have changed its path.
void extend_box(State& state, BodyIndex index) {
  // In cells. compute_resting_box() adds a margin of over one.
  constexpr int32_t kExcessMax = 1;
  const Box end = compute_resting_box(state.bodies[index]);
  Box& box = state.bounds[index].box;
  if (std::max({box.min_x - end.min_x, box.min_y - end.min_y, end.max_x - box.max_x,
                end.max_y - box.max_y}) > kExcessMax) {
    box = {std::min(box.min_x, end.min_x), std::min(box.min_y, end.min_y),
           std::max(box.max_x, end.max_x), std::max(box.max_y, end.max_y)};
    state.tree.update(index, box);
    state.unpaired_bodies.insert(index);
  }
}

Fixed compute_travel_max(const Body& body, const Pose& start) {
  const Vector2 travel = body.transform.position - start.position;
  const auto [half_width, half_height] = body.extent.half_extents;
  const int64_t turn = std::abs(int64_t{static_cast<int32_t>(body.motion.angle - start.angle)});
  // A turn has 2^32 units and under 2^3 radians.
  const int64_t arc = half_height == 0 ? 0 : (turn * (half_width + half_height)) >> 29;
  return narrow(std::abs(travel.x) + std::abs(travel.y) + arc);
}

}  // namespace

void MotionClamp::shorten_motion(State& state, const Pose& start, BodyIndex index,
                                 int32_t fraction) {
  if (!state.awake_bodies.contains(index) || clamp_counts_[index] == kClampCountMax) {
    return;
  }
  fraction = ++clamp_counts_[index] == kClampCountMax ? 0 : fraction;
  Body& body = state.bodies[index];
  const auto turn = static_cast<int32_t>(body.motion.angle - start.angle);
  body.motion.angle = start.angle + static_cast<Angle>(multiply(turn, fraction, kUnitFractionBits));
  const Vector2 end = body.transform.position;
  body.transform = {start.position + scale(end - start.position, fraction),
                    compute_rotation(body.motion.angle)};
  if (const int64_t work = dot(state.settings.gravity, end - body.transform.position); work > 0) {
    const Vector2 direction = normalize(state.settings.gravity);
    const int64_t speed = std::max(project(body.motion.velocity, direction), 0);
    const int64_t change =
        compute_square_root(std::max<int64_t>(speed * speed - 2 * work, 0)) - speed;
    const Vector2 velocity = body.motion.velocity + rotate({narrow(change), 0}, direction);
    body.motion.velocity = {clamp_magnitude(velocity.x, kSpeedMax),
                            clamp_magnitude(velocity.y, kSpeedMax)};
  }
  const Fixed travel = compute_travel_max(body, start);
  margins_[index].slack += std::exchange(margins_[index].travel, travel) - travel;
  changed_bodies_.insert(index);
}

void MotionClamp::record_overlaps(ContactGraph& graph) {
  const Manifold* manifold = graph.get_manifolds().data();
  for (const ContactGraph::Contact contact : graph.get_contacts()) {
    Fixed separation = manifold->first_point.separation;
    if (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 2) {
      separation = std::min(separation, manifold->second_point.separation);
    }
    ++manifold;
    for (const BodyIndex index : {contact.index_a, contact.index_b}) {
      // Doubled, because a clipped point can be shallower than the overlap. Only dynamic bodies
      // have colors.
      margins_[index].slack =
          std::min(margins_[index].slack, graph.get_used_colors(index) != 0 ? 2 * separation : 0);
    }
  }
}

void MotionClamp::clamp_motions(State& state, Workspace& workspace) {
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  BodySet deferred_bodies = std::exchange(state.unpaired_bodies, {});
  for (const BodyIndex index : bodies) {
    Margin& margin = margins_[index];
    margin.travel = compute_travel_max(state.bodies[index], workspace.start_poses[index]);
    margin.slack += state.bounds[index].traits.inner_radius - margin.travel - kCenterClearance;
    if (margin.travel > kHalfExtentMin / 2) {
      extend_box(state, index);
    }
  }
  find_pairs(state, workspace, deferred_bodies);
  state.unpaired_bodies = deferred_bodies;
  // These bodies have reached a limit on pairs.
  extra_pairs_.clear();
  state.unpaired_bodies.for_each([&](BodyIndex index) {
    for (const uint16_t neighbor : query_bodies(state, state.bounds[index].box)) {
      if ((neighbor > index || !state.unpaired_bodies.contains(neighbor)) &&
          state.bounds[index].traits.dynamic_mask != 0 &&
          state.bounds[neighbor].traits.dynamic_mask != 0 &&
          !state.pair_keys.contains(get_pair_key(index, neighbor)) &&
          !is_collision_disabled(state, index, neighbor)) {
        extra_pairs_.emplace_back(index, neighbor);
      }
    }
  });
  std::ranges::sort(extra_pairs_);

  const auto clamp_center = [&](BodyIndex index, BodyIndex obstacle_index, Fixed distance) {
    if (is_center_clear(state.bodies[obstacle_index], state.bodies[index].transform.position,
                        distance)) [[likely]] {
      return;
    }
    if (const int32_t fraction = find_safe_fraction(state, workspace, index, obstacle_index);
        fraction != kUnitOne) {
      shorten_motion(state, workspace.start_poses[index], index, fraction);
      shorten_motion(state, workspace.start_poses[obstacle_index], obstacle_index, fraction);
    }
  };
  const auto clamp_pairs = [&](const auto& is_selected) {
    const auto clamp_pair = [&](BodyIndex index_a, BodyIndex index_b) {
      const Margin a = margins_[index_a];
      const Margin b = margins_[index_b];
      if ((is_selected(index_a) || is_selected(index_b)) &&
          std::max(a.travel - b.slack, b.travel - a.slack) > 0) {
        const Fixed distance = a.travel + b.travel + kCenterClearance;
        clamp_center(index_a, index_b, distance);
        clamp_center(index_b, index_a, distance);
      }
    };
    for (const PairList& list : state.pair_lists) {
      for (size_t index = 0; index < list.pairs.size(); ++index) {
        if (list.materials[index].immovable_mask == 0) {
          clamp_pair(list.pairs[index].index_a, list.pairs[index].index_b);
        }
      }
    }
    for (const auto& [index_a, index_b] : extra_pairs_) {
      clamp_pair(index_a, index_b);
    }
  };
  clamp_pairs([](BodyIndex /*index*/) { return true; });
  while (!changed_bodies_.is_empty()) {
    const BodySet changed_bodies = std::exchange(changed_bodies_, {});
    clamp_pairs([&](BodyIndex index) { return changed_bodies.contains(index); });
  }
  for (const BodyIndex index : bodies) {
    margins_[index] = {};
    clamp_counts_[index] = 0;
  }
}

}  // namespace tickarena::physics

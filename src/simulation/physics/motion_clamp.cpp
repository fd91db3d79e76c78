#include "simulation/physics/motion_clamp.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/mechanism_topology.hpp"
#include "simulation/physics/resting_digest.hpp"
#include "simulation/physics/sleep.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// This retreat returns a body to its start pose in its frame.
constexpr uint8_t kRetreatCountMax = 6;
/// This change of its frame blocks a body.
constexpr uint8_t kFrameChangeCountMax = 8;
/// A body with this many more neighbors than pairs is kept only out of static bodies.
constexpr uint32_t kUnpairedNeighborCountMax = 256;
/// A body retreats by at most this much without its linkage.
constexpr Fixed kJointOpeningMax = to_fixed(0.01);
/// Rounding can make a depth exceed the approach that caused it by this much.
constexpr Fixed kDepthErrorMax = 16;
constexpr int kSupportChainLengthMax = 64;

/// Calls `visit` for the pairs that satisfy `is_selected`, without a branch on that predicate.
template <typename Predicate, typename Visitor>
void for_each_selected(std::span<const Pair> pairs, const Predicate& is_selected,
                       const Visitor& visit) {
  std::array<const Pair*, 256> selected_pairs;
  for (size_t first = 0; first < pairs.size(); first += selected_pairs.size()) {
    size_t count = 0;
    for (const Pair& pair :
         pairs.subspan(first, std::min(selected_pairs.size(), pairs.size() - first))) {
      selected_pairs[count] = &pair;
      count += is_selected(pair) ? 1 : 0;
    }
    for (const Pair* const pair : std::span(selected_pairs).first(count)) {
      visit(*pair);
    }
  }
}

bool is_dynamic(const State& state, BodyIndex index) {
  return state.bounds[index].traits.dynamic_mask != 0;
}

Pose get_end_pose(const State& state, BodyIndex index) {
  return {state.bodies[index].transform.position, state.bodies[index].motion.angle};
}

BodyPath get_path(const State& state, const Workspace& workspace, BodyIndex index) {
  return {index, state.awake_bodies.contains(index) ? workspace.start_poses[index]
                                                    : get_end_pose(state, index)};
}

Vector2 compute_travel(const State& state, const Workspace& workspace, BodyIndex index) {
  return state.bodies[index].transform.position - get_path(state, workspace, index).start.position;
}

Fixed compute_travel_max(const Body& body, const Pose& start) {
  const Vector2 travel = body.transform.position - start.position;
  return std::abs(travel.x) + std::abs(travel.y) + compute_arc_max(body, start.angle);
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

/// Makes the body's box contain its path from `start`, which an impact may have changed. Returns
/// true if the box has grown, so that the body may lack pairs.
bool extend_box(State& state, BodyIndex index, const Pose& start) {
  // In cells. compute_resting_box() adds a margin of over one.
  constexpr int32_t kExcessMax = 1;
  const Body& body = state.bodies[index];
  // A corner leaves its chord by less than half its arc times the turn in radians.
  const int64_t turn = std::abs(int64_t{static_cast<int32_t>(body.motion.angle - start.angle)});
  // It also stays within the body's radius, the arc of one radian. A checkpoint limits a box's
  // size.
  constexpr Angle kOneRadian = 683'565'276;
  const int64_t radius = compute_arc_max(body, body.motion.angle - kOneRadian);
  const int64_t deviation = (turn * compute_arc_max(body, start.angle)) >> 30;
  const int32_t padding = narrow(std::min(deviation, radius) >> kBoxShift);
  const Box end = compute_resting_box(body);
  Box& box = state.bounds[index].box;
  if (std::max({box.min_x - end.min_x, box.min_y - end.min_y, end.max_x - box.max_x,
                end.max_y - box.max_y}) <= kExcessMax - padding) {
    return false;
  }
  const auto limit = [](int32_t cell) { return clamp_magnitude(cell, kBoxCoordinateMax); };
  box = {std::min(box.min_x, limit(end.min_x - padding)),
         std::min(box.min_y, limit(end.min_y - padding)),
         std::max(box.max_x, limit(end.max_x + padding)),
         std::max(box.max_y, limit(end.max_y + padding))};
  state.tree.update(index, box);
  state.unpaired_bodies.insert(index);
  return true;
}

/// A cheap test for bodies that move together. Returns true if the centers stay farther apart along
/// one axis than either body extends.
bool are_paths_apart(const State& state, const Workspace& workspace, BodyIndex index_a,
                     BodyIndex index_b) {
  const Body& a = state.bodies[index_a];
  const Body& b = state.bodies[index_b];
  const Vector2 start = get_path(state, workspace, index_a).start.position -
                        get_path(state, workspace, index_b).start.position;
  const Vector2 end = a.transform.position - b.transform.position;
  const Fixed reach = std::max(a.extent.half_extents.x + a.extent.half_extents.y,
                               b.extent.half_extents.x + b.extent.half_extents.y);
  return std::max({std::min(start.x, end.x), -std::max(start.x, end.x), std::min(start.y, end.y),
                   -std::max(start.y, end.y)}) > reach + 4 * kCenterClearance;
}

bool is_loaded(const State& state, ContactGraph::Contact contact) {
  const Pair& pair = state.pair_lists[contact.pair_kind].pairs[contact.pair_index];
  return std::ranges::max(pair.normal_impulses) > 0;
}

bool have_loaded_contact(const State& state, const ContactGraph& graph, BodyIndex dynamic_index,
                         BodyIndex other_index) {
  bool has_contact = false;
  graph.for_each_contact(dynamic_index, [&](uint32_t contact_index) {
    const ContactGraph::Contact contact = graph.get_contacts()[contact_index];
    has_contact |= (contact.index_a == other_index || contact.index_b == other_index) &&
                   is_loaded(state, contact);
  });
  return has_contact;
}

/// Returns the heaviest body on the chain of loaded contacts from `index` along `direction`.
BodyIndex find_support(const State& state, ContactGraph& graph, BodyIndex index,
                       Vector2 direction) {
  BodyIndex support_index = index;
  for (int length = 0; length < kSupportChainLengthMax && is_dynamic(state, index); ++length) {
    int32_t cosine_max = kUnitOne / 2;
    BodyIndex next_index = index;
    graph.for_each_contact(index, [&](uint32_t contact_index) {
      const ContactGraph::Contact contact = graph.get_contacts()[contact_index];
      const int32_t cosine = project(contact.index_a == index ? direction : -direction,
                                     graph.get_manifolds()[contact_index].frame.normal);
      if (cosine > cosine_max && is_loaded(state, contact)) {
        cosine_max = cosine;
        next_index = contact.index_a == index ? contact.index_b : contact.index_a;
      }
    });
    if (std::exchange(index, next_index) == next_index) {
      break;
    }
    if (!is_dynamic(state, index) ||
        state.properties[index].mass > state.properties[support_index].mass) {
      support_index = index;
    }
  }
  return support_index;
}

/// Ends the approach of the body to `support_index` against `normal`, and conserves momentum.
void apply_inelastic_impact(State& state, BodyIndex index, BodyIndex support_index,
                            Vector2 normal) {
  const auto add_speed = [&](BodyIndex body_index, Fixed speed) {
    Vector2& velocity = state.bodies[body_index].motion.velocity;
    const Vector2 sum = velocity + rotate({speed, 0}, normal);
    velocity = {clamp_magnitude(sum.x, kSpeedMax), clamp_magnitude(sum.y, kSpeedMax)};
  };
  const Fixed speed = project(
      state.bodies[support_index].motion.velocity - state.bodies[index].motion.velocity, normal);
  if (speed > 0 && !state.sleeping_bodies.contains(support_index)) {
    const Fixed change =
        multiply(speed, compute_share(state.properties[index], state.properties[support_index]),
                 kUnitFractionBits);
    add_speed(index, change);
    add_speed(support_index, change - speed);
  }
}

}  // namespace

MotionClamp::MotionClamp() {
  linkage_.reserve(kBodyCountMax);
}

void MotionClamp::record_overlaps(const State& state, ContactGraph& graph) {
  // The slack of a body whose overlaps are all smaller allows for one of this size.
  constexpr Fixed kShallowOverlapMax = to_fixed(0.01);
  for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
    margins_[index].slack =
        state.bounds[index].traits.inner_radius - kCenterClearance - kShallowOverlapMax;
  }
  const Manifold* manifold = graph.get_manifolds().data();
  for (const ContactGraph::Contact contact : graph.get_contacts()) {
    // Doubled, because a clipped point can be shallower than the overlap.
    const Fixed overlap = -2 * get_least_separation(contact, *manifold++);
    if (overlap <= kShallowOverlapMax) [[likely]] {
      continue;
    }
    for (const BodyIndex index : {contact.index_a, contact.index_b}) {
      const Fixed slack = state.bounds[index].traits.inner_radius - kCenterClearance - overlap;
      margins_[index].slack = std::min(margins_[index].slack, std::max(slack, 0));
    }
  }
}

void MotionClamp::enqueue_body(BodyIndex index) {
  if (!queued_bodies_.contains(index)) {
    queued_bodies_.insert(index);
    queue_[queue_end_++ % kBodyCountMax] = index;
  }
}

void MotionClamp::set_end_pose(State& state, const Workspace& workspace, BodyIndex index,
                               const Pose& pose) {
  const Pose& start = workspace.start_poses[index];
  Body& body = state.bodies[index];
  body.transform.position = {clamp_magnitude(pose.position.x, kCoordinateMax),
                             clamp_magnitude(pose.position.y, kCoordinateMax)};
  if (std::exchange(body.motion.angle, pose.angle) != pose.angle) {
    body.transform.rotation = compute_rotation(pose.angle);
  }
  margins_[index].travel = compute_travel_max(body, start);
  extend_box(state, index, start);
  clamped_bodies_.insert(index);
  enqueue_body(index);
}

void MotionClamp::retreat_body(State& state, const Workspace& workspace, BodyIndex index,
                               const Pose& pose) {
  Correction& correction = corrections_[index];
  // The other body of a pair may have returned their common linkage.
  if (correction.retreat_count == kRetreatCountMax) {
    return;
  }
  const bool is_last = ++correction.retreat_count == kRetreatCountMax;
  linkage_.clear();
  if (is_last || compute_travel_max(state.bodies[index], pose) > kJointOpeningMax) {
    collect_linkage(state, index, linkage_);
  }
  if (!is_last && linkage_.size() <= 1) {
    set_end_pose(state, workspace, index, pose);
    return;
  }
  for (const BodyIndex member : linkage_) {
    const Pose& start = workspace.start_poses[member];
    corrections_[member].retreat_count = kRetreatCountMax;
    set_end_pose(state, workspace, member, {start.position + correction.frame.travel, start.angle});
  }
}

void MotionClamp::set_frame(State& state, Workspace& workspace, BodyIndex index,
                            const Frame& frame) {
  if (state.sleeping_bodies.contains(index)) {
    BodyIndex member = index;
    do {
      workspace.start_poses[member] = get_end_pose(state, member);
      workspace.island_table.add_body(member);
      member = state.properties[member].next_in_island;
    } while (member != index);
    wake_island(state, index);
    has_woken_bodies_ = true;
  }
  const bool is_anchored = collect_linkage(state, index, linkage_);
  const uint8_t change_count = corrections_[index].frame_change_count + 1;
  const bool is_blocked = is_anchored || change_count == kFrameChangeCountMax;
  for (const BodyIndex member : linkage_) {
    corrections_[member] = {.frame = is_blocked ? Frame{.is_blocked = true} : frame,
                            .frame_change_count = change_count};
    clamped_bodies_.insert(member);
    enqueue_body(member);
  }
}

bool MotionClamp::retreat_pair(State& state, Workspace& workspace, BodyIndex index,
                               BodyIndex obstacle_index, const CenterEntry& entry) {
  const std::array indices{index, obstacle_index};
  const std::array normals{entry.normal, -entry.normal};
  std::array<int64_t, 2> approaches{};
  for (const int side : {0, 1}) {
    const Correction& correction = corrections_[indices[side]];
    const Vector2 travel =
        compute_travel(state, workspace, indices[side]) - correction.frame.travel;
    if (is_dynamic(state, indices[side]) && correction.retreat_count < kRetreatCountMax &&
        travel != Vector2{}) {
      approaches[side] = std::max(1 - project(travel, normals[side]), 0);
    }
  }
  const int64_t approach = approaches[0] + approaches[1];
  if (approach == 0 || approach < entry.depth - kDepthErrorMax) {
    return false;
  }
  for (const int side : {0, 1}) {
    if (approaches[side] == 0) {
      continue;
    }
    Pose pose = get_end_pose(state, indices[side]);
    const Fixed distance = narrow(entry.depth * approaches[side] / approach);
    pose.position = pose.position + rotate({distance, 0}, normals[side]);
    retreat_body(state, workspace, indices[side], pose);
    // The next step solves a new impact. This one has outlasted the solver, so the body would keep
    // or gain a velocity at which it cannot move.
    if (entry.was_touching && have_loaded_contact(state, workspace.graph, index, obstacle_index)) {
      apply_inelastic_impact(
          state, indices[side],
          find_support(state, workspace.graph, indices[1 - side], -normals[side]), normals[side]);
    }
  }
  return true;
}

void MotionClamp::resolve_entry(State& state, Workspace& workspace, BodyIndex index,
                                BodyIndex obstacle_index, const CenterEntry& entry) {
  const BodyType obstacle_type = state.properties[obstacle_index].type;
  const Frame frame = corrections_[index].frame;
  if ((obstacle_type == BodyType::kKinematic && frame.is_blocked) ||
      retreat_pair(state, workspace, index, obstacle_index, entry)) {
    return;
  }
  const Angle start_angle = get_path(state, workspace, obstacle_index).start.angle;
  const Body& obstacle = state.bodies[obstacle_index];
  const bool has_turned =
      obstacle.motion.angle != start_angle && obstacle.extent.half_extents.y != 0;
  const Frame obstacle_frame = obstacle_type == BodyType::kStatic
                                   ? Frame{.is_blocked = true}
                                   : corrections_[obstacle_index].frame;
  if (obstacle_type == BodyType::kKinematic) {
    set_frame(state, workspace, index,
              {has_turned ? compute_travel(state, workspace, index) +
                                rotate({entry.depth, 0}, entry.normal)
                          : compute_travel(state, workspace, obstacle_index)});
  } else if (has_turned) {
    retreat_body(state, workspace, obstacle_index, {obstacle.transform.position, start_angle});
  } else if (frame.get_priority() < obstacle_frame.get_priority()) {
    set_frame(state, workspace, index, obstacle_frame);
  } else if (frame.get_priority() > obstacle_frame.get_priority()) {
    set_frame(state, workspace, obstacle_index, frame);
  } else if (!frame.is_blocked) {
    // The border of the world has stopped one of them.
    set_frame(state, workspace, index, {.is_blocked = true});
  } else {
    // Rounding has hidden the approach.
    for (const BodyIndex body_index : {index, obstacle_index}) {
      if (compute_travel(state, workspace, body_index) != Vector2{}) {
        retreat_body(state, workspace, body_index, workspace.start_poses[body_index]);
      }
    }
  }
}

[[gnu::always_inline]] inline std::optional<CenterEntry> MotionClamp::find_entry(
    const State& state, const Workspace& workspace, BodyIndex index,
    BodyIndex obstacle_index) const {
  const Fixed travel = margins_[index].travel + margins_[obstacle_index].travel;
  if (is_center_clear(state.bodies[obstacle_index], state.bodies[index].transform.position,
                      travel + kCenterClearance) ||
      !is_dynamic(state, index)) [[likely]] {
    return std::nullopt;
  }
  return find_center_entry(state, get_path(state, workspace, index),
                           get_path(state, workspace, obstacle_index));
}

void MotionClamp::check_body(State& state, Workspace& workspace, BodyIndex index) {
  const Box& box = state.bounds[index].box;
  const uint32_t count_max =
      std::min(state.properties[index].pair_count + kUnpairedNeighborCountMax, kBodyCountMax);
  uint32_t count =
      state.tree.query(box, BoxTree::Filter::kAll, std::span(neighbors_).first(count_max));
  if (count > count_max) {
    count = state.tree.query(box, BoxTree::Filter::kStatic, neighbors_);
  }
  const std::span<uint16_t> neighbors = std::span(neighbors_).first(count);
  for (const BodyIndex neighbor : neighbors) {
    verify_resting_body(state, neighbor);
  }
  count -= std::ranges::remove_if(neighbors, [&](BodyIndex neighbor) {
             return neighbor == index || are_paths_apart(state, workspace, index, neighbor) ||
                    (!find_entry(state, workspace, index, neighbor) &&
                     !find_entry(state, workspace, neighbor, index)) ||
                    is_collision_disabled(state, index, neighbor);
           }).size();
  sort_by_id(neighbors.first(count), state.properties);
  for (const BodyIndex neighbor : neighbors.first(count)) {
    for (const auto& [body_index, obstacle_index] :
         {std::pair(index, neighbor), std::pair(neighbor, index)}) {
      if (const auto entry = find_entry(state, workspace, body_index, obstacle_index)) {
        resolve_entry(state, workspace, body_index, obstacle_index, *entry);
      }
    }
  }
}

bool MotionClamp::clamp_motions(State& state, Workspace& workspace) {
  clamped_bodies_.clear();
  queue_end_ = 0;
  has_woken_bodies_ = false;
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  BodySet& protruding_bodies = workspace.scratch_bodies;
  measure_motions(state, workspace.start_poses, margins_, protruding_bodies);
  protruding_bodies.for_each([&](BodyIndex index) {
    // Two slower bodies whose boxes are apart cannot reach each other's centers.
    if (margins_[index].travel > kHalfExtentMin / 2) {
      extend_box(state, index, workspace.start_poses[index]);
    }
  });
  protruding_bodies.clear();
  state.unpaired_bodies.for_each([&](BodyIndex index) { enqueue_body(index); });
  for (const PairList& list : state.pair_lists) {
    for_each_selected(
        std::span(list.pairs),
        [margins = margins_.data()](const Pair& pair) {
          const MotionMargin a = margins[pair.index_a];
          const MotionMargin b = margins[pair.index_b];
          return a.travel + b.travel > std::min(a.slack, b.slack);
        },
        [&](const Pair& pair) {
          if (find_entry(state, workspace, pair.index_a, pair.index_b) ||
              find_entry(state, workspace, pair.index_b, pair.index_a)) [[unlikely]] {
            enqueue_body(is_dynamic(state, pair.index_a) ? pair.index_a : pair.index_b);
          }
        });
  }
  sort_by_id(std::span(queue_).first(queue_end_), state.properties);
  for (uint32_t position = 0; position != queue_end_; ++position) {
    const BodyIndex index = queue_[position % kBodyCountMax];
    queued_bodies_.erase(index);
    check_body(state, workspace, index);
  }
  for (const BodyIndex index : bodies) {
    margins_[index] = {};
  }
  clamped_bodies_.for_each([&](BodyIndex index) {
    margins_[index] = {};
    corrections_[index] = {};
  });
  return has_woken_bodies_;
}

}  // namespace tickarena::physics

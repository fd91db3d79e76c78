#include "simulation/physics/contact_refresher.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/contact_batches.hpp"
#include "simulation/physics/integrator.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/method_selector.hpp"
#include "simulation/physics/narrow_phase.hpp"
#include "simulation/physics/pairs.hpp"
#include "simulation/physics/sleep.hpp"

namespace tickarena::physics {
namespace {

/// The work of one island in one step, in preparations of one contact.
constexpr int64_t kRefreshBudget = 49'152;
constexpr int64_t kSweepCost = 16;
constexpr int64_t kPreparationCost = 128;

/// Returns the distance by which the `displacements` of bodies A and B widen the gap at `point`.
int64_t compute_opening(const Manifold& manifold, const Manifold::Point& point,
                        const std::array<Twist, 2>& displacements) {
  const ConstraintRow row = make_normal_row(make_tangent_row({}, 0, manifold.frame), point);
  return row.project_twists(displacements[0], displacements[1]) / kSubstepsPerSecond;
}

/// Returns the gaps that `manifold` predicts after `displacements`. A single point counts twice.
std::array<int64_t, 2> predict_point_gaps(PairKind kind, const Manifold& manifold,
                                          const std::array<Twist, 2>& displacements) {
  const auto predict_point = [&](const Manifold::Point& point) {
    return point.separation + compute_opening(manifold, point, displacements);
  };
  return {predict_point(manifold.first_point),
          predict_point(get_point_count(kind) == 2 ? manifold.second_point : manifold.first_point)};
}

/// Returns the least gap that `manifold` predicts after `displacements`.
int64_t predict_gap(PairKind kind, const Manifold& manifold,
                    const std::array<Twist, 2>& displacements) {
  return std::ranges::min(predict_point_gaps(kind, manifold, displacements));
}

/// Converts separations that hold after `displacements` to those of the start of the step.
void rewind_separations(const std::array<Twist, 2>& displacements, Manifold& manifold) {
  for (Manifold::Point* const point : {&manifold.first_point, &manifold.second_point}) {
    if (point->separation < kSeparationMax) {
      point->separation = clamp_magnitude(
          point->separation - compute_opening(manifold, *point, displacements), kSeparationMax);
    }
  }
}

/// Returns true if both manifolds predict the same impact.
bool is_equivalent(PairKind kind, const Manifold& first, const Manifold& second,
                   const std::array<Twist, 2>& displacements) {
  constexpr int32_t kCosineMin = to_q<30>(0.999995);
  constexpr Fixed kGapTolerance = to_fixed(0.0002);
  constexpr int32_t kArmTolerance = to_q<kArmFractionBits>(0.003);
  const auto gaps = predict_point_gaps(kind, first, displacements);
  const auto other_gaps = predict_point_gaps(kind, second, displacements);
  const auto have_equal_arms = [](const Manifold::Point& left, const Manifold::Point& right) {
    return std::max(std::abs(left.arm_a - right.arm_a), std::abs(left.arm_b - right.arm_b)) <
           kArmTolerance;
  };
  return project(first.frame.normal, second.frame.normal) > kCosineMin &&
         std::max(std::abs(gaps[0] - other_gaps[0]), std::abs(gaps[1] - other_gaps[1])) <
             kGapTolerance &&
         (std::ranges::min(gaps) < kGapTolerance ||
          have_equal_arms(first.first_point, second.first_point));
}

Twist predict_displacement(const Workspace& workspace, BodyIndex index, Fixed delay) {
  const Twist& velocity = workspace.impact_bodies[index].velocity;
  const Twist& start = workspace.solver_bodies[index].displacement;
  return {start.linear + Vector2{multiply(velocity.linear.x, delay, kFixedFractionBits),
                                 multiply(velocity.linear.y, delay, kFixedFractionBits)},
          start.spin + multiply(velocity.spin, delay, kFixedFractionBits)};
}

struct Prediction {
  Body body;
  /// As SolverBody::displacement.
  Twist displacement;
};

/// Returns the body as of `delay` substeps after its present displacement.
Prediction predict_body(const State& state, const Workspace& workspace, BodyIndex index,
                        Fixed delay) {
  Prediction prediction{state.bodies[index], {}};
  if (!state.awake_bodies.contains(index)) {
    return prediction;
  }
  Body& body = prediction.body;
  prediction.displacement = predict_displacement(workspace, index, delay);
  displace_body(workspace.start_poses[index], prediction.displacement, body);
  const Twist& velocity = workspace.impact_bodies[index].velocity;
  body.motion = {{clamp_magnitude(velocity.linear.x, kSpeedMax),
                  clamp_magnitude(velocity.linear.y, kSpeedMax)},
                 clamp_magnitude(velocity.spin, state.bounds[index].traits.spin_max),
                 body.motion.angle};
  return prediction;
}

/// Makes the body's box contain its new path.
void extend_box(State& state, const Workspace& workspace, BodyIndex index, int substep) {
  const Body body =
      predict_body(state, workspace, index, (kSubstepCount - substep) * kFixedOne).body;
  // SeamFilter reads these, and finish_integration() replaces them.
  state.bodies[index].motion.velocity = body.motion.velocity;
  state.bodies[index].motion.spin = body.motion.spin;
  const Box end = compute_resting_box(body);
  Box& box = state.bounds[index].box;
  if (end.min_x < box.min_x || end.min_y < box.min_y || end.max_x > box.max_x ||
      end.max_y > box.max_y) {
    box = {std::min(box.min_x, end.min_x), std::min(box.min_y, end.min_y),
           std::max(box.max_x, end.max_x), std::max(box.max_y, end.max_y)};
    state.tree.update(index, box);
    state.unpaired_bodies.insert(index);
  }
}

/// Wakes the islands that the contacts from `first_contact_index` on touch, and replaces `bodies`
/// with their bodies.
void wake_touched_islands(State& state, Workspace& workspace, uint32_t first_contact_index,
                          std::vector<uint16_t>& bodies) {
  for (const ContactGraph::Contact contact :
       workspace.graph.get_contacts().subspan(first_contact_index)) {
    wake_island(state, contact.index_a);
    wake_island(state, contact.index_b);
  }
  bodies.clear();
  // find_pairs() has emptied this set, and wake_island() has added the bodies that it woke.
  state.unpaired_bodies.for_each([&](BodyIndex index) {
    bodies.push_back(index);
    grow_to(state.moved_bodies, state.moved_body_count + 1 + kLaneCountMax);
    state.moved_bodies[state.moved_body_count++] = index;
    workspace.start_poses[index] = {state.bodies[index].transform.position,
                                    state.bodies[index].motion.angle};
    workspace.island_table.add_body(index);
  });
}

/// Adds the bodies from position `previous_count` of State::moved_bodies on, and their joints, to
/// the kernels.
void add_woken_bodies(State& state, Workspace& workspace, uint32_t previous_count) {
  const auto bodies =
      std::span(state.moved_bodies).first(state.moved_body_count).subspan(previous_count);
  std::fill_n(&state.moved_bodies[state.moved_body_count], kLaneCountMax, bodies.back());
  JointSet joints;
  for (const BodyIndex index : bodies) {
    for_each_joint(state, index, [&](uint32_t joint_index) { joints.insert(joint_index); });
  }
  joints.for_each([&](uint32_t index) { workspace.joint_indices.push_back(index); });
  const std::span<uint16_t> joint_indices = std::span(workspace.joint_indices).last(joints.count());
  sort_by_id(joint_indices, state.joints);
  for (const uint32_t index : joint_indices) {
    workspace.island_table.add_joint(state, index);
  }
  add_joints(state, workspace, joint_indices);
  extend_integration(state, workspace, previous_count);
}

}  // namespace

Manifold predict_manifold(const State& state, const Workspace& workspace,
                          ContactGraph::Contact contact, Fixed delay) {
  std::array bodies{predict_body(state, workspace, contact.index_a, delay).body,
                    predict_body(state, workspace, contact.index_b, delay).body};
  // Without velocities, the sweep stays at these poses.
  for (Body& body : bodies) {
    body.motion.velocity = {};
    body.motion.spin = 0;
  }
  return sweep_pair(state, static_cast<PairKind>(contact.pair_kind),
                    state.pair_lists[contact.pair_kind].pairs[contact.pair_index], bodies)
      .manifold;
}

ContactRefresher::ContactRefresher() {
  bodies_.reserve(kBodyCountMax);
  candidates_.reserve(kContactListCapacity);
  contact_indices_.reserve(kPairCountMax);
}

void ContactRefresher::collect_candidates(const State& state, const ContactGraph& graph) {
  adjacency_.add_new_pairs(state, graph);
  candidates_.clear();
  for (const BodyIndex index : bodies_) {
    adjacency_.collect_pairs(index, candidates_);
  }
  std::ranges::sort(candidates_);
  candidates_.erase(std::ranges::unique(candidates_).begin(), candidates_.end());
}

void ContactRefresher::update_candidate(State& state, Workspace& workspace,
                                        const PairAdjacency::Entry& candidate) {
  const PairKind kind = candidate.kind;
  const PairList& list = state.pair_lists[static_cast<size_t>(kind)];
  const Pair& pair = list.pairs[candidate.pair_index];
  // The present paths begin at each body's last impact.
  const Fixed delay = std::max(workspace.impact_solver.get_last_delay(pair.index_a),
                               workspace.impact_solver.get_last_delay(pair.index_b));
  const Prediction a = predict_body(state, workspace, pair.index_a, delay);
  const Prediction b = predict_body(state, workspace, pair.index_b, delay);
  const std::array displacements{a.displacement, b.displacement};
  PairSweep sweep = sweep_pair(state, kind, pair, {a.body, b.body});
  rewind_separations(displacements, sweep.manifold);
  sweep.manifold.first_point.is_exact_impact = sweep.is_closing ? 1 : 0;
  const bool is_miss = predict_gap(kind, sweep.manifold, {}) >= kSeparationMax;

  ContactGraph& graph = workspace.graph;
  uint32_t contact_index = candidate.contact_index;
  if (contact_index == kNoIndex) {
    const bool has_sleeper = state.sleeping_bodies.contains(pair.index_a) ||
                             state.sleeping_bodies.contains(pair.index_b);
    if (!sweep.is_contact || is_miss || (has_sleeper && budget_ <= 0)) {
      return;
    }
    graph.reserve(1);
    contact_index = graph.add_contact(kind, candidate.pair_index, pair,
                                      list.materials[candidate.pair_index].share_a, sweep.is_open);
  } else {
    const Manifold& present = graph.get_manifolds()[contact_index];
    constexpr Fixed kHorizon = (kSubstepCount + 1) * kFixedOne;
    const std::array final_displacements{predict_displacement(workspace, pair.index_a, kHorizon),
                                         predict_displacement(workspace, pair.index_b, kHorizon)};
    const bool stays_open = (sweep.is_open || is_miss) &&
                            predict_gap(kind, present, displacements) > 0 &&
                            predict_gap(kind, present, final_displacements) > 0;
    if (stays_open || is_equivalent(kind, present, sweep.manifold, displacements)) {
      return;
    }
  }
  graph.replace_manifold(contact_index, sweep.manifold);
  refreshed_contacts_.insert(contact_index);
  if (sweep.may_be_seam) {
    workspace.seam_filter.add_candidate(contact_index);
  }
}

void ContactRefresher::update_islands(State& state, Workspace& workspace) {
  IslandTable& table = workspace.island_table;
  refreshed_roots_.for_each([&](uint32_t root) {
    Island& island = table.get_island(root);
    // The other contacts of a larger island keep their stiffness until the next step.
    if (island.contacts.count <= kRefinedContactCountMax) {
      store_contact_impulses(state, workspace, island);
      for (const uint32_t index : table.get_contacts(island)) {
        refreshed_contacts_.insert(index);
      }
      budget_ -= island.contacts.count + island.joints.count;
    }
    select_method(state, workspace, island);
  });
  workspace.seam_filter.disable_covered_contacts(state, table, workspace.graph);
  refreshed_roots_.for_each([&](uint32_t root) {
    mark_mechanism_impacts(state, workspace, table.get_island(root));
    changed_roots_.insert(root);
  });
  refreshed_roots_.clear();
  budget_ -= kPreparationCost;
}

void ContactRefresher::refresh_bodies(State& state, Workspace& workspace, int substep,
                                      std::span<const uint16_t> bodies,
                                      ContactSet& outdated_contacts) {
  IslandTable& table = workspace.island_table;
  const ContactGraph& graph = workspace.graph;
  budget_ = kRefreshBudget - table.get_island(table.get_root(bodies[0])).work.refreshes;
  if (budget_ <= 0) {
    return;
  }
  BodySet deferred_bodies = state.unpaired_bodies;
  state.unpaired_bodies.clear();
  for (const BodyIndex index : bodies) {
    extend_box(state, workspace, index, substep);
  }
  const uint32_t previous_body_count = state.moved_body_count;
  bodies_.assign(bodies.begin(), bodies.end());
  // A body that wakes needs all its contacts, whatever they cost. That happens once per step.
  for (bool are_woken = false; !bodies_.empty(); are_woken = true) {
    budget_ -= kSweepCost * std::ssize(bodies_);
    find_pairs(state, workspace, deferred_bodies);
    collect_candidates(state, graph);
    const auto contact_count = static_cast<uint32_t>(graph.get_contacts().size());
    for (const PairAdjacency::Entry& candidate : candidates_) {
      if (are_woken || budget_ > 0) {
        budget_ -= kSweepCost;
        update_candidate(state, workspace, candidate);
      }
    }
    wake_touched_islands(state, workspace, contact_count, bodies_);
  }
  state.unpaired_bodies = deferred_bodies;
  if (state.moved_body_count != previous_body_count) {
    add_woken_bodies(state, workspace, previous_body_count);
  }
  while (state.contact_count < graph.get_contacts().size()) {
    table.add_contact(state, graph, state.contact_count++);
  }
  for (uint32_t position = previous_body_count; position < state.moved_body_count; ++position) {
    refreshed_roots_.insert(table.get_root(state.moved_bodies[position]));
  }
  refreshed_contacts_.for_each(
      [&](uint32_t index) { refreshed_roots_.insert(table.get_contact_root(index)); });
  if (!refreshed_roots_.is_empty()) {
    update_islands(state, workspace);
  }
  refreshed_contacts_.for_each([&](uint32_t index) {
    outdated_contacts.insert(index);
    changed_contacts_.insert(index);
  });
  refreshed_contacts_.clear();
  int32_t& work = table.get_island(table.get_root(bodies[0])).work.refreshes;
  work = std::max(work, narrow(kRefreshBudget - budget_));
}

void ContactRefresher::update_constraints(const State& state, Workspace& workspace) {
  if (changed_roots_.is_empty()) {
    return;
  }
  contact_indices_.clear();
  changed_contacts_.for_each([&](uint32_t index) {
    if (index < workspace.contact_batches.contact_count) {
      workspace.stiffness_selector.update_factor(state, workspace, index);
      contact_indices_.push_back(index);
    }
  });
  update_contacts(state, workspace, contact_indices_);
  prepare_new_contacts(state, workspace);
  workspace.mechanism_solver.replace_mechanisms(state, workspace, changed_roots_);
  changed_contacts_.clear();
  changed_roots_.clear();
}

}  // namespace tickarena::physics

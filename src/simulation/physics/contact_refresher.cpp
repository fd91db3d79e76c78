#include "simulation/physics/contact_refresher.hpp"

#include <cstdlib>
#include <tuple>
#include <utility>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/integrator.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/narrow_phase.hpp"
#include "simulation/physics/pairs.hpp"
#include "simulation/physics/sleep.hpp"

namespace tickarena::physics {
namespace {

/// The work of one step, in preparations of one contact.
constexpr int64_t kRefreshBudget = 49'152;
constexpr int64_t kSweepCost = 16;
constexpr int64_t kPreparationCost = 128;
/// A search examines this many pairs, contacts or bodies in the time of one preparation.
constexpr int64_t kElementsPerPreparation = 16;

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

/// Returns the body, which began the step at `start`, as of `delay` substeps after its present
/// displacement.
Prediction predict_body(const State& state, const Workspace& workspace, BodyIndex index,
                        const Pose& start, Fixed delay) {
  Prediction prediction{state.bodies[index], {}};
  if (!state.awake_bodies.contains(index)) {
    return prediction;
  }
  Body& body = prediction.body;
  prediction.displacement = predict_displacement(workspace, index, delay);
  displace_body(start, prediction.displacement, body);
  const Twist& velocity = workspace.impact_bodies[index].velocity;
  body.motion = {{clamp_magnitude(velocity.linear.x, kSpeedMax),
                  clamp_magnitude(velocity.linear.y, kSpeedMax)},
                 clamp_magnitude(velocity.spin, state.bounds[index].traits.spin_max),
                 body.motion.angle};
  return prediction;
}

/// Makes the body's box contain its new path.
void extend_box(State& state, const Workspace& workspace, BodyIndex index, int substep) {
  const Body body = predict_body(state, workspace, index, get_start_pose(state, workspace, index),
                                 (kSubstepCount - substep) * kFixedOne)
                        .body;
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

/// Returns true if a polygon turns by over 0.5 rad per step.
bool is_outline_spinning(const State& state, BodyIndex index) {
  constexpr int64_t kTurnRateMin = kStepsPerSecond / 2;
  return state.properties[index].shape_type != ShapeType::kCircle &&
         std::abs(state.bodies[index].motion.spin) >
             kTurnRateMin * state.bounds[index].traits.gyration_radius;
}

/// Wakes the islands that the contacts from `first_contact_index` on touch. Returns their bodies.
BodySet wake_touched_islands(State& state, Workspace& workspace, uint32_t first_contact_index) {
  for (const ContactGraph::Contact contact :
       workspace.graph.get_contacts().subspan(first_contact_index)) {
    wake_island(state, contact.index_a);
    wake_island(state, contact.index_b);
  }
  // find_pairs() has emptied this set, and wake_island() has added the bodies that it woke.
  state.unpaired_bodies.for_each([&](BodyIndex index) {
    grow_to(state.moved_bodies, state.moved_body_count + 1 + kLaneCountMax);
    state.moved_bodies[state.moved_body_count++] = index;
    workspace.start_poses[index] = {state.bodies[index].transform.position,
                                    state.bodies[index].motion.angle};
  });
  return state.unpaired_bodies;
}

/// Builds the constraints of the changed graph, in the middle of `substep`.
void prepare_constraints(State& state, Workspace& workspace, int substep,
                         uint32_t previous_body_count) {
  ContactGraph& graph = workspace.graph;
  state.contact_count = static_cast<uint32_t>(graph.get_contacts().size());
  if (state.moved_body_count != previous_body_count) {
    std::fill_n(&state.moved_bodies[state.moved_body_count], kLaneCountMax,
                state.moved_bodies[state.moved_body_count - 1]);
    finish_joints(workspace);
    prepare_joints(state, workspace);
    extend_integration(state, workspace, previous_body_count);
  }
  for (Manifold& manifold : graph.get_manifolds().first(state.contact_count)) {
    if (Manifold::Point& point = manifold.first_point;
        point.release_substep != 0 && point.release_substep <= substep) {
      point.separation = kSeparationMax;
    }
  }
  workspace.mechanism_selector.classify_islands(state, workspace);
  workspace.seam_filter.disable_covered_contacts(state, workspace.mechanism_selector, graph);
  workspace.energy_limiter.select_islands(state, workspace);
  workspace.stiffness_selector.select_factors(state, workspace);
  graph.build_groups(workspace.stiffness_selector.get_contact_order());
  workspace.mechanism_solver.prepare_mechanisms(state, workspace);
  prepare_contacts(state, workspace);
  workspace.has_impacts = true;
}

}  // namespace

Pose get_start_pose(const State& state, const Workspace& workspace, BodyIndex index) {
  const Body& body = state.bodies[index];
  return state.properties[index].joint_count != 0
             ? workspace.start_poses[index]
             : Pose{body.transform.position, body.motion.angle};
}

Manifold predict_manifold(const State& state, const Workspace& workspace,
                          ContactGraph::Contact contact, Fixed delay) {
  std::array bodies{
      predict_body(state, workspace, contact.index_a, workspace.start_poses[contact.index_a], delay)
          .body,
      predict_body(state, workspace, contact.index_b, workspace.start_poses[contact.index_b], delay)
          .body};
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
  candidates_.reserve(kContactListCapacity);
}

void ContactRefresher::begin_step() {
  scope_budgets_.fill(kRefreshBudget);
  spent_budget_ = 0;
  spinning_bodies_.clear();
}

void ContactRefresher::collect_candidates(const State& state, const ContactGraph& graph,
                                          const BodySet& bodies) {
  candidates_.clear();
  const std::span<const ContactGraph::Contact> contacts = graph.get_contacts();
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    if (const ContactGraph::Contact contact = contacts[index];
        bodies.contains(contact.index_a) || bodies.contains(contact.index_b)) {
      candidates_.push_back({static_cast<PairKind>(contact.pair_kind), contact.pair_index, index});
    }
  }
  for (uint32_t kind_index = 0; kind_index < kPairKindCount; ++kind_index) {
    const std::span<const Pair> pairs = state.pair_lists[kind_index].pairs;
    for (uint32_t index = 0; index < pairs.size(); ++index) {
      if (bodies.contains(pairs[index].index_a) || bodies.contains(pairs[index].index_b)) {
        candidates_.push_back({static_cast<PairKind>(kind_index), index});
      }
    }
  }
  std::ranges::sort(candidates_, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.kind, candidate.pair_index, candidate.contact_index);
  });
  const auto duplicates = std::ranges::unique(candidates_, {}, [](const Candidate& candidate) {
    return std::pair(candidate.kind, candidate.pair_index);
  });
  candidates_.erase(duplicates.begin(), duplicates.end());
  budget_ -= (std::ssize(contacts) + int64_t{state.pair_keys.get_size()}) / kElementsPerPreparation;
}

void ContactRefresher::open_graph(State& state, Workspace& workspace) {
  if (!std::exchange(is_graph_open_, true)) {
    finish_contacts(state, workspace, /*is_final=*/false);
    workspace.graph.dissolve_groups();
  }
}

void ContactRefresher::update_candidate(State& state, Workspace& workspace,
                                        const Candidate& candidate) {
  const PairKind kind = candidate.kind;
  const PairList& list = state.pair_lists[static_cast<size_t>(kind)];
  const Pair& pair = list.pairs[candidate.pair_index];
  // The present paths begin at each body's last impact.
  const Fixed delay = std::max(workspace.impact_solver.get_last_delay(pair.index_a),
                               workspace.impact_solver.get_last_delay(pair.index_b));
  const Prediction a = predict_body(state, workspace, pair.index_a,
                                    get_start_pose(state, workspace, pair.index_a), delay);
  const Prediction b = predict_body(state, workspace, pair.index_b,
                                    get_start_pose(state, workspace, pair.index_b), delay);
  const std::array displacements{a.displacement, b.displacement};
  PairSweep sweep = sweep_pair(state, kind, pair, {a.body, b.body});
  rewind_separations(displacements, sweep.manifold);
  sweep.manifold.first_point.is_exact_impact = sweep.is_closing ? 1 : 0;
  const bool is_miss = predict_gap(kind, sweep.manifold, {}) >= kSeparationMax;

  ContactGraph& graph = workspace.graph;
  uint32_t contact_index = candidate.contact_index;
  if (contact_index == kNoContact) {
    const bool has_sleeper = state.sleeping_bodies.contains(pair.index_a) ||
                             state.sleeping_bodies.contains(pair.index_b);
    if (!sweep.is_contact || is_miss || (has_sleeper && budget_ <= 0)) {
      return;
    }
    open_graph(state, workspace);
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
    open_graph(state, workspace);
  }
  graph.get_manifolds()[contact_index] = sweep.manifold;
  if (contact_index < workspace.start_manifolds.size()) {
    workspace.start_manifolds[contact_index] = sweep.manifold;
  }
  if (sweep.may_be_seam) {
    workspace.seam_filter.add_candidate(contact_index);
  }
}

bool ContactRefresher::refresh_spinning_bodies(State& state, Workspace& workspace, int substep) {
  return !spinning_bodies_.is_empty() &&
         refresh_bodies(state, workspace, substep, std::exchange(spinning_bodies_, {}));
}

bool ContactRefresher::refresh_contacts(State& state, Workspace& workspace, int substep) {
  const BodySet& bodies = workspace.impact_solver.get_deflected_bodies();
  return !bodies.is_empty() && refresh_bodies(state, workspace, substep, bodies);
}

bool ContactRefresher::refresh_bodies(State& state, Workspace& workspace, int substep,
                                      BodySet bodies) {
  int64_t& scope_budget = scope_budgets_[static_cast<size_t>(workspace.impact_solver.get_scope())];
  budget_ = scope_budget;
  if (budget_ <= 0) {
    return false;
  }
  PairSearch search{.budget = {/*allowance=*/32, /*shared_count=*/1024},
                    .deferred_bodies = std::exchange(state.unpaired_bodies, {})};
  bodies.for_each([&](BodyIndex index) {
    extend_box(state, workspace, index, substep);
    if (workspace.mechanism_selector.is_in_small_island(index) &&
        is_outline_spinning(state, index)) {
      spinning_bodies_.insert(index);
    }
  });
  const uint32_t previous_body_count = state.moved_body_count;
  // A body that wakes needs all its contacts, whatever they cost. That happens once per step.
  for (bool are_woken = false; !bodies.is_empty(); are_woken = true) {
    budget_ -= kSweepCost * bodies.count();
    find_pairs(state, search);
    collect_candidates(state, workspace.graph, bodies);
    const auto contact_count = static_cast<uint32_t>(workspace.graph.get_contacts().size());
    for (const Candidate& candidate : candidates_) {
      if (are_woken || budget_ > 0) {
        budget_ -= kSweepCost;
        update_candidate(state, workspace, candidate);
      }
    }
    bodies = wake_touched_islands(state, workspace, contact_count);
  }
  state.unpaired_bodies = search.deferred_bodies;
  const bool has_changed = std::exchange(is_graph_open_, false);
  if (has_changed) {
    prepare_constraints(state, workspace, substep, previous_body_count);
    budget_ -= kPreparationCost + state.contact_count + state.awake_joints.count() +
               state.moved_body_count / kElementsPerPreparation +
               workspace.mechanism_solver.get_row_count();
  }
  if (workspace.impact_solver.get_scope() == ImpactScope::kSmallIslands) {
    int64_t& later_budget = scope_budgets_.back();
    later_budget = std::max(later_budget - (scope_budget - budget_),
                            std::min(later_budget, kRefreshBudget / kReservedBudgetDivisor));
  }
  spent_budget_ += scope_budget - budget_;
  scope_budget = budget_;
  return has_changed;
}

}  // namespace tickarena::physics

#include "simulation/physics/mechanism_solver.hpp"

#include <cstdlib>

#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/narrow_phase.hpp"

namespace tickarena::physics {
namespace {

/// The multiplications of DirectSolver in one step: for each row, and for all rows of mechanisms
/// with joints together, of which none gets more than the third value.
constexpr int64_t kRowBudget = 2048;
constexpr int64_t kSharedBudget = 1'048'576;
constexpr int64_t kSharedRowBudgetMax = 65'536;
/// Few mechanisms whip in the same step, so each may use this many times its share.
constexpr int64_t kOversubscriptionFactor = 8;
/// The bound on the sum, however often the mechanisms of a step are prepared. Those with and
/// without joints each have their own, so that a wall cannot take that of a pendulum.
constexpr int64_t kStepBudget = 3 * kSharedBudget / 2;
/// The most that one mechanism without joints may use of it.
constexpr int64_t kUnjointedBudgetMax = 2 * kStepBudget / 3;
/// The kernels first close a joint that is wider open.
constexpr Fixed kJointErrorMax = to_fixed(0.1);

/// A contact yields by 1 um under the weight of its lighter body.
constexpr int32_t kContactCompliance = kUnitOne >> 10;
/// Little enough for the lever of a long arm. No rigid row outside a loop is redundant.
constexpr int32_t kBranchCompliance = kUnitOne >> 26;
constexpr int32_t kJointCompliance = kUnitOne >> 19;
constexpr int32_t kLoopComplianceMax = kUnitOne >> 9;
/// Bound on the compliance times the impulse of a joint in a loop. With a sixth of it, rounding
/// makes redundant joints pull against each other.
constexpr Fixed kLoopYieldSpeedMax = to_fixed(0.002);

/// A contact with a smaller gap may carry a load within the step.
constexpr Fixed kRestingGapMax = to_fixed(0.001);

constexpr int kContactImpulseShift = kFixedFractionBits - kImpulseFractionBits;

/// Rounding makes the joints of a loop pull against each other, in inverse proportion to their
/// compliance. That tension makes a small body on a long lever vibrate, so its joint yields more.
/// Under a heavy load it stiffens again, because a joint that yields far springs back.
int32_t compute_loop_compliance(const State& state, const Joint& joint) {
  // In 1/m.
  int64_t curvature = kFixedOne;
  for (const int side : {0, 1}) {
    const Vector2 anchor = side == 0 ? joint.definition.anchor_a : joint.definition.anchor_b;
    const int64_t inverse_radius =
        state.bodies[joint.body_indices[side]].extent.inverse_gyration_radius;
    const int64_t share = side == 0 ? joint.constants.share_a : kUnitOne - joint.constants.share_a;
    const int64_t lever = (std::abs(anchor.x) + int64_t{std::abs(anchor.y)}) * share / kUnitOne;
    curvature += (lever * inverse_radius >> kInverseRadiusFractionBits) * inverse_radius >>
                 kInverseRadiusFractionBits;
  }
  int64_t load = 1;
  for (const int64_t impulse : joint.impulses) {
    load = std::max(load, std::abs(impulse));
  }
  const int32_t compliance_max = narrow(std::clamp<int64_t>(
      int64_t{kLoopYieldSpeedMax} * kUnitOne / load, kJointCompliance, kLoopComplianceMax));
  return clamp_magnitude(kJointCompliance * curvature / kFixedOne, compliance_max);
}

/// Returns true if no spring, motor or kinematic body can do work through `row`.
bool is_passive(const Workspace& workspace, const MechanismRow& row) {
  const ConstraintRow& constraint = row.source.constraint;
  const auto is_driven = [&](int side) {
    const Twist& velocity = workspace.impact_bodies[constraint.body_indices[side]].velocity;
    return constraint.get_share(side) == 0 && (velocity.linear != Vector2{} || velocity.spin != 0);
  };
  return row.source.kind != RowKind::kSpring && constraint.target_velocity == 0 && !is_driven(0) &&
         !is_driven(1);
}

/// Passive constraints leave no more kinetic energy than free motion does. Removes the excess of a
/// substep that has not converged, or in which the kernels were unstable under high tension.
void limit_kinetic_energy(const State& state, Workspace& workspace, const MechanismView& view) {
  if (!std::ranges::all_of(view.rows,
                           [&](const MechanismRow& row) { return is_passive(workspace, row); })) {
    return;
  }
  Int128 free_energy = 0;
  Int128 energy = 0;
  for (const MechanismBody& body : view.bodies) {
    const auto& [start, change] = workspace.impact_bodies[body.index];
    free_energy += compute_kinetic_energy(state, body.index,
                                          {start.linear + change.linear, start.spin + change.spin});
    energy +=
        compute_kinetic_energy(state, body.index, workspace.solver_bodies[body.index].velocity);
  }
  if (energy <= free_energy) {
    return;
  }
  const int32_t factor = narrow(
      compute_square_root(static_cast<int64_t>(free_energy / (energy / kUnitOne + 1)) * kUnitOne));
  for (const MechanismBody& body : view.bodies) {
    Twist& velocity = workspace.solver_bodies[body.index].velocity;
    velocity = {scale(velocity.linear, factor), multiply(velocity.spin, factor, kUnitFractionBits)};
  }
}

/// Contacts make a mechanism change solvers. Each time, closing the joints that the kernels have
/// stretched would add energy. A wide gap outlasts the contacts.
bool has_open_joint(const MechanismView& view) {
  constexpr Fixed kClosedJointErrorMax = to_fixed(0.0001);
  constexpr Fixed kContactFreeJointErrorMax = to_fixed(0.002);
  const Fixed error_max = std::ranges::any_of(view.rows, &MechanismRow::is_contact)
                              ? kClosedJointErrorMax
                              : kContactFreeJointErrorMax;
  return std::ranges::any_of(view.rows, [&](const MechanismRow& row) {
    return row.source.kind == RowKind::kRigid && std::abs(row.source.error) > error_max;
  });
}

/// Returns true for two turning polygons, or for a turning polygon and a ball.
bool has_turning_surface(ContactGraph::Contact contact, Fixed spin_a, Fixed spin_b) {
  const auto kind = static_cast<PairKind>(contact.pair_kind);
  return kind != PairKind::kCircles && std::abs(spin_a) > kTurningSpinMin &&
         (get_point_count(kind) == 1 || std::abs(spin_b) > kTurningSpinMin);
}

bool has_start_manifold(const Workspace& workspace, uint32_t contact_index) {
  return contact_index < workspace.start_manifolds.size() &&
         workspace.mechanism_selector.is_in_refined_island(
             workspace.graph.get_contacts()[contact_index]);
}

/// Returns true if a body rests on a turning surface. ImpactSolver has one normal for the whole
/// step, so it would mistake their common rotation for an approach.
bool is_resting_on_turning_surface(const State& state, Workspace& workspace,
                                   uint32_t contact_index) {
  constexpr Fixed kApproachSpeedMax = to_fixed(0.01);
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const auto& a = state.bodies[contact.index_a].motion;
  const auto& b = state.bodies[contact.index_b].motion;
  if (!has_start_manifold(workspace, contact_index) ||
      !has_turning_surface(contact, a.spin, b.spin)) {
    return false;
  }
  const Manifold& manifold = workspace.start_manifolds[contact_index];
  const auto is_resting = [&](const Manifold::Point& point) {
    return point.separation < kRestingGapMax &&
           make_normal_row(make_tangent_row(contact, 0, manifold.frame), point)
                   .project_twists({a.velocity, a.spin}, {b.velocity, b.spin}) > -kApproachSpeedMax;
  };
  return is_resting(manifold.first_point) &&
         (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 1 ||
          is_resting(manifold.second_point));
}

/// Sets Manifold::Point::is_exact_impact for a contact of a mechanism.
void select_impact_method(const State& state, Workspace& workspace, uint32_t contact_index) {
  // In rad/s. Slower bodies keep their restitution, with which a row of them passes on an impact.
  constexpr int64_t kElasticTurnRateMax = kFixedOne;
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  Manifold::Point& point = workspace.graph.get_manifolds()[contact_index].first_point;
  if (!is_resting_on_turning_surface(state, workspace, contact_index)) {
    point.is_exact_impact = std::max<int16_t>(point.is_exact_impact, 0);
    mark_open_contact(workspace.graph, contact_index);
    return;
  }
  const auto compute_turn_rate = [&](BodyIndex index) {
    const Body& body = state.bodies[index];
    return shift_rounded(int64_t{body.motion.spin} * body.extent.inverse_gyration_radius,
                         kInverseRadiusFractionBits);
  };
  const int64_t rate = compute_turn_rate(contact.index_a);
  const bool has_common_rotation =
      get_point_count(static_cast<PairKind>(contact.pair_kind)) == 2 &&
      std::abs(rate) > kElasticTurnRateMax &&
      std::abs(rate - compute_turn_rate(contact.index_b)) < kElasticTurnRateMax / 8;
  point.is_exact_impact = has_common_rotation ? -1 : 0;
}

bool is_touching_turning_surface(const State& state, Workspace& workspace, uint32_t contact_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  const Manifold::Point& point = manifold.first_point;
  const bool is_closed = point.separation < kRestingGapMax &&
                         (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 1 ||
                          manifold.second_point.separation < kRestingGapMax);
  const auto [first, second] =
      state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
  return has_start_manifold(workspace, contact_index) && (first > 0 || second > 0 || is_closed) &&
         point.separation < kSeparationMax && point.release_substep == 0 &&
         has_turning_surface(contact, workspace.impact_bodies[contact.index_a].velocity.spin,
                             workspace.impact_bodies[contact.index_b].velocity.spin);
}

/// Sets MechanismRow::substep_geometries for the `rows` of one contact. A prediction for the whole
/// step lags behind a body that accelerates, which feeds or damps its oscillation.
void update_substep_geometries(const State& state, Workspace& workspace,
                               std::span<MechanismRow> rows) {
  for (MechanismRow& row : rows) {
    row.substep_geometries.reset();
  }
  if (!is_touching_turning_surface(state, workspace, rows[0].constraint_index)) {
    return;
  }
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[rows[0].constraint_index];
  for (const BodyIndex index : {contact.index_a, contact.index_b}) {
    workspace.start_poses[index] = get_start_pose(state, workspace, index);
  }
  const Manifold start_manifold = predict_manifold(state, workspace, contact, 0);
  Manifold middle_manifold = predict_manifold(state, workspace, contact, kFixedOne / 2);
  if (rows.size() == 3 && rows[0].impulse > 0 && rows[1].impulse > 0) {
    // Two edges stay together, whereas the straight paths of the prediction separate them.
    middle_manifold.frame.tangent_arm_a = start_manifold.frame.tangent_arm_a;
    middle_manifold.frame.tangent_arm_b = start_manifold.frame.tangent_arm_b;
  }
  for (MechanismRow& row : rows) {
    const ConstraintRow& present = row.source.constraint;
    const auto make_row = [&](const Manifold& manifold) {
      return make_contact_row(contact, present.share_a, manifold, row.source.kind, row.row_index);
    };
    const ConstraintRow start = make_row(start_manifold);
    const ConstraintRow middle = make_row(middle_manifold);
    if (is_same_feature(present, start) && is_same_feature(start, middle)) {
      row.substep_geometries = std::array{RowGeometry{start.direction, start.arms},
                                          RowGeometry{middle.direction, middle.arms}};
    }
  }
}

}  // namespace

MechanismSolver::MechanismSolver() {
  mechanisms_.reserve(kMechanismRowBudget);
  members_.reserve(size_t{2} * kMechanismRowBudget);
  rows_.reserve(kMechanismRowBudget);
  equations_.reserve(kMechanismRowBudget);
}

DirectRow& MechanismSolver::add_row(const MechanismRow& row) {
  const ConstraintRow& constraint = row.source.constraint;
  for (const int side : {0, 1}) {
    if (const BodyIndex index = constraint.body_indices[side];
        constraint.get_share(side) != 0 && !member_bodies_.contains(index)) {
      member_bodies_.insert(index);
      members_.push_back({.index = index});
      ++mechanisms_.back().member_count;
    }
  }
  ++mechanisms_.back().row_count;
  rows_.push_back(row);
  DirectRow& equation = equations_.emplace_back();
  equation.set_geometry(constraint);
  rows_.back().impulse = to_precise(constraint.impulse);
  return equation;
}

void MechanismSolver::add_joint_rows(const State& state, Workspace& workspace, uint16_t joint_index,
                                     bool is_in_loop) {
  const int32_t rigid_compliance =
      is_in_loop ? compute_loop_compliance(state, state.joints[joint_index]) : kBranchCompliance;
  mechanisms_.back().has_joint = true;
  uint16_t row_index = 0;
  for (const JointRows joint = export_joint_rows(workspace, joint_index);
       const SourceRow& source : joint.get_rows()) {
    const bool is_rigid =
        source.kind == RowKind::kRigid || (source.kind == RowKind::kLimit && !is_in_loop);
    add_row({source, joint_index, row_index++, is_rigid ? rigid_compliance : kJointCompliance});
  }
}

void MechanismSolver::add_contact_rows(const State& state, Workspace& workspace,
                                       uint16_t contact_index, bool keeps_soft_overlap) {
  ContactGraph& graph = workspace.graph;
  select_impact_method(state, workspace, contact_index);
  const ContactGraph::Contact contact = graph.get_contacts()[contact_index];
  const Manifold& manifold = graph.get_manifolds()[contact_index];
  const PairList& list = state.pair_lists[contact.pair_kind];
  const Pair& pair = list.pairs[contact.pair_index];
  const PairMaterial& material = list.materials[contact.pair_index];
  const auto point_count =
      static_cast<uint16_t>(get_point_count(static_cast<PairKind>(contact.pair_kind)));
  const auto make_row = [&](RowKind kind, uint16_t row_index, Fixed error, int32_t impulse) {
    ConstraintRow row = make_contact_row(contact, material.share_a, manifold, kind, row_index);
    row.impulse = impulse * (1 << kContactImpulseShift);
    return MechanismRow{{kind, row, error, kContactImpulseMax << kContactImpulseShift, {}},
                        contact_index,
                        row_index,
                        kContactCompliance,
                        keeps_soft_overlap};
  };
  add_row(make_row(RowKind::kNormal, 0, manifold.first_point.separation, pair.normal_impulses[0]));
  if (point_count == 2) {
    add_row(
        make_row(RowKind::kNormal, 1, manifold.second_point.separation, pair.normal_impulses[1]));
  }
  DirectRow& friction = add_row(make_row(RowKind::kFriction, point_count, 0, pair.tangent_impulse));
  friction.friction = material.friction;
  friction.normal_count = point_count;
}

void MechanismSolver::begin_step(const State& state) {
  step_budgets_.fill(scale_mechanism_budget(state, kStepBudget));
  abandoned_bodies_.for_each([&](BodyIndex index) { abandoned_bodies_.erase(index); });
}

void MechanismSolver::prepare_mechanisms(const State& state, Workspace& workspace) {
  for (const MechanismBody& member : members_) {
    member_bodies_.erase(member.index);
  }
  mechanisms_.clear();
  members_.clear();
  rows_.clear();
  equations_.clear();
  for (const MechanismSelector::Constraint& constraint :
       workspace.mechanism_selector.select_constraints(state, workspace)) {
    if (constraint.mechanism_index == mechanisms_.size()) {
      mechanisms_.push_back({.first_row = static_cast<uint32_t>(rows_.size()),
                             .first_member = static_cast<uint32_t>(members_.size())});
    }
    if (constraint.is_contact) {
      add_contact_rows(state, workspace, constraint.index, constraint.keeps_soft_overlap);
    } else {
      add_joint_rows(state, workspace, constraint.index, constraint.is_in_loop);
    }
  }
  assign_budgets(state);
}

void MechanismSolver::assign_budgets(const State& state) {
  row_counts_ = {};
  for (const Mechanism& mechanism : mechanisms_) {
    row_counts_[mechanism.has_joint ? 1 : 0] += mechanism.row_count;
  }
  const int64_t jointed_row_count = row_counts_[1] + 1;
  const int64_t shared_budget = scale_mechanism_budget(state, kSharedBudget);
  const int64_t unjointed_budget_max = scale_mechanism_budget(state, kUnjointedBudgetMax);
  const int64_t share =
      std::min(kOversubscriptionFactor * shared_budget / jointed_row_count, kSharedRowBudgetMax);
  for (Mechanism& mechanism : mechanisms_) {
    mechanism.budget =
        mechanism.row_count * kRowBudget +
        (mechanism.has_joint ? std::min(mechanism.row_count * share, shared_budget) : 0);
    if (!mechanism.has_joint) {
      mechanism.budget = std::min(mechanism.budget, unjointed_budget_max);
    }
    const MechanismView view = get_view(mechanism);
    mechanism.is_abandoned =
        std::ranges::any_of(
            view.bodies,
            [&](const MechanismBody& body) { return abandoned_bodies_.contains(body.index); }) ||
        std::ranges::any_of(view.rows, [](const MechanismRow& row) {
          return row.source.kind == RowKind::kRigid && std::abs(row.source.error) > kJointErrorMax;
        });
  }
}

MechanismView MechanismSolver::get_view(const Mechanism& mechanism) {
  return {std::span(members_).subspan(mechanism.first_member, mechanism.member_count),
          std::span(rows_).subspan(mechanism.first_row, mechanism.row_count),
          std::span(equations_).subspan(mechanism.first_row, mechanism.row_count)};
}

void MechanismSolver::begin_substep(const State& state, Workspace& workspace) {
  for (size_t index = 0; index < rows_.size(); ++index) {
    // The friction row is the last one of its contact.
    if (const MechanismRow& row = rows_[index]; row.source.kind == RowKind::kFriction) {
      update_substep_geometries(state, workspace,
                                std::span(rows_).subspan(index - row.row_index, row.row_index + 1));
    }
  }
  for (MechanismBody& body : members_) {
    const PreciseTwist displacement = to_precise(workspace.solver_bodies[body.index].displacement);
    body.is_displaced = false;
    for (const int axis : {0, 1, 2}) {
      body.is_displaced |= std::abs(displacement[axis] - body.displacement[axis]) > to_precise(1);
    }
    body.displacement = displacement;
    body.velocity = to_precise(workspace.impact_bodies[body.index].velocity);
  }
}

void MechanismSolver::move_mechanisms(State& state, Workspace& workspace, int substep) {
  for (MechanismBody& body : members_) {
    body.fallback_displacement = workspace.solver_bodies[body.index].displacement;
  }
  for (MechanismRow& row : rows_) {
    if (row.source.kind == RowKind::kNormal && substep != 0 &&
        substep ==
            workspace.graph.get_manifolds()[row.constraint_index].first_point.release_substep) {
      row.source.error = kSeparationMax;
    }
  }
  for (Mechanism& mechanism : mechanisms_) {
    if (mechanism.is_abandoned) {
      continue;
    }
    const MechanismView view = get_view(mechanism);
    mechanism.halving_count = std::max(mechanism.halving_count - 1, 0);
    // The other mechanisms keep enough for the rest of the step without halving.
    const int64_t cost_per_row = kIntervalCostPerRow * (kSubstepCount - substep);
    const size_t group = mechanism.has_joint ? 1 : 0;
    int64_t& step_budget = step_budgets_[group];
    const int64_t surplus = std::max<int64_t>(step_budget - cost_per_row * row_counts_[group], 0);
    mechanism.budget =
        std::min({mechanism.budget, step_budget, surplus + kRowBudget * mechanism.row_count});
    const int64_t previous_budget = mechanism.budget;
    const IntegrationResult result = integrate_mechanism(state, workspace, view, substep,
                                                         mechanism.halving_count, mechanism.budget);
    mechanism.is_abandoned = result == IntegrationResult::kFailed;
    mechanism.is_exact = result == IntegrationResult::kExact;
    step_budget -= previous_budget - mechanism.budget;
    for (const MechanismBody& body :
         view.bodies.first(mechanism.is_abandoned ? view.bodies.size() : 0)) {
      abandoned_bodies_.insert(body.index);
    }
  }
}

void MechanismSolver::store_velocities(const State& state, Workspace& workspace) {
  for (const Mechanism& mechanism : mechanisms_) {
    const MechanismView view = get_view(mechanism);
    if (!mechanism.is_abandoned) {
      for (const MechanismBody& body : view.bodies) {
        workspace.solver_bodies[body.index].velocity = body.final_velocity;
      }
    }
    if (!mechanism.is_exact || has_open_joint(view)) {
      limit_kinetic_energy(state, workspace, view);
    }
  }
}

void MechanismSolver::store_impulses(State& state, Workspace& workspace) {
  for (const Mechanism& mechanism : mechanisms_) {
    for (const MechanismRow& row : get_view(mechanism).rows) {
      if (mechanism.is_abandoned) {
        break;
      }
      if (!row.is_contact()) {
        set_joint_impulse(workspace, row.constraint_index, row.row_index,
                          clamp_magnitude(row.impulse / to_precise(1), kJointImpulseMax));
        continue;
      }
      const ContactGraph::Contact contact = workspace.graph.get_contacts()[row.constraint_index];
      Pair& pair = state.pair_lists[contact.pair_kind].pairs[contact.pair_index];
      (row.source.kind == RowKind::kFriction ? pair.tangent_impulse
                                             : pair.normal_impulses[row.row_index]) =
          clamp_magnitude(row.impulse / to_precise(1 << kContactImpulseShift), kContactImpulseMax);
    }
  }
}

}  // namespace tickarena::physics

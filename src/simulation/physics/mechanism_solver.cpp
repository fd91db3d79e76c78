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
/// The bound on the sum, however often the mechanisms of a step are prepared.
constexpr int64_t kStepBudget = 2 * kSharedBudget;
/// The kernels first close a joint that is wider open.
constexpr Fixed kJointErrorMax = to_fixed(0.1);

/// A contact yields by 1 um under the weight of its lighter body.
constexpr int32_t kContactCompliance = kUnitOne >> 10;
/// Little enough for the lever of a long arm.
constexpr int32_t kJointCompliance = kUnitOne >> 19;
/// Joints that form a loop yield more, because the tension of a straight bridge has no other bound.
constexpr int32_t kLoopCompliance = kUnitOne >> 9;

constexpr int kContactImpulseShift = kFixedFractionBits - kImpulseFractionBits;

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

void MechanismSolver::add_joint_rows(Workspace& workspace, uint16_t joint_index, bool has_loop) {
  mechanisms_.back().has_joint = true;
  uint16_t row_index = 0;
  for (const JointRows joint = export_joint_rows(workspace, joint_index);
       const SourceRow& source : joint.get_rows()) {
    add_row({source, joint_index, row_index++,
             has_loop && source.kind == RowKind::kRigid ? kLoopCompliance : kJointCompliance});
  }
}

void MechanismSolver::add_contact_rows(const State& state, ContactGraph& graph,
                                       uint16_t contact_index) {
  mark_open_contact(graph, contact_index);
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
                        kContactCompliance};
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

void MechanismSolver::begin_step() {
  step_budget_ = kStepBudget;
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
      add_contact_rows(state, workspace.graph, constraint.index);
    } else {
      add_joint_rows(workspace, constraint.index, constraint.has_loop);
    }
  }
  assign_budgets();
}

void MechanismSolver::assign_budgets() {
  int64_t jointed_row_count = 1;
  for (const Mechanism& mechanism : mechanisms_) {
    jointed_row_count += mechanism.has_joint ? mechanism.row_count : 0;
  }
  const int64_t share = std::min(kSharedBudget / jointed_row_count, kSharedRowBudgetMax);
  for (Mechanism& mechanism : mechanisms_) {
    mechanism.budget = mechanism.row_count * (kRowBudget + (mechanism.has_joint ? share : 0));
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

void MechanismSolver::begin_substep(const Workspace& workspace) {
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
    const int64_t previous_budget = mechanism.budget = std::min(mechanism.budget, step_budget_);
    mechanism.is_abandoned = !integrate_mechanism(state, workspace, view, substep,
                                                  mechanism.halving_count, mechanism.budget);
    step_budget_ -= previous_budget - mechanism.budget;
    for (const MechanismBody& body :
         view.bodies.first(mechanism.is_abandoned ? view.bodies.size() : 0)) {
      abandoned_bodies_.insert(body.index);
    }
  }
}

void MechanismSolver::store_velocities(Workspace& workspace) {
  for (const Mechanism& mechanism : mechanisms_) {
    if (mechanism.is_abandoned) {
      continue;
    }
    for (const MechanismBody& body : get_view(mechanism).bodies) {
      workspace.solver_bodies[body.index].velocity = body.final_velocity;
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

#include "simulation/physics/mechanism_solver.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/method_selector.hpp"

namespace tickarena::physics {
namespace {

/// The multiplications of DirectSolver that a mechanism may use in one step for each row.
constexpr int64_t kRowBudget = 2048;
/// With joints, which can whip, it may use this many more for each row, up to the second value in
/// all.
constexpr int64_t kJointedRowBudget = 65'536;
constexpr int64_t kJointedBudgetMax = 1'048'576;
constexpr int64_t kUnjointedBudgetMax = 1'048'576;
/// The bound on the sum for one island, however often its mechanism is prepared again in a step.
constexpr int64_t kIslandBudget = 1'572'864;
/// The budget at the bound on regained energy, where the kernels' fallback would be reverted.
constexpr int64_t kUncorrectedIslandBudget = 4 * kIslandBudget;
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

/// Enough for the bodies that leave a pile now and then, so that those steps do not allocate.
constexpr size_t kInitialFactorsCount = 16;
constexpr size_t kInitialFactorRowCount = 32;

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

/// Returns true if no motor or kinematic body can do work through `row`.
bool is_unpowered(const Workspace& workspace, const MechanismRow& row) {
  const ConstraintRow& constraint = row.source.constraint;
  const auto is_driven = [&](int side) {
    const Twist& velocity = workspace.impact_bodies[constraint.body_indices[side]].velocity;
    return constraint.get_share(side) == 0 && (velocity.linear != Vector2{} || velocity.spin != 0);
  };
  return constraint.target_velocity == 0 && !is_driven(0) && !is_driven(1);
}

/// Returns the Q1.30 factor that limits the kinetic energy of the solver's velocities to
/// `ratio_max` times that of free motion.
int32_t compute_speed_factor(const State& state, const Workspace& workspace,
                             const MechanismView& view, int ratio_max) {
  Int128 energy_max = 0;
  Int128 energy = 0;
  for (const MechanismBody& body : view.bodies) {
    const auto& [start, change] = workspace.impact_bodies[body.index];
    energy_max += ratio_max *
                  compute_kinetic_energy(state, body.index,
                                         {start.linear + change.linear, start.spin + change.spin});
    energy +=
        compute_kinetic_energy(state, body.index, workspace.solver_bodies[body.index].velocity);
  }
  if (energy <= energy_max) {
    return kUnitOne;
  }
  return narrow(
      compute_square_root(static_cast<int64_t>(energy_max / (energy / kUnitOne + 1)) * kUnitOne));
}

Twist scale_twist(const Twist& twist, int32_t factor) {
  return {scale(twist.linear, factor), multiply(twist.spin, factor, kUnitFractionBits)};
}

/// Passive constraints leave no more kinetic energy than free motion does. Removes the excess of a
/// substep that has not converged, or in which the kernels were unstable under high tension.
void limit_kinetic_energy(const State& state, Workspace& workspace, const MechanismView& view) {
  if (!std::ranges::all_of(view.rows, [&](const MechanismRow& row) {
        return row.source.kind != RowKind::kSpring && is_unpowered(workspace, row);
      })) {
    return;
  }
  const int32_t factor = compute_speed_factor(state, workspace, view, 1);
  for (const MechanismBody& body : view.bodies) {
    Twist& velocity = workspace.solver_bodies[body.index].velocity;
    velocity = scale_twist(velocity, factor);
  }
}

/// Gives a mechanism the kernels' motion of the substep in which its integration has failed. They
/// may have diverged in earlier substeps, so this limits that motion to what a spring could cause.
void apply_fallback_motion(State& state, Workspace& workspace, const MechanismView& view,
                           int substep) {
  constexpr int kEnergyRatioMax = 4;
  const bool is_limited =
      substep != 0 && std::ranges::all_of(view.rows, [&](const MechanismRow& row) {
        return is_unpowered(workspace, row);
      });
  const int32_t factor =
      is_limited ? compute_speed_factor(state, workspace, view, kEnergyRatioMax) : kUnitOne;
  for (const MechanismBody& body : view.bodies) {
    const Twist& start = body.start_displacement;
    const Twist& end = body.fallback_displacement;
    const Twist travel = scale_twist({end.linear - start.linear, end.spin - start.spin}, factor);
    set_displacement(state, workspace, body.index,
                     {start.linear + travel.linear, start.spin + travel.spin});
  }
  JointBatchSet rebuilt_batches;
  for (const MechanismRow& row : view.rows) {
    if (!row.is_contact()) {
      rebuild_joint_rows(state, workspace, row.constraint_index, rebuilt_batches);
    }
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

bool is_touching_turning_surface(const State& state, Workspace& workspace, uint32_t contact_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  const Manifold::Point& point = manifold.first_point;
  const bool is_closed = point.separation < kRestingGapMax &&
                         (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 1 ||
                          manifold.second_point.separation < kRestingGapMax);
  const auto [first, second] =
      state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
  return is_contact_refined(workspace, contact_index) && (first > 0 || second > 0 || is_closed) &&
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

/// Reads the geometries, displacements and velocities of the start of a substep.
void load_substep(const State& state, Workspace& workspace, const MechanismView& view) {
  for (size_t index = 0; index < view.rows.size(); ++index) {
    // The friction row is the last one of its contact.
    if (const MechanismRow& row = view.rows[index]; row.source.kind == RowKind::kFriction) {
      update_substep_geometries(state, workspace,
                                view.rows.subspan(index - row.row_index, row.row_index + 1));
    }
  }
  for (MechanismBody& body : view.bodies) {
    body.start_displacement = workspace.solver_bodies[body.index].displacement;
    const PreciseTwist displacement = to_precise(body.start_displacement);
    body.is_displaced = false;
    for (const int axis : {0, 1, 2}) {
      body.is_displaced |= std::abs(displacement[axis] - body.displacement[axis]) > to_precise(1);
    }
    body.displacement = displacement;
    body.velocity = to_precise(workspace.impact_bodies[body.index].velocity);
  }
}

int64_t compute_budget(const Island& island, int64_t row_count) {
  const int64_t row_budget = row_count * kRowBudget;
  return std::min(island.joints.count != 0
                      ? row_budget + std::min(row_count * kJointedRowBudget, kJointedBudgetMax)
                      : std::min(row_budget, kUnjointedBudgetMax),
                  kIslandBudget - island.work.mechanism);
}

}  // namespace

MechanismSolver::MechanismSolver() {
  mechanisms_.reserve(DirectSolver::kRowCountMax);
  members_.reserve(size_t{2} * DirectSolver::kRowCountMax);
  constraints_.reserve(DirectSolver::kRowCountMax);
  rows_.reserve(DirectSolver::kRowCountMax);
  equations_.reserve(DirectSolver::kRowCountMax);
  factors_.resize(kInitialFactorsCount);
  for (MatrixFactors& factors : factors_) {
    factors.reserve_rows(kInitialFactorRowCount);
  }
}

DirectRow& MechanismSolver::add_row(const MechanismRow& row) {
  const ConstraintRow& constraint = row.source.constraint;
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
  const int64_t curvature = estimate_curvature(state, state.joints[joint_index]);
  uint16_t row_index = 0;
  for (const JointRows joint = export_joint_rows(workspace, joint_index);
       const SourceRow& source : joint.get_rows()) {
    const bool is_rigid =
        source.kind == RowKind::kRigid || (source.kind == RowKind::kLimit && !is_in_loop);
    add_row({.source = source,
             .constraint_index = joint_index,
             .row_index = row_index++,
             .compliance = is_rigid ? rigid_compliance : kJointCompliance,
             .joint_curvature = curvature});
  }
}

void MechanismSolver::add_contact_rows(const State& state, Workspace& workspace,
                                       uint16_t contact_index, bool keeps_soft_overlap) {
  ContactGraph& graph = workspace.graph;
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

void MechanismSolver::add_mechanism(const State& state, Workspace& workspace, uint16_t root) {
  const Island& island = workspace.island_table.get_island(root);
  mechanisms_.push_back({.root = root,
                         .first_row = static_cast<uint32_t>(rows_.size()),
                         .first_member = static_cast<uint32_t>(members_.size()),
                         .member_count = island.bodies.count,
                         .factors_index = factors_count_++});
  grow_to(factors_, factors_count_);
  Mechanism& mechanism = mechanisms_.back();
  for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
    members_.push_back({.index = index});
    mechanism.is_abandoned |= abandoned_bodies_.contains(index);
  }
  list_constraints(state, workspace, island, constraints_);
  for (const MechanismConstraint& constraint : constraints_) {
    if (constraint.is_contact) {
      add_contact_rows(state, workspace, constraint.index, island.method.keeps_soft_overlap);
    } else {
      add_joint_rows(state, workspace, constraint.index, constraint.is_in_loop);
    }
  }
  grow_to(next_rows_, mechanism.row_count);
  mechanism.budget = has_uncorrected_body(state, workspace.island_table.get_bodies(island))
                         ? kUncorrectedIslandBudget - island.work.mechanism
                         : compute_budget(island, mechanism.row_count);
  mechanism.is_abandoned |=
      std::ranges::any_of(get_view(mechanism).rows, [](const MechanismRow& row) {
        return row.source.kind == RowKind::kRigid && std::abs(row.source.error) > kJointErrorMax;
      });
}

void MechanismSolver::limit_retained_factors() {
  constexpr size_t kRetainedBytesMax = size_t{16} << 20;
  constexpr uint32_t kCheckPeriod = 32;
  if (++unchecked_step_count_ < kCheckPeriod) {
    return;
  }
  unchecked_step_count_ = 0;
  size_t byte_count = 0;
  for (const MatrixFactors& factors : factors_) {
    byte_count += factors.get_memory_bytes();
  }
  if (byte_count > kRetainedBytesMax) {
    factors_.resize(kInitialFactorsCount);
  }
}

void MechanismSolver::prepare_mechanisms(const State& state, Workspace& workspace) {
  abandoned_bodies_.clear();
  mechanisms_.clear();
  if (std::exchange(factors_count_, 0) != 0) {
    limit_retained_factors();
  }
  members_.clear();
  rows_.clear();
  equations_.clear();
  for (const uint16_t root : workspace.island_table.get_roots()) {
    if (workspace.island_table.get_island(root).method.is_mechanism) {
      add_mechanism(state, workspace, root);
    }
  }
}

void MechanismSolver::replace_mechanisms(const State& state, Workspace& workspace,
                                         const BodySet& roots) {
  const IslandTable& table = workspace.island_table;
  std::erase_if(mechanisms_, [&](const Mechanism& mechanism) {
    return roots.contains(table.get_root(mechanism.root));
  });
  roots.for_each([&](uint32_t root) {
    if (table.get_island(root).method.is_mechanism) {
      add_mechanism(state, workspace, root);
    }
  });
}

MechanismView MechanismSolver::get_view(const Mechanism& mechanism) {
  return {std::span(members_).subspan(mechanism.first_member, mechanism.member_count),
          std::span(rows_).subspan(mechanism.first_row, mechanism.row_count),
          std::span(equations_).subspan(mechanism.first_row, mechanism.row_count),
          std::span(next_rows_).first(mechanism.row_count), factors_[mechanism.factors_index]};
}

void MechanismSolver::begin_substep(const State& state, Workspace& workspace) {
  for (const Mechanism& mechanism : mechanisms_) {
    if (!mechanism.is_abandoned) {
      load_substep(state, workspace, get_view(mechanism));
    }
  }
}

void MechanismSolver::move_mechanisms(State& state, Workspace& workspace, int substep) {
  for (Mechanism& mechanism : mechanisms_) {
    if (mechanism.is_abandoned) {
      continue;
    }
    const MechanismView view = get_view(mechanism);
    for (MechanismBody& body : view.bodies) {
      body.fallback_displacement = workspace.solver_bodies[body.index].displacement;
    }
    for (MechanismRow& row : view.rows) {
      if (row.source.kind == RowKind::kNormal && substep != 0 &&
          substep ==
              workspace.graph.get_manifolds()[row.constraint_index].first_point.release_substep) {
        row.source.error = kSeparationMax;
      }
    }
    mechanism.halving_count = std::max(mechanism.halving_count - 1, 0);
    const int64_t previous_budget = mechanism.budget;
    const IntegrationResult result = integrate_mechanism(state, workspace, view, substep,
                                                         mechanism.halving_count, mechanism.budget);
    mechanism.is_abandoned = result == IntegrationResult::kFailed;
    mechanism.is_exact = result == IntegrationResult::kExact;
    workspace.island_table.get_island(mechanism.root).work.mechanism +=
        narrow(previous_budget - mechanism.budget);
    if (mechanism.is_abandoned) {
      for (const MechanismBody& body : view.bodies) {
        abandoned_bodies_.insert(body.index);
      }
      apply_fallback_motion(state, workspace, view, substep);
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

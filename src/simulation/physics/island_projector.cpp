#include "simulation/physics/island_projector.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/joint_solver.hpp"

namespace tickarena::physics {
namespace {

/// The tolerance on the sum of an island's residuals is this fraction of its greatest speed, and at
/// least the second value.
constexpr int32_t kRelativeToleranceInverse = 64;
constexpr Fixed kToleranceMin = to_fixed(0.0005);
constexpr int kSweepCountMax = 4;
/// A larger island keeps the result of the kernels.
constexpr size_t kConstraintCountMax = 128;
static_assert(3 * kConstraintCountMax <= DirectSolver::kRowCountMax);
constexpr int32_t kCompliance = kUnitOne >> 20;
/// The multiplications of DirectSolver that one row may cost.
constexpr int64_t kBudgetPerRow = 4096;
constexpr int64_t kContactImpulseFactor = 1 << (kFixedFractionBits - kImpulseFractionBits);
/// A point may pull by this much. An unloaded one then starts as a free row, so one factorization
/// carries an impact along a whole row of bodies.
constexpr Fixed kAdhesionImpulseMax = to_fixed(0.00003);

}  // namespace

IslandProjector::IslandProjector()
    : row_storage_(3 * kConstraintCountMax, DirectRow{.compliance = kCompliance}) {
  constraints_.reserve(kJointCountMax + kConstraintCountMax);
  warm_start_impulses_.reserve(row_storage_.size());
}

IslandProjector::ContactResult* IslandProjector::allocate_results(uint32_t contact_count) {
  grow_to(results_, contact_count);
  return results_.data();
}

void IslandProjector::measure_joints(const State& state, Workspace& workspace) {
  JointRows joint;
  for (const uint16_t joint_index : workspace.joint_indices) {
    const Joint& source_joint = state.joints[joint_index];
    const uint16_t root = workspace.island_table.get_root(
        source_joint.body_indices[source_joint.constants.share_a == 0 ? 1 : 0]);
    if (!workspace.island_table.get_island(root).method.is_projectable ||
        source_joint.definition.type == JointType::kSpring) {
      continue;
    }
    // The other joints of a projectable island have only rigid rows.
    export_joint_rows(workspace, joint_index, joint);
    for (const SourceRow& source : joint.get_rows()) {
      const ConstraintRow& row = source.constraint;
      const Twist& a = workspace.solver_bodies[row.body_indices[0]].velocity;
      const Twist& b = workspace.solver_bodies[row.body_indices[1]].velocity;
      add_residual(root, clamp_magnitude(std::abs(row.project_twists(a, b)), kSpeedMax),
                   std::max({std::abs(a.linear.x), std::abs(a.linear.y), std::abs(b.linear.x),
                             std::abs(b.linear.y)}));
    }
  }
}

void IslandProjector::add_row(Workspace& workspace, const ConstraintRow& row, int64_t impulse,
                              int64_t impulse_min, int64_t impulse_max) {
  for (const BodyIndex index : row.body_indices) {
    workspace.direct_solver.set_velocity(index, workspace.solver_bodies[index].velocity);
  }
  DirectRow& equation = row_storage_[rows_.size()];
  rows_ = std::span(row_storage_).first(rows_.size() + 1);
  equation.set_geometry(row);
  // The compliance applies only to the change of the impulse.
  equation.target = to_precise(impulse) / (kUnitOne / kCompliance);
  equation.impulse = to_precise(impulse);
  equation.impulse_min = to_precise(impulse_min);
  equation.impulse_max = to_precise(impulse_max);
}

void IslandProjector::add_contact_rows(State& state, Workspace& workspace, uint32_t contact_index) {
  const ContactResult& result = results_[contact_index];
  if (result.point_bits == 0) {
    return;
  }
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  PairList& list = state.pair_lists[contact.pair_kind];
  const PairMaterial& material = list.materials[contact.pair_index];
  Pair& pair = list.pairs[contact.pair_index];
  const ConstraintRow tangent = make_tangent_row(contact, material.share_a, manifold.frame);
  int64_t load = 0;
  for (const int index : {0, 1}) {
    if ((result.point_bits & (1 << index)) != 0) {
      const int64_t impulse = int64_t{result.normal_impulses[index]} * kContactImpulseFactor;
      add_row(workspace,
              make_normal_row(tangent, index == 0 ? manifold.first_point : manifold.second_point),
              impulse, -kAdhesionImpulseMax, DirectSolver::kImpulseMax);
      warm_start_impulses_.push_back(&pair.normal_impulses[index]);
      load += impulse;
    }
  }
  const int64_t impulse = int64_t{result.tangent_impulse} * kContactImpulseFactor;
  // Fixed bounds keep the problem convex.
  const int64_t limit = std::max(load * material.friction / kFixedOne, std::abs(impulse));
  // Between two edges, the kernels' transient spin and friction leave a lateral velocity.
  if (limit != 0 && result.point_bits == 3) {
    add_row(workspace, tangent, impulse, -limit, limit);
    warm_start_impulses_.push_back(&pair.tangent_impulse);
  }
}

void IslandProjector::limit_warm_start(const State& state) {
  Int128 force_max = 0;
  for (const DirectRow& row : rows_) {
    for (const BodyIndex index : row.body_indices) {
      const Activity& activity = state.bodies[index].activity;
      const int64_t change = int64_t{std::abs(activity.velocity_change.x)} +
                             std::abs(activity.velocity_change.y) + std::abs(activity.spin_change);
      if (change != 0) {
        force_max = std::max(force_max, Int128{state.properties[index].mass} * change);
      }
    }
  }
  for (size_t index = 0; index < warm_start_impulses_.size(); ++index) {
    if (warm_start_impulses_[index] == nullptr) {
      continue;
    }
    const DirectRow& row = rows_[index];
    const auto get_mass = [&](int side) {
      return row.is_dynamic[side] ? state.properties[row.body_indices[side]].mass : INT64_MAX;
    };
    // The reduced mass is at least half of the lesser one.
    const int64_t divisor = std::min(get_mass(0), get_mass(1)) * (kContactImpulseFactor / 2);
    int64_t limit = std::abs(row.impulse) / to_precise(kSubstepCount * kContactImpulseFactor);
    if (Int128{limit} * divisor > force_max) {
      limit = static_cast<int64_t>(force_max / divisor);
    }
    *warm_start_impulses_[index] =
        narrow(std::clamp<int64_t>(*warm_start_impulses_[index], -limit, limit));
  }
}

void IslandProjector::sort_constraints(const State& state) {
  for (const Constraint& constraint : constraints_) {
    for (const BodyIndex index : constraint.body_indices) {
      degrees_[index] += state.bounds[index].traits.dynamic_mask != 0 ? 1 : 0;
    }
  }
  // Exceeds 1 only after a pass has found no leaf, which means that the rest has loops.
  uint8_t degree_max = 1;
  for (auto sorted_end = constraints_.begin(); sorted_end != constraints_.end(); ++degree_max) {
    for (Constraint& constraint : std::span(sorted_end, constraints_.end())) {
      const auto [index_a, index_b] = constraint.body_indices;
      if (std::min(degrees_[index_a], degrees_[index_b]) <= std::max<uint8_t>(degree_max, 1)) {
        for (const BodyIndex index : {index_a, index_b}) {
          degrees_[index] -= degrees_[index] != 0 ? 1 : 0;
        }
        std::swap(constraint, *sorted_end++);
        degree_max = 0;
      }
    }
  }
}

void IslandProjector::project_island(State& state, Workspace& workspace, uint32_t root) {
  rows_ = {};
  warm_start_impulses_.clear();
  constraints_.clear();
  const Island& island = workspace.island_table.get_island(root);
  for (const uint16_t index : workspace.island_table.get_contacts(island)) {
    if (results_[index].point_bits != 0) {
      const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
      constraints_.push_back({{contact.index_a, contact.index_b}, index, true});
    }
  }
  for (const uint16_t index : workspace.island_table.get_joints(island)) {
    if (state.joints[index].definition.type != JointType::kSpring) {
      constraints_.push_back({state.joints[index].body_indices, index, false});
    }
  }
  if (constraints_.size() > kConstraintCountMax) {
    return;
  }
  sort_constraints(state);
  for (const Constraint& constraint : constraints_) {
    if (constraint.is_contact) {
      add_contact_rows(state, workspace, constraint.index);
      continue;
    }
    for (const JointRows joint = export_joint_rows(workspace, constraint.index);
         const SourceRow& source : joint.get_rows()) {
      add_row(workspace, source.constraint, 0, -DirectSolver::kImpulseMax,
              DirectSolver::kImpulseMax);
      warm_start_impulses_.push_back(nullptr);
    }
  }
  DirectSolver& solver = workspace.direct_solver;
  int64_t budget = kBudgetPerRow * std::ssize(rows_);
  if (!solver.solve_rows(rows_, budget, kSweepCountMax)) {
    return;
  }
  for (const DirectRow& row : rows_) {
    for (const int side : {0, 1}) {
      if (const BodyIndex index = row.body_indices[side]; row.is_dynamic[side]) {
        workspace.solver_bodies[index].velocity = solver.get_velocity(index, 0);
      }
    }
  }
  limit_warm_start(state);
}

void IslandProjector::project_islands(State& state, Workspace& workspace) {
  measure_joints(state, workspace);
  measured_roots_.for_each([&](uint32_t root) {
    measured_roots_.erase(root);
    const IslandError error = std::exchange(errors_[root], {});
    const Fixed tolerance = std::max(error.speed_max / kRelativeToleranceInverse, kToleranceMin);
    if (error.residual_sum > tolerance &&
        workspace.island_table.get_island(root).method.is_projectable) {
      project_island(state, workspace, root);
    }
  });
}

}  // namespace tickarena::physics

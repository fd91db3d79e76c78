#include "simulation/physics/joint_projector.hpp"

#include <algorithm>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// The kernels' joints are springs, which must stretch to carry a load. MechanismSolver would close
/// the same gap within a step.
constexpr Fixed kSoftJointTolerance = to_fixed(0.005);
constexpr Fixed kMechanismJointTolerance = to_fixed(0.001);
constexpr int kNewtonIterationCountMax = 8;
/// After this many halvings of its motion, a linkage returns to its start poses.
constexpr int kMotionHalvingCountMax = 4;
/// Bounds on one iteration, within which the rows are nearly linear, in m and rad.
constexpr int64_t kIterationTravelMax = to_fixed(0.5);
constexpr int64_t kIterationTurnMax = to_fixed(0.5);
/// Per axis, from the start pose. Queries and checkpoints rely on a body being near its box.
constexpr int64_t kProjectedTravelMax = 3 * kSpeedMax / (2 * kStepsPerSecond);
constexpr int32_t kProjectionCompliance = kUnitOne >> 16;
/// The multiplications of one solve.
constexpr int64_t kProjectionBudgetPerRow = 512;

/// Moves `bodies` by the solver's velocities, which are distances, or by the greatest fraction of
/// them that is within the bounds on one iteration.
void apply_displacements(State& state, const DirectSolver& solver,
                         std::span<const uint16_t> bodies) {
  int64_t fraction = kFixedOne;
  for (const BodyIndex index : bodies) {
    const int64_t arc_max =
        kIterationTurnMax * state.bounds[index].traits.gyration_radius / kFixedOne;
    for (const int axis : {0, 1, 2}) {
      const int64_t distance = std::abs(solver.get_precise_velocity(index)[axis]) / to_precise(1);
      fraction = std::min(fraction,
                          (axis == 2 ? arc_max : kIterationTravelMax) * kFixedOne / (distance + 1));
    }
  }
  for (const BodyIndex index : bodies) {
    const auto convert_axis = [&](int axis) {
      return narrow(solver.get_precise_velocity(index)[axis] / to_precise(1) * fraction *
                    kSubstepsPerSecond / kFixedOne);
    };
    Body& body = state.bodies[index];
    displace_body({body.transform.position, body.motion.angle},
                  {{convert_axis(0), convert_axis(1)}, convert_axis(2)}, body);
  }
}

}  // namespace

JointProjector::JointProjector() {
  bodies_.reserve(kBodyCountMax);
  end_poses_.reserve(DirectSolver::kRowCountMax);
  joints_.reserve(DirectSolver::kRowCountMax);
  equations_.reserve(DirectSolver::kRowCountMax);
}

bool JointProjector::build_equations(const State& state, Workspace& workspace) {
  equations_.clear();
  bool has_open_joint = false;
  JointBatchSet rebuilt_batches;
  JointRows rows;
  for (const MechanismConstraint& joint : joints_) {
    rebuild_joint_rows(state, workspace, joint.index, rebuilt_batches);
    export_joint_rows(workspace, joint.index, rows);
    const auto [start_error, error] = get_joint_errors(workspace, joint.index);
    has_open_joint |= error > std::max(start_error, tolerance_);
    // The margin lets the iteration end below the start error.
    const int64_t excess = std::max(error - (start_error - start_error / 16), 0);
    for (const SourceRow& row : rows.get_rows()) {
      if (row.kind == RowKind::kMotor || row.impulse_max == 0) {
        continue;
      }
      constexpr Precise kImpulseLimit = to_precise(DirectSolver::kImpulseMax);
      const bool is_limit = row.kind == RowKind::kLimit;
      const int64_t distance =
          is_limit && row.error > 0 ? row.error : row.error * excess / std::max(error, 1);
      equations_.push_back({.compliance = kProjectionCompliance,
                            .target = -to_precise(distance),
                            .impulse_min = is_limit ? 0 : -kImpulseLimit,
                            .impulse_max = kImpulseLimit});
      equations_.back().set_geometry(row.constraint);
    }
  }
  return has_open_joint;
}

JointProjector::Outcome JointProjector::project_poses(State& state, Workspace& workspace) {
  DirectSolver& solver = workspace.direct_solver;
  for (int count = 0; build_equations(state, workspace); ++count) {
    if (count == kNewtonIterationCountMax) {
      return Outcome::kOpen;
    }
    for (const DirectRow& equation : equations_) {
      for (const BodyIndex index : equation.body_indices) {
        solver.set_velocity(index, {});
      }
    }
    int64_t budget = kProjectionBudgetPerRow * std::ssize(equations_);
    if (equations_.size() > DirectSolver::kRowCountMax || !solver.solve_rows(equations_, budget)) {
      return Outcome::kOverBudget;
    }
    apply_displacements(state, solver, bodies_);
  }
  const bool is_within_travel_limit = std::ranges::all_of(bodies_, [&](BodyIndex index) {
    const Vector2 travel =
        state.bodies[index].transform.position - workspace.start_poses[index].position;
    return std::max(std::abs(travel.x), std::abs(travel.y)) <= kProjectedTravelMax;
  });
  return is_within_travel_limit ? Outcome::kClosed : Outcome::kOpen;
}

void JointProjector::project_velocities(State& state, Workspace& workspace) {
  DirectSolver& solver = workspace.direct_solver;
  for (DirectRow& equation : equations_) {
    // The gap of a limit may close within a substep.
    equation.target =
        equation.impulse_min == 0 ? std::min<Precise>(equation.target, 0) * kSubstepsPerSecond : 0;
    for (const BodyIndex index : equation.body_indices) {
      const Motion& motion = state.bodies[index].motion;
      solver.set_velocity(index, {motion.velocity, motion.spin});
    }
  }
  int64_t budget = kProjectionBudgetPerRow * std::ssize(equations_);
  if (!solver.solve_rows(equations_, budget)) {
    return;
  }
  for (const BodyIndex index : bodies_) {
    const Twist velocity = solver.get_velocity(index, 0);
    Motion& motion = state.bodies[index].motion;
    motion.velocity = {clamp_magnitude(velocity.linear.x, kSpeedMax),
                       clamp_magnitude(velocity.linear.y, kSpeedMax)};
    motion.spin = clamp_magnitude(velocity.spin, state.bounds[index].traits.spin_max);
  }
}

void JointProjector::project_linkage(State& state, Workspace& workspace) {
  end_poses_.clear();
  for (const BodyIndex index : bodies_) {
    end_poses_.push_back(
        {state.bodies[index].transform.position, state.bodies[index].motion.angle});
  }
  const auto set_motion_fraction = [&](int32_t fraction) {
    for (size_t position = 0; const BodyIndex index : bodies_) {
      assign_pose(interpolate_pose(workspace.start_poses[index], end_poses_[position++], fraction),
                  state.bodies[index]);
    }
  };
  Outcome outcome = project_poses(state, workspace);
  for (int count = 1; outcome == Outcome::kOpen && count <= kMotionHalvingCountMax + 1; ++count) {
    set_motion_fraction(count <= kMotionHalvingCountMax ? kUnitOne >> count : 0);
    outcome = project_poses(state, workspace);
  }
  if (outcome == Outcome::kClosed) {
    project_velocities(state, workspace);
  } else {
    // The linkage is too large, or a kinematic body pulls it apart.
    set_motion_fraction(kUnitOne);
  }
}

void JointProjector::project_opened_linkages(State& state, Workspace& workspace,
                                             bool are_abandoned) {
  tolerance_ = are_abandoned ? kMechanismJointTolerance : kSoftJointTolerance;
  find_opened_joints(workspace, tolerance_, opened_bodies_);
  while (!opened_bodies_.is_empty()) {
    const BodyIndex index = opened_bodies_.get_first();
    opened_bodies_.erase(index);
    if (workspace.mechanism_solver.get_abandoned_bodies().contains(index) != are_abandoned) {
      continue;
    }
    collect_linkage(state, index, bodies_);
    for (const BodyIndex member : bodies_) {
      opened_bodies_.erase(member);
    }
    list_rigid_joints(state, bodies_, joints_);
    project_linkage(state, workspace);
  }
}

void JointProjector::project_linkages(State& state, Workspace& workspace) {
  project_opened_linkages(state, workspace, /*are_abandoned=*/false);
  if (!workspace.mechanism_solver.get_abandoned_bodies().is_empty()) {
    // The rows of a mechanism predate the rounding of its final poses.
    update_joint_rows(state, workspace);
    project_opened_linkages(state, workspace, /*are_abandoned=*/true);
  }
}

}  // namespace tickarena::physics

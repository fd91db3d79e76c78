#include "simulation/physics/joint_block_solver.hpp"

#include <cstdlib>

#include "simulation/physics/joint_solver.hpp"

namespace tickarena::physics {
namespace {

constexpr size_t kBlockJointCountMax = 64;
constexpr size_t kBlockRowCountMax = kBlockJointCountMax * kJointRowCountMax;
static_assert(kBlockRowCountMax <= DirectSolver::kRowCountMax);
/// The multiplications of one pass.
constexpr int64_t kBlockBudgetPerRow = 256;
constexpr int32_t kBlockCompliance = kUnitOne >> 16;
/// The fraction of an error that is corrected per second.
constexpr int64_t kCorrectionRate = 30;
/// A joint that is wider open stays soft.
constexpr Fixed kBlockErrorMax = to_fixed(0.02);

/// Returns false if the joint would be unstable without the kernels' softness.
bool can_be_rigid(const State& state, uint32_t joint_index, const JointRows& joint) {
  return std::ranges::none_of(joint.get_rows(), [&](const SourceRow& row) {
    return row.kind == RowKind::kRigid &&
           (std::abs(row.error) > kBlockErrorMax ||
            is_tension_excessive(state, joint_index, row.constraint,
                                 to_precise(row.constraint.impulse) / 2));
  });
}

DirectRow make_equation(const SourceRow& row, bool corrects_errors) {
  const Precise impulse_max = to_precise(std::min<int64_t>(row.impulse_max, kJointImpulseMax));
  DirectRow equation{.compliance = kBlockCompliance,
                     .impulse = to_precise(row.constraint.impulse),
                     .impulse_min = row.kind == RowKind::kLimit ? 0 : -impulse_max,
                     .impulse_max = impulse_max};
  equation.set_geometry(row.constraint);
  int64_t velocity = row.constraint.target_velocity;
  if (row.kind == RowKind::kLimit && row.error > 0) {
    velocity = -int64_t{row.error} * kSubstepsPerSecond;
  } else if (row.kind != RowKind::kMotor && corrects_errors) {
    velocity = -clamp_magnitude(row.error, kBlockErrorMax) * kCorrectionRate;
  }
  // The compliance applies only to the change of the impulse.
  equation.target = to_precise(velocity) + equation.impulse / (kUnitOne / kBlockCompliance);
  return equation;
}

}  // namespace

JointBlockSolver::JointBlockSolver() {
  joint_indices_.reserve(kBlockJointCountMax);
  sources_.reserve(kBlockRowCountMax);
  equations_.reserve(kBlockRowCountMax);
}

void JointBlockSolver::select_joints(const State& state, Workspace& workspace) {
  joint_indices_.clear();
  state.awake_joints.for_each([&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    // The kernels solve a single joint exactly, and a loop needs their softness.
    const auto needs_block = [&](BodyIndex index) {
      return state.properties[index].type == BodyType::kDynamic &&
             state.properties[index].joint_count > 1 &&
             !workspace.mechanism_solver.is_member(index) &&
             !workspace.mechanism_selector.has_loop(workspace.partition.find_root(index));
    };
    if (joint_indices_.size() < kBlockJointCountMax &&
        joint.definition.type != JointType::kSpring && !is_kernel_sufficient(state, joint) &&
        std::ranges::any_of(joint.body_indices, needs_block)) {
      joint_indices_.push_back(joint_index);
    }
  });
}

void JointBlockSolver::solve_block(const State& state, Workspace& workspace, bool corrects_errors) {
  DirectSolver& solver = workspace.direct_solver;
  sources_.clear();
  equations_.clear();
  for (const uint16_t joint_index : joint_indices_) {
    const JointRows joint = export_joint_rows(workspace, joint_index);
    if (!can_be_rigid(state, joint_index, joint)) {
      continue;
    }
    for (const BodyIndex index : state.joints[joint_index].body_indices) {
      solver.set_velocity(index, workspace.solver_bodies[index].velocity);
    }
    for (uint16_t row_index = 0; const SourceRow& row : joint.get_rows()) {
      sources_.push_back({joint_index, row_index++});
      equations_.push_back(make_equation(row, corrects_errors));
    }
  }
  int64_t budget = kBlockBudgetPerRow * std::ssize(equations_);
  if (equations_.empty() || !solver.solve_rows(equations_, budget)) {
    return;
  }
  for (size_t position = 0; position < equations_.size(); ++position) {
    const DirectRow& equation = equations_[position];
    set_joint_impulse(workspace, sources_[position].joint_index, sources_[position].row_index,
                      narrow(round_precise(equation.impulse, 0)));
    for (const BodyIndex index : equation.body_indices) {
      workspace.solver_bodies[index].velocity = solver.get_velocity(index, 0);
    }
  }
}

}  // namespace tickarena::physics

#include "simulation/physics/joint_block_solver.hpp"

#include <cstdlib>

#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/method_selector.hpp"

namespace tickarena::physics {
namespace {

/// The further joints of an island stay soft.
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
            is_tension_excessive(estimate_curvature(state, state.joints[joint_index]),
                                 row.constraint, to_precise(row.constraint.impulse) / 2));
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
  joint_indices_.reserve(kJointCountMax);
  block_sizes_.reserve(kJointCountMax);
  sources_.reserve(kBlockRowCountMax);
  equations_.reserve(kBlockRowCountMax);
}

void JointBlockSolver::select_island_joints(const State& state, Workspace& workspace,
                                            const Island& island) {
  // The kernels solve a single joint exactly.
  const auto has_several_joints = [&](BodyIndex index) {
    return state.properties[index].type == BodyType::kDynamic &&
           state.properties[index].joint_count > 1;
  };
  uint16_t block_size = 0;
  for (const uint16_t joint_index : workspace.island_table.get_joints(island)) {
    const Joint& joint = state.joints[joint_index];
    if (block_size < kBlockJointCountMax && joint.definition.type != JointType::kSpring &&
        !is_kernel_sufficient(state, joint) &&
        std::ranges::any_of(joint.body_indices, has_several_joints)) {
      // A loop needs the softness of the kernels.
      if (block_size == 0 && has_joint_loop(state, workspace, island)) {
        return;
      }
      joint_indices_.push_back(joint_index);
      ++block_size;
    }
  }
  if (block_size != 0) {
    block_sizes_.push_back(block_size);
  }
}

void JointBlockSolver::select_joints(const State& state, Workspace& workspace) {
  joint_indices_.clear();
  block_sizes_.clear();
  if (state.awake_joints.is_empty()) {
    return;
  }
  for (const uint16_t root : workspace.island_table.get_roots()) {
    if (const Island& island = workspace.island_table.get_island(root);
        island.joints.count > 1 && !island.method.is_mechanism && !island.method.is_projectable) {
      select_island_joints(state, workspace, island);
    }
  }
}

void JointBlockSolver::solve_blocks(const State& state, Workspace& workspace,
                                    bool corrects_errors) {
  for (size_t offset = 0; const uint16_t block_size : block_sizes_) {
    solve_block(state, workspace, std::span(joint_indices_).subspan(offset, block_size),
                corrects_errors);
    offset += block_size;
  }
}

void JointBlockSolver::solve_block(const State& state, Workspace& workspace,
                                   std::span<const uint16_t> joint_indices, bool corrects_errors) {
  DirectSolver& solver = workspace.direct_solver;
  sources_.clear();
  equations_.clear();
  for (const uint16_t joint_index : joint_indices) {
    const JointRows joint = export_joint_rows(workspace, joint_index);
    if (!can_be_rigid(state, joint_index, joint)) {
      continue;
    }
    const auto [index_a, index_b] = state.joints[joint_index].body_indices;
    const bool is_corrected =
        corrects_errors && !are_corrections_suspended(state, index_a, index_b);
    for (const BodyIndex index : {index_a, index_b}) {
      solver.set_velocity(index, workspace.solver_bodies[index].velocity);
    }
    for (uint16_t row_index = 0; const SourceRow& row : joint.get_rows()) {
      sources_.push_back({joint_index, row_index++});
      equations_.push_back(make_equation(row, is_corrected));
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

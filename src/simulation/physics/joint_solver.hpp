#pragma once

#include "simulation/physics/contact_solver.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// Builds the constraints of Workspace::joint_indices.
void prepare_joints(State& state, Workspace& workspace);

/// Adds those of joints that have woken within the step, and leaves all others unchanged.
void add_joints(State& state, Workspace& workspace, std::span<const uint16_t> joint_indices);

/// Recomputes the constraints from the bodies' present transforms.
void update_joint_rows(const State& state, Workspace& workspace);

using JointBatchSet = BitSet<kJointCountMax>;

/// The same for one joint, after a further change of its transforms within a substep. It may
/// rebuild other joints too, which `rebuilt_batches` records for later calls.
void rebuild_joint_rows(const State& state, Workspace& workspace, uint32_t joint_index,
                        JointBatchSet& rebuilt_batches);

/// Applies the part of the accumulated impulses that begin_substep() does not repeat: all of them
/// in the first substep, and afterwards what the rotation of the constraints has changed.
void warm_start_joints(Workspace& workspace);

void solve_joints(Workspace& workspace, SolverPass pass);

/// Stores the impulses in the joints.
void finish_joints(Workspace& workspace);

struct JointRows {
  [[nodiscard]] std::span<const SourceRow> get_rows() const { return std::span(rows).first(count); }

  std::array<SourceRow, kJointRowCountMax> rows;
  uint32_t count = 0;
};

/// Returns the present rows of an awake joint, in the order of Joint::impulses.
[[nodiscard]] JointRows export_joint_rows(Workspace& workspace, uint32_t joint_index);
/// The same without initializing the unused elements of `rows`, which a loop can reuse.
void export_joint_rows(Workspace& workspace, uint32_t joint_index, JointRows& rows);
/// The same into the first elements of `rows`. Returns their count.
uint32_t export_joint_rows(Workspace& workspace, uint32_t joint_index, std::span<SourceRow> rows);
/// Replaces the accumulated impulse of one of those rows, without changing a velocity.
void set_joint_impulse(Workspace& workspace, uint32_t joint_index, uint32_t row_index,
                       Fixed impulse);

/// The greatest error of a joint's rigid rows and limits: a displacement that closes the joint, in
/// which a turn counts at the body's radius of gyration. Zero for a spring.
struct JointErrors {
  /// When the joint was added to this step.
  Fixed start = 0;
  /// Of its present rows.
  Fixed present = 0;
};

[[nodiscard]] JointErrors get_joint_errors(Workspace& workspace, uint32_t joint_index);

/// Adds a dynamic body of each joint to `bodies` whose error has grown, and exceeds `error_min`.
void find_opened_joints(Workspace& workspace, Fixed error_min, BodySet& bodies);

}  // namespace tickarena::physics

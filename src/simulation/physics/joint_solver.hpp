#pragma once

#include "simulation/physics/contact_solver.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// Builds the constraints of the awake joints.
void prepare_joints(State& state, Workspace& workspace);

/// Recomputes the constraints from the bodies' present transforms.
void update_joint_rows(const State& state, Workspace& workspace);

/// Applies the part of the accumulated impulses that begin_substep() does not repeat: all of them
/// in the first substep, and afterwards what the rotation of the constraints has changed.
void warm_start_joints(Workspace& workspace);

void solve_joints(Workspace& workspace, SolverPass pass);

/// Stores the impulses in the joints.
void finish_joints(Workspace& workspace);

/// Appends the rows of an awake joint, other than its motor and limits, to `rows`.
void append_rigid_rows(Workspace& workspace, uint32_t joint_index, std::vector<ImpactRow>& rows);

}  // namespace tickarena::physics

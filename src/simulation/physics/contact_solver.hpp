#pragma once

#include "simulation/physics/workspace.hpp"

/// Soft-step contact solver: each substep solves with a soft push-out, integrates the positions,
/// and then relaxes, which removes the velocity that the push-out added.
namespace tickarena::physics {

enum class SolverPass : uint8_t { kPush, kRelax };

/// Builds the constraints of `workspace.graph`.
void prepare_contacts(const State& state, Workspace& workspace);

/// Applies the impulses of the previous step. Only the first substep needs it; see begin_substep().
void warm_start_contacts(Workspace& workspace);

void solve_contacts(Workspace& workspace, SolverPass pass);

/// Applies restitution to the impacts of the next substep, one contact at a time. That cannot add
/// energy, and it passes an impact along a row of bodies as Newton's cradle does.
void bounce_contacts(const Settings& settings, Workspace& workspace);

/// Stores the impulses in the pairs.
void finish_contacts(State& state, Workspace& workspace);

}  // namespace tickarena::physics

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

void solve_contacts(const State& state, Workspace& workspace, SolverPass pass);

/// Applies restitution to the impacts of this substep, whose warm start must be complete. Returns
/// true if there was one.
bool solve_impacts(State& state, Workspace& workspace, int substep);

/// Disables the contacts whose Manifold::Point::release_substep is `substep`.
void release_contacts(Workspace& workspace, int substep);

/// Stores the impulses in the pairs. With `is_final`, also passes the residuals to IslandProjector.
void finish_contacts(State& state, Workspace& workspace, bool is_final);

}  // namespace tickarena::physics

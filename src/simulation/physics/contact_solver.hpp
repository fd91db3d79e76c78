#pragma once

#include "simulation/physics/workspace.hpp"

/// Soft-step contact solver: each substep solves with a soft push-out, integrates the positions,
/// and then relaxes, which removes the velocity that the push-out added.
namespace tickarena::physics {

enum class SolverPass : uint8_t { kPush, kRelax };

/// Applies the impulses of the previous step. Only the first substep needs it; see begin_substep().
void warm_start_contacts(Workspace& workspace);

void solve_contacts(const State& state, Workspace& workspace, SolverPass pass);

/// Stores the impulses in the pairs, and passes the residuals to IslandProjector.
void finish_contacts(State& state, Workspace& workspace);

}  // namespace tickarena::physics

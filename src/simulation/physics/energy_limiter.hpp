#pragma once

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

/// Returns true if the island has no spring, running motor or moving kinematic body.
[[nodiscard]] bool is_island_passive(const State& state, const Workspace& workspace,
                                     const Island& island);

/// Keeps the kernels from adding kinetic energy to an island with IslandMethod::has_energy_limit.
/// The push-out of a deep overlap can wedge a body out at a speed that the relaxation cannot take
/// back, and a taut chain is unstable.
///
/// Follows the relaxation, and needs Workspace::impact_bodies. Scales the velocity changes that the
/// island's constraints have caused in this substep, which conserves its momentum.
void limit_energies(const State& state, Workspace& workspace);

}  // namespace tickarena::physics

#pragma once

#include <cstdint>
#include <span>

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// Adds the contacts with restitution or an exact impact that close within this substep, or almost
/// do, to Workspace::impact_queue. The warm start of the substep must be complete.
void find_impacts(const State& state, Workspace& workspace);

/// The same for only `contact_indices`, from their present manifolds and displacements. They must
/// be solved contacts, but need not have batches yet.
void find_impacts(const State& state, Workspace& workspace,
                  std::span<const uint16_t> contact_indices);

}  // namespace tickarena::physics

#pragma once

#include <cstdint>
#include <span>

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// Builds the kernels' constraints for the contacts of Workspace::graph.
void prepare_contacts(const State& state, Workspace& workspace);

/// Builds those of the contacts that were added since, and leaves all others unchanged.
void prepare_new_contacts(const State& state, Workspace& workspace);

/// Reloads the manifold and the stiffness of each of the prepared `contact_indices`, and keeps its
/// impulses. No other contact's result changes.
void update_contacts(const State& state, Workspace& workspace,
                     std::span<const uint16_t> contact_indices);

/// Recomputes all separations after impacts have changed displacements.
void update_contact_separations(Workspace& workspace);

/// Stores the present impulses of the island's prepared contacts in their pairs.
void store_contact_impulses(State& state, Workspace& workspace, const Island& island);

}  // namespace tickarena::physics

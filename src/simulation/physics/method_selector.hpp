#pragma once

#include <cstdint>

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

/// A contact with a smaller gap may carry a load within the step.
inline constexpr Fixed kRestingGapMax = to_fixed(0.001);
/// An island with more contacts has the default IslandMethod.
inline constexpr uint32_t kRefinedContactCountMax = 512;

/// Returns true for a slowly turning, lightly loaded distance joint between the centers of similar
/// bodies on a damped floor. There the kernels err by under 1% of what damping removes.
/// The same holds for such hinges without a motor or limits, and for any such joint whose bodies
/// are static or have no other joint.
[[nodiscard]] bool is_kernel_sufficient(const State& state, const Joint& joint);

/// Returns true for two turning polygons, or for a turning polygon and a ball.
[[nodiscard]] bool has_turning_surface(ContactGraph::Contact contact, Fixed spin_a, Fixed spin_b);

/// Returns true if the contact is in a refined island, and has existed since the start of the step.
[[nodiscard]] bool is_contact_refined(const Workspace& workspace, uint32_t contact_index);

/// Sets Island::method, in a time that is bounded by the island's size.
void select_method(const State& state, Workspace& workspace, Island& island);

/// Sets Island::is_struck and Island::method for all islands. Precedes sweep_contacts().
void select_methods(const State& state, Workspace& workspace);

/// Sets Manifold::Point::is_exact_impact for the contacts of `island` if it is a mechanism.
void mark_mechanism_impacts(const State& state, Workspace& workspace, const Island& island);

/// The same for all islands, and for the open contacts of those with exact impacts. Follows
/// refine_contacts().
void mark_exact_impacts(const State& state, Workspace& workspace);

}  // namespace tickarena::physics

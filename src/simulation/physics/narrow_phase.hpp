#pragma once

#include <array>
#include <cstdint>

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// The number of pairs of each kind that the narrow phase has processed in this step.
using PairCursors = std::array<uint32_t, kPairKindCount>;

/// Adds a contact to `workspace.graph` for each pair from `cursors` on whose shapes touch or may
/// touch during this step, and advances `cursors`. Wakes the sleeping bodies of those contacts.
void find_contacts(State& state, Workspace& workspace, PairCursors& cursors);

/// Gives each of Workspace::closing_contacts the geometry of its time of impact, or that of a time
/// at which the shapes are seen to miss each other.
void sweep_contacts(const State& state, Workspace& workspace);

}  // namespace tickarena::physics

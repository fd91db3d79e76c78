#pragma once

#include <array>
#include <cstdint>

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// The number of pairs of each kind that the narrow phase has processed in this step.
using PairCursors = std::array<uint32_t, kPairKindCount>;

/// Adds a contact to `graph` for each pair from `cursors` on whose shapes touch or may touch during
/// this step, and advances `cursors`. Wakes the sleeping bodies of those contacts.
void find_contacts(State& state, ContactGraph& graph, PairCursors& cursors);

}  // namespace tickarena::physics

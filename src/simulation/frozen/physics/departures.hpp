#pragma once

#include "simulation/frozen/physics/workspace.hpp"

namespace tickarena::frozen::physics {

/// Ends each of Workspace::rolling_contacts at the substep in which its ball flies off the end of
/// the edge. The contact's plane would otherwise carry the ball for the rest of the step.
void find_departures(const State& state, Workspace& workspace);

}  // namespace tickarena::frozen::physics

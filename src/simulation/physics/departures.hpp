#pragma once

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// Ends each of Workspace::rolling_contacts at the substep in which its ball flies off the end of
/// the edge. The contact's plane would otherwise carry the ball for the rest of the step.
void find_departures(const State& state, Workspace& workspace);

/// Disables the contacts whose Manifold::Point::release_substep is `substep`, which is not the
/// first.
void release_contacts(const State& state, Workspace& workspace, int substep);

}  // namespace tickarena::physics

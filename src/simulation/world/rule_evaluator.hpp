#pragma once

#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// Advances the countdown, or evaluates the rules, of a world that has a match and has just
/// stepped. Rules run once, in their order, and each for its subjects in ascending order of id.
void evaluate_rules(WorldState& state, TickEvents& events);

}  // namespace tickarena::world

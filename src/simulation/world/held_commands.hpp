#pragma once

#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// Applies the held forces, drives and drags to the engine's next step, and removes those that
/// expire with it.
void apply_holds(FlatMap<HoldKey, Hold>& holds, physics::Engine& engine);

/// Checks a hold of an untrusted checkpoint.
[[nodiscard]] bool is_valid_hold(HoldKind kind, const Hold& hold);

}  // namespace tickarena::world

#pragma once

#include "simulation/frozen/world/world_state.hpp"
#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// Returns the ids of the scene's bodies in a state of a frozen version, which records them only if
/// they have names. Returns nothing if the remaining bodies do not determine them.
[[nodiscard]] std::optional<BodyIdRange> deduce_scene_bodies(
    const frozen::world::WorldState& state);

}  // namespace tickarena::world

#pragma once

#include "simulation/frozen/world/world_state.hpp"
#include "simulation/world/world_state.hpp"

/// Continues a state of a frozen engine version in the newest one. The result depends only on what
/// a checkpoint holds. Poses, velocities and ids stay as they are. Fails only for a state that
/// descends from a forged checkpoint.
namespace tickarena::world {

[[nodiscard]] Result<physics::Engine> upgrade_engine(frozen::physics::Engine frozen_engine);
[[nodiscard]] Result<WorldState> upgrade_state(const frozen::world::WorldState& frozen_state);

}  // namespace tickarena::world

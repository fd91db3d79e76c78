#pragma once

#include "simulation/world/world.hpp"

namespace tickarena::scene {

/// Returns the scene that starts with the present bodies, joints and permissions of `world`,
/// without rovers. A body that a rule returns has its start. Omits what a scene document refuses:
/// bodies without room, joints that no longer fit, and rules that can no longer act.
[[nodiscard]] Result<world::Scene> capture_scene(const world::World& world);

}  // namespace tickarena::scene

#pragma once

#include <string>

#include "simulation/world/world.hpp"

namespace tickarena::scene {

/// Returns a scene document whose tick 0 has the present bodies, joints and permissions of `world`,
/// and the settings, starts and match of its scene. It omits rovers, their joints, and scores.
/// Returns kUnsupportedVersion for a world of an older engine version.
[[nodiscard]] Result<std::string> export_scene(const world::World& world);

}  // namespace tickarena::scene

#pragma once

#include "simulation/world/world.hpp"

namespace tickarena::api {

/// Returns, as JSON, what frames omit: the names and masses of bodies and the positions of joints.
[[nodiscard]] Bytes format_object_details(const world::World& world);

}  // namespace tickarena::api

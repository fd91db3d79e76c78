#pragma once

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// Returns true if at least `count` bodies contain `point`.
[[nodiscard]] bool is_point_covered(const State& state, Vector2 point, uint32_t count);

}  // namespace tickarena::physics

#pragma once

#include "simulation/frozen/physics/workspace.hpp"

namespace tickarena::frozen::physics {

/// Moves each body of `sweeps` back in front of the first static body that its center has entered
/// in this step. Contacts stop nearly all bodies; this catches those that were struck or crushed.
void stop_at_static_bodies(State& state, std::span<const Workspace::Sweep> sweeps);

/// Returns true if at least `count` bodies contain `point`.
[[nodiscard]] bool is_point_covered(const State& state, Vector2 point, uint32_t count);

}  // namespace tickarena::frozen::physics

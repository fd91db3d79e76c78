#pragma once

#include "simulation/physics/state.hpp"

/// Selects the worlds in which the costlier, more accurate methods are used.
namespace tickarena::physics {

/// The floor of a top view removes far more energy than any error of a contact does.
inline bool is_damped_floor(const State& state) {
  return state.settings.linear_damping >= to_fixed(1) && state.settings.gravity == Vector2{};
}

/// Returns true if IslandProjector measures and corrects the results of the kernels.
inline bool has_island_projection(const State& state) {
  return is_damped_floor(state);
}

/// Returns true if grazing contacts, and seams between loose bodies, are worth examining.
inline bool has_precise_grazing(const State& state) {
  return !is_damped_floor(state);
}

}  // namespace tickarena::physics

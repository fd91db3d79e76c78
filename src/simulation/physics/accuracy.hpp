#pragma once

#include "simulation/physics/state.hpp"

/// Selects the worlds in which the costlier, more accurate methods are used.
namespace tickarena::physics {

/// The floor of a top view removes far more energy than any error of a contact does.
inline bool is_damped_floor(const State& state) {
  return state.settings.linear_damping >= to_fixed(1) && state.settings.gravity == Vector2{};
}

/// Returns true if every impact is worth solving exactly.
inline bool is_small_experiment(const State& state) {
  return get_rules(state.version).has_mechanism_solver
             ? !is_damped_floor(state) && state.contact_count <= 64
             : state.settings.linear_damping == 0 && state.contact_count <= 32;
}

/// Returns true if only joints, uneven masses and restitution are worth the accurate methods.
inline bool is_crowded_or_damped(const State& state) {
  constexpr uint32_t kContactCountMax = 512;
  return is_damped_floor(state) || state.contact_count > kContactCountMax;
}

/// Returns true if seams between loose bodies are worth examining at any speed. It can be called
/// before the contacts are counted.
inline bool has_few_bodies(const State& state) {
  constexpr uint32_t kAwakeBodyCountMax = 128;
  return get_rules(state.version).has_mechanism_solver && !is_damped_floor(state) &&
         state.moved_body_count <= kAwakeBodyCountMax;
}

}  // namespace tickarena::physics

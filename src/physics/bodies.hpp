#pragma once

#include "physics/state.hpp"

namespace tickarena::physics {

/// Extends the per-body arrays to the index limit of State::body_ids.
void resize_body_arrays(State& state);

/// Writes a valid `definition` and all fields derived from it, except the box, to a free index.
void initialize_body(State& state, BodyId id, BodyIndex index, const BodyDefinition& definition);

/// Returns the box of a body that does not move.
[[nodiscard]] Box compute_resting_box(const Body& body);

/// Adds an initialized body that has its box to the tree and the hash. It is awake unless static.
void register_body(State& state, BodyIndex index);

[[nodiscard]] Fixed to_spin(const State& state, BodyIndex index, Fixed angular_velocity);

/// Returns body A's Q1.30 share of a change in the relative velocity; one body must be dynamic.
[[nodiscard]] int32_t compute_share(const BodyProperties& a, const BodyProperties& b);

/// Returns the change in a dynamic body's velocity that `force` causes in one substep.
[[nodiscard]] int64_t compute_velocity_change(const BodyProperties& properties, Force force);

}  // namespace tickarena::physics

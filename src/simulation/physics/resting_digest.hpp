#pragma once

#include "simulation/physics/state.hpp"

/// The state hash does not read sleeping and static bodies. Instead, whatever reads one verifies it
/// against State::resting_digests, so its corruption changes the hash of the first tick that it can
/// affect. Verifying an intact body changes nothing.
namespace tickarena::physics {

/// Follows the last change of a body that stops being awake.
void store_resting_digest(State& state, BodyIndex index);

/// Adds a mismatch to State::corruption_hash. Ignores an awake body.
void verify_resting_body(const State& state, BodyIndex index);

/// Verifies the bodies of all pairs and awake joints, which a step has read.
void verify_resting_neighbors(const State& state);

}  // namespace tickarena::physics

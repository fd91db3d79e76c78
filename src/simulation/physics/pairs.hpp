#pragma once

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// Returns true if the bodies may form a pair, in that order.
[[nodiscard]] bool is_pair_ordered(const State& state, BodyIndex index_a, BodyIndex index_b);
[[nodiscard]] PairKind get_pair_kind(const State& state, const Pair& pair);
[[nodiscard]] uint32_t get_pair_key(BodyIndex first_index, BodyIndex second_index);

/// Appends a pair whose key is absent. Unless an index is vacated, its bodies must be ordered.
void append_pair(State& state, PairKind kind, const Pair& pair);

/// Creates the missing pairs of State::unpaired_bodies and empties that set. Adds the bodies that
/// meet a limit on pairs to `deferred_bodies`; they must search again in the next step.
void find_pairs(State& state, Workspace& workspace, BodySet& deferred_bodies);

/// Deletes the pairs whose boxes are apart or whose bodies sleep, and keeps the order of the
/// others. That decides the order of later pairs, so its time must not depend on any body.
void prune_pairs(State& state);

/// The same for only the pairs of removed, relocated or newly jointed bodies.
void delete_obsolete_pairs(State& state);

}  // namespace tickarena::physics

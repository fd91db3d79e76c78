#pragma once

#include "simulation/frozen/physics/workspace.hpp"

namespace tickarena::frozen::physics {

/// The progress of the broad phase within one step.
struct PairSearch {
  QueryBudget budget{/*allowance=*/32, /*shared_count=*/65'536};
  /// The bodies that met a limit. They search again in the next step.
  BodySet deferred_bodies;
};

/// Returns true if the bodies may form a pair, in that order.
[[nodiscard]] bool is_pair_ordered(const State& state, BodyIndex index_a, BodyIndex index_b);
[[nodiscard]] PairKind get_pair_kind(const State& state, const Pair& pair);
[[nodiscard]] uint32_t get_pair_key(BodyIndex first_index, BodyIndex second_index);

/// Appends a pair whose key is absent. Unless an index is vacated, its bodies must be ordered.
void append_pair(State& state, PairKind kind, const Pair& pair);

/// Creates the missing pairs of State::unpaired_bodies and empties that set.
void find_pairs(State& state, PairSearch& search);

/// Deletes the pairs that are no longer needed and keeps the order of the others.
void prune_pairs(State& state);

}  // namespace tickarena::frozen::physics

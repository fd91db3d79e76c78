#pragma once

#include <array>
#include <cstdint>

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

/// The number of pairs of each kind that the narrow phase has processed in this step.
using PairCursors = std::array<uint32_t, kPairKindCount>;

/// Adds a contact to `workspace.graph` for each pair from `cursors` on whose shapes touch or may
/// touch during this step, and advances `cursors`. Wakes the sleeping bodies of those contacts.
void find_contacts(State& state, Workspace& workspace, PairCursors& cursors);

/// Gives each of Workspace::closing_contacts the geometry of its time of impact, or that of a time
/// at which the shapes are seen to miss each other.
void sweep_contacts(const State& state, Workspace& workspace);

/// In a refined island, gives each contact that carries a load at one point the
/// normal and the arms of the middle of the step. A tipping box or a ball on a curve then follows a
/// chord of its path. On the tangent it would rise, and lose that energy.
void refine_contacts(const State& state, Workspace& workspace);

/// Selects ImpactSolver for the contact if it is open, even if it approaches too slowly for a
/// sweep.
void mark_open_contact(ContactGraph& graph, uint32_t contact_index);

struct PairSweep {
  /// Its separations are as of the start of the sweep.
  Manifold manifold;
  /// The shapes may touch within a step.
  bool is_contact = false;
  /// `manifold` has the geometry of the time of impact.
  bool is_closing = false;
  /// The gap stays open unless a velocity changes.
  bool is_open = false;
  bool may_be_seam = false;
};

/// As find_contacts() and sweep_contacts() for one pair, with `bodies` in place of its own.
[[nodiscard]] PairSweep sweep_pair(const State& state, PairKind kind, const Pair& pair,
                                   const std::array<Body, 2>& bodies);

}  // namespace tickarena::physics

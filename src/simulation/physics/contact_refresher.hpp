#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/pair_adjacency.hpp"

namespace tickarena::physics {

struct Workspace;

/// Returns the manifold of `contact` as of `delay` substeps after the present displacements.
[[nodiscard]] Manifold predict_manifold(const State& state, const Workspace& workspace,
                                        ContactGraph::Contact contact, Fixed delay);

/// Repeats the collision detection for the bodies that a round of impacts has deflected, so that a
/// further impact within the step is found and has the geometry of its own time. It changes only
/// the island of those bodies and what that touches, within a budget that the island has for each
/// step.
class ContactRefresher {
 public:
  ContactRefresher();

  void begin_step() { adjacency_.clear(); }
  /// `bodies` must belong to one island. May add pairs and contacts, wake bodies, merge islands and
  /// change their methods. Adds each contact whose impact may have changed to `outdated_contacts`.
  void refresh_bodies(State& state, Workspace& workspace, int substep,
                      std::span<const uint16_t> bodies, ContactSet& outdated_contacts);
  /// Follows the impacts of a substep. Passes the changes to the kernels and to MechanismSolver.
  void update_constraints(const State& state, Workspace& workspace);

 private:
  /// Fills `candidates_` with the pairs of `bodies_`.
  void collect_candidates(const State& state, const ContactGraph& graph);
  /// Adds the pair's contact or replaces its manifold, if the present one is wrong.
  void update_candidate(State& state, Workspace& workspace, const PairAdjacency::Entry& candidate);
  /// Selects the methods of the islands of `refreshed_roots_` again.
  void update_islands(State& state, Workspace& workspace);

  PairAdjacency adjacency_;
  /// The remaining budget of the present call, and its bodies, pairs, contacts and islands.
  int64_t budget_ = 0;
  std::vector<uint16_t> bodies_;
  std::vector<PairAdjacency::Entry> candidates_;
  ContactSet refreshed_contacts_;
  BodySet refreshed_roots_;
  /// The unions of those sets since the last update_constraints().
  ContactSet changed_contacts_;
  BodySet changed_roots_;
  std::vector<uint16_t> contact_indices_;
};

}  // namespace tickarena::physics

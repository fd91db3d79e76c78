#pragma once

#include <cstdint>
#include <vector>

#include "simulation/physics/contact_graph.hpp"

namespace tickarena::physics {

struct Workspace;

/// Returns the manifold of `contact` as of `delay` substeps after the start of this one. The bodies
/// must not have moved in this substep yet.
[[nodiscard]] Manifold predict_manifold(const State& state, const Workspace& workspace,
                                        ContactGraph::Contact contact, Fixed delay);

/// Repeats the collision detection for the bodies that a round of impacts has deflected, so that a
/// further impact within the step is found and has the geometry of its own time.
class ContactRefresher {
 public:
  ContactRefresher();

  /// Renews the budget that bounds the work of one step.
  void begin_step();
  /// Follows ImpactSolver::solve_round(). May add pairs and contacts, append to
  /// State::moved_bodies, and prepare all constraints again.
  void refresh_contacts(State& state, Workspace& workspace, int substep);

 private:
  static constexpr uint32_t kNoContact = UINT32_MAX;

  struct Candidate {
    PairKind kind = PairKind::kCircles;
    uint32_t pair_index = 0;
    uint32_t contact_index = kNoContact;
  };

  /// Lists the pairs of `bodies`.
  void collect_candidates(const State& state, const ContactGraph& graph, const BodySet& bodies);
  /// Adds the pair's contact or replaces its manifold, if the present one is wrong.
  void update_candidate(State& state, Workspace& workspace, const Candidate& candidate);
  /// Stores the impulses and lets the graph change, unless that has been done.
  void open_graph(State& state, Workspace& workspace);

  std::vector<Candidate> candidates_;
  bool is_graph_open_ = false;
  int64_t budget_ = 0;
};

}  // namespace tickarena::physics

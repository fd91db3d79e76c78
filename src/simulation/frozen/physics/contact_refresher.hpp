#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "simulation/frozen/physics/contact_graph.hpp"

namespace tickarena::frozen::physics {

struct Workspace;

/// Returns the pose of an awake body at the start of the step. Valid until the last substep moves
/// the bodies.
[[nodiscard]] Pose get_start_pose(const State& state, const Workspace& workspace, BodyIndex index);

/// Returns the manifold of `contact` as of `delay` substeps after the present displacements.
/// Workspace::start_poses must have its awake bodies.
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
  /// State::moved_bodies, and prepare all constraints again. Returns true if it has done that.
  bool refresh_contacts(State& state, Workspace& workspace, int substep);
  /// The same before the first round, for the polygons that have spun quickly since an impact of
  /// this step. While one corner touches, a sweep cannot find the impact of the next.
  bool refresh_spinning_bodies(State& state, Workspace& workspace, int substep);
  /// Returns how much of their budgets the scopes have used in this step.
  [[nodiscard]] int64_t get_spent_budget() const { return spent_budget_; }

 private:
  static constexpr uint32_t kNoContact = UINT32_MAX;

  struct Candidate {
    PairKind kind = PairKind::kCircles;
    uint32_t pair_index = 0;
    uint32_t contact_index = kNoContact;
  };

  bool refresh_bodies(State& state, Workspace& workspace, int substep, BodySet bodies);
  /// Lists the pairs of `bodies`.
  void collect_candidates(const State& state, const ContactGraph& graph, const BodySet& bodies);
  /// Adds the pair's contact or replaces its manifold, if the present one is wrong.
  void update_candidate(State& state, Workspace& workspace, const Candidate& candidate);
  /// Stores the impulses and lets the graph change, unless that has been done.
  void open_graph(State& state, Workspace& workspace);

  std::vector<Candidate> candidates_;
  BodySet spinning_bodies_;
  bool is_graph_open_ = false;
  /// By ImpactScope, what remains of this step. `budget_` is that of the present scope.
  std::array<int64_t, 2> scope_budgets_{};
  int64_t budget_ = 0;
  int64_t spent_budget_ = 0;
};

}  // namespace tickarena::frozen::physics

#pragma once

#include <cstdint>
#include <vector>

#include "simulation/physics/impact_collector.hpp"
#include "simulation/physics/impulse_solver.hpp"

namespace tickarena::physics {

/// Applies restitution, in rounds. A round has the earliest impacts of one island. They are solved
/// together, with the rigid joints and the supports of their bodies, so a symmetric impact has a
/// symmetric result. An impact that another one causes belongs to a later round, so it passes along
/// a row of bodies as in Newton's cradle.
class ImpactSolver {
 public:
  ImpactSolver();
  ImpactSolver(const ImpactSolver&) = delete;
  ImpactSolver& operator=(const ImpactSolver&) = delete;

  /// Solves the impacts of `substep`, whose warm start must be complete. Returns false if that has
  /// changed no velocity, displacement or contact in `workspace`.
  [[nodiscard]] bool solve_substep(State& state, Workspace& workspace, int substep);
  /// Returns Impact::delay of the body's last impact in this substep, or zero.
  [[nodiscard]] Fixed get_last_delay(BodyIndex index) const { return times_.get_last_delay(index); }

 private:
  /// A sweep assumes a straight path. While one corner of a spinning polygon touches, it also
  /// cannot find the impact of the next.
  void refresh_curving_bodies(State& state, Workspace& workspace, int substep);
  /// Refreshes the contacts of `bodies`, which belong to one island, and updates
  /// `curving_bodies_`.
  void refresh_bodies(State& state, Workspace& workspace, int substep,
                      std::span<const uint16_t> bodies);
  /// Solves the earliest of `imminent_impacts_`, if the island has a budget.
  void solve_round(State& state, Workspace& workspace, int substep, Island& island);
  /// Passes the results of the round to Workspace::solver_bodies, and empties it.
  void finish_round(const State& state, Workspace& workspace, int substep);
  /// Finds the impacts of `outdated_contacts_` again, and empties that set.
  void update_queue(const State& state, Workspace& workspace);

  ImpactRound round_;
  ImpactTimes times_;
  ImpactCollector collector_{round_, times_};
  ImpulseSolver impulse_solver_{round_, times_};
  std::vector<ImminentImpact> imminent_impacts_;
  /// The bodies whose manifolds are outdated.
  std::vector<uint16_t> deflected_bodies_;
  /// The polygons that have spun quickly since an impact of this step, and the bodies whose paths
  /// joints have bent.
  BodySet curving_bodies_;
  ContactSet outdated_contacts_;
  std::vector<uint16_t> contact_indices_;
};

}  // namespace tickarena::physics

#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

/// Compares each island's energy before and after a step, whichever methods have solved it.
///
/// An unpowered island loses what it has regained beyond a small allowance. That is a bound on the
/// sum over steps, so an error that oscillates costs no energy. If it has too
/// little kinetic energy for that, and its reserve is exhausted (see energy_reserve.hpp), the
/// step's position corrections are reverted, and those of the following steps are suspended.
///
/// In an island that a kinematic body may jam against another immovable body, the gain must not
/// eject a body.
class EnergyGuard {
 public:
  /// Follows IslandTable::find_islands(), before any manifold or velocity is modified.
  void begin_step(State& state, Workspace& workspace);
  /// Follows MotionClamp. Workspace::start_poses must have every awake body.
  void limit_gains(State& state, Workspace& workspace);

 private:
  struct Start {
    Motion motion;
    Activity activity;
  };
  struct Account {
    int64_t surplus = 0;
    int64_t reserve = 0;
  };
  struct Balance;
  struct Boundary;

  /// Both return false, and change nothing, if the poses would overdraw the island's reserve and
  /// `may_overdraw` is not set.
  bool check_island(State& state, Workspace& workspace, const Island& island,
                    bool may_overdraw = false) const;
  bool limit_surplus(State& state, const Workspace& workspace, const Island& island,
                     const Balance& balance, const Boundary& boundary, bool may_overdraw) const;
  /// Gives the island the poses to which its velocities alone lead, or else a part of its motion,
  /// down to none.
  void revert_corrections(State& state, Workspace& workspace, const Island& island);
  void save_solved_bodies(const State& state, IndexRange bodies);
  /// Undoes the step of each island that has moved into the start poses of `island`, or into those
  /// of another such island. Returns false if a kinematic body has.
  bool revert_obstacles(State& state, const Workspace& workspace, const Island& island);
  void limit_speeds(State& state, const Workspace& workspace, const Island& island,
                    const Boundary& boundary) const;

  /// By body index. Zero between steps, as for a body that wakes within one.
  std::vector<Start> starts_ = std::vector<Start>(kBodyCountMax);
  /// By body index, the values before check_island(), for an island that can store energy.
  std::vector<Account> accounts_ = std::vector<Account>(kBodyCountMax);
  /// The body with the lowest id of each island that awaits revert_corrections().
  std::vector<uint16_t> overdrawn_indices_;
  /// The bodies of that island and of its obstacles as the solver has left them.
  std::vector<std::pair<BodyIndex, Body>> solved_bodies_;
};

}  // namespace tickarena::physics

#pragma once

#include <vector>

#include "simulation/physics/direct_solver.hpp"
#include "simulation/physics/mechanism_topology.hpp"

namespace tickarena::physics {

struct Workspace;

/// Undoes the opening of joints that the kernels could not hold, in the step in which it occurs.
/// Closing them in later steps would do work against their loads.
///
/// Newton's method projects the poses of the linkage onto its joints. If that does not converge,
/// the linkage's motion in this step is halved, down to the start poses.
class JointProjector {
 public:
  JointProjector();

  /// Follows finish_integration(), and precedes MotionClamp.
  void project_linkages(State& state, Workspace& workspace);

 private:
  enum class Outcome : uint8_t { kClosed, kOpen, kOverBudget };

  /// Builds `equations_` for the present poses, with the displacements that close the joints as
  /// targets. Returns true if a joint is open by more than is tolerated.
  bool build_equations(const State& state, Workspace& workspace);
  Outcome project_poses(State& state, Workspace& workspace);
  /// Removes the velocities that would open the joints again. Follows build_equations().
  void project_velocities(State& state, Workspace& workspace);
  void project_linkage(State& state, Workspace& workspace);
  /// Projects the opened linkages that MechanismSolver has abandoned in this step, or the others.
  void project_opened_linkages(State& state, Workspace& workspace, bool are_abandoned);

  /// A body of each joint that has opened. Empty between steps.
  BodySet opened_bodies_;
  /// A step may increase the JointErrors of the present linkage up to this value.
  Fixed tolerance_ = 0;
  /// The dynamic bodies of the present linkage, and the poses that the solvers gave them.
  std::vector<uint16_t> bodies_;
  std::vector<Pose> end_poses_;
  std::vector<MechanismConstraint> joints_;
  std::vector<DirectRow> equations_;
};

}  // namespace tickarena::physics

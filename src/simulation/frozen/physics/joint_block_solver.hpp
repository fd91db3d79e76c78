#pragma once

#include <cstdint>
#include <vector>

#include "simulation/frozen/physics/direct_solver.hpp"

namespace tickarena::frozen::physics {

struct Workspace;

/// Completes the kernels' passes over the joints of islands that have too many contacts for
/// MechanismSolver. It solves those joints together, so that an arm or a beam holds in a pile.
class JointBlockSolver {
 public:
  JointBlockSolver();

  /// Follows MechanismSolver::prepare_mechanisms().
  void select_joints(const State& state, Workspace& workspace);
  /// Follows solve_joints(). With `corrects_errors`, the velocities also close the joints.
  void solve_block(const State& state, Workspace& workspace, bool corrects_errors);

 private:
  struct RowSource {
    uint16_t joint_index = 0;
    uint16_t row_index = 0;
  };

  std::vector<uint16_t> joint_indices_;
  /// Parallel arrays.
  std::vector<RowSource> sources_;
  std::vector<DirectRow> equations_;
};

}  // namespace tickarena::frozen::physics

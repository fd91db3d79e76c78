#pragma once

#include <cstdint>
#include <vector>

#include "simulation/physics/direct_solver.hpp"
#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

/// Completes the kernels' passes over the joints of islands that have too many contacts for
/// MechanismSolver. It solves each island's joints together, so that an arm or a beam holds in a
/// pile.
class JointBlockSolver {
 public:
  JointBlockSolver();

  /// Follows select_methods().
  void select_joints(const State& state, Workspace& workspace);
  /// Follows solve_joints(). With `corrects_errors`, the velocities also close the joints.
  void solve_blocks(const State& state, Workspace& workspace, bool corrects_errors);

 private:
  struct RowSource {
    uint16_t joint_index = 0;
    uint16_t row_index = 0;
  };

  void select_island_joints(const State& state, Workspace& workspace, const Island& island);
  void solve_block(const State& state, Workspace& workspace,
                   std::span<const uint16_t> joint_indices, bool corrects_errors);

  /// Grouped by island, with the size of each group.
  std::vector<uint16_t> joint_indices_;
  std::vector<uint16_t> block_sizes_;
  /// Parallel arrays.
  std::vector<RowSource> sources_;
  std::vector<DirectRow> equations_;
};

}  // namespace tickarena::physics

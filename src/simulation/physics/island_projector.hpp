#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/direct_solver.hpp"

namespace tickarena::physics {

struct Workspace;

/// Removes the velocity error that the kernels leave in an island at the end of a step.
///
/// After an inelastic impact, a point that has exerted an impulse within the step must not
/// separate, a closed point must not approach, and a rigid joint must not move. If the sum of these
/// residuals exceeds a tolerance, DirectSolver projects the island's velocities onto those
/// conditions. It may retract a point's impulse of the step, and only a kinematic body can add
/// kinetic energy through it.
class IslandProjector {
 public:
  /// One row for the kernels.
  struct ContactResult {
    /// The sums over the completed substeps, in Q13.18 m/s.
    std::array<int32_t, 2> normal_impulses{};
    int32_t tangent_impulse = 0;
    /// Bit i is set if point i takes part in the projection.
    int32_t point_bits = 0;
  };

  IslandProjector();

  /// Returns the storage for finish_contacts(), by contact index.
  [[nodiscard]] ContactResult* allocate_results(uint32_t contact_count);

  /// Adds the `residual` of a constraint whose faster body has `speed` to the island of `root`.
  void add_residual(uint16_t root, Fixed residual, Fixed speed) {
    IslandError& error = errors_[root];
    error = {error.residual_sum + residual, std::max(error.speed_max, speed)};
    measured_roots_.insert(root);
  }

  /// Follows finish_contacts(), and precedes finish_joints().
  void project_islands(State& state, Workspace& workspace);

 private:
  struct IslandError {
    int64_t residual_sum = 0;
    Fixed speed_max = 0;
  };

  struct Constraint {
    std::array<uint16_t, 2> body_indices{};
    uint16_t index = 0;
    bool is_contact = false;
  };

  /// Orders `constraints_` from the leaves inward, so that the factors of a tree have no fill-in.
  void sort_constraints(const State& state);
  void measure_joints(const State& state, Workspace& workspace);
  /// Appends a row whose impulse of this step so far is `impulse`.
  void add_row(Workspace& workspace, const ConstraintRow& row, int64_t impulse, int64_t impulse_min,
               int64_t impulse_max);
  void add_contact_rows(State& state, Workspace& workspace, uint32_t contact_index);
  /// The warm start would repeat the impact, so this limits it to the load of the applied forces.
  void limit_warm_start(const State& state);
  void project_island(State& state, Workspace& workspace, uint32_t root);

  std::vector<ContactResult> results_;
  /// By the root in IslandTable. All zero between steps.
  std::vector<IslandError> errors_ = std::vector<IslandError>(kBodyCountMax);
  BodySet measured_roots_;
  std::vector<Constraint> constraints_;
  /// By body index, the unsorted constraints of a dynamic body. All zero between calls.
  std::vector<uint8_t> degrees_ = std::vector<uint8_t>(kBodyCountMax);
  std::vector<DirectRow> row_storage_;
  std::span<DirectRow> rows_;
  /// Parallel to `rows_`: the warm start in the Pair, or null for a joint.
  std::vector<int32_t*> warm_start_impulses_;
};

}  // namespace tickarena::physics

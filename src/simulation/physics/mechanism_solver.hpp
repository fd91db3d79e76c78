#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/mechanism_integrator.hpp"
#include "simulation/physics/mechanism_topology.hpp"

namespace tickarena::physics {

struct Workspace;

/// Integrates the mechanisms: the islands for which the kernels' two iterations are not
/// accurate. Its results replace the kernels'.
///
/// The method is RATTLE, which conserves energy and angular momentum: a body moves at its mean
/// velocity of an interval, and half of a joint's impulse acts at either end of it. An interval is
/// a substep, which is halved while a joint turns or vibrates too fast for it.
class MechanismSolver {
 public:
  MechanismSolver();

  /// Builds the rows of every island with IslandMethod::is_mechanism. Follows prepare_joints().
  void prepare_mechanisms(const State& state, Workspace& workspace);
  /// The same for the islands of `roots`, which have changed within the step.
  void replace_mechanisms(const State& state, Workspace& workspace, const BodySet& roots);
  [[nodiscard]] bool has_mechanisms() const { return !mechanisms_.empty(); }

  [[nodiscard]] const BodySet& get_abandoned_bodies() const { return abandoned_bodies_; }

  /// Follows the impacts, and precedes integrate_displacements().
  void begin_substep(const State& state, Workspace& workspace);
  /// Replaces the displacements, transforms and joint rows that the kernels have computed.
  void move_mechanisms(State& state, Workspace& workspace, int substep);
  /// Replaces the velocities at the end of the substep.
  void store_velocities(const State& state, Workspace& workspace);
  /// Replaces what finish_contacts() has stored in the pairs, and what finish_joints() will store.
  void store_impulses(State& state, Workspace& workspace);

 private:
  struct Mechanism {
    /// In IslandTable.
    uint16_t root = 0;
    uint32_t first_row = 0;
    uint32_t row_count = 0;
    uint32_t first_member = 0;
    uint32_t member_count = 0;
    uint32_t factors_index = 0;
    /// It has jammed or exceeded its budget, so the kernels' results stand for the rest of the
    /// step.
    bool is_abandoned = false;
    /// The last substep has IntegrationResult::kExact.
    bool is_exact = false;
    /// How often the last substep was halved.
    int halving_count = 0;
    /// What remains of this step, in multiplications of DirectSolver.
    int64_t budget = 0;
  };

  /// Appends a row to the last mechanism.
  DirectRow& add_row(const MechanismRow& row);
  void add_joint_rows(const State& state, Workspace& workspace, uint16_t joint_index,
                      bool is_in_loop);
  void add_contact_rows(const State& state, Workspace& workspace, uint16_t contact_index,
                        bool keeps_soft_overlap);
  void add_mechanism(const State& state, Workspace& workspace, uint16_t root);
  /// Releases `factors_` if the capacities that earlier steps have left add up to too much.
  void limit_retained_factors();
  [[nodiscard]] MechanismView get_view(const Mechanism& mechanism);

  std::vector<Mechanism> mechanisms_;
  /// The members of the mechanisms that were abandoned in this step.
  BodySet abandoned_bodies_;
  std::vector<MechanismConstraint> constraints_;
  /// Grouped by mechanism, like the two parallel arrays that follow.
  std::vector<MechanismBody> members_;
  std::vector<MechanismRow> rows_;
  std::vector<DirectRow> equations_;
  /// Shared by all mechanisms.
  std::vector<SourceRow> next_rows_ = std::vector<SourceRow>(DirectSolver::kRowCountMax);
  /// Each mechanism's motion usually has the matrix of its preceding velocities. The elements from
  /// `factors_count_` on are kept for their capacity.
  std::vector<MatrixFactors> factors_;
  uint32_t factors_count_ = 0;
  uint32_t unchecked_step_count_ = 0;
};

}  // namespace tickarena::physics

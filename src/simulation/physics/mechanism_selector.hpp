#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/body_partition.hpp"
#include "simulation/physics/state.hpp"

namespace tickarena::physics {

struct Workspace;

/// The constraint rows of all mechanisms of a step.
inline constexpr uint32_t kMechanismRowBudget = 1024;

/// Returns the part of `budget`, at least a quarter, for which the kernels leave time in a step.
[[nodiscard]] int64_t scale_mechanism_budget(const State& state, int64_t budget);

/// Returns true for a slowly turning, lightly loaded distance joint between the centers of similar
/// bodies on a populated damped floor. There the kernels err by under 1% of what damping removes.
[[nodiscard]] bool is_kernel_sufficient(const State& state, const Joint& joint);

/// Selects the islands that MechanismSolver integrates, as far as a budget allows: first those with
/// joints, then those in which a body touches a much lighter one, then other small ones.
class MechanismSelector {
 public:
  /// A joint or contact of a mechanism. In ascending order, a chain has a banded matrix.
  struct Constraint {
    uint16_t mechanism_index = 0;
    /// The greater index of its dynamic bodies.
    uint16_t body_index = 0;
    bool is_contact = false;
    uint16_t index = 0;
    /// It is a rigid joint in a loop or between two loops.
    bool is_in_loop = false;

    auto operator<=>(const Constraint&) const = default;
  };

  MechanismSelector();

  /// Returns the constraints in ascending order. Valid until the next call.
  std::span<const Constraint> select_constraints(const State& state, Workspace& workspace);
  /// `root` is that of an island with a joint in Workspace::partition, as the last call left it.
  [[nodiscard]] bool has_loop(uint32_t root) const { return islands_[root].has_loop; }

 private:
  /// Stored at the index of the island's root.
  struct Island {
    uint32_t row_count = 0;
    /// Set only for a stack; see mark_uneven_stacks().
    uint16_t lightest_index = kNoIndex;
    uint16_t heaviest_index = kNoIndex;
    uint16_t contact_count = 0;
    uint16_t mechanism_index = kNoIndex;
    uint16_t joint_count = 0;
    /// The rigid joints to bodies that are not dynamic.
    uint16_t ground_joint_count = 0;
    /// is_kernel_sufficient() is false for one of its joints.
    bool has_difficult_joint = false;
    bool has_uneven_masses = false;
    bool has_loop = false;
  };

  /// Fills Workspace::partition, `islands_` and `roots_`.
  void measure_islands(const State& state, Workspace& workspace);
  /// Sets Island::has_uneven_masses for the islands without joints in which any two bodies are
  /// uneven, whether or not they touch.
  void mark_uneven_stacks(const State& state, BodyPartition& partition);
  /// Sets Island::mechanism_index. Returns false if no island gets one.
  bool assign_mechanisms(const State& state);
  /// Clears Constraint::is_in_loop for the joints of open branches.
  void exclude_branches(const State& state, BodyPartition& partition);

  std::vector<Island> islands_ = std::vector<Island>(kBodyCountMax);
  /// Of the islands that have a constraint and fit a DirectSolver.
  std::vector<uint16_t> roots_;
  std::vector<Constraint> constraints_;
};

}  // namespace tickarena::physics

#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/body_partition.hpp"
#include "simulation/physics/contact_graph.hpp"

namespace tickarena::physics {

struct Workspace;

/// The constraint rows of all mechanisms of a step.
inline constexpr uint32_t kMechanismRowBudget = 1024;

/// Returns the part of `budget`, at least a quarter, for which the kernels leave time in a step.
[[nodiscard]] int64_t scale_mechanism_budget(const State& state, int64_t budget);

/// Returns true for a slowly turning, lightly loaded distance joint between the centers of similar
/// bodies on a damped floor. There the kernels err by under 1% of what damping removes.
/// The same holds for such hinges without a motor or limits.
[[nodiscard]] bool is_kernel_sufficient(const State& state, const Joint& joint);

/// Classifies each island by its own contacts and joints, and selects those that MechanismSolver
/// integrates, as far as a budget allows: first those with joints, then those in which a body
/// touches a much lighter one, then those whose geometry varies, stacks, and other small ones.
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
    /// It is a contact in a stack that the kernels may solve in another step.
    bool keeps_soft_overlap = false;

    auto operator<=>(const Constraint&) const = default;
  };

  MechanismSelector();

  /// Finds the islands of the present contacts, and fills Workspace::partition.
  void classify_islands(const State& state, Workspace& workspace);
  /// Returns true if every impact in the island of a dynamic body is worth solving exactly.
  [[nodiscard]] bool is_in_small_island(BodyIndex index) const {
    return small_island_bodies_.contains(index);
  }
  [[nodiscard]] bool is_in_small_island(ContactGraph::Contact contact) const {
    return is_in_small_island(contact.index_a) || is_in_small_island(contact.index_b);
  }
  /// Returns true if the contacts in the island of a dynamic body are worth updating within a step.
  [[nodiscard]] bool is_in_refined_island(BodyIndex index) const {
    return refined_island_bodies_.contains(index);
  }
  [[nodiscard]] bool is_in_refined_island(ContactGraph::Contact contact) const {
    return is_in_refined_island(contact.index_a) || is_in_refined_island(contact.index_b);
  }
  [[nodiscard]] bool has_refined_contacts() const { return has_refined_contacts_; }
  /// Returns the ascending indices of the contacts in small islands.
  [[nodiscard]] std::span<const uint32_t> get_small_island_contacts() const {
    return small_island_contacts_;
  }

  /// Follows classify_islands(). Returns the constraints in ascending order, which are valid until
  /// the next call.
  std::span<const Constraint> select_constraints(const State& state, Workspace& workspace);
  /// `root` is that of an island with a joint in Workspace::partition, as the last call left it.
  [[nodiscard]] bool has_loop(uint32_t root) const { return islands_[root].has_loop; }

 private:
  /// Stored at the index of the island's root.
  struct Island {
    /// Redundant contacts can take tens of times the budget of DirectSolver.
    [[nodiscard]] bool has_redundant_contacts() const {
      return coupling_contact_count >= body_count;
    }

    [[nodiscard]] bool has_group_impact() const {
      return (has_resting_pair && has_struck_body) || (touching_pair_count > 1 && has_impact);
    }

    uint32_t row_count = 0;
    uint16_t body_count = 1;
    /// The bodies in State::soft_bodies.
    uint16_t soft_body_count = 0;
    uint16_t contact_count = 0;
    /// The closed contacts, other than those that rest a body on one that is not dynamic.
    uint16_t coupling_contact_count = 0;
    uint16_t mechanism_index = kNoIndex;
    uint16_t joint_count = 0;
    /// The rigid joints to bodies that are not dynamic.
    uint16_t ground_joint_count = 0;
    /// Set only for a stack; see mark_uneven_stacks().
    uint16_t lightest_index = kNoIndex;
    uint16_t heaviest_index = kNoIndex;
    /// is_kernel_sufficient() is false for one of its joints.
    bool has_difficult_joint = false;
    bool has_uneven_masses = false;
    bool has_loop = false;
    /// The normal or the arms of a contact may change within a step.
    bool has_variable_geometry = false;
    /// A contact is not one of horizontal or vertical edges under gravity.
    bool has_oblique_contact = false;
    /// Set only on a damped floor: two bodies rest in contact, and a resting body has an impact.
    bool has_resting_pair = false;
    bool has_struck_body = false;
    /// Likewise, whether any body has an impact, and the pairs that touch and move together.
    bool has_impact = false;
    uint16_t touching_pair_count = 0;
    /// Likewise, is_fast_impact() is true for the approach of a contact without restitution, or for
    /// a contact's impulse. classify_islands() then treats the island as undamped.
    bool has_fast_impact = false;
  };

  static void measure_damped_contact(const State& state, ContactGraph::Contact contact,
                                     const Manifold& manifold, Island& island);
  /// Fills Workspace::partition, `islands_` and `roots_`.
  void measure_islands(const State& state, Workspace& workspace);
  /// Sets Island::has_uneven_masses for the islands without joints in which any two bodies are
  /// uneven, whether or not they touch.
  void mark_uneven_stacks(const State& state, Workspace& workspace);
  /// Sets Island::mechanism_index. Returns false if no island gets one.
  bool assign_mechanisms(const State& state);
  /// Clears Constraint::is_in_loop for the joints of open branches.
  void exclude_branches(const State& state, BodyPartition& partition);

  std::vector<Island> islands_ = std::vector<Island>(kBodyCountMax);
  /// Of the islands that have a constraint and fit a DirectSolver, except soft stacks.
  std::vector<uint16_t> roots_;
  std::vector<Constraint> constraints_;
  BodySet small_island_bodies_;
  BodySet refined_island_bodies_;
  std::vector<uint32_t> small_island_contacts_;
  bool has_refined_contacts_ = false;
};

}  // namespace tickarena::physics

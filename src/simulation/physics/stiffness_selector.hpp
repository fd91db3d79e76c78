#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/contact_graph.hpp"

namespace tickarena::physics {

struct Workspace;

/// The greatest factor on the stiffness of a contact.
inline constexpr int32_t kStiffnessFactorMax = 16;
/// The sum of the stiffness factors of a step's coupled contacts, unless there are more of those.
inline constexpr int64_t kStiffnessBudget = 32'768;

/// Removes the bodies that exceed 1 m/s from State::soft_bodies.
void update_soft_bodies(State& state);

/// Selects the factor by which each contact is stiffer than the kernels' softest. A contact is
/// stable only with that many iterations per pass, so the factors share a budget.
///
/// Every island may use an equal part of the budget, so only the largest ones get softer. They do
/// so gradually, because a sudden rise of the stiffness would throw a load upward.
class StiffnessSelector {
 public:
  /// Follows MechanismSelector::classify_islands(), and precedes ContactGraph::build_groups().
  void select_factors(const State& state, const Workspace& workspace);

  /// Follows the first select_factors() of a step. Limits the warm start in the islands that touch
  /// a kinematic body: the impulses of a jam would eject a body as soon as one of them is missing.
  void limit_warm_start(State& state, const Workspace& workspace) const;

  /// Returns the Q1.30 inverse of the contact's factor.
  [[nodiscard]] int32_t get_compliance(uint32_t contact_index) const {
    return contacts_[contact_index].compliance;
  }
  [[nodiscard]] int32_t get_iteration_count(uint32_t contact_index) const {
    return contacts_[contact_index].iteration_count;
  }
  [[nodiscard]] int32_t get_iteration_count_max() const {
    return order_.empty() ? 1 : get_iteration_count(order_.front());
  }
  /// Returns the indices of all contacts, by descending iteration count.
  [[nodiscard]] std::span<const uint32_t> get_contact_order() const { return order_; }

 private:
  struct Stiffness {
    int32_t compliance = kUnitOne;
    int32_t iteration_count = 1;
  };

  void sort_contacts(uint32_t contact_count);

  /// By contact index.
  std::vector<Stiffness> contacts_;
  std::vector<uint32_t> order_storage_;
  std::span<const uint32_t> order_;
};

}  // namespace tickarena::physics

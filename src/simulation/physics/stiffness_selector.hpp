#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

/// The greatest factor on the stiffness of a contact.
inline constexpr int32_t kStiffnessFactorMax = 16;
/// The sum of the stiffness factors of an island's contacts, unless there are more of those.
inline constexpr int64_t kStiffnessBudget = 32'768;
/// The same on a damped floor, where a heap carries no weight, from engine version 5 on.
inline constexpr int64_t kDampedStiffnessBudget = kStiffnessBudget / 2;
/// The same for a wall; see Island::aligned_contact_count.
inline constexpr int64_t kWallStiffnessBudget = 8 * kStiffnessBudget;

/// Removes the bodies that exceed 1 m/s from State::soft_bodies.
void update_soft_bodies(State& state);

/// Limits the warm start in the islands that touch a kinematic body: the impulses of a jam would
/// eject a body as soon as one of them is missing.
void limit_jam_impulses(State& state, const Workspace& workspace);

/// Selects the factor by which each contact is stiffer than the kernels' softest. A contact is
/// stable only with that many iterations per pass, so those of an island share a budget. A large
/// island gets softer gradually, because a sudden rise of the stiffness would throw a load upward.
class StiffnessSelector {
 public:
  /// The kernels load it as the first half of a row.
  struct Stiffness {
    /// The Q1.30 inverse of the contact's factor, or zero for a contact that neither yields nor
    /// removes its overlap.
    int32_t compliance = kUnitOne;
    int32_t iteration_count = 1;
  };

  /// Selects the factors of the contacts from `first_contact_index` on. Returns their indices by
  /// descending iteration count, which are valid until the next call. Follows select_methods().
  std::span<const uint16_t> select_factors(const State& state, const Workspace& workspace,
                                           uint32_t first_contact_index);
  /// Selects the factor of a contact again, after its island has changed.
  void update_factor(const State& state, const Workspace& workspace, uint32_t contact_index);

  /// Returns the array by contact index.
  [[nodiscard]] const Stiffness* get_stiffnesses() const { return contacts_.data(); }

 private:
  [[nodiscard]] int32_t get_iteration_count(uint32_t contact_index) const {
    return contacts_[contact_index].iteration_count;
  }

  static Stiffness select_island_stiffness(const State& state, const Island& island);
  /// Returns the stiffness of a contact whose island has `stiffness`.
  static Stiffness select_contact_stiffness(const State& state, ContactGraph::Contact contact,
                                            const Island& island, Stiffness stiffness);
  std::span<const uint16_t> sort_contacts(uint32_t first_contact_index, uint32_t contact_count);

  /// By contact index, and padded by one element.
  std::vector<Stiffness> contacts_;
  std::vector<uint16_t> order_storage_;
};

}  // namespace tickarena::physics

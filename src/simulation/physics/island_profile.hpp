#pragma once

#include <cstdint>

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

/// On a damped floor, two masses are uneven if one has a smaller share.
inline constexpr int32_t kDampedShareMin = kUnitOne / 32;

/// The measurements of an island from which select_method() decides.
struct IslandProfile {
  [[nodiscard]] bool has_group_impact() const {
    return (has_resting_pair && has_struck_body) || (touching_pair_count > 1 && has_impact);
  }

  /// The rows that it would have in DirectSolver.
  uint32_t row_count = 0;
  /// The bodies in State::soft_bodies.
  uint32_t soft_body_count = 0;
  /// The closed contacts, other than those that rest a body on one that is not dynamic.
  uint32_t coupling_contact_count = 0;
  /// Two bodies of uneven masses touch.
  bool has_uneven_contact = false;
  /// The masses of any two bodies are uneven.
  bool has_uneven_bodies = false;
  /// The normal or the arms of a contact may change within a step.
  bool has_variable_geometry = false;
  /// A contact is not one of horizontal or vertical edges under gravity.
  bool has_oblique_contact = false;
  /// Set only on a damped floor: two bodies rest in contact, and a resting body has an impact.
  bool has_resting_pair = false;
  bool has_struck_body = false;
  /// Likewise, whether any body has an impact, and the pairs that touch and move together.
  bool has_impact = false;
  uint32_t touching_pair_count = 0;
  /// Likewise, the approach of a contact without restitution, or a contact's impulse, can displace
  /// a body by more than its inner radius within a step.
  bool has_fast_impact = false;
};

/// See Island::aligned_contact_count.
[[nodiscard]] uint16_t count_aligned_contacts(const State& state, const ContactGraph& graph,
                                              const IslandTable& table, const Island& island);

[[nodiscard]] IslandProfile measure_island(const State& state, const ContactGraph& graph,
                                           const IslandTable& table, const Island& island);

}  // namespace tickarena::physics

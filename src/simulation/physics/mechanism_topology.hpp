#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

/// A joint or contact of a mechanism. In ascending order, a chain has a banded matrix.
struct MechanismConstraint {
  /// The greater id of its dynamic bodies.
  uint32_t body_id = 0;
  bool is_contact = false;
  /// Zero for a contact.
  uint32_t joint_id = 0;
  uint16_t index = 0;
  /// It is a rigid joint in a loop or between two loops.
  bool is_in_loop = false;

  auto operator<=>(const MechanismConstraint&) const = default;
};

/// Returns true if the island's rigid joints form a loop. All bodies that are not dynamic count as
/// one.
[[nodiscard]] bool has_joint_loop(const State& state, Workspace& workspace, const Island& island);

/// Replaces `constraints` with those of `island`, in ascending order.
void list_constraints(const State& state, Workspace& workspace, const Island& island,
                      std::vector<MechanismConstraint>& constraints);

/// Replaces `linkage` with body `index` and the dynamic bodies that rigid joints connect to it, in
/// the order of their ids. Returns true if such a joint also connects a body that is not dynamic.
bool collect_linkage(const State& state, BodyIndex index, std::vector<uint16_t>& linkage);

/// Replaces `joints` with the rigid joints of `linkage`, in ascending order.
void list_rigid_joints(const State& state, std::span<const uint16_t> linkage,
                       std::vector<MechanismConstraint>& joints);

}  // namespace tickarena::physics

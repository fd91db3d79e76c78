#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "simulation/physics/direct_solver.hpp"
#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

// Impacts round by division, toward zero, so that mirrored inputs give mirrored results.

/// The work of one island in one substep, in solves of one impact or joint row.
inline constexpr int64_t kImpactBudget = 8192;
/// A search examines this many contacts in the time of one solve.
inline constexpr int64_t kContactsPerSolve = 16;
/// A round with more impacts gets no supports, and a group with more gets the fewest iterations.
inline constexpr size_t kCrowdImpactCount = 8;
/// Bound on the impulse and on the velocity of a row.
inline constexpr Fixed kImpactValueMax = to_fixed(500);

struct Impact {
  std::array<ConstraintRow, 2> normals;
  uint32_t point_count = 0;
  /// Its `target_velocity` is the reverse of the sliding velocity before the impact.
  ConstraintRow tangent;
  Fixed friction = 0;
  Fixed restitution = 0;
  /// The time from the start of the substep until the shapes touch, in substeps.
  Fixed delay = 0;
  /// The increase of each normal's `target_velocity` per unit of ImpactPoint::acceleration.
  Fixed acceleration_factor = 0;
  /// It is a contact on which a struck body rests.
  bool is_support = false;
  /// It has restitution, and a body that is a pendulum.
  bool is_pendulum_bounce = false;
  /// Each normal's `target_velocity` without the acceleration.
  std::array<Fixed, 2> rebound_speeds{};
};

/// A row of a joint, whose velocity an impact must not change.
struct JointImpactRow {
  ConstraintRow constraint;
  /// As Fixed, but only DirectSolver can use the whole range.
  int64_t impulse_min = 0;
  int64_t impulse_max = 0;
  bool is_motor = false;
};

/// The impacts of one island that are solved together.
struct ImpactRound {
  [[nodiscard]] bool has_budget() const { return budget > 0; }

  /// Of the island, like the next field.
  IslandMethod method;
  /// What remains of kImpactBudget. The further impacts of the substep stay inelastic.
  int64_t budget = 0;
  std::vector<Impact> impacts;
  std::vector<JointImpactRow> joint_rows;
  /// The dynamic bodies that the round may accelerate, as a set and with their velocities.
  BodySet struck_bodies;
  std::vector<std::pair<BodyIndex, Twist>> initial_velocities;
  /// The bodies that have an impact, and a second one or a rigid joint.
  BodySet coupled_bodies;
  /// An impact has restitution.
  bool has_rebound = false;
};

/// When the bodies have been struck in this substep.
struct ImpactTimes {
  /// Returns Impact::delay of the body's last impact, or zero.
  [[nodiscard]] Fixed get_last_delay(BodyIndex index) const {
    return struck_bodies.contains(index) ? last_delays[index] : 0;
  }

  BodySet struck_bodies;
  /// By body index, for `struck_bodies`.
  std::vector<Fixed> last_delays = std::vector<Fixed>(kBodyCountMax);
  /// Likewise, the sum of the displacements that the delays have caused.
  std::vector<Vector2> displacements = std::vector<Vector2>(kBodyCountMax);
  BodySet bounced_pendulums;
};

/// Returns the velocity of `row` in Workspace::impact_bodies.
[[nodiscard]] Fixed compute_row_velocity(const ConstraintRow& row, const Workspace& workspace);

}  // namespace tickarena::physics

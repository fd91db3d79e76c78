#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "simulation/physics/direct_solver.hpp"

namespace tickarena::physics {

struct Workspace;

/// The typical work of an interval, in multiplications of DirectSolver.
inline constexpr int64_t kIntervalCostPerRow = 256;

/// The fields of a contact's ConstraintRow that change as its bodies move.
struct RowGeometry {
  bool operator==(const RowGeometry&) const = default;

  Vector2 direction;
  std::array<Fixed, 2> arms{};
};

struct MechanismRow {
  [[nodiscard]] bool is_contact() const {
    return source.kind == RowKind::kNormal || source.kind == RowKind::kFriction;
  }

  SourceRow source;
  /// The index of the joint or contact, and that of the row within it.
  uint16_t constraint_index = 0;
  uint16_t row_index = 0;
  /// DirectRow::compliance for an interval of one substep.
  int32_t compliance = 0;
  /// See MechanismSelector::Constraint.
  bool keeps_soft_overlap = false;
  /// estimate_curvature() of the joint.
  int64_t joint_curvature = 0;
  /// The error or gap at the start of the interval.
  Fixed start_error = 0;
  /// The velocity that cancels the curvature of a joint's path.
  Fixed curvature_velocity = 0;
  /// That of the last completed interval, times the number of such intervals in a substep.
  int64_t substep_curvature_velocity = 0;
  /// Of a contact with a turning surface, at the start and in the middle of the substep.
  std::optional<std::array<RowGeometry, 2>> substep_geometries;
  /// Keeps a contact's gap continuous when its row turns; a distance per substep duration.
  int64_t travel_offset = 0;
  /// The impulse of the last interval, per substep duration.
  Precise impulse = 0;
};

struct MechanismBody {
  BodyIndex index = 0;
  /// At the start of the interval. The displacement is as in SolverBody.
  PreciseTwist displacement{};
  PreciseTwist velocity{};
  /// An impact has changed the displacement since the last substep.
  bool is_displaced = false;
  /// At the start of the substep.
  Twist start_displacement;
  /// The kernels' result for the substep.
  Twist fallback_displacement;
  /// At the end of the substep.
  Twist final_velocity;
};

/// The dynamic bodies of one mechanism, and its rows in two parallel arrays.
struct MechanismView {
  std::span<MechanismBody> bodies;
  std::span<MechanismRow> rows;
  std::span<DirectRow> equations;
  /// Scratch memory, also parallel: the joints' rows at the end of the interval.
  std::span<SourceRow> next_rows;
  MatrixFactors& factors;
};

/// Sets SolverBody::displacement, and the pose of a body with joints.
void set_displacement(State& state, Workspace& workspace, BodyIndex index,
                      const Twist& displacement);

/// Returns a bound, in 1/m, on the stiffness across a joint per unit of its tension.
[[nodiscard]] int64_t estimate_curvature(const State& state, const Joint& joint);

/// Returns true if `impulse` per substep on a `row` of a joint with that `curvature` could make one
/// of its bodies vibrate faster than a substep can follow accurately.
[[nodiscard]] bool is_tension_excessive(int64_t curvature, const ConstraintRow& row,
                                        Precise impulse);

enum class IntegrationResult : uint8_t {
  kExact,
  /// Newton's method did not always converge.
  kInexact,
  /// No interval was short enough, or the budget ran out. The caller must move the bodies.
  kFailed
};

/// Moves a mechanism through `substep`, which it halves at least `halving_count` times; see
/// MechanismSolver. Updates that count and `budget`.
[[nodiscard]] IntegrationResult integrate_mechanism(State& state, Workspace& workspace,
                                                    const MechanismView& view, int substep,
                                                    int& halving_count, int64_t& budget);

}  // namespace tickarena::physics

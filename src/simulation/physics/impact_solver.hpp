#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

struct Workspace;

/// A contact point that closes within this substep, or almost does. The values are in m/s.
struct ImpactPoint {
  /// The speed of approach; zero if the point is not part of the impact.
  Fixed speed = 0;
  /// The increase of `speed` per substep.
  Fixed acceleration = 0;
  /// The separation per substep duration.
  Fixed gap = 0;
  /// False if the point only almost closes.
  bool is_closing = false;
};

/// One scalar constraint on the velocities of bodies A and B, in Q11.20 except for `share_a`.
struct ImpactRow {
  std::array<uint16_t, 2> body_indices{};
  int32_t share_a = 0;
  Vector2 direction;
  std::array<Fixed, 2> arms{};
  Fixed target_velocity = 0;
  Fixed impulse = 0;
};

struct Impact {
  std::array<ImpactRow, 2> normals;
  uint32_t point_count = 0;
  /// Its `target_velocity` is the reverse of the sliding velocity before the impact.
  ImpactRow tangent;
  Fixed friction = 0;
  /// The time from the start of the substep until the shapes touch, in substeps.
  Fixed delay = 0;
  /// The increase of each normal's `target_velocity` per unit of ImpactPoint::acceleration.
  Fixed acceleration_factor = 0;
};

/// Returns true if the world is small and undamped, so that every impact is worth solving exactly.
[[nodiscard]] inline bool is_small_experiment(const State& state) {
  constexpr uint32_t kContactCountMax = 32;
  return state.settings.linear_damping == 0 && state.contact_count <= kContactCountMax;
}

/// Applies restitution, in rounds. The impacts of one round are solved together, with the rigid
/// joints and the supports of their bodies, so a symmetric impact has a symmetric result. An impact
/// that another one causes belongs to the next round, so it passes along a row of bodies as in
/// Newton's cradle. No impulse does positive work.
class ImpactSolver {
 public:
  /// Renews the budget that bounds the work of one substep.
  void begin_substep();

  /// Adds an impact to this round, if the budget allows. If none of `points` is closing, the impact
  /// is solved only if one of its bodies has another impact in this round.
  void add_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                  const std::array<ImpactPoint, 2>& points);

  /// Changes the velocities and displacements in `workspace`. Returns false if the round is empty.
  bool solve_round(const State& state, Workspace& workspace);

  /// Once this is false, the remaining impacts of the substep should stay inelastic.
  [[nodiscard]] bool has_budget() const { return budget_ > 0; }

 private:
  struct ImminentImpact {
    uint32_t contact_index = 0;
    std::array<ImpactPoint, 2> points;
  };

  void append_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                     const std::array<ImpactPoint, 2>& points, Fixed delay);
  /// Appends those of `imminent_impacts_` that involve a struck body, at the time it is struck.
  void collect_simultaneous_impacts(const State& state, Workspace& workspace);
  /// Returns Impact::delay of the first impact of a struck body.
  [[nodiscard]] Fixed find_delay(BodyIndex index) const;
  void add_body(const Workspace& workspace, BodyIndex index);
  /// Adds the contact as an inelastic impact if a struck body rests on it.
  void add_support(const State& state, Workspace& workspace, uint32_t contact_index);
  /// Adds what the struck bodies rest on, so that a ball bounces off a block as off the floor
  /// below.
  void collect_supports(const State& state, Workspace& workspace);
  /// Adds the rigid joints that link to the struck bodies, directly or not, and their bodies.
  void collect_joint_rows(const State& state, Workspace& workspace);
  void iterate(Workspace& workspace, std::span<Impact* const> impacts,
               std::span<ImpactRow> joint_rows, int64_t iteration_count_max);

  std::vector<Impact> impacts_;
  /// The contacts of this round that almost close.
  std::vector<ImminentImpact> imminent_impacts_;
  std::vector<Impact*> coupled_impacts_;
  std::vector<ImpactRow> joint_rows_;
  /// The dynamic bodies that this round may accelerate, as a set and with their velocities.
  BodySet struck_bodies_;
  std::vector<std::pair<BodyIndex, Twist>> initial_velocities_;
  /// The bodies that have an impact, and a second one or a rigid joint.
  BodySet coupled_bodies_;
  /// Orders the joints, which a body lists in no defined order.
  BitSet<kJointCountMax> joints_;
  std::vector<bool> examined_contacts_;
  /// An impact of this round has restitution.
  bool has_rebound_ = false;
  int64_t budget_ = 0;
};

}  // namespace tickarena::physics

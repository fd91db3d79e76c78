#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "simulation/physics/direct_solver.hpp"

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

/// Small islands are solved first, so that no pile can exhaust their budget.
enum class ImpactScope : uint8_t { kSmallIslands, kAllIslands };

/// The second scope gets what the first leaves of a budget, and at least this fraction of it.
inline constexpr int64_t kReservedBudgetDivisor = 4;

/// Applies restitution, in rounds. The impacts of one round are solved together, with the rigid
/// joints and the supports of their bodies, so a symmetric impact has a symmetric result. An impact
/// that another one causes belongs to the next round, so it passes along a row of bodies as in
/// Newton's cradle. No impulse does positive work.
class ImpactSolver {
 public:
  ImpactSolver();

  void begin_substep(int substep);
  /// Renews the budget that bounds the work of `scope` in one substep. Returns false if the scope
  /// has no unsolved contacts. The scopes must follow in their order.
  [[nodiscard]] bool begin_scope(const State& state, const Workspace& workspace, ImpactScope scope);
  [[nodiscard]] ImpactScope get_scope() const { return scope_; }

  /// Adds an impact to this round, if the budget allows. If none of `points` is closing, the impact
  /// is solved only if one of its bodies has another impact in this round.
  void add_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                  const std::array<ImpactPoint, 2>& points);

  /// Changes the velocities and displacements in `workspace`. Returns false if the round is empty.
  bool solve_round(const State& state, Workspace& workspace);

  /// Follows the last round. Turns each pendulum that has bounced from the tangent of its path,
  /// along which the rounds have displaced it, onto its circle.
  void finish_substep(const State& state, Workspace& workspace);

  /// Once this is false, the remaining impacts of the substep should stay inelastic.
  [[nodiscard]] bool has_budget() const { return budget_ > 0; }
  /// Returns how much of their budgets the scopes of all substeps have used in this step.
  [[nodiscard]] int64_t get_spent_budget() const { return total_budget_ - budget_; }

  /// Returns the bodies whose contacts the last round has outdated.
  [[nodiscard]] const BodySet& get_deflected_bodies() const { return deflected_bodies_; }
  /// Returns Impact::delay of the body's last impact in this substep, or zero.
  [[nodiscard]] Fixed get_last_delay(BodyIndex index) const {
    return delayed_bodies_.contains(index) ? last_delays_[index] : 0;
  }

 private:
  struct ImminentImpact {
    [[nodiscard]] bool is_closing() const { return points[0].is_closing || points[1].is_closing; }

    uint32_t contact_index = 0;
    std::array<ImpactPoint, 2> points;
    /// As Impact::delay.
    Fixed delay = 0;
  };

  /// Impacts and joint rows that share no dynamic body with others.
  struct Group {
    [[nodiscard]] int64_t get_size() const { return std::ssize(impacts) + std::ssize(joint_rows); }

    [[nodiscard]] bool has_pendulum_bounce() const {
      return std::ranges::any_of(impacts, &Impact::is_pendulum_bounce);
    }

    template <typename Function>
    void for_each_row(const Function& visit_row) const {
      for (Impact* const impact : impacts) {
        std::ranges::for_each(std::span(impact->normals).first(impact->point_count), visit_row);
        visit_row(impact->tangent);
      }
      for (JointImpactRow* const row : joint_rows) {
        visit_row(row->constraint);
      }
    }

    std::span<Impact* const> impacts;
    std::span<JointImpactRow* const> joint_rows;
  };

  void append_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                     const std::array<ImpactPoint, 2>& points, Fixed delay);
  /// Appends those of `imminent_impacts_` that no earlier one can affect.
  void collect_earliest_impacts(const State& state, Workspace& workspace);
  /// Returns Impact::delay of the first impact of a struck body.
  [[nodiscard]] Fixed find_delay(BodyIndex index) const;
  void add_body(const Workspace& workspace, BodyIndex index, Fixed delay);
  /// Adds the contact as an inelastic impact if a struck body rests on it.
  void add_support(const State& state, Workspace& workspace, uint32_t contact_index);
  /// Adds what the struck bodies rest on, so that a ball bounces off a block as off the floor
  /// below. With `is_selective`, it does so only in mechanisms.
  void collect_supports(const State& state, Workspace& workspace, bool is_selective);
  /// Adds the bodies of small islands that an inelastic impact pushes sideways through inelastic
  /// contacts. Passing it on in rounds would converge too slowly for a long row.
  void collect_pushed_bodies(const State& state, Workspace& workspace);
  /// Adds the contact as a support if it is inelastic, lateral and closed. Returns true if it is.
  bool add_pushed_body(const State& state, Workspace& workspace, uint32_t contact_index,
                       BodyIndex pushing_index, BodyIndex pushed_index);
  /// Adds the rigid joints that link to the struck bodies, directly or not, and their bodies.
  void collect_joint_rows(const State& state, Workspace& workspace);
  /// Returns true if the group has converged, or if the budget is spent.
  bool iterate(Workspace& workspace, const Group& group, int64_t iteration_count_max);
  /// Returns false if an impulse is too large for iterate() to continue.
  bool solve_directly(Workspace& workspace, const Group& group);
  void solve_group(Workspace& workspace, const Group& group);
  /// Returns kFixedOne if the impulses of a solved `group` add no energy. Otherwise returns the
  /// factor for them at which the group as a whole rebounds with its greatest restitution.
  [[nodiscard]] Fixed compute_impulse_scale(const State& state, const Workspace& workspace,
                                            const Group& group) const;
  /// Multiplies the impulses of `group`, and the velocity changes that they caused, by `factor`.
  void scale_impulses(Workspace& workspace, const Group& group, Fixed factor);
  /// Calls solve_group(), and corrects a result that adds energy because it has not converged.
  void solve_group_passively(const State& state, Workspace& workspace, const Group& group);
  /// Makes the jointed bodies of a solved group change their velocities at one time.
  void synchronize_delays(const State& state, Workspace& workspace, const Group& group);
  /// finish_round() displaces the bodies of a solved group by their delays. Scales its impulses so
  /// that the kinetic energy changes by the work that gravity and forces do on that displacement.
  void apply_delay_work(const State& state, Workspace& workspace, const Group& group);
  void solve_coupled_impacts(const State& state, Workspace& workspace);
  /// Passes the results of the round to Workspace::solver_bodies.
  void finish_round(const State& state, Workspace& workspace, bool has_rebound);

  std::vector<Impact> impacts_;
  /// The contacts of this round that close or almost close.
  std::vector<ImminentImpact> imminent_impacts_;
  std::vector<Impact*> coupled_impacts_;
  std::vector<JointImpactRow> joint_rows_;
  std::vector<JointImpactRow*> sorted_joint_rows_;
  /// Parallel arrays of solve_directly(). The first has each row's target velocity.
  std::vector<std::pair<ConstraintRow*, Fixed>> solved_rows_;
  std::vector<DirectRow> direct_rows_;
  /// The dynamic bodies that this round may accelerate, as a set and with their velocities.
  BodySet struck_bodies_;
  std::vector<std::pair<BodyIndex, Twist>> initial_velocities_;
  /// The part of `initial_velocities_` that belongs to the group being solved.
  std::vector<std::pair<BodyIndex, Twist>> group_velocities_;
  /// The bodies that have an impact, and a second one or a rigid joint.
  BodySet coupled_bodies_;
  /// Orders the joints, which a body lists in no defined order.
  BitSet<kJointCountMax> joints_;
  std::vector<bool> examined_contacts_;
  /// An impact of this round has restitution.
  bool has_rebound_ = false;
  BodySet deflected_bodies_;
  /// By body index; valid for `delayed_bodies_`, which have been struck in this substep.
  std::vector<Fixed> last_delays_ = std::vector<Fixed>(kBodyCountMax);
  /// Likewise, the sum of the displacements that the impacts of this substep have caused.
  std::vector<Vector2> delay_displacements_ = std::vector<Vector2>(kBodyCountMax);
  BodySet delayed_bodies_;
  BodySet bounced_pendulums_;
  int substep_ = 0;
  ImpactScope scope_ = ImpactScope::kAllIslands;
  /// Every impact of the scope is worth solving exactly.
  bool is_exact_scope_ = false;
  /// The work of searching the scope's contacts, in the unit of the budget.
  int64_t search_cost_ = 0;
  int64_t budget_ = 0;
  /// `budget_` plus what this step has used.
  int64_t total_budget_ = 0;
};

}  // namespace tickarena::physics

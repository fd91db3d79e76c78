#include "simulation/physics/impulse_solver.hpp"

#include <cstdlib>

#include "simulation/physics/energy_balance.hpp"
#include "simulation/physics/pendulums.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

constexpr int64_t kIsolatedIterationCountMax = 16;
constexpr int64_t kCoupledIterationCountMin = 4;
constexpr int kDirectSolveCountMax = 3;
constexpr int kRefinementCountMax = 8;
/// Iteration ends when no impulse changes by more than this.
constexpr int64_t kImpactTolerance = 8;
constexpr int32_t kDirectCompliance = kUnitOne >> 14;
/// The multiplications of DirectSolver that take the time of one solve.
constexpr int64_t kMultiplicationsPerSolve = 32;
/// A group whose impulses need a smaller factor to add no energy is solved again.
constexpr Fixed kImpulseScaleMin = to_fixed(0.875);

/// Returns the change in the velocity of `row` per unit of impulse on `other`, of the same bodies.
int64_t compute_row_coupling(const ConstraintRow& row, const ConstraintRow& other) {
  int64_t sum = dot(row.direction, other.direction);
  for (const int side : {0, 1}) {
    sum += row.arms[side] * row.get_share(side) / kUnitOne * other.arms[side];
  }
  return sum / kFixedOne;
}

/// Adds the effect of `impulse` on the body of `side` to `twist`.
void add_response(const ConstraintRow& row, int side, int64_t impulse, Fixed speed_max,
                  Fixed spin_max, Twist& twist) {
  const int64_t change = (side == 0 ? -impulse : impulse) * row.get_share(side) / kUnitOne;
  twist = {{clamp_magnitude(twist.linear.x + change * row.direction.x / kFixedOne, speed_max),
            clamp_magnitude(twist.linear.y + change * row.direction.y / kFixedOne, speed_max)},
           clamp_magnitude(twist.spin + change * row.arms[side] / kFixedOne, spin_max)};
}

/// One Gauss-Seidel iteration on Workspace::impact_bodies.
class ImpactIteration {
 public:
  explicit ImpactIteration(Workspace& workspace) : workspace_(workspace) {}

  void solve_joint_row(JointImpactRow& row) {
    ConstraintRow& constraint = row.constraint;
    set_impulse(constraint, std::clamp(constraint.impulse + compute_residual(constraint),
                                       row.impulse_min, row.impulse_max));
  }

  void solve_impact(Impact& impact) {
    auto& [first, second] = impact.normals;
    if (impact.point_count == 2) {
      solve_normal_pair(first, second);
    } else {
      solve_normal(first);
    }
    // Friction opposes the sliding after the impact. If the normal impulse has reversed the
    // sliding, friction against it would do positive work until it is as fast as it was before.
    ConstraintRow& tangent = impact.tangent;
    const int64_t stopping_impulse =
        compute_impulse(tangent, -compute_row_velocity(tangent, workspace_));
    const int64_t reversing_impulse = compute_impulse(tangent, compute_residual(tangent));
    const int64_t least_impulse =
        std::clamp<int64_t>(0, std::min(stopping_impulse, reversing_impulse),
                            std::max(stopping_impulse, reversing_impulse));
    const int64_t limit = (int64_t{first.impulse} + second.impulse) * impact.friction / kFixedOne;
    set_impulse(tangent, std::clamp(least_impulse, -limit, limit));
  }

  [[nodiscard]] bool has_converged() const { return has_converged_; }

 private:
  [[nodiscard]] int64_t compute_residual(const ConstraintRow& row) const {
    return row.target_velocity - compute_row_velocity(row, workspace_);
  }

  /// Returns the total impulse that changes the velocity of `row` by `residual`.
  static int64_t compute_impulse(const ConstraintRow& row, int64_t residual) {
    return row.impulse + residual * kFixedOne / compute_row_coupling(row, row);
  }

  void set_impulse(ConstraintRow& row, int64_t impulse) {
    const Fixed change = clamp_magnitude(impulse, kImpactValueMax) - row.impulse;
    row.impulse += change;
    has_converged_ &= std::abs(change) <= kImpactTolerance;
    for (const int side : {0, 1}) {
      add_response(row, side, change, kSolverSpeedMax, kSolverSpeedMax,
                   workspace_.impact_bodies[row.body_indices[side]].velocity);
    }
  }

  void solve_normal(ConstraintRow& row) {
    set_impulse(row, std::max<int64_t>(compute_impulse(row, compute_residual(row)), 0));
  }

  /// Inverts the 2 x 2 matrix: iteration hardly converges for the narrow end of a long box.
  void solve_normal_pair(ConstraintRow& first, ConstraintRow& second) {
    constexpr int64_t kDeterminantMin = 16;
    const int64_t first_coupling = compute_row_coupling(first, first);
    const int64_t second_coupling = compute_row_coupling(second, second);
    const int64_t mutual_coupling = compute_row_coupling(first, second);
    const int64_t determinant =
        (first_coupling * second_coupling - mutual_coupling * mutual_coupling) / kFixedOne;
    if (determinant < kDeterminantMin) {
      solve_normal(first);
      solve_normal(second);
      return;
    }
    const int64_t first_residual = compute_residual(first);
    const int64_t second_residual = compute_residual(second);
    const int64_t first_impulse =
        first.impulse +
        (first_residual * second_coupling - second_residual * mutual_coupling) / determinant;
    const int64_t second_impulse =
        second.impulse +
        (second_residual * first_coupling - first_residual * mutual_coupling) / determinant;
    if (std::min(first_impulse, second_impulse) >= 0) {
      set_impulse(first, first_impulse);
      set_impulse(second, second_impulse);
    } else {
      const bool is_first_unloaded = first_impulse < second_impulse;
      set_impulse(is_first_unloaded ? first : second, 0);
      solve_normal(is_first_unloaded ? second : first);
    }
  }

  Workspace& workspace_;
  bool has_converged_ = true;
};

/// A motor that cannot hold its joint has no effect within the instant of an impact. `equations`
/// begins with those of `rows`. Returns true if a motor was released.
bool release_saturated_motors(std::span<JointImpactRow* const> rows,
                              std::span<DirectRow> equations) {
  bool has_released = false;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (JointImpactRow& row = *rows[index];
        row.is_motor && row.impulse_max != 0 && !equations[index].is_free()) {
      row.impulse_min = row.impulse_max = 0;
      equations[index].impulse_min = equations[index].impulse_max = 0;
      has_released = true;
    }
  }
  return has_released;
}

/// Returns the greatest Impact::delay of a jointed body whose velocity changes by `change`. Turning
/// it back along its new path opens its joints by the square of that angle.
int64_t compute_delay_max(const State& state, BodyIndex index, const Twist& change,
                          bool is_bouncing_pendulum) {
  const int64_t turn_max = is_bouncing_pendulum ? to_fixed(0.09) : to_fixed(0.03);
  const JointDefinition& joint = state.joints[state.properties[index].first_joint_index].definition;
  const int64_t rate =
      is_bouncing_pendulum && joint.type == JointType::kDistance
          ? int64_t{compute_square_root(dot(change.linear, change.linear))} * kFixedOne /
                (joint.length + 1)
          : (int64_t{std::abs(change.spin)} * state.bodies[index].extent.inverse_gyration_radius) >>
                kInverseRadiusFractionBits;
  return turn_max * kSubstepsPerSecond * kFixedOne / (rate + 1);
}

/// Returns the work of the row's impulse at `velocity`, as a mass times two Fixed velocities.
Int128 compute_row_work(const State& state, const ConstraintRow& row, int64_t velocity) {
  return Int128{compute_reduced_mass(state, row)} * row.impulse * velocity;
}

}  // namespace

ImpulseSolver::ImpulseSolver(ImpactRound& round, ImpactTimes& times)
    : round_(round), times_(times) {
  reserve_all(DirectSolver::kRowCountMax, coupled_impacts_, sorted_joint_rows_, solved_rows_,
              direct_rows_, group_velocities_);
}

bool ImpulseSolver::iterate(Workspace& workspace, const Group& group, int64_t iteration_count_max) {
  for (int64_t count = 0; count < iteration_count_max; ++count) {
    ImpactIteration iteration(workspace);
    for (Impact* const impact : group.impacts) {
      iteration.solve_impact(*impact);
    }
    for (JointImpactRow* const row : group.joint_rows) {
      iteration.solve_joint_row(*row);
    }
    round_.budget -= group.get_size();
    if (iteration.has_converged() || (!round_.has_budget() && count > 0)) {
      return true;
    }
  }
  return false;
}

bool ImpulseSolver::solve_directly(Workspace& workspace, const Group& group) {
  DirectSolver& solver = workspace.direct_solver;
  direct_rows_.clear();
  solved_rows_.clear();
  const auto add_row = [&](ConstraintRow& row, Fixed target_velocity, int64_t impulse_min,
                           int64_t impulse_max) {
    for (const BodyIndex index : row.body_indices) {
      solver.set_velocity(index, workspace.impact_bodies[index].velocity);
    }
    direct_rows_.push_back({.compliance = kDirectCompliance,
                            .impulse = to_precise(row.impulse),
                            .impulse_min = to_precise(impulse_min),
                            .impulse_max = to_precise(impulse_max)});
    direct_rows_.back().set_geometry(row);
    solved_rows_.emplace_back(&row, target_velocity);
  };
  for (JointImpactRow* const row : group.joint_rows) {
    add_row(row->constraint, row->constraint.target_velocity, row->impulse_min, row->impulse_max);
  }
  for (Impact* const impact : group.impacts) {
    for (ConstraintRow& row : std::span(impact->normals).first(impact->point_count)) {
      add_row(row, row.target_velocity, 0, DirectSolver::kImpulseMax);
    }
    ConstraintRow& tangent = impact->tangent;
    add_row(tangent,
            std::clamp(compute_row_velocity(tangent, workspace),
                       std::min(tangent.target_velocity, 0), std::max(tangent.target_velocity, 0)),
            0, 0);
    direct_rows_.back().friction = impact->friction;
    direct_rows_.back().normal_count = impact->point_count;
  }
  const int64_t initial_budget = round_.budget / 2 * kMultiplicationsPerSolve;
  int64_t budget = initial_budget;
  bool is_in_range = true;
  for (int count = 0; count < kRefinementCountMax; ++count) {
    // The compliance applies only to the change of the impulse.
    for (size_t index = 0; index < direct_rows_.size(); ++index) {
      DirectRow& row = direct_rows_[index];
      row.target =
          to_precise(solved_rows_[index].second) + row.impulse / (kUnitOne / kDirectCompliance);
    }
    if (!solver.solve_rows(direct_rows_, budget)) {
      round_.budget /= 2;
      return true;
    }
    is_in_range = std::ranges::all_of(direct_rows_, [](const DirectRow& row) {
      return std::abs(row.impulse) < to_precise(kImpactValueMax);
    });
    if (!release_saturated_motors(group.joint_rows, direct_rows_) && is_in_range) {
      break;
    }
  }
  for (size_t row_index = 0; row_index < solved_rows_.size(); ++row_index) {
    ConstraintRow& row = *solved_rows_[row_index].first;
    row.impulse = clamp_magnitude(direct_rows_[row_index].impulse / to_precise(1), kImpactValueMax);
    for (const BodyIndex index : row.body_indices) {
      workspace.impact_bodies[index].velocity = solver.get_velocity(index, 0);
    }
  }
  round_.budget -= (initial_budget - budget) / kMultiplicationsPerSolve;
  return is_in_range;
}

void ImpulseSolver::solve_group(Workspace& workspace, const Group& group) {
  const bool is_pile =
      std::ranges::count(group.impacts, false, &Impact::is_support) > int64_t{kCrowdImpactCount} &&
      !round_.method.has_exact_impacts && !round_.method.is_mechanism;
  const bool has_motor = std::ranges::any_of(group.joint_rows, &JointImpactRow::is_motor);
  if ((iterate(workspace, group, kCoupledIterationCountMin) && !has_motor) || is_pile) {
    return;
  }
  // Iteration converges slowly for uneven masses, and for a narrow body on two tiles.
  if (3 * group.impacts.size() + group.joint_rows.size() <= DirectSolver::kRowCountMax) {
    for (int count = 0; count < kDirectSolveCountMax && round_.has_budget(); ++count) {
      if (!solve_directly(workspace, group) || iterate(workspace, group, 2)) {
        return;
      }
    }
  }
  // Most of the budget stays for other groups and later rounds.
  iterate(workspace, group,
          round_.budget / (8 * (std::ssize(coupled_impacts_) + std::ssize(round_.joint_rows))));
}

Fixed ImpulseSolver::compute_impulse_scale(const State& state, const Workspace& workspace,
                                           const Group& group) const {
  EnergyBalance balance;
  for (const auto& [index, before] : group_velocities_) {
    balance.add_body(state.properties[index].mass, before, workspace.impact_bodies[index].velocity);
  }
  // Kinematic bodies, motors and gravity may do work.
  bool is_work_unknown = false;
  const auto exclude_work = [&](const ConstraintRow& row, int64_t velocity) {
    balance.linear_term -= compute_row_work(state, row, velocity);
    is_work_unknown |= std::abs(row.impulse) == kImpactValueMax &&
                       std::abs(velocity) > EnergyBalance::kVelocityErrorMax;
  };
  group.for_each_row([&](const ConstraintRow& row) {
    const auto get_kinematic_velocity = [&](int side) {
      const BodyIndex index = row.body_indices[side];
      return row.get_share(side) == 0 ? workspace.impact_bodies[index].velocity : Twist{};
    };
    exclude_work(row, -row.project_twists(get_kinematic_velocity(0), get_kinematic_velocity(1)));
  });
  for (const JointImpactRow* const row : group.joint_rows) {
    if (row->is_motor) {
      exclude_work(row->constraint, row->constraint.target_velocity);
    }
  }
  const int64_t gravity = std::abs(state.settings.gravity.x) + std::abs(state.settings.gravity.y);
  Fixed restitution = 0;
  for (const Impact* const impact : group.impacts) {
    restitution = std::max(restitution, impact->restitution);
    for (const ConstraintRow& row : std::span(impact->normals).first(impact->point_count)) {
      balance.tolerance +=
          compute_row_work(state, row, gravity * impact->delay / kFixedOne / kSubstepsPerSecond);
    }
  }
  return is_work_unknown || !balance.has_gain() ? kFixedOne : balance.compute_factor(restitution);
}

void ImpulseSolver::scale_impulses(Workspace& workspace, const Group& group, Fixed factor) {
  for (const auto& [index, before] : group_velocities_) {
    Twist& after = workspace.impact_bodies[index].velocity;
    after = scale_velocity_change(before, after, factor);
  }
  group.for_each_row(
      [&](ConstraintRow& row) { row.impulse = narrow(int64_t{row.impulse} * factor / kFixedOne); });
}

void ImpulseSolver::solve_group_passively(const State& state, Workspace& workspace,
                                          const Group& group) {
  group_velocities_.clear();
  group_bodies_.clear();
  group.for_each_row([&](const ConstraintRow& row) {
    for (const int side : {0, 1}) {
      if (const BodyIndex index = row.body_indices[side];
          row.get_share(side) != 0 && !group_bodies_.contains(index)) {
        group_bodies_.insert(index);
        group_velocities_.emplace_back(index, workspace.impact_bodies[index].velocity);
      }
    }
  });
  solve_group(workspace, group);
  Fixed factor = compute_impulse_scale(state, workspace, group);
  if (factor < kImpulseScaleMin) {
    // Where friction locks a mechanism, DirectSolver can find huge impulses whose friction does
    // positive work. Iteration from zero impulses bounds that work in every pass.
    scale_impulses(workspace, group, 0);
    iterate(workspace, group,
            std::max(round_.budget / (4 * group.get_size()), kCoupledIterationCountMin));
    factor = compute_impulse_scale(state, workspace, group);
  }
  if (factor < kFixedOne) {
    scale_impulses(workspace, group, factor);
  }
}

void ImpulseSolver::synchronize_delays(const State& state, Workspace& workspace,
                                       const Group& group) {
  if (group.joint_rows.empty()) {
    return;
  }
  const bool has_pendulum_bounce = group.has_pendulum_bounce();
  int64_t delay = (*std::ranges::min_element(group.impacts, {}, &Impact::delay))->delay;
  const uint32_t root = workspace.partition.find_root(group.impacts[0]->tangent.get_dynamic_body());
  for (const auto& [index, before] : round_.initial_velocities) {
    if (state.properties[index].joint_count != 0 && workspace.partition.find_root(index) == root) {
      const Twist& after = workspace.impact_bodies[index].velocity;
      delay = std::min(
          delay,
          compute_delay_max(state, index, {after.linear - before.linear, after.spin - before.spin},
                            has_pendulum_bounce && find_pendulum_arm(state, index)));
    }
  }
  round_.budget -= std::ssize(round_.initial_velocities) / kContactsPerSolve;
  for (const JointImpactRow* const row : group.joint_rows) {
    for (const BodyIndex index : row->constraint.body_indices) {
      times_.last_delays[index] = narrow(delay);
    }
  }
}

void ImpulseSolver::apply_delay_work(const State& state, Workspace& workspace, const Group& group) {
  Int128 work = 0;
  Int128 change_energy = 0;
  for (const auto& [index, before] : group_velocities_) {
    const auto& [after, acceleration] = workspace.impact_bodies[index];
    const Twist change{after.linear - before.linear, after.spin - before.spin};
    const Twist shift =
        add_scaled({}, change, -times_.last_delays[index], kSolverSpeedMax, kSolverSpeedMax);
    Int128 specific_work =
        dot(acceleration.linear, shift.linear) + int64_t{acceleration.spin} * shift.spin;
    if (const std::optional<Vector2> arm = find_pendulum_arm(state, index)) {
      // return_pendulums() returns the center from the tangent to the circle.
      times_.bounced_pendulums.insert(index);
      const auto compute_return_work = [&](Vector2 displacement) {
        const int64_t square = dot(displacement, displacement) / kSubstepsPerSecond;
        return -Int128{dot(acceleration.linear, *arm)} * square /
               (2 * dot(*arm, *arm) + square / kSubstepsPerSecond + 1);
      };
      const Vector2 earlier = times_.displacements[index];
      specific_work += compute_return_work(earlier + shift.linear) - compute_return_work(earlier);
    }
    work += specific_work * state.properties[index].mass;
    change_energy += compute_kinetic_energy(state, index, change);
  }
  if (change_energy == 0) {
    return;
  }
  const Fixed restitution =
      (*std::ranges::max_element(group.impacts, {}, &Impact::restitution))->restitution;
  const Int128 increase = work * ((kFixedOne + restitution) / 2) / change_energy;
  scale_impulses(
      workspace, group,
      kFixedOne + static_cast<Fixed>(std::clamp<Int128>(increase, -kFixedOne / 4, kFixedOne / 4)));
}

void ImpulseSolver::solve_coupled_impacts(const State& state, Workspace& workspace) {
  BodyPartition& partition = workspace.partition;
  for (const auto& [index, velocity] : round_.initial_velocities) {
    partition.set_parent(index, index);
    group_keys_[index] = kNoIndex;
  }
  for (const Impact* const impact : coupled_impacts_) {
    impact->tangent.unite_bodies(partition);
  }
  for (const JointImpactRow& row : round_.joint_rows) {
    row.constraint.unite_bodies(partition);
  }
  // Groups share the budget, so their order is that of their first impacts, not of body indices.
  for (size_t position = coupled_impacts_.size(); position-- > 0;) {
    group_keys_[partition.find_root(coupled_impacts_[position]->tangent.get_dynamic_body())] =
        position;
  }
  const auto find_row_key = [&](const JointImpactRow* row) {
    return group_keys_[partition.find_root(row->constraint.get_dynamic_body())];
  };
  const auto find_impact_key = [&](const Impact* impact) {
    return group_keys_[partition.find_root(impact->tangent.get_dynamic_body())];
  };
  // The addresses keep the order within a group.
  std::ranges::sort(coupled_impacts_, {},
                    [&](Impact* impact) { return std::pair(find_impact_key(impact), impact); });
  std::ranges::sort(sorted_joint_rows_, {},
                    [&](JointImpactRow* row) { return std::pair(find_row_key(row), row); });
  for (auto first = coupled_impacts_.begin(); first != coupled_impacts_.end();) {
    const uint16_t key = find_impact_key(*first);
    const auto impacts =
        std::ranges::equal_range(first, coupled_impacts_.end(), key, {}, find_impact_key);
    const Group group{impacts, std::ranges::equal_range(sorted_joint_rows_, key, {}, find_row_key)};
    const bool has_pendulum = group.has_pendulum_bounce();
    for (Impact* const impact : impacts) {
      // The predicted acceleration includes a joint's force, which does no work.
      for (uint32_t index = 0; has_pendulum && !impact->is_support && index < impact->point_count;
           ++index) {
        impact->normals[index].target_velocity = impact->rebound_speeds[index];
      }
    }
    solve_group_passively(state, workspace, group);
    synchronize_delays(state, workspace, group);
    if (has_pendulum) {
      apply_delay_work(state, workspace, group);
    }
    first = impacts.end();
  }
}

void ImpulseSolver::solve_round(const State& state, Workspace& workspace) {
  coupled_impacts_.clear();
  for (Impact& impact : round_.impacts) {
    const auto [index_a, index_b] = impact.tangent.body_indices;
    if (round_.coupled_bodies.contains(index_a) || round_.coupled_bodies.contains(index_b)) {
      coupled_impacts_.push_back(&impact);
    } else {
      iterate(workspace, {std::array{&impact}, {}}, kIsolatedIterationCountMax);
    }
  }
  sorted_joint_rows_.clear();
  for (JointImpactRow& row : round_.joint_rows) {
    sorted_joint_rows_.push_back(&row);
  }
  solve_coupled_impacts(state, workspace);
}

}  // namespace tickarena::physics

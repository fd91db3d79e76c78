#include "simulation/physics/mechanism_integrator.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/wide_math.hpp"

namespace tickarena::physics {
namespace {

constexpr int kHalvingCountMax = 6;
/// The duration of a substep, in halves of the shortest interval.
constexpr int32_t kSubstepTime = 2 << kHalvingCountMax;
/// The greatest change of a joint's row, which has unit length, in one interval.
constexpr Fixed kRowChangeMax = to_fixed(0.06);
/// The greatest square of the radians by which a vibration across a joint advances in one interval.
constexpr Fixed kPhaseSquareMax = to_fixed(0.5);
/// The inverse of the greatest estimated error of an interval, relative to the kinetic energy.
constexpr int64_t kEnergyToleranceInverse = 4096;
constexpr uint32_t kCorrectionCountMax = 8;
/// A first correction of more than this many times the tolerance requires a second one.
constexpr int64_t kFirstCorrectionFactorMax = 16;
/// From this halving count on, an interval need not converge if no joint's error changes by more
/// than the second value. The third value applies if no shorter interval is affordable.
constexpr int kInexactHalvingCountMin = 3;
constexpr Fixed kInexactErrorChangeMax = to_fixed(0.0001);
constexpr Fixed kCoarseErrorChangeMax = to_fixed(0.001);
/// Contacts yield this much more in a jam, whose overlaps no impulse can remove.
constexpr int32_t kJamComplianceFactor = 8;
constexpr Fixed kCorrectionSpeedMax = to_fixed(3);
/// Closing larger errors as quickly as small ones would jerk a taut chain.
constexpr Fixed kFineCorrectionSpeedMax = to_fixed(0.02);
constexpr Fixed kCurvatureVelocityMax = to_fixed(60);
/// The curvature velocity of a whole substep that the rounding of positions can cause.
constexpr Fixed kCurvatureNoiseMax = 4 * kSubstepsPerSecond;
/// The work of rebuilding a row, in multiplications of DirectSolver.
constexpr int64_t kGeometryCost = 32;
/// The intervals for which each remaining substep keeps a budget. The second value is for a
/// mechanism with contacts, which can jam.
constexpr int64_t kReservedIntervalCount = 2;
constexpr int64_t kReservedContactIntervalCount = 6;
constexpr int kSweepCountMin = 3;

bool is_unilateral(RowKind kind) {
  return kind == RowKind::kNormal || kind == RowKind::kLimit;
}

/// Divides by 2^`exponent`, rounding toward zero, without a division instruction.
int64_t divide_by_power_of_two(int64_t value, int exponent) {
  return (value + ((value >> 63) & ((int64_t{1} << exponent) - 1))) >> exponent;
}

Precise scale_precise(Precise value, int32_t factor) {
  return shift_wide<kUnitFractionBits>(Int128{value} * factor);
}

/// Returns the impulse by which a spring of `softness` opposes `extension`.
Precise compute_spring_impulse(const Softness& softness, int64_t extension) {
  return -(extension * softness.stiffness >> (kStiffnessFractionBits - kPreciseShift));
}

/// Returns `error` plus the fraction that `source` has, per substep duration.
int64_t compute_error_speed(Fixed error, const SourceRow& source) {
  return int64_t{error} * kSubstepsPerSecond +
         (source.kind == RowKind::kRigid
              ? multiply(source.error_fraction, kSubstepsPerSecond, kFixedFractionBits)
              : 0);
}

/// Returns the part of `speed`, which removes the overlap of a contact, that does not lift its load
/// above the equilibrium of the kernels. Otherwise each change between the solvers would add
/// energy.
int64_t limit_stack_correction(const MechanismRow& row, int64_t speed) {
  // The overlap of a contact in the kernels, relative to that here under the same load.
  constexpr int64_t kKernelOverlapFactor = 384;
  const int64_t creep_speed = scale_precise(row.impulse, row.compliance) / to_precise(2);
  return std::min(speed, std::max(creep_speed, speed - kKernelOverlapFactor * creep_speed));
}

/// Returns the row's displacement in this step so far, per substep duration.
int64_t project_displacements(const Workspace& workspace, const ConstraintRow& row) {
  return row.project_twists(workspace.solver_bodies[row.body_indices[0]].displacement,
                            workspace.solver_bodies[row.body_indices[1]].displacement);
}

/// Returns the gap of a contact's row at `remaining_time` before the end of the substep. The
/// dynamic bodies must have their displacements of that time; kinematic ones have those of the end.
Fixed compute_gap(const Workspace& workspace, const MechanismRow& row, int32_t remaining_time) {
  const ConstraintRow& constraint = row.source.constraint;
  const auto get_kinematic_velocity = [&](int side) {
    return constraint.get_share(side) == 0
               ? workspace.impact_bodies[constraint.body_indices[side]].velocity
               : Twist{};
  };
  const int64_t travel =
      row.travel_offset + project_displacements(workspace, constraint) -
      constraint.project_twists(get_kinematic_velocity(0), get_kinematic_velocity(1)) *
          remaining_time / kSubstepTime;
  return narrow(row.source.error + travel / kSubstepsPerSecond);
}

/// Returns the square of the distance between two rows of one joint, in Q23.40.
int64_t measure_row_change(const ConstraintRow& before, const ConstraintRow& after) {
  const Vector2 direction = after.direction - before.direction;
  int64_t square = dot(direction, direction);
  for (const int side : {0, 1}) {
    const int64_t arm = after.arms[side] - before.arms[side];
    square += arm * after.get_share(side) / kUnitOne * arm;
  }
  return square;
}

class MechanismIntegrator {
 public:
  MechanismIntegrator(State& state, Workspace& workspace, const MechanismView& view,
                      int& halving_count, int64_t& budget)
      : state_(state),
        workspace_(workspace),
        solver_(workspace.direct_solver),
        view_(view),
        halving_count_(halving_count),
        budget_(budget) {}

  IntegrationResult integrate_substep(int substep) {
    if (std::ranges::any_of(view_.bodies, &MechanismBody::is_displaced)) {
      adopt_start_poses();
    }
    set_halving_count(halving_count_);
    bool has_failed = false;
    for (time_ = substep * kSubstepTime; time_ < (substep + 1) * kSubstepTime;) {
      while (halving_count_ > 0 && time_ % (kSubstepTime >> (halving_count_ - 1)) == 0 &&
             !has_failed && !is_affordable(halving_count_)) {
        set_halving_count(halving_count_ - 1);
      }
      const int64_t previous_budget = budget_;
      has_failed = !solve_motion() || (correct_rolling_geometries() && !solve_motion()) ||
                   !solve_velocities();
      if (!has_failed) {
        interval_cost_ = (interval_cost_ + previous_budget - budget_) / 2;
        time_ += kSubstepTime >> halving_count_;
      } else if (budget_ > 0 && can_halve()) {
        set_halving_count(halving_count_ + 1);
      } else {
        return IntegrationResult::kFailed;
      }
    }
    for (MechanismBody& body : view_.bodies) {
      body.final_velocity = solver_.get_velocity(body.index, compute_dither(state_, substep));
    }
    return is_jammed_ ? IntegrationResult::kInexact : IntegrationResult::kExact;
  }

 private:
  [[nodiscard]] const SourceRow& get_next_row(const MechanismRow& row) const {
    return view_.next_rows[&row - view_.rows.data()];
  }

  [[nodiscard]] bool can_halve() const { return halving_count_ < kHalvingCountMax; }

  /// Returns the time from the end of the interval to that of the substep.
  [[nodiscard]] int32_t get_time_after_interval() const {
    return kSubstepTime - time_ % kSubstepTime - (kSubstepTime >> halving_count_);
  }

  /// Returns true if the budget probably lasts for the rest of the substep at `halving_count`.
  [[nodiscard]] bool is_affordable(int halving_count) const {
    const int64_t interval_count =
        (int64_t{kSubstepTime - time_ % kSubstepTime} << halving_count) / kSubstepTime;
    const int64_t reserved_count =
        reserved_interval_count_ * (kSubstepCount - time_ / kSubstepTime);
    return budget_ > (interval_count + reserved_count) * interval_cost_;
  }

  [[nodiscard]] bool can_refine() const { return can_halve() && is_affordable(halving_count_ + 1); }

  /// Short intervals need few sweeps, because each one starts from the impulses of the last.
  [[nodiscard]] bool solve_equations() {
    return solver_.solve_rows(
        view_.equations, view_.factors, budget_,
        std::max(DirectSolver::kSweepCountMax >> halving_count_, kSweepCountMin));
  }

  /// Newton's method continues from the last completed interval. From zero, it would leave the same
  /// residual in every interval of a rotor, and the tension would turn that into a torque.
  void set_halving_count(int count) {
    halving_count_ = count;
    for (MechanismRow& row : view_.rows) {
      row.curvature_velocity = clamp_magnitude(
          divide_by_power_of_two(row.substep_curvature_velocity, count), kCurvatureVelocityMax);
    }
  }

  static Twist round_displacement(const PreciseTwist& sum) {
    constexpr Precise kUnit = to_precise(1);
    return {{narrow(sum[0] / kUnit), narrow(sum[1] / kUnit)}, narrow(sum[2] / kUnit)};
  }

  /// Returns the displacement at the end of the interval, for the solver's present velocity.
  [[nodiscard]] PreciseTwist compute_displacement(const MechanismBody& body) const {
    // The end of a whipping chain may exceed its caps for a part of a step.
    constexpr Precise kLimit = to_precise(int64_t{kSubstepCount + 1} * kSpeedMax);
    PreciseTwist sum = body.displacement;
    for (const int axis : {0, 1, 2}) {
      const Precise mean =
          (body.velocity[axis] + solver_.get_precise_velocity(body.index)[axis]) / 2;
      sum[axis] =
          std::clamp(sum[axis] + divide_by_power_of_two(mean, halving_count_), -kLimit, kLimit);
    }
    return sum;
  }

  /// Rebuilds a joint's rows for the time that is `remaining_time` before the end of the substep,
  /// where the kernels have put the kinematic bodies.
  void rebuild_joint(uint32_t joint_index, int32_t remaining_time, JointBatchSet& rebuilt_batches) {
    for (const BodyIndex index : state_.joints[joint_index].body_indices) {
      if (remaining_time == 0 || state_.properties[index].type != BodyType::kKinematic) {
        continue;
      }
      PreciseTwist sum = to_precise(workspace_.solver_bodies[index].displacement);
      const PreciseTwist velocity = to_precise(workspace_.impact_bodies[index].velocity);
      for (const int axis : {0, 1, 2}) {
        sum[axis] -= velocity[axis] * remaining_time / kSubstepTime;
      }
      const Body final_body = state_.bodies[index];
      displace_body(workspace_.start_poses[index], round_displacement(sum), state_.bodies[index]);
      JointBatchSet no_batches;
      rebuild_joint_rows(state_, workspace_, joint_index, no_batches);
      state_.bodies[index] = final_body;
      return;
    }
    rebuild_joint_rows(state_, workspace_, joint_index, rebuilt_batches);
  }

  /// Sets MechanismView::next_rows from the present transforms; see rebuild_joint().
  void reload_joint_rows(int32_t remaining_time) {
    JointBatchSet rebuilt_batches;
    for (size_t index = 0; index < view_.rows.size();) {
      const MechanismRow& row = view_.rows[index];
      if (row.is_contact()) {
        ++index;
        continue;
      }
      rebuild_joint(row.constraint_index, remaining_time, rebuilt_batches);
      const uint32_t row_count =
          export_joint_rows(workspace_, row.constraint_index, view_.next_rows.subspan(index));
      index += row_count;
      budget_ -= kGeometryCost * row_count;
    }
  }

  /// Gives the joints' rows the geometry of the displacements at the start of the substep.
  void adopt_start_poses() {
    for (const MechanismBody& body : view_.bodies) {
      set_displacement(state_, workspace_, body.index, round_displacement(body.displacement));
    }
    reload_joint_rows(kSubstepTime);
    for (size_t index = 0; index < view_.rows.size(); ++index) {
      if (MechanismRow& row = view_.rows[index]; !row.is_contact()) {
        row.source = view_.next_rows[index];
        view_.equations[index].set_geometry(row.source.constraint);
      }
    }
  }

  /// Gives a contact's row its geometry at `time`.
  void turn_contact_row(int32_t time, MechanismRow& row, DirectRow& equation) {
    ConstraintRow& constraint = row.source.constraint;
    const auto make_geometry = [&](const Manifold& manifold) {
      const ConstraintRow result =
          make_contact_row(workspace_.graph.get_contacts()[row.constraint_index],
                           constraint.share_a, manifold, row.source.kind, row.row_index);
      return RowGeometry{result.direction, result.arms};
    };
    const auto [start, middle] =
        row.substep_geometries
            ? *row.substep_geometries
            : std::array{make_geometry(workspace_.graph.get_start_manifold(row.constraint_index)),
                         make_geometry(workspace_.graph.get_manifolds()[row.constraint_index])};
    if (start == middle) {
      return;
    }
    if (row.substep_geometries) {
      time = (time - time_ / kSubstepTime * kSubstepTime) * kSubstepCount;
    }
    const auto extrapolate = [&](int64_t start_value, int64_t middle_value) {
      constexpr int32_t kMiddleTime = kSubstepCount * kSubstepTime / 2;
      return narrow(start_value + (middle_value - start_value) * time / kMiddleTime);
    };
    row.travel_offset += project_displacements(workspace_, constraint);
    constraint.direction = {extrapolate(start.direction.x, middle.direction.x),
                            extrapolate(start.direction.y, middle.direction.y)};
    constraint.arms = {extrapolate(start.arms[0], middle.arms[0]),
                       extrapolate(start.arms[1], middle.arms[1])};
    row.travel_offset -= project_displacements(workspace_, constraint);
    equation.set_geometry(constraint);
  }

  /// Follows solve_motion(). Where a turning surface touches a ball, makes the middle geometry the
  /// mean of the first and the final one. The predicted one lacks the acceleration, so the gap
  /// would oscillate and its correction add energy. Returns true if a geometry has changed.
  bool correct_rolling_geometries() {
    bool has_changed = false;
    std::optional<Manifold> manifold;
    for (MechanismRow& row : view_.rows) {
      if (row.row_index == 0) {
        manifold.reset();
      }
      if (!row.substep_geometries || halving_count_ != 0) {
        continue;
      }
      const ContactGraph::Contact contact = workspace_.graph.get_contacts()[row.constraint_index];
      if (get_point_count(static_cast<PairKind>(contact.pair_kind)) != 1) {
        continue;
      }
      if (!manifold) {
        manifold = predict_manifold(state_, workspace_, contact, 0);
      }
      const ConstraintRow& present = row.source.constraint;
      const ConstraintRow end =
          make_contact_row(contact, present.share_a, *manifold, row.source.kind, row.row_index);
      if (auto& [start, middle] = *row.substep_geometries; is_same_feature(present, end)) {
        middle = {
            {(start.direction.x + end.direction.x) / 2, (start.direction.y + end.direction.y) / 2},
            {(start.arms[0] + end.arms[0]) / 2, (start.arms[1] + end.arms[1]) / 2}};
        has_changed = true;
      }
    }
    return has_changed;
  }

  /// Returns the velocity at which the row's error is removed. A gap may close at once. A contact's
  /// overlap goes slowly, because the rounding of positions would keep a heavy load vibrating.
  [[nodiscard]] int64_t compute_correction_speed(const MechanismRow& row) const {
    const int64_t speed = compute_error_speed(row.start_error, row.source);
    if (is_unilateral(row.source.kind) && speed > 0) {
      return speed << halving_count_;
    }
    if (const auto [index_a, index_b] = row.source.constraint.body_indices;
        has_uncorrected_bodies_ && are_corrections_suspended(state_, index_a, index_b)) {
      return 0;
    }
    if (row.keeps_soft_overlap) {
      return clamp_magnitude(-limit_stack_correction(row, -speed / 16), kCorrectionSpeedMax);
    }
    const int64_t fine_speed =
        row.is_contact() ? 0 : clamp_magnitude(speed / 2, kFineCorrectionSpeedMax);
    return clamp_magnitude(speed / 16 + fine_speed, kCorrectionSpeedMax);
  }

  /// Sets the equation for the impulse that, acting for the whole interval, gives the row the mean
  /// velocity that it needs. The solver must have the velocities of the start of the interval.
  void set_motion_equation(const MechanismRow& row, DirectRow& equation) const {
    const SourceRow& source = row.source;
    const Precise start_velocity = solver_.compute_row_velocity(equation);
    const int32_t interval_count = 1 << halving_count_;
    equation.impulse = divide_by_power_of_two(row.impulse, halving_count_);
    equation.impulse_max = source.kind == RowKind::kMotor || source.impulse_max == 0
                               ? to_precise(source.impulse_max) >> halving_count_
                               : to_precise(DirectSolver::kImpulseMax);
    equation.impulse_min = is_unilateral(source.kind) ? 0 : -equation.impulse_max;
    equation.compliance = row.compliance * interval_count *
                          (row.is_contact() && is_jammed_ ? kJamComplianceFactor : 1);
    if (source.kind == RowKind::kSpring) {
      equation.velocity_weight = source.softness.retention / (2 * interval_count);
      equation.compliance = kUnitOne - source.softness.retention;
      equation.target = compute_spring_impulse(source.softness, row.start_error) / interval_count -
                        scale_precise(start_velocity, equation.velocity_weight);
    } else if (source.kind == RowKind::kMotor || source.kind == RowKind::kFriction) {
      // The compliance applies only to a change of the impulse, so a steady load does not creep.
      equation.target = 2 * to_precise(source.constraint.target_velocity) - start_velocity +
                        scale_precise(equation.impulse, equation.compliance);
    } else {
      equation.target =
          -2 * to_precise(compute_correction_speed(row) + row.curvature_velocity) - start_velocity;
    }
  }

  /// Bounds a friction row by the load of the last interval. In a wedge, friction raises the load
  /// that bounds it, so solving both together diverges.
  void fix_friction_bounds(size_t index) const {
    update_friction_bounds(view_.equations, index);
    view_.equations[index].normal_count = 0;
  }

  /// Sets the equation for the impulse that gives the row its velocity at the end of the interval,
  /// when it has `error`.
  void set_velocity_equation(const MechanismRow& row, Fixed error, DirectRow& equation) const {
    const SourceRow& source = row.source;
    equation.target = scale_precise(equation.impulse, equation.compliance) +
                      to_precise(source.constraint.target_velocity);
    if (source.kind == RowKind::kSpring) {
      equation.velocity_weight = 0;
      if (!source.is_implicit) {
        equation.target += compute_spring_impulse(source.softness, error - row.start_error) /
                           (2 << halving_count_);
      }
    } else if (is_unilateral(source.kind) && equation.impulse == 0 && error > 0) {
      equation.impulse_max = 0;
    }
  }

  /// Returns true if a body that a joint pulls could vibrate faster than the interval can follow.
  [[nodiscard]] bool has_excess_tension() const {
    for (size_t index = 0; index < view_.rows.size(); ++index) {
      const MechanismRow& row = view_.rows[index];
      if (row.source.kind != RowKind::kRigid && row.source.kind != RowKind::kSpring) {
        continue;
      }
      if (is_tension_excessive(row.joint_curvature, row.source.constraint,
                               std::abs(view_.equations[index].impulse) >> halving_count_)) {
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool has_excess_turn() const {
    return std::ranges::any_of(view_.rows, [&](const MechanismRow& row) {
      return row.source.kind == RowKind::kRigid &&
             measure_row_change(row.source.constraint, get_next_row(row).constraint) >
                 int64_t{kRowChangeMax} * kRowChangeMax;
    });
  }

  /// The two halves of a joint's impulse do opposite work at its curvature velocity, so the energy
  /// error of an interval grows with the change of that impulse.
  [[nodiscard]] bool has_excess_energy_error() const {
    Int128 error = 0;
    for (size_t index = 0; index < view_.rows.size(); ++index) {
      const MechanismRow& row = view_.rows[index];
      const Precise change =
          view_.equations[index].impulse - divide_by_power_of_two(row.impulse, halving_count_);
      if (row.source.kind == RowKind::kRigid &&
          std::abs(row.curvature_velocity) > (kCurvatureNoiseMax << halving_count_)) {
        error += Int128{compute_reduced_mass(state_, row.source.constraint)} *
                 row.curvature_velocity * (change / to_precise(1));
      }
    }
    Int128 energy = 0;
    for (const MechanismBody& body : view_.bodies.first(error != 0 ? view_.bodies.size() : 0)) {
      energy += compute_kinetic_energy(state_, body.index, solver_.get_velocity(body.index, 0));
    }
    return std::max(error, -error) > energy / kEnergyToleranceInverse;
  }

  [[nodiscard]] bool has_excess_error_change(Fixed change_max) const {
    return std::ranges::any_of(view_.rows, [&](const MechanismRow& row) {
      return row.source.kind == RowKind::kRigid &&
             std::abs(get_next_row(row).error - row.start_error) > change_max;
    });
  }

  /// Moves the targets of the rigid rows and loaded limits by what their errors exceed the expected
  /// ones. Returns false if all rigid rows are within the tolerance.
  bool correct_targets(uint32_t correction_count) {
    // Starts at the rounding of an error, and grows so that rounding cannot prevent convergence.
    const int64_t rate = kSubstepsPerSecond << halving_count_;
    const int64_t tolerance = (3 + int64_t{2} * correction_count) * rate / 2;
    bool has_excess = false;
    for (size_t index = 0; index < view_.rows.size(); ++index) {
      MechanismRow& row = view_.rows[index];
      DirectRow& equation = view_.equations[index];
      const bool is_rigid = row.source.kind == RowKind::kRigid;
      if (!is_rigid &&
          (row.source.kind != RowKind::kLimit || row.impulse == 0 || equation.impulse == 0)) {
        continue;
      }
      const int64_t excess_speed =
          (compute_error_speed(view_.next_rows[index].error, view_.next_rows[index]) -
           compute_error_speed(row.start_error, row.source)) *
              (1 << halving_count_) +
          compute_correction_speed(row) +
          scale_precise(equation.impulse, equation.compliance) / to_precise(2);
      has_excess |= is_rigid && std::abs(excess_speed) >
                                    tolerance + std::abs(compute_correction_speed(row)) / 16;
      // The first correction from zero leaves a systematic residual, even within the tolerance.
      has_excess |= is_rigid && correction_count == 1 && row.substep_curvature_velocity == 0 &&
                    std::abs(row.curvature_velocity) > kFirstCorrectionFactorMax * tolerance;
      const Fixed before = std::exchange(
          row.curvature_velocity,
          clamp_magnitude(row.curvature_velocity + excess_speed, kCurvatureVelocityMax));
      equation.target -= 2 * to_precise(row.curvature_velocity - before);
    }
    return has_excess;
  }

  /// Moves the bodies to where the constraints hold at the end of the interval, by Newton's method.
  /// Returns false if the interval is too long.
  bool solve_motion() {
    for (const DirectRow& equation : view_.equations) {
      for (const int side : {0, 1}) {
        if (const BodyIndex index = equation.body_indices[side]; !equation.is_dynamic[side]) {
          solver_.set_velocity(index, workspace_.impact_bodies[index].velocity);
        }
      }
    }
    for (const MechanismBody& body : view_.bodies) {
      solver_.set_precise_velocity(body.index, body.velocity);
      workspace_.solver_bodies[body.index].displacement = round_displacement(body.displacement);
    }
    for (size_t index = 0; index < view_.rows.size(); ++index) {
      MechanismRow& row = view_.rows[index];
      if (row.is_contact()) {
        turn_contact_row(time_ + (kSubstepTime >> halving_count_) / 2, row, view_.equations[index]);
      }
      row.start_error = row.source.kind == RowKind::kNormal
                            ? compute_gap(workspace_, row, kSubstepTime - time_ % kSubstepTime)
                            : row.source.error;
      if (row.source.kind == RowKind::kLimit && row.impulse == 0) {
        row.curvature_velocity = 0;
      }
      set_motion_equation(row, view_.equations[index]);
      if (row.source.kind == RowKind::kFriction) {
        view_.equations[index].normal_count = row.row_index;
        if (is_jammed_) {
          fix_friction_bounds(index);
        }
      }
    }
    for (const MechanismBody& body : view_.bodies) {
      PreciseTwist velocity = to_precise(workspace_.impact_bodies[body.index].free_change);
      for (const int axis : {0, 1, 2}) {
        velocity[axis] = body.velocity[axis] + (velocity[axis] >> halving_count_);
      }
      solver_.set_precise_velocity(body.index, velocity);
    }
    for (const DirectRow& equation : view_.equations) {
      solver_.apply_impulse(equation, equation.impulse);
    }
    if (!solve_equations() || (can_refine() && has_excess_tension())) {
      return false;
    }
    for (uint32_t count = 0;; ++count) {
      for (const MechanismBody& body : view_.bodies) {
        set_displacement(state_, workspace_, body.index,
                         round_displacement(compute_displacement(body)));
      }
      reload_joint_rows(get_time_after_interval());
      if (can_refine() && has_excess_turn()) {
        return false;
      }
      if (!correct_targets(count)) {
        return !can_refine() || !has_excess_energy_error();
      }
      if (count == kCorrectionCountMax) {
        is_jammed_ = true;
        if (can_halve() && !can_refine()) {
          return !has_excess_error_change(kCoarseErrorChangeMax);
        }
        // A long lever on a light body amplifies rounding, which a shorter interval cannot reduce.
        return halving_count_ >= kInexactHalvingCountMin &&
               !has_excess_error_change(kInexactErrorChangeMax);
      }
      if (!solver_.resolve_rows(view_.equations, budget_, /*sweep_count_max=*/1)) {
        return false;
      }
    }
  }

  /// Completes the interval. Returns false only if the budget runs out.
  bool solve_velocities() {
    for (MechanismBody& body : view_.bodies) {
      body.displacement = compute_displacement(body);
    }
    for (size_t index = 0; index < view_.rows.size(); ++index) {
      MechanismRow& row = view_.rows[index];
      DirectRow& equation = view_.equations[index];
      if (row.is_contact()) {
        turn_contact_row(time_ + (kSubstepTime >> halving_count_), row, equation);
      } else {
        row.source = view_.next_rows[index];
        const Precise impulse = equation.impulse / 2;
        solver_.apply_impulse(equation, -impulse);
        equation.set_geometry(row.source.constraint);
        solver_.apply_impulse(equation, impulse);
      }
      set_velocity_equation(row,
                            row.source.kind == RowKind::kNormal
                                ? compute_gap(workspace_, row, get_time_after_interval())
                                : row.source.error,
                            equation);
    }
    if (!solve_equations()) {
      return false;
    }
    for (MechanismBody& body : view_.bodies) {
      body.velocity = solver_.get_precise_velocity(body.index);
    }
    for (size_t index = 0; index < view_.rows.size(); ++index) {
      constexpr Precise kLimit = to_precise(DirectSolver::kImpulseMax);
      view_.rows[index].impulse =
          std::clamp(view_.equations[index].impulse * (1 << halving_count_), -kLimit, kLimit);
      view_.rows[index].substep_curvature_velocity =
          is_jammed_ ? 0 : int64_t{view_.rows[index].curvature_velocity} * (1 << halving_count_);
    }
    return true;
  }

  State& state_;
  Workspace& workspace_;
  DirectSolver& solver_;
  MechanismView view_;
  int& halving_count_;
  int64_t& budget_;
  /// From the start of the step to that of the interval, in the unit of kSubstepTime.
  int32_t time_ = 0;
  /// Newton's method has failed to converge in this substep.
  bool is_jammed_ = false;
  bool has_uncorrected_bodies_ = !state_.uncorrected_bodies.is_empty();
  int64_t reserved_interval_count_ = std::ranges::any_of(view_.rows, &MechanismRow::is_contact)
                                         ? kReservedContactIntervalCount
                                         : kReservedIntervalCount;
  /// An estimate, in the unit of the budget.
  int64_t interval_cost_ = kIntervalCostPerRow * std::ssize(view_.rows);
};

}  // namespace

void set_displacement(State& state, Workspace& workspace, BodyIndex index,
                      const Twist& displacement) {
  workspace.solver_bodies[index].displacement = displacement;
  if (state.properties[index].joint_count != 0) {
    displace_body(workspace.start_poses[index], displacement, state.bodies[index]);
  }
}

int64_t estimate_curvature(const State& state, const Joint& joint) {
  const JointDefinition& definition = joint.definition;
  int64_t curvature = 0;
  if (has_rest_length(definition.type)) {
    curvature = int64_t{kFixedOne} * kFixedOne / std::max(definition.length, kHalfExtentMin);
  }
  for (const int side : {0, 1}) {
    const Vector2 anchor = side == 0 ? definition.anchor_a : definition.anchor_b;
    const int64_t inverse_radius =
        state.bodies[joint.body_indices[side]].extent.inverse_gyration_radius;
    const int64_t share = side == 0 ? joint.constants.share_a : kUnitOne - joint.constants.share_a;
    // With a longer lever, the other body moves instead.
    constexpr int64_t kLeverMax = int64_t{3} * kFixedOne;
    const int64_t lever = std::min(
        (std::abs(anchor.x) + std::abs(anchor.y)) * inverse_radius >> kInverseRadiusFractionBits,
        kLeverMax);
    curvature += (lever * inverse_radius >> kInverseRadiusFractionBits) * share / kUnitOne;
  }
  return curvature;
}

bool is_tension_excessive(int64_t curvature, const ConstraintRow& row, Precise impulse) {
  const Int128 product = Int128{std::abs(impulse)} *
                         (std::abs(row.direction.x) + std::abs(row.direction.y)) * curvature;
  return product >> (kPreciseShift + 2 * kFixedFractionBits) >
         Int128{kPhaseSquareMax} * kSubstepsPerSecond;
}

IntegrationResult integrate_mechanism(State& state, Workspace& workspace, const MechanismView& view,
                                      int substep, int& halving_count, int64_t& budget) {
  return MechanismIntegrator(state, workspace, view, halving_count, budget)
      .integrate_substep(substep);
}

}  // namespace tickarena::physics

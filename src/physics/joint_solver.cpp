#include "physics/joint_solver.hpp"

#include "physics/memory.hpp"

namespace tickarena::physics {
namespace {

using Wrench = JointSolver::Wrench;

/// Bound on each entry of a Jacobian; the longest lever of the smallest body is about 600.
constexpr int32_t kJacobianMax = to_fixed(1000);
constexpr int32_t kErrorMax = to_fixed(100);
/// A rigid joint corrects at most this much error at once, which limits it to about 14 m/s.
constexpr int32_t kCorrectedErrorMax = to_fixed(0.2);
constexpr int kStiffnessFractionBits = 23;

int32_t multiply_bounded(int32_t left, int32_t right, int fraction_bits) {
  return clamp_magnitude(shift_rounded(int64_t{left} * right, fraction_bits), kJacobianMax);
}

/// Returns an entry of the inverse mass matrix in Q23.40.
int64_t compute_coupling(const JointRow& weighted, const JointRow& other) {
  return dot(weighted.direction, other.direction) + int64_t{weighted.weighted_arm_a} * other.arm_a +
         int64_t{weighted.weighted_arm_b} * other.arm_b;
}

/// Writes the rows of one joint.
class RowBuilder {
 public:
  RowBuilder(const State& state, const Joint& joint, JointRow* rows)
      : joint_(joint),
        a_(state.bodies[joint.body_indices[0]]),
        b_(state.bodies[joint.body_indices[1]]),
        lever_a_(rotate(joint.definition.anchor_a, a_.transform.rotation)),
        lever_b_(rotate(joint.definition.anchor_b, b_.transform.rotation)),
        offset_((b_.transform.position + lever_b_) - (a_.transform.position + lever_a_)),
        rows_(rows) {}

  /// Returns the row count, which depends on the definition alone.
  uint32_t build_rows() {
    const JointType type = joint_.definition.type;
    if (type == JointType::kDistance || type == JointType::kSpring) {
      JointRow row = make_linear_row(normalize(offset_));
      row.error -= joint_.definition.length;
      add_row(row, type == JointType::kSpring ? JointRow::Kind::kSpring : JointRow::Kind::kRigid);
      return row_count_;
    }
    const JointConstants& constants = joint_.constants;
    const Vector2 axis =
        rotate(constants.axis, (constants.is_axis_on_b ? b_ : a_).transform.rotation);
    if (type != JointType::kRevolute) {
      add_row(make_angular_row(), JointRow::Kind::kRigid);
    }
    if (type == JointType::kPrismatic) {
      // The force acts where body B is now, not at body A's anchor.
      lever_a_ = lever_a_ + offset_;
    }
    add_row(make_linear_row(rotate_quarter_turn(axis)), JointRow::Kind::kRigid);
    if (type == JointType::kPrismatic) {
      add_motor_and_limits(make_linear_row(axis), kFixedOne);
      return row_count_;
    }
    add_row(make_linear_row(axis), JointRow::Kind::kRigid);
    if (type == JointType::kRevolute) {
      add_motor_and_limits(make_angular_row(), constants.angular_length);
    }
    return row_count_;
  }

 private:
  [[nodiscard]] JointRow make_linear_row(Vector2 direction) const {
    constexpr int kShift = kUnitFractionBits - kFixedFractionBits;
    const auto compute_arm = [&](Vector2 lever, const Body& body) {
      return multiply_bounded(narrow(shift_rounded(cross(lever, direction), kUnitFractionBits)),
                              body.extent.inverse_gyration_radius, kInverseRadiusFractionBits);
    };
    return {.direction = {narrow(shift_rounded(direction.x, kShift)),
                          narrow(shift_rounded(direction.y, kShift))},
            .arm_a = compute_arm(lever_a_, a_),
            .arm_b = compute_arm(lever_b_, b_),
            .error = project(offset_, direction)};
  }

  [[nodiscard]] JointRow make_angular_row() const {
    const Fixed length = joint_.constants.angular_length;
    const auto angle =
        static_cast<int32_t>(b_.motion.angle - a_.motion.angle - joint_.reference_angle);
    const Fixed radians = multiply(angle, to_q<28>(kRadiansPerTurn), 32 + 28 - kFixedFractionBits);
    return {
        .arm_a = multiply(length, a_.extent.inverse_gyration_radius, kInverseRadiusFractionBits),
        .arm_b = multiply(length, b_.extent.inverse_gyration_radius, kInverseRadiusFractionBits),
        .error = multiply(radians, length, kFixedFractionBits)};
  }

  /// `unit` converts the definition's speed and limits to the unit of `row`.
  void add_motor_and_limits(const JointRow& row, Fixed unit) {
    const JointDefinition& definition = joint_.definition;
    if (joint_.constants.motor_impulse_max != 0) {
      JointRow motor = row;
      motor.error = -multiply(definition.motor_speed, unit, kFixedFractionBits);
      add_row(motor, JointRow::Kind::kMotor);
    }
    if (definition.has_limits) {
      JointRow lower = row;
      lower.error -= multiply(definition.lower_limit, unit, kFixedFractionBits);
      add_row(lower, JointRow::Kind::kLimit);
      add_row({.direction = -row.direction,
               .arm_a = -row.arm_a,
               .arm_b = -row.arm_b,
               .error = multiply(definition.upper_limit, unit, kFixedFractionBits) - row.error},
              JointRow::Kind::kLimit);
    }
  }

  /// Gram-Schmidt orthogonalization in the metric of the inverse mass.
  void add_row(JointRow row, JointRow::Kind kind) {
    row.kind = kind;
    row.error = clamp_magnitude(row.error, kErrorMax);
    for (uint32_t index = 0; index < row_count_ && rows_[index].kind == JointRow::Kind::kRigid;
         ++index) {
      const JointRow& rigid = rows_[index];
      const int64_t factor = clamp_magnitude(
          compute_coupling(rigid, row) / (rigid.inverse_mass >> kFixedFractionBits), kJacobianMax);
      const auto subtract = [factor](int32_t value, int32_t rigid_value, int32_t magnitude_max) {
        return clamp_magnitude(value - shift_rounded(factor * rigid_value, kFixedFractionBits),
                               magnitude_max);
      };
      row.direction = {subtract(row.direction.x, rigid.direction.x, kJacobianMax),
                       subtract(row.direction.y, rigid.direction.y, kJacobianMax)};
      row.arm_a = subtract(row.arm_a, rigid.arm_a, kJacobianMax);
      row.arm_b = subtract(row.arm_b, rigid.arm_b, kJacobianMax);
      if (kind != JointRow::Kind::kMotor) {
        row.error = subtract(row.error, rigid.error, kErrorMax);
      }
    }
    row.weighted_arm_a = multiply(row.arm_a, joint_.constants.share_a, kUnitFractionBits);
    row.weighted_arm_b =
        multiply(row.arm_b, kUnitOne - joint_.constants.share_a, kUnitFractionBits);
    row.inverse_mass = std::max<int64_t>(compute_coupling(row, row), kFixedOne);
    rows_[row_count_++] = row;
  }

  const Joint& joint_;
  const Body& a_;
  const Body& b_;
  Vector2 lever_a_;
  Vector2 lever_b_;
  /// From anchor A to anchor B.
  Vector2 offset_;
  JointRow* rows_;
  uint32_t row_count_ = 0;
};

void add_impulse(Wrench& wrench, const JointRow& row, int64_t impulse) {
  wrench.x += shift_rounded(impulse * row.direction.x, kFixedFractionBits);
  wrench.y += shift_rounded(impulse * row.direction.y, kFixedFractionBits);
  wrench.spin_a += shift_rounded(impulse * row.weighted_arm_a, kFixedFractionBits);
  wrench.spin_b += shift_rounded(impulse * row.weighted_arm_b, kFixedFractionBits);
}

void apply_wrench(const Wrench& wrench, int32_t share_a, Twist& a, Twist& b) {
  const Vector2 total{clamp_magnitude(wrench.x, kJointImpulseMax),
                      clamp_magnitude(wrench.y, kJointImpulseMax)};
  const Vector2 change_a = scale(total, share_a);
  const auto add = [](Fixed& velocity, int64_t change) {
    velocity = clamp_magnitude(velocity + change, kSolverSpeedMax);
  };
  add(a.linear.x, -change_a.x);
  add(a.linear.y, -change_a.y);
  add(a.spin, -wrench.spin_a);
  add(b.linear.x, total.x - change_a.x);
  add(b.linear.y, total.y - change_a.y);
  add(b.spin, wrench.spin_b);
}

/// Returns the new accumulated impulse of `row`.
int32_t solve_row(const JointRow& row, int64_t impulse, int64_t velocity,
                  const JointConstants& constants, SolverPass pass) {
  using Kind = JointRow::Kind;
  if (row.kind == Kind::kMotor) {
    velocity += row.error;
  } else if (row.kind == Kind::kLimit && row.error > 0) {
    velocity += int64_t{row.error} * kSubstepsPerSecond;
  } else if (pass == SolverPass::kPush) {
    const int64_t error =
        row.kind == Kind::kSpring ? row.error : clamp_magnitude(row.error, kCorrectedErrorMax);
    impulse = shift_rounded(impulse * constants.softness.retention, kUnitFractionBits);
    velocity = shift_rounded(velocity * constants.softness.retention, kUnitFractionBits) +
               shift_rounded(error * constants.softness.stiffness, kStiffnessFractionBits);
  }
  impulse -= (int64_t{clamp_magnitude(velocity, INT32_MAX)} << 30) / (row.inverse_mass >> 10);
  const int32_t impulse_max =
      row.kind == Kind::kMotor ? constants.motor_impulse_max : kJointImpulseMax;
  return static_cast<int32_t>(
      std::clamp<int64_t>(impulse, row.kind == Kind::kLimit ? 0 : -impulse_max, impulse_max));
}

}  // namespace

bool JointSolver::prepare(State& state) {
  constraints_.clear();
  uint32_t row_count = 0;
  state.awake_joints.for_each([&](uint32_t joint_index) {
    Joint& joint = state.joints[joint_index];
    grow_to(rows_, row_count + kJointRowCountMax);
    Constraint constraint{&joint, row_count,
                          RowBuilder(state, joint, &rows_[row_count]).build_rows()};
    for (uint32_t index = 0; index < constraint.row_count; ++index) {
      add_impulse(constraint.pending_wrench, rows_[row_count++], joint.impulses[index]);
    }
    constraints_.push_back(constraint);
  });
  return !constraints_.empty();
}

void JointSolver::update_rows(const State& state) {
  for (Constraint& constraint : constraints_) {
    const Joint& joint = *constraint.joint;
    JointRow* const rows = &rows_[constraint.first_row_index];
    constraint.pending_wrench = {};
    for (uint32_t index = 0; index < constraint.row_count; ++index) {
      add_impulse(constraint.pending_wrench, rows[index], -joint.impulses[index]);
    }
    RowBuilder(state, joint, rows).build_rows();
    for (uint32_t index = 0; index < constraint.row_count; ++index) {
      add_impulse(constraint.pending_wrench, rows[index], joint.impulses[index]);
    }
  }
}

void JointSolver::warm_start(std::span<SolverBody> bodies) {
  for (const Constraint& constraint : constraints_) {
    const Joint& joint = *constraint.joint;
    apply_wrench(constraint.pending_wrench, joint.constants.share_a,
                 bodies[joint.body_indices[0]].velocity, bodies[joint.body_indices[1]].velocity);
  }
}

void JointSolver::solve(std::span<SolverBody> bodies, SolverPass pass) {
  for (const Constraint& constraint : constraints_) {
    Joint& joint = *constraint.joint;
    if (pass == SolverPass::kRelax && joint.definition.type == JointType::kSpring) {
      continue;
    }
    Twist& a = bodies[joint.body_indices[0]].velocity;
    Twist& b = bodies[joint.body_indices[1]].velocity;
    for (uint32_t index = 0; index < constraint.row_count; ++index) {
      const JointRow& row = rows_[constraint.first_row_index + index];
      const int32_t velocity = clamp_magnitude(
          shift_rounded(dot(b.linear - a.linear, row.direction) + int64_t{b.spin} * row.arm_b -
                            int64_t{a.spin} * row.arm_a,
                        kFixedFractionBits),
          INT32_MAX);
      const int32_t impulse =
          solve_row(row, joint.impulses[index], velocity, joint.constants, pass);
      Wrench wrench;
      add_impulse(wrench, row, int64_t{impulse} - joint.impulses[index]);
      apply_wrench(wrench, joint.constants.share_a, a, b);
      joint.impulses[index] = impulse;
    }
  }
}

}  // namespace tickarena::physics

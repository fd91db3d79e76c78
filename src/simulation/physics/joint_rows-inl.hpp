// The constraint rows of joints, compiled once per Highway target.

#if defined(TICKARENA_PHYSICS_JOINT_ROWS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKARENA_PHYSICS_JOINT_ROWS_INL
#undef TICKARENA_PHYSICS_JOINT_ROWS_INL
#else
#define TICKARENA_PHYSICS_JOINT_ROWS_INL
#endif

#include "simulation/physics/joint_graph.hpp"
#include "simulation/physics/simd_math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {

/// Bound on each entry of a Jacobian; the longest lever of the smallest body is about 600.
inline constexpr int32_t kJacobianMax = to_fixed(1000);
inline constexpr int32_t kJointErrorMax = to_fixed(100);

/// One scalar constraint on the velocities of two bodies, in Q11.20. A finished row has unit length
/// in the metric of the inverse mass, so its impulse equals the velocity change that it causes.
struct JointRow {
  PointVector direction;
  IntVector arm_a, arm_b;
  /// The position error; for a motor, the negated target velocity.
  IntVector error;
  /// The arms times each body's share.
  IntVector weighted_arm_a, weighted_arm_b;
  /// As SourceRow::error_fraction.
  IntVector error_fraction = 0;
};

/// A change in the relative linear velocity and in the spin of each body.
struct Wrench {
  PointVector linear;
  IntVector spin_a, spin_b;
};

/// Joints of one color and layout. The rigid rows come first, then any motor, lower limit and upper
/// limit.
struct JointBatch {
  alignas(kLaneCount * sizeof(int32_t)) uint16_t indices_a[kLaneCount];
  uint16_t indices_b[kLaneCount];
  Joint* joints[kLaneCount];
  JointLayout layout;
  uint32_t rigid_row_count;
  uint32_t row_count;
  // The constants of each Joint.
  PointVector anchor_a, anchor_b, axis;
  IntVector inverse_gyration_radius_a, inverse_gyration_radius_b;
  IntVector share_a, share_root_a, share_root_b;
  IntVector is_axis_on_b, is_spring, length;
  IntVector retention, stiffness, stability_margin;
  /// Zero, unless its levers would make a spring unstable; see compute_levered_softness().
  IntVector excess_lever_factor;
  /// What the next warm start has to add.
  Wrench pending_wrench;
  /// JointErrors::start.
  IntVector start_error;
  IntVector impulses[kJointRowCountMax];
  JointRow rows[kJointRowCountMax];
  IntVector angular_length, reference_angle;
  IntVector motor_speed, motor_impulse_max, lower_limit, upper_limit, limit_impulse_max;
  /// `motor_impulse_max` in the unit of the finished motor row, and the factor between the two.
  IntVector motor_row_impulse_max, motor_row_length;
};

HWY_INLINE IntVector multiply_clamped(IntVector left, IntVector right, int32_t limit) {
  return round_shift_clamped<kFixedFractionBits>(left * right, limit);
}

/// Returns the error of `row`, with its fraction, times `factor` in Q23.40.
HWY_INLINE WideVector multiply_error(const JointRow& row, IntVector factor) {
  return row.error * factor + round_shift<kFixedFractionBits>(row.error_fraction * factor) * 1;
}

/// Stores the Q23.40 `error`, limited to the Q11.20 `limit`.
HWY_INLINE void set_error(WideVector error, int32_t limit, JointRow& row) {
  row.error = round_shift_clamped<kFixedFractionBits>(error, limit);
  row.error_fraction =
      shift_left<1>(round_shift_clamped<1>(error - row.error * kFixedOne, kFixedOne / 4));
}

/// Makes `row` orthogonal to the first `rigid_row_count` rows (Gram-Schmidt), so that one pass
/// solves a single joint exactly, however long its levers are.
HWY_INLINE void orthogonalize_row(const JointBatch& batch, uint32_t rigid_row_count,
                                  JointRow& row) {
  for (uint32_t index = 0; index < rigid_row_count; ++index) {
    const JointRow& rigid = batch.rows[index];
    const IntVector factor = round_shift_clamped<kFixedFractionBits>(
        rigid.direction.x * row.direction.x + rigid.direction.y * row.direction.y +
            rigid.weighted_arm_a * row.arm_a + rigid.weighted_arm_b * row.arm_b,
        kJacobianMax);
    const auto subtract = [&](IntVector& value, IntVector rigid_value) HWY_ATTR {
      value = clamp_magnitude(value - multiply_clamped(factor, rigid_value, kJacobianMax),
                              kJacobianMax);
    };
    subtract(row.direction.x, rigid.direction.x);
    subtract(row.direction.y, rigid.direction.y);
    subtract(row.arm_a, rigid.arm_a);
    subtract(row.arm_b, rigid.arm_b);
    set_error(multiply_error(row, kFixedOne) - multiply_error(rigid, factor), kJacobianMax, row);
  }
}

/// Returns the Q11.20 factor, at most 2^10, that scales `row` to unit length.
HWY_INLINE IntVector compute_row_scale(const JointBatch& batch, const JointRow& row) {
  const IntVector components[] = {row.direction.x, row.direction.y,
                                  scale(row.arm_a, batch.share_root_a),
                                  scale(row.arm_b, batch.share_root_b)};
  const IntVector factor = find_normalizing_factor(max(
      max(max(abs(components[0]), abs(components[1])), max(abs(components[2]), abs(components[3]))),
      1 << 10));
  const auto square = [&](int index) HWY_ATTR {
    const IntVector component = multiply_narrow(components[index], factor);
    return component * component;
  };
  // The sum, in Q3.28, is in [1/4, 4). One above 1 is divided by 4.
  const IntVector sum =
      max(round_shift<32>(square(0) + square(1) + square(2) + square(3)), 1 << 26);
  const Mask is_large = sum > (1 << 28);
  const IntVector inverse = compute_inverse_square_root(
      select(is_large, shift_right<1>(sum), shift_left_wrapping<1>(sum)));
  return round_shift<19>(factor * select(is_large, shift_right<1>(inverse), inverse));
}

/// Returns the factor by which it scaled `row`.
HWY_INLINE IntVector normalize_row(const JointBatch& batch, JointRow& row) {
  const IntVector factor = compute_row_scale(batch, row);
  row.direction = {round_shift<kFixedFractionBits>(row.direction.x * factor),
                   round_shift<kFixedFractionBits>(row.direction.y * factor)};
  row.arm_a = multiply_clamped(row.arm_a, factor, kJacobianMax);
  row.arm_b = multiply_clamped(row.arm_b, factor, kJacobianMax);
  set_error(multiply_error(row, factor), kJointErrorMax, row);
  row.weighted_arm_a = scale(row.arm_a, batch.share_a);
  row.weighted_arm_b = scale(row.arm_b, kUnitOne - batch.share_a);
  return factor;
}

inline void set_rigid_row(JointBatch& batch, uint32_t index, const JointRow& raw_row) {
  JointRow& row = batch.rows[index] = raw_row;
  orthogonalize_row(batch, index, row);
  normalize_row(batch, row);
}

inline void set_distance_row(JointBatch& batch, const JointRow& raw_row) {
  set_rigid_row(batch, 0, raw_row);
  // Normalizing makes the stiffness proportional to the effective mass at the anchors. That varies
  // as the bodies turn, which would add energy, so a spring's error is scaled back.
  const IntVector square_length =
      kFixedOne + round_shift_clamped<kFixedFractionBits>(
                      scale(raw_row.arm_a, batch.share_a) * raw_row.arm_a +
                          scale(raw_row.arm_b, kUnitOne - batch.share_a) * raw_row.arm_b,
                      kJacobianMax);
  IntVector& error = batch.rows[0].error;
  const IntVector factor = select(batch.is_spring > 0, square_length, kFixedOne);
  error = multiply_clamped(error, factor, kJointErrorMax);
  batch.excess_lever_factor = select(factor > max(batch.stability_margin, kFixedOne), factor, 0);
}

/// `raw_row` measures the joint's free coordinate.
inline void set_motor_and_limit_rows(JointBatch& batch, const JointRow& raw_row) {
  JointRow row = raw_row;
  orthogonalize_row(batch, batch.rigid_row_count, row);
  const JointRow unscaled = row;
  const IntVector factor = normalize_row(batch, row);
  const IntVector length = round_shift_clamped<kFixedFractionBits>(
      row.direction.x * unscaled.direction.x + row.direction.y * unscaled.direction.y +
          row.weighted_arm_a * unscaled.arm_a + row.weighted_arm_b * unscaled.arm_b,
      kJacobianMax);
  batch.motor_row_length = length;
  batch.motor_row_impulse_max = multiply_clamped(batch.motor_impulse_max, length, kJointImpulseMax);
  JointRow* const rows = &batch.rows[batch.rigid_row_count];
  rows[0] = rows[1] = row;
  rows[0].error = multiply_clamped(-batch.motor_speed, factor, kJacobianMax / 2);
  rows[1].error = multiply_clamped(unscaled.error - batch.lower_limit, factor, kJointErrorMax);
  rows[2] = {PointVector{0, 0} - row.direction,
             -row.arm_a,
             -row.arm_b,
             multiply_clamped(batch.upper_limit - unscaled.error, factor, kJointErrorMax),
             -row.weighted_arm_a,
             -row.weighted_arm_b};
}

/// The levers and the vector from anchor A to anchor B, in the world's frame.
struct AnchorFrame {
  PointVector lever_a, lever_b, offset;
};

HWY_INLINE JointRow make_linear_row(const JointBatch& batch, const AnchorFrame& frame,
                                    PointVector direction) {
  constexpr int kShift = kUnitFractionBits - kFixedFractionBits;
  constexpr int32_t kHalf = 1 << (kShift - 1);
  return {{shift_right<kShift>(direction.x + kHalf), shift_right<kShift>(direction.y + kHalf)},
          round_shift_clamped<kInverseRadiusFractionBits>(
              cross(frame.lever_a, direction) * batch.inverse_gyration_radius_a, kJacobianMax),
          round_shift_clamped<kInverseRadiusFractionBits>(
              cross(frame.lever_b, direction) * batch.inverse_gyration_radius_b, kJacobianMax),
          clamp_magnitude(project(frame.offset, direction) - batch.length, kJointErrorMax),
          0,
          0};
}

HWY_INLINE JointRow make_angular_row(const JointBatch& batch, const Body* bodies) {
  const IntVector angle_a = load_rows(locate_rows(bodies, &Body::motion, batch.indices_a)).w;
  const IntVector angle_b = load_rows(locate_rows(bodies, &Body::motion, batch.indices_b)).w;
  const IntVector angle =
      subtract_wrapping(subtract_wrapping(angle_b, angle_a), batch.reference_angle);
  const IntVector radians = round_shift<32>(angle * to_fixed(kRadiansPerTurn));
  JointRow row{{0, 0},
               round_shift<kInverseRadiusFractionBits>(batch.angular_length *
                                                       batch.inverse_gyration_radius_a),
               round_shift<kInverseRadiusFractionBits>(batch.angular_length *
                                                       batch.inverse_gyration_radius_b),
               0,
               0,
               0};
  set_error(radians * batch.angular_length, INT32_MAX, row);
  return row;
}

/// Computes the rows from the bodies' present transforms.
inline void build_joint_rows(JointBatch& batch, const Body* bodies) {
  const RowVectors a = load_rows(locate_rows(bodies, &Body::transform, batch.indices_a));
  const RowVectors b = load_rows(locate_rows(bodies, &Body::transform, batch.indices_b));
  AnchorFrame frame{rotate(batch.anchor_a, {a.z, a.w}), rotate(batch.anchor_b, {b.z, b.w}), {0, 0}};
  frame.offset = (PointVector{b.x, b.y} + frame.lever_b) - (PointVector{a.x, a.y} + frame.lever_a);
  const JointType type = batch.layout.type;
  if (type == JointType::kDistance) {
    const PointVector bounded_offset{clamp_magnitude(frame.offset.x, kUnitOne - 1),
                                     clamp_magnitude(frame.offset.y, kUnitOne - 1)};
    set_distance_row(batch, make_linear_row(batch, frame, normalize(bounded_offset)));
    return;
  }
  const PointVector axis = rotate(
      batch.axis, select(batch.is_axis_on_b > 0, PointVector{b.z, b.w}, PointVector{a.z, a.w}));
  uint32_t index = 0;
  if (type != JointType::kRevolute) {
    set_rigid_row(batch, index++, make_angular_row(batch, bodies));
  }
  if (type == JointType::kPrismatic) {
    // The force acts where body B is now, not at body A's anchor.
    frame.lever_a = frame.lever_a + frame.offset;
  }
  set_rigid_row(batch, index++, make_linear_row(batch, frame, {-axis.y, axis.x}));
  if (type != JointType::kPrismatic) {
    set_rigid_row(batch, index, make_linear_row(batch, frame, axis));
  }
  if (batch.layout.has_motor_or_limits) {
    set_motor_and_limit_rows(batch, type == JointType::kPrismatic
                                        ? make_linear_row(batch, frame, axis)
                                        : make_angular_row(batch, bodies));
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

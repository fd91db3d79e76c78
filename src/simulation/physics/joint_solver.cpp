#include "simulation/physics/joint_solver.hpp"

#include <cstring>

#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/joint_solver.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/joint_rows-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

/// Bound on a row's velocity and on its velocity bias.
constexpr int32_t kRowSpeedMax = to_fixed(500);
/// A rigid row corrects at most this much error at once, which limits it to about 14 m/s.
constexpr int32_t kCorrectedErrorMax = to_fixed(0.2);

std::span<JointBatch> get_batches(Workspace& workspace) {
  return {workspace.joint_batches.get_elements<JointBatch>(), workspace.joint_batch_count};
}

template <typename Getter>
HWY_INLINE IntVector gather_field(const JointBatch& batch, const Getter& get_field) {
  int32_t values[kLaneCount];
  // Unused lanes repeat the last joint.
  const Joint* const last_joint = batch.joints[kLaneCount - 1];
  std::fill_n(values, kLaneCount, static_cast<int32_t>(get_field(*last_joint)));
  for (uint32_t lane = 0; lane + 1 < kLaneCount && batch.joints[lane] != last_joint; ++lane) {
    values[lane] = static_cast<int32_t>(get_field(*batch.joints[lane]));
  }
  return load_lanes(values);
}

/// Returns the factor, up to 1,000, by which a spring with its exact softness could be stiffer and
/// stay stable. Returns zero if the joint cannot use that softness.
int32_t compute_stability_margin(const State& state, const Joint& joint) {
  if (joint.definition.type != JointType::kSpring) {
    return 0;
  }
  uint16_t joint_count = 1;
  for (const BodyIndex index : joint.body_indices) {
    if (state.properties[index].type == BodyType::kDynamic) {
      joint_count = std::max(joint_count, state.properties[index].joint_count);
    }
  }
  return narrow(std::min(joint.constants.exact_joint_count_max / joint_count, 1000U));
}

const Softness& select_softness(const State& state, const Joint& joint) {
  static constexpr Softness kUncorrectedSoftness{.retention = kUnitOne};
  if (!state.uncorrected_bodies.is_empty() && joint.definition.type != JointType::kSpring &&
      are_corrections_suspended(state, joint.body_indices[0], joint.body_indices[1])) {
    return kUncorrectedSoftness;
  }
  return compute_stability_margin(state, joint) > 0 ? joint.constants.exact_softness
                                                    : joint.constants.softness;
}

int32_t get_motor_impulse_max(const State& state, const Joint& joint) {
  return physics::clamp_magnitude(
      round_precise(joint.constants.motor_impulse_max, compute_dither(state)), INT32_MAX);
}

void load_constants(JointBatch& batch, const State& state) {
  const Body* const bodies = state.bodies.data();
#define TICKARENA_GATHER(expression) \
  gather_field(batch, [&](const Joint& joint) { return expression; })
  batch.anchor_a = {TICKARENA_GATHER(joint.definition.anchor_a.x),
                    TICKARENA_GATHER(joint.definition.anchor_a.y)};
  batch.anchor_b = {TICKARENA_GATHER(joint.definition.anchor_b.x),
                    TICKARENA_GATHER(joint.definition.anchor_b.y)};
  batch.axis = {TICKARENA_GATHER(joint.constants.axis.x), TICKARENA_GATHER(joint.constants.axis.y)};
  batch.inverse_gyration_radius_a =
      load_rows(locate_rows(bodies, &Body::extent, batch.indices_a)).z;
  batch.inverse_gyration_radius_b =
      load_rows(locate_rows(bodies, &Body::extent, batch.indices_b)).z;
  batch.share_a = TICKARENA_GATHER(joint.constants.share_a);
  batch.share_root_a = TICKARENA_GATHER(joint.constants.share_roots[0]);
  batch.share_root_b = TICKARENA_GATHER(joint.constants.share_roots[1]);
  batch.is_axis_on_b = TICKARENA_GATHER(joint.constants.is_axis_on_b);
  batch.retention = TICKARENA_GATHER(select_softness(state, joint).retention);
  batch.stiffness = TICKARENA_GATHER(select_softness(state, joint).stiffness);
  batch.is_spring = batch.length = batch.excess_lever_factor = 0;
  if (batch.layout.type == JointType::kDistance) {
    batch.is_spring = TICKARENA_GATHER(joint.definition.type == JointType::kSpring);
    batch.stability_margin = TICKARENA_GATHER(compute_stability_margin(state, joint) * kFixedOne);
    batch.length = TICKARENA_GATHER(compute_held_length(state, joint));
  } else {
    batch.angular_length = TICKARENA_GATHER(joint.constants.angular_length);
    batch.reference_angle = TICKARENA_GATHER(joint.reference_angle);
  }
  if (batch.layout.has_motor_or_limits) {
    batch.motor_speed = TICKARENA_GATHER(joint.constants.motor_speed);
    batch.motor_impulse_max = TICKARENA_GATHER(get_motor_impulse_max(state, joint));
    batch.lower_limit = TICKARENA_GATHER(joint.constants.lower_limit);
    batch.upper_limit = TICKARENA_GATHER(joint.constants.upper_limit);
    batch.limit_impulse_max = TICKARENA_GATHER(joint.definition.has_limits ? kJointImpulseMax : 0);
  }
  for (uint32_t index = 0; index < batch.row_count; ++index) {
    batch.impulses[index] = TICKARENA_GATHER(joint.impulses[index]);
  }
#undef TICKARENA_GATHER
}

HWY_INLINE Wrench compute_wrench(const JointRow& row, IntVector impulse) {
  return {{round_shift<kFixedFractionBits>(impulse * row.direction.x),
           round_shift<kFixedFractionBits>(impulse * row.direction.y)},
          round_shift<kFixedFractionBits>(impulse * row.weighted_arm_a),
          round_shift<kFixedFractionBits>(impulse * row.weighted_arm_b)};
}

/// Omits the two limit rows if no lane has a limit or an impulse in them, as for most motors.
HWY_INLINE uint32_t count_active_rows(const JointBatch& batch) {
  if (!batch.layout.has_motor_or_limits) {
    return batch.row_count;
  }
  const uint32_t lower_index = batch.row_count - 2;
  const IntVector bits =
      batch.limit_impulse_max | batch.impulses[lower_index] | batch.impulses[lower_index + 1];
  return get_lane_bits(select(is_equal(bits, 0), 0, 1) > 0) == 0 ? lower_index : batch.row_count;
}

/// Returns the wrench of the accumulated impulses.
HWY_INLINE Wrench sum_wrenches(const JointBatch& batch) {
  Wrench sum{{0, 0}, 0, 0};
  const uint32_t row_count = count_active_rows(batch);
  for (uint32_t index = 0; index < row_count; ++index) {
    const Wrench wrench = compute_wrench(batch.rows[index], batch.impulses[index]);
    sum = {sum.linear + wrench.linear, sum.spin_a + wrench.spin_a, sum.spin_b + wrench.spin_b};
  }
  return {
      {clamp_magnitude(sum.linear.x, kRowSpeedMax), clamp_magnitude(sum.linear.y, kRowSpeedMax)},
      clamp_magnitude(sum.spin_a, kRowSpeedMax),
      clamp_magnitude(sum.spin_b, kRowSpeedMax)};
}

/// Returns JointErrors::present.
HWY_INLINE IntVector measure_errors(const JointBatch& batch) {
  IntVector error = 0;
  for (uint32_t index = 0; index < batch.rigid_row_count; ++index) {
    error = max(error, abs(batch.rows[index].error));
  }
  for (uint32_t index = batch.rigid_row_count + 1; index < batch.row_count; ++index) {
    error = max(error, select(batch.limit_impulse_max > 0, -batch.rows[index].error, 0));
  }
  return select(batch.is_spring > 0, 0, error);
}

HWY_INLINE void apply_wrench(const Wrench& wrench, IntVector share_a, RowVectors& a,
                             RowVectors& b) {
  const PointVector change_a{scale(wrench.linear.x, share_a), scale(wrench.linear.y, share_a)};
  const PointVector change_b = wrench.linear - change_a;
  a = {clamp_magnitude(a.x - change_a.x, kSolverSpeedMax),
       clamp_magnitude(a.y - change_a.y, kSolverSpeedMax),
       clamp_magnitude(a.z - wrench.spin_a, kSolverSpeedMax), 0};
  b = {clamp_magnitude(b.x + change_b.x, kSolverSpeedMax),
       clamp_magnitude(b.y + change_b.y, kSolverSpeedMax),
       clamp_magnitude(b.z + wrench.spin_b, kSolverSpeedMax), 0};
}

struct SoftnessVector {
  IntVector retention, stiffness;
};

/// Returns the softness for the present levers.
HWY_INLINE SoftnessVector compute_present_softness(const JointBatch& batch) {
  uint32_t bits = get_lane_bits(batch.excess_lever_factor > 0);
  if (bits == 0) {
    return {batch.retention, batch.stiffness};
  }
  int32_t retentions[kLaneCount];
  int32_t stiffnesses[kLaneCount];
  store_lanes(batch.retention, retentions);
  store_lanes(batch.stiffness, stiffnesses);
  for (; bits != 0; bits &= bits - 1) {
    const uint32_t lane = std::countr_zero(bits);
    const Softness softness =
        compute_levered_softness(batch.joints[lane]->definition,
                                 get_lane(batch.excess_lever_factor, lane), /*is_midpoint=*/false);
    retentions[lane] = softness.retention;
    stiffnesses[lane] = softness.stiffness;
  }
  return {load_lanes(retentions), load_lanes(stiffnesses)};
}

/// Returns the accumulated impulse that row `index` needs at `velocity`.
HWY_INLINE IntVector solve_row(const JointBatch& batch, uint32_t index, IntVector velocity,
                               SolverPass pass) {
  const IntVector error = batch.rows[index].error;
  const IntVector rigid_impulse = batch.impulses[index] - velocity;
  if (index == batch.rigid_row_count) {
    return clamp_magnitude(rigid_impulse - error, batch.motor_row_impulse_max);
  }
  const Mask is_spring = batch.is_spring > 0;
  IntVector impulse = select(is_spring, batch.impulses[index], rigid_impulse);
  if (pass == SolverPass::kPush) {
    const IntVector corrected_error =
        select(is_spring, error, clamp_magnitude(error, kCorrectedErrorMax));
    const auto [retention, stiffness] = compute_present_softness(batch);
    impulse = scale(rigid_impulse, retention) - round_shift_clamped<kStiffnessFractionBits>(
                                                    corrected_error * stiffness, kRowSpeedMax);
  }
  if (index < batch.rigid_row_count) {
    return clamp_magnitude(impulse, kJointImpulseMax);
  }
  // A limit that has not been reached lets the gap close within this substep.
  const IntVector gap_speed =
      multiply_narrow(clamp(error, 0, kRowSpeedMax / kSubstepsPerSecond), kSubstepsPerSecond);
  return clamp(select(error > 0, rigid_impulse - gap_speed, impulse), 0, batch.limit_impulse_max);
}

}  // namespace

void prepare_joint_batches(State& state, Workspace& workspace,
                           std::span<const uint16_t> new_indices) {
  const uint32_t previous_batch_count = workspace.joint_batch_count;
  const std::span<const JointGraph::Group> groups =
      workspace.joint_graph.build_groups(state, new_indices);
  for (const JointGraph::Group& group : groups) {
    workspace.joint_batch_count += (group.joint_indices.size() + kLaneCount - 1) / kLaneCount;
  }
  workspace.joint_batches.reserve_bytes(workspace.joint_batch_count * sizeof(JointBatch));
  JointBatch* batch = get_batches(workspace).data() + previous_batch_count;
  uint32_t lane_count = previous_batch_count * kLaneCount;
  for (const auto& [layout, joint_indices] : groups) {
    for (size_t first = 0; first < joint_indices.size(); first += kLaneCount, ++batch) {
      // Unused lanes repeat the last joint: they compute and store the same values as its own lane.
      for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
        const uint32_t joint_index =
            joint_indices[std::min(first + lane, joint_indices.size() - 1)];
        Joint& joint = state.joints[joint_index];
        workspace.joint_lanes[joint_index] = lane_count++;
        if (joint.definition.type == JointType::kSpring || joint.constants.motor_speed != 0) {
          workspace.powered_bodies.insert(joint.body_indices[0]);
          workspace.powered_bodies.insert(joint.body_indices[1]);
        }
        batch->joints[lane] = &joint;
        batch->indices_a[lane] = joint.body_indices[0];
        batch->indices_b[lane] = joint.body_indices[1];
      }
      batch->layout = layout;
      batch->rigid_row_count = layout.type == JointType::kDistance ? 1
                               : layout.type == JointType::kWeld   ? 3
                                                                   : 2;
      batch->row_count = batch->rigid_row_count + (layout.has_motor_or_limits ? 3 : 0);
      load_constants(*batch, state);
      build_joint_rows(*batch, state.bodies.data());
      batch->pending_wrench = sum_wrenches(*batch);
      batch->start_error = measure_errors(*batch);
    }
  }
}

void update_joint_batches(const State& state, Workspace& workspace) {
  for (JointBatch& batch : get_batches(workspace)) {
    const Wrench before = sum_wrenches(batch);
    build_joint_rows(batch, state.bodies.data());
    const Wrench after = sum_wrenches(batch);
    batch.pending_wrench = {after.linear - before.linear, after.spin_a - before.spin_a,
                            after.spin_b - before.spin_b};
  }
}

void rebuild_joint_batch(const State& state, Workspace& workspace, uint32_t joint_index,
                         JointBatchSet& rebuilt_batches) {
  if (const uint32_t index = workspace.joint_lanes[joint_index] / kLaneCount;
      !rebuilt_batches.contains(index)) {
    rebuilt_batches.insert(index);
    build_joint_rows(get_batches(workspace)[index], state.bodies.data());
  }
}

void warm_start_joint_batches(Workspace& workspace) {
  SolverBody* const bodies = workspace.solver_bodies.data();
  for (const JointBatch& batch : get_batches(workspace)) {
    const auto rows_a = locate_rows(bodies, &SolverBody::velocity, batch.indices_a);
    const auto rows_b = locate_rows(bodies, &SolverBody::velocity, batch.indices_b);
    RowVectors a = load_rows(rows_a);
    RowVectors b = load_rows(rows_b);
    apply_wrench(batch.pending_wrench, batch.share_a, a, b);
    store_rows(a, rows_a);
    store_rows(b, rows_b);
  }
}

void solve_joint_batches(Workspace& workspace, SolverPass pass) {
  SolverBody* const bodies = workspace.solver_bodies.data();
  for (JointBatch& batch : get_batches(workspace)) {
    const auto rows_a = locate_rows(bodies, &SolverBody::velocity, batch.indices_a);
    const auto rows_b = locate_rows(bodies, &SolverBody::velocity, batch.indices_b);
    RowVectors a = load_rows(rows_a);
    RowVectors b = load_rows(rows_b);
    const uint32_t row_count = count_active_rows(batch);
    for (uint32_t index = 0; index < row_count; ++index) {
      const JointRow& row = batch.rows[index];
      const IntVector velocity = round_shift_clamped<kFixedFractionBits>(
          (b.x - a.x) * row.direction.x + (b.y - a.y) * row.direction.y + b.z * row.arm_b -
              a.z * row.arm_a,
          kRowSpeedMax);
      const IntVector impulse = solve_row(batch, index, velocity, pass);
      apply_wrench(compute_wrench(row, impulse - batch.impulses[index]), batch.share_a, a, b);
      batch.impulses[index] = impulse;
    }
    store_rows(a, rows_a);
    store_rows(b, rows_b);
  }
}

uint32_t export_joint_lane(Workspace& workspace, uint32_t joint_index, std::span<SourceRow> rows) {
  const JointBatch& batch = get_batches(workspace)[workspace.joint_lanes[joint_index] / kLaneCount];
  const uint32_t lane = workspace.joint_lanes[joint_index] % kLaneCount;
  // get_lane() would first copy the whole vector.
  const auto read = [lane](const IntVector& vector) {
    static_assert(sizeof(vector) == kLaneCount * kLaneStride * sizeof(int32_t));
    int32_t value = 0;
    std::memcpy(&value,
                reinterpret_cast<const std::byte*>(&vector) + lane * kLaneStride * sizeof(value),
                sizeof(value));
    return value;
  };
  for (uint32_t index = 0; index < batch.row_count; ++index) {
    const JointRow& row = batch.rows[index];
    SourceRow& source = rows[index] = {
        .constraint = {.body_indices = {batch.indices_a[lane], batch.indices_b[lane]},
                       .share_a = read(batch.share_a),
                       .direction = {read(row.direction.x), read(row.direction.y)},
                       .arms = {read(row.arm_a), read(row.arm_b)},
                       .impulse = read(batch.impulses[index])},
        .error = read(row.error),
        .impulse_max = kJointImpulseMax,
        .error_fraction = read(row.error_fraction)};
    if (index == batch.rigid_row_count) {
      source.kind = RowKind::kMotor;
      source.constraint.target_velocity = -source.error;
      source.impulse_max = read(batch.motor_row_impulse_max);
      if (source.impulse_max == kJointImpulseMax || read(batch.motor_impulse_max) == INT32_MAX) {
        source.impulse_max = static_cast<int64_t>(
            std::clamp<Int128>((Int128{batch.joints[lane]->constants.motor_impulse_max} *
                                read(batch.motor_row_length)) >>
                                   (kFixedFractionBits + kPreciseShift),
                               0, DirectSolver::kImpulseMax));
      }
    } else if (index > batch.rigid_row_count) {
      source.kind = RowKind::kLimit;
      source.impulse_max = read(batch.limit_impulse_max);
    } else if (read(batch.is_spring) != 0) {
      source.kind = RowKind::kSpring;
      source.is_implicit = read(batch.stability_margin) == 0;
      const JointConstants& constants = batch.joints[lane]->constants;
      source.softness = source.is_implicit ? constants.midpoint_softness : constants.exact_softness;
      if (const Fixed factor = read(batch.excess_lever_factor); factor != 0) {
        source.is_implicit = true;
        source.softness =
            compute_levered_softness(batch.joints[lane]->definition, factor, /*is_midpoint=*/true);
      }
    }
  }
  return batch.row_count;
}

JointErrors measure_joint_lane(Workspace& workspace, uint32_t joint_index) {
  const JointBatch& batch = get_batches(workspace)[workspace.joint_lanes[joint_index] / kLaneCount];
  const uint32_t lane = workspace.joint_lanes[joint_index] % kLaneCount;
  return {get_lane(batch.start_error, lane), get_lane(measure_errors(batch), lane)};
}

void find_opened_lanes(Workspace& workspace, Fixed error_min, BodySet& bodies) {
  for (const JointBatch& batch : get_batches(workspace)) {
    for (uint32_t bits = get_lane_bits(measure_errors(batch) > max(batch.start_error, error_min));
         bits != 0; bits &= bits - 1) {
      const Joint& joint = *batch.joints[std::countr_zero(bits)];
      bodies.insert(joint.body_indices[joint.constants.share_a == 0 ? 1 : 0]);
    }
  }
}

void import_joint_lane(Workspace& workspace, uint32_t joint_index, uint32_t row_index,
                       Fixed impulse) {
  JointBatch& batch = get_batches(workspace)[workspace.joint_lanes[joint_index] / kLaneCount];
  const Joint* const joint = batch.joints[workspace.joint_lanes[joint_index] % kLaneCount];
  int32_t impulses[kLaneCount];
  store_lanes(batch.impulses[row_index], impulses);
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    impulses[lane] = batch.joints[lane] == joint ? impulse : impulses[lane];
  }
  batch.impulses[row_index] = load_lanes(impulses);
}

void finish_joint_batches(Workspace& workspace) {
  for (const JointBatch& batch : get_batches(workspace)) {
    for (uint32_t index = 0; index < batch.row_count; ++index) {
      int32_t impulses[kLaneCount];
      store_lanes(batch.impulses[index], impulses);
      for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
        batch.joints[lane]->impulses[index] = impulses[lane];
      }
    }
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(prepare_joint_batches);
HWY_EXPORT(update_joint_batches);
HWY_EXPORT(rebuild_joint_batch);
HWY_EXPORT(warm_start_joint_batches);
HWY_EXPORT(solve_joint_batches);
HWY_EXPORT(export_joint_lane);
HWY_EXPORT(measure_joint_lane);
HWY_EXPORT(find_opened_lanes);
HWY_EXPORT(import_joint_lane);
HWY_EXPORT(finish_joint_batches);

void prepare_joints(State& state, Workspace& workspace) {
  workspace.joint_batch_count = 0;
  workspace.powered_bodies.clear();
  add_joints(state, workspace, workspace.joint_indices);
}

void add_joints(State& state, Workspace& workspace, std::span<const uint16_t> joint_indices) {
  // The joints of one body have different colors, and those of different types different batches.
  constexpr size_t kScalarJointCountMax = 3;
  if (workspace.joint_batch_count == 0) {
    workspace.joint_target = select_kernel_target(
        joint_indices.size() <= kScalarJointCountMax ? 1 : joint_indices.size());
  }
  if (!joint_indices.empty()) {
    TICKARENA_DISPATCH(workspace.joint_target, prepare_joint_batches)(state, workspace,
                                                                      joint_indices);
  }
}

void update_joint_rows(const State& state, Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.joint_target, update_joint_batches)(state, workspace);
}

void rebuild_joint_rows(const State& state, Workspace& workspace, uint32_t joint_index,
                        JointBatchSet& rebuilt_batches) {
  TICKARENA_DISPATCH(workspace.joint_target, rebuild_joint_batch)(state, workspace, joint_index,
                                                                  rebuilt_batches);
}

void warm_start_joints(Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.joint_target, warm_start_joint_batches)(workspace);
}

void solve_joints(Workspace& workspace, SolverPass pass) {
  TICKARENA_DISPATCH(workspace.joint_target, solve_joint_batches)(workspace, pass);
}

uint32_t export_joint_rows(Workspace& workspace, uint32_t joint_index, std::span<SourceRow> rows) {
  return TICKARENA_DISPATCH(workspace.joint_target, export_joint_lane)(workspace, joint_index,
                                                                       rows);
}

void export_joint_rows(Workspace& workspace, uint32_t joint_index, JointRows& rows) {
  rows.count = export_joint_rows(workspace, joint_index, rows.rows);
}

JointRows export_joint_rows(Workspace& workspace, uint32_t joint_index) {
  JointRows rows;
  export_joint_rows(workspace, joint_index, rows);
  return rows;
}

JointErrors get_joint_errors(Workspace& workspace, uint32_t joint_index) {
  return TICKARENA_DISPATCH(workspace.joint_target, measure_joint_lane)(workspace, joint_index);
}

void find_opened_joints(Workspace& workspace, Fixed error_min, BodySet& bodies) {
  TICKARENA_DISPATCH(workspace.joint_target, find_opened_lanes)(workspace, error_min, bodies);
}

void set_joint_impulse(Workspace& workspace, uint32_t joint_index, uint32_t row_index,
                       Fixed impulse) {
  TICKARENA_DISPATCH(workspace.joint_target, import_joint_lane)(workspace, joint_index, row_index,
                                                                impulse);
}

void finish_joints(Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.joint_target, finish_joint_batches)(workspace);
}

}  // namespace tickarena::physics
#endif

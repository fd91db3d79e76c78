#include "simulation/physics/integrator.hpp"

#include <cstdlib>

#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/integrator.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/simd_math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

/// A new box exceeds the needed one by this much, or by half the inner radius if that is less.
constexpr Fixed kBoxMargin = to_fixed(0.03);
/// A new box also covers four more steps of the present velocity, up to this distance.
constexpr Fixed kBoxPredictionMax = to_fixed(0.3);
/// A box is replaced if its width plus height exceeds that of a new one by this many cells.
constexpr int32_t kBoxExcessMax = 12;

/// Twice the speed that rounding leaves in a pile at rest.
constexpr Fixed kNoiseSpeed = to_fixed(0.0001);
/// The same for a body without a contact or joint.
constexpr Fixed kFreeNoiseSpeed = to_fixed(0.00004);
/// The speed below which any body of a pile is slow.
constexpr Fixed kCreepSpeed = to_fixed(0.005);
/// A body that damping alone slows down may omit the last 1/64 of its travel, within this range.
constexpr Fixed kRemainingTravelMin = to_fixed(0.0005);
constexpr Fixed kRemainingTravelMax = to_fixed(0.02);
/// Such a body has no turning point to wait for, so each slow step counts this many times.
constexpr int32_t kCoastingRestIncrement = 8;

/// The bits of BodyBatch::joint_flags.
constexpr int32_t kHasJoint = 1;
constexpr int32_t kHasSpringOrMotor = 2;

struct TwistVector {
  IntVector x, y, spin;
};

struct BodyBatch {
  /// The velocity change per substep from gravity and forces.
  TwistVector acceleration;
  /// The velocity that this substep would have without constraints.
  TwistVector free_velocity;
  /// The velocity at the start of this substep.
  TwistVector start_velocity;
  TwistVector displacement;
  IntVector dynamic_mask;
  IntVector spin_max;
  /// The bound on the spin of `displacement`.
  IntVector turn_max;
  PointVector start_position;
  IntVector start_angle;
  /// The pose of the last update_transforms().
  PointVector position;
  IntVector angle;
  IntVector inverse_gyration_radius;
  IntVector spin_leverage;
  /// Activity::rest_step_count in the low half and Activity::negligible_speed in the high half.
  IntVector rest_state;
  /// ContactGraph::get_used_colors().
  IntVector used_colors;
  IntVector joint_flags;
  bool has_jointed_body;
};

/// The settings per substep.
struct Field {
  explicit Field(const State& state)
      : gravity(physics::scale(state.settings.gravity, kSubstepDuration)),
        linear_loss(compute_damping_loss(state.settings.linear_damping)),
        angular_loss(compute_damping_loss(state.settings.angular_damping)),
        dither(compute_dither(state)) {}

  Vector2 gravity;
  int32_t linear_loss;
  int32_t angular_loss;
  int32_t dither;
};

HWY_INLINE RowVectors to_box(PointVector low, PointVector high) {
  return {clamp_magnitude(shift_right<kBoxShift>(low.x), kBoxCoordinateMax),
          clamp_magnitude(shift_right<kBoxShift>(low.y), kBoxCoordinateMax),
          clamp_magnitude(shift_right<kBoxShift>(high.x), kBoxCoordinateMax),
          clamp_magnitude(shift_right<kBoxShift>(high.y), kBoxCoordinateMax)};
}

HWY_INLINE RowVectors sweep_box(PointVector center, PointVector extents, IntVector margin,
                                PointVector travel) {
  return to_box({center.x - extents.x - margin + min(travel.x, 0),
                 center.y - extents.y - margin + min(travel.y, 0)},
                {center.x + extents.x + margin + max(travel.x, 0),
                 center.y + extents.y + margin + max(travel.y, 0)});
}

HWY_INLINE IntVector measure_box(const RowVectors& box) {
  return box.z - box.x + box.w - box.y;
}

/// The trapezoidal rule, under which the terminal velocity is exactly acceleration / damping.
HWY_INLINE IntVector accelerate(IntVector velocity, IntVector acceleration, IntVector loss,
                                int32_t dither, IntVector speed_max) {
  const IntVector mean = velocity + shift_right<1>(acceleration);
  const IntVector decay = round_shift<kUnitFractionBits>(mean * loss + IntVector(dither) * 1);
  return clamp_magnitude(velocity + acceleration - decay, speed_max);
}

HWY_INLINE TwistVector compute_free_velocity(const BodyBatch& batch, const RowVectors& velocity,
                                             const Field& field) {
  if ((field.linear_loss | field.angular_loss) == 0) {
    return {clamp_magnitude(velocity.x + batch.acceleration.x, kSpeedMax),
            clamp_magnitude(velocity.y + batch.acceleration.y, kSpeedMax),
            clamp_magnitude(velocity.z + batch.acceleration.spin, batch.spin_max)};
  }
  const IntVector linear_loss = batch.dynamic_mask & field.linear_loss;
  return {accelerate(velocity.x, batch.acceleration.x, linear_loss, field.dither, kSpeedMax),
          accelerate(velocity.y, batch.acceleration.y, linear_loss, field.dither, kSpeedMax),
          accelerate(velocity.z, batch.acceleration.spin, batch.dynamic_mask & field.angular_loss,
                     field.dither, batch.spin_max)};
}

/// Returns an estimate of the length that is at most 12% too high.
HWY_INLINE IntVector estimate_length(IntVector x, IntVector y) {
  return max(abs(x), abs(y)) + shift_right<1>(min(abs(x), abs(y)));
}

/// Returns the velocity at which a body moves during a substep that it ends with `velocity`.
HWY_INLINE TwistVector compute_travel_velocity(const BodyBatch& batch, const RowVectors& velocity,
                                               const Field& field) {
  const TwistVector end{clamp_magnitude(velocity.x, kSpeedMax),
                        clamp_magnitude(velocity.y, kSpeedMax),
                        clamp_magnitude(velocity.z, batch.spin_max)};
  const IntVector constraint_change =
      max(abs(velocity.x - batch.free_velocity.x), abs(velocity.y - batch.free_velocity.y));
  const IntVector fall_mask = select(is_equal(constraint_change, 0), batch.dynamic_mask, 0);
  const TwistVector fall{end.x - (fall_mask & (field.gravity.x / 2)),
                         end.y - (fall_mask & (field.gravity.y / 2)), end.spin};
  // An impact is instantaneous, and joints and contacts between dynamic bodies are stable only at
  // the final velocity.
  const int32_t steady_change_max = 3 * (std::abs(field.gravity.x) + std::abs(field.gravity.y));
  const Mask is_steady =
      mask_and(is_equal((batch.used_colors & ContactGraph::kDynamicColors) | batch.joint_flags, 0),
               constraint_change < steady_change_max + 1);
  const TwistVector& start = batch.start_velocity;
  return {select(is_steady, shift_right<1>(end.x + start.x), fall.x),
          select(is_steady, shift_right<1>(end.y + start.y), fall.y),
          select(is_steady, clamp_magnitude(shift_right<1>(end.spin + start.spin), batch.spin_max),
                 end.spin)};
}

/// Converts a sum of velocities to a distance. Mirrored sums give mirrored distances.
HWY_INLINE IntVector compute_travel(IntVector velocity_sum, int32_t dither) {
  return round_shift<kUnitFractionBits>(velocity_sum * kSubstepDuration +
                                        negate_if(velocity_sum < 0, dither) * 1);
}

/// Returns the Angle by which a sum of spins turns the bodies.
HWY_INLINE IntVector compute_turn(const BodyBatch& batch, IntVector spin_sum) {
  // Converts a sum of Q11.20 angular velocities to an Angle.
  constexpr int32_t kAngleFactor = to_q<28>(4096 / (kRadiansPerTurn * kSubstepsPerSecond));
  const WideVector angular_sum = spin_sum * batch.inverse_gyration_radius;
  // The sum reaches 4,800 rad/s, and the result 3.2 turns.
  return shift_left_wrapping<3>(
      round_shift<29>(round_shift<kInverseRadiusFractionBits + 2>(angular_sum) * kAngleFactor));
}

/// Returns the next BodyBatch::rest_state. `spin_speed` is that of the
/// farthest point.
HWY_INLINE IntVector count_resting_steps(const BodyBatch& batch, const State& state,
                                         IntVector linear_speed, IntVector spin_speed) {
  const Settings& settings = state.settings;
  const bool has_gravity = settings.gravity != Vector2{};
  const IntVector speed = max(linear_speed, spin_speed);
  const IntVector negligible_speed =
      clamp(shift_right<6>(has_gravity ? speed : linear_speed),
            shift_right<16>(batch.rest_state) & UINT16_MAX, UINT16_MAX);
  const Mask is_free = is_equal(batch.used_colors | batch.joint_flags, 0);
  const IntVector noise_speed = select(is_free, kFreeNoiseSpeed, kNoiseSpeed);
  const auto is_below = [&](IntVector value, IntVector limit) HWY_ATTR {
    return value < max(max(limit, noise_speed) & batch.dynamic_mask, 1);
  };
  IntVector rest_increment = select(is_below(speed, 0), 1, 0);
  IntVector creep_increment = 0;
  if (has_gravity) {
    // Nothing holds a free body, however slowly it falls.
    rest_increment =
        select(is_below(speed, select(is_free, 0, shift_right<4>(negligible_speed))), 1, 0);
    creep_increment = select(is_below(speed, max(negligible_speed, kCreepSpeed)), 1, 0);
  } else if (settings.linear_damping > 0) {
    // The remaining travel is speed / damping.
    const IntVector limit =
        clamp(negligible_speed,
              multiply(kRemainingTravelMin, settings.linear_damping, kFixedFractionBits),
              multiply(kRemainingTravelMax, settings.linear_damping, kFixedFractionBits));
    const Mask has_coasted = mask_and(
        is_below(linear_speed, limit),
        is_below(spin_speed, settings.angular_damping < settings.linear_damping ? 0 : limit));
    rest_increment = select(mask_and(has_coasted, batch.joint_flags < kHasSpringOrMotor),
                            kCoastingRestIncrement, rest_increment);
  }
  const auto count_steps = [](IntVector count, IntVector increment) HWY_ATTR {
    return select(increment > 0, min((count & UINT8_MAX) + increment, kRestStepCount), 0);
  };
  creep_increment =
      max(select(batch.joint_flags < kHasSpringOrMotor, creep_increment, 0), rest_increment);
  return count_steps(batch.rest_state, creep_increment) |
         shift_left<8>(count_steps(shift_right<8>(batch.rest_state), rest_increment)) |
         shift_left_wrapping<16>(negligible_speed);
}

}  // namespace

void refit_box_batches(State& state) {
  const Body* const bodies = state.bodies.data();
  BodyBounds* const bounds = state.bounds.data();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors transform = load_rows(locate_rows(bodies, &Body::transform, indices));
    const RowVectors motion = load_rows(locate_rows(bodies, &Body::motion, indices));
    const RowVectors extent = load_rows(locate_rows(bodies, &Body::extent, indices));
    const RowVectors box = load_rows(locate_rows(bounds, &BodyBounds::box, indices));
    const PointVector center{transform.x, transform.y};
    const Mask is_circle = is_equal(extent.y, 0);
    const PointVector extents =
        select(is_circle, PointVector{extent.x, extent.x},
               rotate_extents({extent.x, extent.y}, {transform.z, transform.w}));
    const IntVector spin_travel =
        scale(round_shift<kFixedFractionBits>(abs(motion.z) * extent.w), kStepDuration);
    const IntVector margin = kContactDistance / 2 + select(is_circle, 0, spin_travel);
    const PointVector travel{scale(motion.x, kStepDuration), scale(motion.y, kStepDuration)};
    const RowVectors needed = sweep_box(center, extents, margin, travel);
    const RowVectors padded = sweep_box(
        center, extents, margin + min(shift_right<1>(min(extents.x, extents.y)), kBoxMargin),
        {travel.x + clamp_magnitude(shift_left<2>(travel.x), kBoxPredictionMax),
         travel.y + clamp_magnitude(shift_left<2>(travel.y), kBoxPredictionMax)});
    const Mask is_replaced = mask_or(
        ((needed.x - box.x) | (needed.y - box.y) | (box.z - needed.z) | (box.w - needed.w)) < 0,
        measure_box(box) > measure_box(padded) + kBoxExcessMax);
    uint32_t bits = get_lane_bits(is_replaced);
    if (bits == 0) {
      continue;
    }
    store_rows({select(is_replaced, padded.x, box.x), select(is_replaced, padded.y, box.y),
                select(is_replaced, padded.z, box.z), select(is_replaced, padded.w, box.w)},
               locate_rows(bounds, &BodyBounds::box, indices));
    for (; bits != 0 && first + std::countr_zero(bits) < state.moved_body_count; bits &= bits - 1) {
      const BodyIndex index = indices[std::countr_zero(bits)];
      state.tree.update(index, bounds[index].box);
      state.unpaired_bodies.insert(index);
    }
  }
}

namespace {

/// MechanismSolver writes these, so they may be newer than BodyBatch::displacement.
HWY_INLINE TwistVector load_displacements(const Workspace& workspace, const BodyIndex* indices) {
  const RowVectors rows =
      load_rows(locate_rows(workspace.solver_bodies.data(), &SolverBody::displacement, indices));
  return {rows.x, rows.y, rows.z};
}

HWY_INLINE void load_body_batch(const State& state, const Workspace& workspace,
                                const BodyIndex* indices, Vector2 gravity, BodyBatch& batch) {
  const Body* const bodies = state.bodies.data();
  const RowVectors transform = load_rows(locate_rows(bodies, &Body::transform, indices));
  const RowVectors motion = load_rows(locate_rows(bodies, &Body::motion, indices));
  const RowVectors extent = load_rows(locate_rows(bodies, &Body::extent, indices));
  const RowVectors activity = load_rows(locate_rows(bodies, &Body::activity, indices));
  const RowVectors traits =
      load_rows(locate_rows(state.bounds.data(), &BodyBounds::traits, indices));
  batch.spin_max = traits.y;
  batch.dynamic_mask = traits.z;
  batch.acceleration = {(activity.x + gravity.x) & traits.z, (activity.y + gravity.y) & traits.z,
                        activity.z & traits.z};
  batch.rest_state = activity.w;
  batch.used_colors =
      load_rows([&](uint32_t lane) { return &workspace.graph.get_used_colors(indices[lane]); }).x;
  batch.joint_flags = 0;
  if (workspace.joint_batch_count != 0) {
    int32_t lanes[kLaneCount];
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      lanes[lane] = (state.properties[indices[lane]].joint_count != 0 ? kHasJoint : 0) |
                    (workspace.powered_bodies.contains(indices[lane]) ? kHasSpringOrMotor : 0);
    }
    batch.joint_flags = load_lanes(lanes);
  }
  batch.has_jointed_body = get_lane_bits(batch.joint_flags > 0) != 0;
  batch.turn_max = multiply_narrow(batch.spin_max, kSubstepCount);
  if (batch.has_jointed_body) {
    // Only the speed of its rim limits the turn that a joint forces on a body.
    int32_t lanes[kLaneCount];
    store_lanes(batch.turn_max, lanes);
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      if (state.properties[indices[lane]].joint_count != 0) {
        lanes[lane] = narrow(int64_t{kSubstepCount} * kSpeedMax * kFixedOne /
                             state.bodies[indices[lane]].extent.spin_leverage);
      }
    }
    batch.turn_max = load_lanes(lanes);
  }
  batch.displacement = {0, 0, 0};
  batch.start_position = {transform.x, transform.y};
  batch.start_angle = motion.w;
  batch.inverse_gyration_radius = extent.z;
  batch.spin_leverage = extent.w;
  batch.free_velocity = {motion.x, motion.y, motion.z};
}

}  // namespace

void load_body_batches(const State& state, Workspace& workspace) {
  // An impact may wake any body within the step.
  const size_t count_max = workspace.has_impacts ? state.bodies.size() : state.moved_body_count;
  workspace.body_batches.reserve_bytes((count_max / kLaneCount + 1) * sizeof(BodyBatch));
  const Vector2 gravity = Field(state).gravity;
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    load_body_batch(state, workspace, indices, gravity, *batch);
  }
}

void extend_body_batches(const State& state, Workspace& workspace, uint32_t previous_count) {
  const Field field(state);
  for (uint32_t first = previous_count - previous_count % kLaneCount;
       first < state.moved_body_count; first += kLaneCount) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    BodyBatch batch;
    load_body_batch(state, workspace, indices, field.gravity, batch);
    batch.position = batch.start_position;
    batch.angle = batch.start_angle;
    batch.start_velocity = {0, 0, 0};
    const TwistVector& free = batch.free_velocity =
        compute_free_velocity(batch, {0, 0, 0, 0}, field);
    int32_t previous_flags[kLaneCount];
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      previous_flags[lane] = first + lane < previous_count ? 1 : 0;
      if (previous_flags[lane] == 0) {
        workspace.solver_bodies[indices[lane]].velocity =
            workspace.impact_bodies[indices[lane]].free_change = {
                {get_lane(free.x, lane), get_lane(free.y, lane)}, get_lane(free.spin, lane)};
      }
    }
    BodyBatch& stored = workspace.body_batches.get_elements<BodyBatch>()[first / kLaneCount];
    if (first < previous_count) {
      const Mask is_previous = load_lanes(previous_flags) > 0;
      for (const auto member :
           {&BodyBatch::free_velocity, &BodyBatch::start_velocity, &BodyBatch::displacement}) {
        batch.*member = {select(is_previous, (stored.*member).x, (batch.*member).x),
                         select(is_previous, (stored.*member).y, (batch.*member).y),
                         select(is_previous, (stored.*member).spin, (batch.*member).spin)};
      }
      batch.start_position = select(is_previous, stored.start_position, batch.start_position);
      batch.start_angle = select(is_previous, stored.start_angle, batch.start_angle);
      batch.used_colors = select(is_previous, stored.used_colors, batch.used_colors);
    }
    stored = batch;
  }
}

void accelerate_body_batches(const State& state, Workspace& workspace, bool is_first) {
  const Field field(state);
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const auto rows = locate_rows(workspace.solver_bodies.data(), &SolverBody::velocity,
                                  &state.moved_bodies[first]);
    const TwistVector previous = batch->free_velocity;
    const RowVectors velocity =
        is_first ? RowVectors{previous.x, previous.y, previous.spin, 0} : load_rows(rows);
    batch->start_velocity = {velocity.x, velocity.y, velocity.z};
    if (workspace.has_impacts) {
      store_rows(velocity, locate_rows(workspace.impact_bodies.data(), &ImpactBody::velocity,
                                       &state.moved_bodies[first]));
    }
    const TwistVector next = batch->free_velocity = compute_free_velocity(*batch, velocity, field);
    if (workspace.has_impacts) {
      store_rows({next.x - velocity.x, next.y - velocity.y, next.spin - velocity.z, 0},
                 locate_rows(workspace.impact_bodies.data(), &ImpactBody::free_change,
                             &state.moved_bodies[first]));
    }
    store_rows({clamp_magnitude(next.x + velocity.x - previous.x, kSolverSpeedMax),
                clamp_magnitude(next.y + velocity.y - previous.y, kSolverSpeedMax),
                clamp_magnitude(next.spin + velocity.z - previous.spin, kSolverSpeedMax), 0},
               rows);
  }
}

/// Exchanges each free velocity with the change that the constraints have caused since.
void toggle_body_batches(const State& state, Workspace& workspace) {
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const RowVectors velocity = load_rows(locate_rows(
        workspace.solver_bodies.data(), &SolverBody::velocity, &state.moved_bodies[first]));
    TwistVector& free = batch->free_velocity;
    free = {velocity.x - free.x, velocity.y - free.y, velocity.z - free.spin};
  }
}

void absorb_impact_batches(const State& state, Workspace& workspace) {
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors velocity =
        load_rows(locate_rows(workspace.impact_bodies.data(), &ImpactBody::velocity, indices));
    const RowVectors displacement =
        load_rows(locate_rows(workspace.solver_bodies.data(), &SolverBody::displacement, indices));
    const RowVectors change =
        load_rows(locate_rows(workspace.impact_bodies.data(), &ImpactBody::free_change, indices));
    batch->free_velocity = {velocity.x + change.x, velocity.y + change.y, velocity.z + change.z};
    batch->start_velocity = {velocity.x, velocity.y, velocity.z};
    batch->displacement = {displacement.x, displacement.y, displacement.z};
  }
}

void displace_body_batches(const State& state, Workspace& workspace) {
  const Field field(state);
  SolverBody* const bodies = workspace.solver_bodies.data();
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors velocity = load_rows(locate_rows(bodies, &SolverBody::velocity, indices));
    const TwistVector travel = compute_travel_velocity(*batch, velocity, field);
    TwistVector& sum = batch->displacement;
    if (workspace.mechanism_solver.has_mechanisms()) {
      sum = load_displacements(workspace, indices);
    }
    sum = {sum.x + travel.x, sum.y + travel.y, sum.spin + travel.spin};
    store_rows({sum.x, sum.y, sum.spin, 0},
               locate_rows(bodies, &SolverBody::displacement, indices));
  }
}

void move_body_batches(State& state, Workspace& workspace, bool is_final) {
  const int32_t dither = compute_dither(state);
  Body* const bodies = state.bodies.data();
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    if (!is_final && !batch->has_jointed_body) {
      continue;
    }
    const BodyIndex* const indices = &state.moved_bodies[first];
    TwistVector sum = batch->displacement;
    if (workspace.mechanism_solver.has_mechanisms()) {
      sum = load_displacements(workspace, indices);
    }
    // The mask keeps the pose of a body without joints independent of the other lanes.
    const IntVector mask = select(batch->joint_flags > (is_final ? -1 : 0), -1, 0);
    sum = {clamp_magnitude(sum.x, kSubstepCount * kSpeedMax) & mask,
           clamp_magnitude(sum.y, kSubstepCount * kSpeedMax) & mask,
           clamp_magnitude(sum.spin, batch->turn_max) & mask};
    const IntVector angle = add_wrapping(batch->start_angle, compute_turn(*batch, sum.spin));
    const PointVector rotation = compute_rotation(angle);
    batch->angle = angle;
    const PointVector travel{compute_travel(sum.x, dither), compute_travel(sum.y, dither)};
    batch->position = {clamp_magnitude(batch->start_position.x + travel.x, kCoordinateMax),
                       clamp_magnitude(batch->start_position.y + travel.y, kCoordinateMax)};
    store_rows({batch->position.x, batch->position.y, rotation.x, rotation.y},
               locate_rows(bodies, &Body::transform, indices));
    // Only joints read an angle before finish_integration() stores it.
    if (!batch->has_jointed_body) {
      continue;
    }
    int32_t angles[kLaneCount];
    store_lanes(angle, angles);
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      bodies[indices[lane]].motion.angle = static_cast<Angle>(angles[lane]);
    }
  }
}

void store_body_batches(State& state, Workspace& workspace) {
  Body* const bodies = state.bodies.data();
  SolverBody* const solver_bodies = workspace.solver_bodies.data();
  const auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors velocity =
        load_rows(locate_rows(solver_bodies, &SolverBody::velocity, indices));
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      solver_bodies[indices[lane]] = {};
    }
    const IntVector x =
        select(abs(batch->position.x) < kCoordinateMax, clamp_magnitude(velocity.x, kSpeedMax), 0);
    const IntVector y =
        select(abs(batch->position.y) < kCoordinateMax, clamp_magnitude(velocity.y, kSpeedMax), 0);
    const IntVector spin = clamp_magnitude(velocity.z, batch->spin_max);
    store_rows({x, y, spin, batch->angle}, locate_rows(bodies, &Body::motion, indices));

    // Half the speed of the displacement counts too: a body that is being pushed out of another
    // moves although its relaxed velocity is zero.
    const PointVector travel = batch->position - batch->start_position;
    const IntVector distance = max(abs(travel.x), abs(travel.y));
    const IntVector linear_speed = estimate_length(x, y);
    const IntVector spin_speed = round_shift<kFixedFractionBits>(abs(spin) * batch->spin_leverage);
    const IntVector travel_speed = shift_left<5>(distance);
    const IntVector rest_state =
        count_resting_steps(*batch, state, max(linear_speed, travel_speed), spin_speed);
    store_rows({0, 0, 0, rest_state}, locate_rows(bodies, &Body::activity, indices));
  }
}

[[maybe_unused]] Vector2 compute_one_rotation(Angle angle) {
  const PointVector rotation = compute_rotation(IntVector(static_cast<int32_t>(angle)));
  int32_t cosines[kLaneCount];
  int32_t sines[kLaneCount];
  store_lanes(rotation.x, cosines);
  store_lanes(rotation.y, sines);
  return {cosines[0], sines[0]};
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(refit_box_batches);
HWY_EXPORT(load_body_batches);
HWY_EXPORT(extend_body_batches);
HWY_EXPORT(accelerate_body_batches);
HWY_EXPORT(toggle_body_batches);
HWY_EXPORT(absorb_impact_batches);
HWY_EXPORT(displace_body_batches);
HWY_EXPORT(move_body_batches);
HWY_EXPORT(store_body_batches);

void refit_boxes(State& state) {
  TICKARENA_DISPATCH(select_kernel_target(state.moved_body_count), refit_box_batches)(state);
}

void begin_integration(const State& state, Workspace& workspace) {
  workspace.body_target = select_kernel_target(state.moved_body_count);
  TICKARENA_DISPATCH(workspace.body_target, load_body_batches)(state, workspace);
}

void extend_integration(const State& state, Workspace& workspace, uint32_t previous_count) {
  TICKARENA_DISPATCH(workspace.body_target, extend_body_batches)(state, workspace, previous_count);
}

void begin_substep(const State& state, Workspace& workspace, bool is_first) {
  TICKARENA_DISPATCH(workspace.body_target, accelerate_body_batches)(state, workspace, is_first);
}

void toggle_warm_start_tracking(const State& state, Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.body_target, toggle_body_batches)(state, workspace);
}

void absorb_impacts(const State& state, Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.body_target, absorb_impact_batches)(state, workspace);
}

void integrate_displacements(const State& state, Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.body_target, displace_body_batches)(state, workspace);
}

void update_transforms(State& state, Workspace& workspace, bool is_final) {
  TICKARENA_DISPATCH(workspace.body_target, move_body_batches)(state, workspace, is_final);
}

void finish_integration(State& state, Workspace& workspace) {
  if (workspace.has_impacts) {
    for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
      workspace.impact_bodies[index] = {};
    }
  }
  TICKARENA_DISPATCH(workspace.body_target, store_body_batches)(state, workspace);
}

Vector2 compute_rotation(Angle angle) {
  return HWY_STATIC_DISPATCH(compute_one_rotation)(angle);
}

}  // namespace tickarena::physics
#endif

#include "simulation/physics/integrator.hpp"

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

/// The speed of its fastest point below which a body is slow.
constexpr Fixed kRestSpeed = to_fixed(0.05);
/// The same for a body that neither damping nor a contact slows down, such as a pendulum.
constexpr Fixed kFrictionlessRestSpeed = to_fixed(0.002);

struct TwistVector {
  IntVector x, y, spin;
};

struct BodyBatch {
  /// The velocity change per substep from gravity and forces.
  TwistVector acceleration;
  /// The velocity that this substep would have without constraints.
  TwistVector free_velocity;
  TwistVector displacement;
  IntVector dynamic_mask;
  IntVector spin_max;
  PointVector start_position;
  IntVector start_angle;
  IntVector inverse_gyration_radius;
  IntVector spin_leverage;
  IntVector inner_radius;
  IntVector rest_step_count;
  bool has_jointed_body;
};

/// The settings per substep.
struct Field {
  explicit Field(const Settings& settings)
      : gravity(physics::scale(settings.gravity, kSubstepDuration)),
        linear_loss(compute_damping_loss(settings.linear_damping)),
        angular_loss(compute_damping_loss(settings.angular_damping)) {}

  Vector2 gravity;
  int32_t linear_loss;
  int32_t angular_loss;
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
                                IntVector speed_max) {
  return clamp_magnitude(
      velocity + acceleration - scale(velocity + shift_right<1>(acceleration), loss), speed_max);
}

HWY_INLINE TwistVector compute_free_velocity(const BodyBatch& batch, const RowVectors& velocity,
                                             const Field& field) {
  const IntVector linear_loss = batch.dynamic_mask & field.linear_loss;
  return {accelerate(velocity.x, batch.acceleration.x, linear_loss, kSpeedMax),
          accelerate(velocity.y, batch.acceleration.y, linear_loss, kSpeedMax),
          accelerate(velocity.z, batch.acceleration.spin, batch.dynamic_mask & field.angular_loss,
                     batch.spin_max)};
}

/// Returns an estimate of the speed of the fastest point that is at most 12% too high.
HWY_INLINE IntVector estimate_speed(IntVector x, IntVector y, IntVector spin, IntVector leverage) {
  return max(abs(x), abs(y)) + shift_right<1>(min(abs(x), abs(y))) +
         round_shift<kFixedFractionBits>(abs(spin) * leverage);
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

void load_body_batches(const State& state, Workspace& workspace) {
  workspace.body_batches.reserve_bytes((state.moved_body_count / kLaneCount + 1) *
                                       sizeof(BodyBatch));
  const Vector2 gravity = Field(state.settings).gravity;
  const Body* const bodies = state.bodies.data();
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors transform = load_rows(locate_rows(bodies, &Body::transform, indices));
    const RowVectors motion = load_rows(locate_rows(bodies, &Body::motion, indices));
    const RowVectors extent = load_rows(locate_rows(bodies, &Body::extent, indices));
    const RowVectors activity = load_rows(locate_rows(bodies, &Body::activity, indices));
    const RowVectors traits =
        load_rows(locate_rows(state.bounds.data(), &BodyBounds::traits, indices));
    batch->inner_radius = traits.x;
    batch->spin_max = traits.y;
    batch->dynamic_mask = traits.z;
    batch->acceleration = {(activity.x + gravity.x) & traits.z, (activity.y + gravity.y) & traits.z,
                           activity.z & traits.z};
    batch->rest_step_count = activity.w;
    batch->has_jointed_body = workspace.joint_batch_count != 0 &&
                              std::any_of(indices, indices + kLaneCount, [&](BodyIndex index) {
                                return state.properties[index].joint_count != 0;
                              });
    batch->displacement = {0, 0, 0};
    batch->start_position = {transform.x, transform.y};
    batch->start_angle = motion.w;
    batch->inverse_gyration_radius = extent.z;
    batch->spin_leverage = extent.w;
    batch->free_velocity = {motion.x, motion.y, motion.z};
    store_rows({motion.x, motion.y, motion.z, 0},
               locate_rows(workspace.solver_bodies.data(), &SolverBody::velocity, indices));
  }
}

void accelerate_body_batches(const State& state, Workspace& workspace) {
  const Field field(state.settings);
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const auto rows = locate_rows(workspace.solver_bodies.data(), &SolverBody::velocity,
                                  &state.moved_bodies[first]);
    const RowVectors velocity = load_rows(rows);
    const TwistVector previous = batch->free_velocity;
    const TwistVector next = batch->free_velocity = compute_free_velocity(*batch, velocity, field);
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

void displace_body_batches(const State& state, Workspace& workspace) {
  const Field field(state.settings);
  SolverBody* const bodies = workspace.solver_bodies.data();
  auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors velocity = load_rows(locate_rows(bodies, &SolverBody::velocity, indices));
    // A body in free fall moves at its mean velocity, so that it follows the exact parabola.
    const Mask is_free = mask_and(is_equal(velocity.x, batch->free_velocity.x),
                                  is_equal(velocity.y, batch->free_velocity.y));
    const IntVector fall_mask = select(is_free, batch->dynamic_mask, 0);
    TwistVector& sum = batch->displacement;
    sum.x = sum.x + clamp_magnitude(velocity.x, kSpeedMax) - (fall_mask & (field.gravity.x / 2));
    sum.y = sum.y + clamp_magnitude(velocity.y, kSpeedMax) - (fall_mask & (field.gravity.y / 2));
    sum.spin = sum.spin + clamp_magnitude(velocity.z, batch->spin_max);
    store_rows({sum.x, sum.y, sum.spin, 0},
               locate_rows(bodies, &SolverBody::displacement, indices));
  }
}

void move_body_batches(State& state, Workspace& workspace, bool is_final) {
  // Converts a sum of Q11.20 angular velocities to an Angle.
  constexpr int32_t kAngleFactor = to_q<28>(4096 / (kRadiansPerTurn * kSubstepsPerSecond));
  Body* const bodies = state.bodies.data();
  const auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    if (!is_final && !batch->has_jointed_body) {
      continue;
    }
    const BodyIndex* const indices = &state.moved_bodies[first];
    const TwistVector& sum = batch->displacement;
    const IntVector angular_sum =
        round_shift<kInverseRadiusFractionBits>(sum.spin * batch->inverse_gyration_radius);
    const IntVector angle =
        add_wrapping(batch->start_angle, round_shift<28>(angular_sum * kAngleFactor));
    const PointVector rotation = compute_rotation(angle);
    store_rows(
        {clamp_magnitude(batch->start_position.x + scale(sum.x, kSubstepDuration), kCoordinateMax),
         clamp_magnitude(batch->start_position.y + scale(sum.y, kSubstepDuration), kCoordinateMax),
         rotation.x, rotation.y},
        locate_rows(bodies, &Body::transform, indices));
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
  const int32_t is_damped = state.settings.linear_damping > 0 ? 1 : 0;
  const auto* batch = workspace.body_batches.get_elements<BodyBatch>();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount, ++batch) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors velocity =
        load_rows(locate_rows(solver_bodies, &SolverBody::velocity, indices));
    const RowVectors transform = load_rows(locate_rows(bodies, &Body::transform, indices));
    const IntVector angle = load_rows(locate_rows(bodies, &Body::motion, indices)).w;
    int32_t used_colors[kLaneCount];
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      used_colors[lane] = static_cast<int32_t>(workspace.graph.get_used_colors(indices[lane]));
      solver_bodies[indices[lane]] = {};
    }
    const IntVector colors = load_lanes(used_colors);
    const IntVector x =
        select(abs(transform.x) < kCoordinateMax, clamp_magnitude(velocity.x, kSpeedMax), 0);
    const IntVector y =
        select(abs(transform.y) < kCoordinateMax, clamp_magnitude(velocity.y, kSpeedMax), 0);
    const IntVector spin = clamp_magnitude(velocity.z, batch->spin_max);
    store_rows({x, y, spin, angle}, locate_rows(bodies, &Body::motion, indices));

    // Half the speed of the displacement counts too: a body that is being pushed out of another
    // moves although its relaxed velocity is zero.
    const PointVector travel = PointVector{transform.x, transform.y} - batch->start_position;
    const IntVector distance = max(abs(travel.x), abs(travel.y));
    const IntVector speed =
        max(estimate_speed(x, y, spin, batch->spin_leverage), shift_left<5>(distance));
    const IntVector rest_speed =
        select(is_equal(colors | is_damped, 0), kFrictionlessRestSpeed, kRestSpeed);
    const Mask is_slow = speed < max(rest_speed & batch->dynamic_mask, 1);
    store_rows({0, 0, 0, select(is_slow, min(batch->rest_step_count + 1, kRestStepCount), 0)},
               locate_rows(bodies, &Body::activity, indices));

    const Mask may_tunnel = mask_or(distance > shift_right<1>(batch->inner_radius), colors < 0);
    int32_t start_x[kLaneCount];
    int32_t start_y[kLaneCount];
    store_lanes(batch->start_position.x, start_x);
    store_lanes(batch->start_position.y, start_y);
    for (uint32_t bits = get_lane_bits(mask_and(may_tunnel, batch->dynamic_mask < 0));
         bits != 0 && first + std::countr_zero(bits) < state.moved_body_count; bits &= bits - 1) {
      const uint32_t lane = std::countr_zero(bits);
      workspace.sweeps.push_back({indices[lane], {start_x[lane], start_y[lane]}});
    }
  }
}

Vector2 compute_one_rotation(Angle angle) {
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
HWY_EXPORT(accelerate_body_batches);
HWY_EXPORT(toggle_body_batches);
HWY_EXPORT(displace_body_batches);
HWY_EXPORT(move_body_batches);
HWY_EXPORT(store_body_batches);
HWY_EXPORT(compute_one_rotation);

void refit_boxes(State& state) {
  HWY_DYNAMIC_DISPATCH(refit_box_batches)(state);
}

void begin_integration(const State& state, Workspace& workspace) {
  HWY_DYNAMIC_DISPATCH(load_body_batches)(state, workspace);
}

void begin_substep(const State& state, Workspace& workspace) {
  HWY_DYNAMIC_DISPATCH(accelerate_body_batches)(state, workspace);
}

void toggle_warm_start_tracking(const State& state, Workspace& workspace) {
  HWY_DYNAMIC_DISPATCH(toggle_body_batches)(state, workspace);
}

void integrate_displacements(const State& state, Workspace& workspace) {
  HWY_DYNAMIC_DISPATCH(displace_body_batches)(state, workspace);
}

void update_transforms(State& state, Workspace& workspace, bool is_final) {
  HWY_DYNAMIC_DISPATCH(move_body_batches)(state, workspace, is_final);
}

void finish_integration(State& state, Workspace& workspace) {
  workspace.sweeps.clear();
  HWY_DYNAMIC_DISPATCH(store_body_batches)(state, workspace);
}

Vector2 compute_rotation(Angle angle) {
  return HWY_DYNAMIC_DISPATCH(compute_one_rotation)(angle);
}

}  // namespace tickarena::physics
#endif

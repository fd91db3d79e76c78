#include "simulation/physics/joints.hpp"

#include <cstdlib>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/resting_digest.hpp"
#include "simulation/physics/sleep.hpp"
#include "simulation/physics/state_hash.hpp"

namespace tickarena::physics {
namespace {

/// No point of a non-static body is within kJointLengthMax of a point beyond this coordinate.
constexpr Fixed kStaticAnchorCoordinateMax = to_fixed(600);
/// The spring that corrects the drift of a rigid joint.
constexpr Fixed kRigidFrequency = to_fixed(60);
constexpr Fixed kRigidDampingRatio = to_fixed(2);

bool is_within(Vector2 vector, Fixed magnitude_max) {
  return std::max(std::abs(vector.x), std::abs(vector.y)) <= magnitude_max;
}

bool disables_collision(JointType type) {
  return type != JointType::kDistance && type != JointType::kSpring;
}

Vector2 locate_anchor(const State& state, BodyIndex index, Vector2 anchor) {
  verify_resting_body(state, index);
  const Transform& transform = state.bodies[index].transform;
  return transform.position + rotate(anchor, transform.rotation);
}

Result<uint16_t> resolve_body(const State& state, BodyId body_id, Vector2 anchor) {
  const std::optional<BodyIndex> index = state.body_ids.find_index(body_id);
  if (!index) {
    return make_error(ErrorCode::kNotFound, "body_id={} does not exist", body_id);
  }
  const BodyProperties& properties = state.properties[*index];
  const bool is_static = properties.type == BodyType::kStatic;
  if (is_static ? !is_within(locate_anchor(state, *index, anchor), kStaticAnchorCoordinateMax)
                : !is_within(anchor, kAnchorOffsetMax)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "anchor_m=({:g}, {:g}) is too far from body_id={}", to_double(anchor.x),
                      to_double(anchor.y), body_id);
  }
  if (!is_static && properties.joint_count == kJointsPerBodyMax) {
    return make_error(ErrorCode::kLimitExceeded, "body_id={} has the maximum of {} joints", body_id,
                      kJointsPerBodyMax);
  }
  return static_cast<uint16_t>(*index);
}

/// Returns the Q1.30 radians that an oscillation advances in one substep.
int64_t compute_phase(Fixed frequency) {
  return shift_rounded(int64_t{frequency} * to_q<30>(kRadiansPerTurn / kSubstepsPerSecond),
                       kFixedFractionBits);
}

/// Returns twice the `damping_ratio` in Q1.30.
int64_t convert_damping_ratio(Fixed damping_ratio) {
  return (int64_t{2} * damping_ratio) << (kUnitFractionBits - kFixedFractionBits);
}

/// The spring force uses the position at the start of the substep, which adds no numerical damping.
Softness compute_softness(int64_t phase, int64_t damping) {
  const Int128 viscosity = (Int128{phase} * damping) >> kUnitFractionBits;
  const Int128 divisor = kUnitOne + viscosity;
  return {
      narrow(static_cast<int64_t>((viscosity << kUnitFractionBits) / divisor)),
      narrow(static_cast<int64_t>((Int128{phase} * phase * kSubstepsPerSecond / divisor) >> 7))};
}

/// Undamped springs are stable while the sum of their squared phases at each body is at most 1.
/// Beyond that they get the least damping under which any network of them is stable.
void compute_spring(const JointDefinition& definition, JointConstants& constants) {
  const int64_t phase = compute_phase(definition.frequency);
  const int64_t damping = convert_damping_ratio(definition.damping_ratio);
  constants.softness =
      compute_softness(phase, phase > kUnitOne / 4 ? std::max(damping, phase / 2) : damping);
  constants.midpoint_softness = compute_softness(phase, std::max(damping, phase / 2) + phase / 2);
  // 2 sin(phase / 2) cancels the error that the substep's length causes in the frequency.
  const int64_t square = phase * phase / kUnitOne;
  constants.exact_softness = compute_softness(phase - phase * square / kUnitOne / 24, damping);
  constants.exact_joint_count_max = static_cast<uint32_t>(kUnitOne / square);
}

void compute_motor_and_limits(const State& state, const Joint& joint, JointConstants& constants) {
  const JointDefinition& definition = joint.definition;
  const Fixed unit = definition.type == JointType::kRevolute ? constants.angular_length : kFixedOne;
  Precise impulse = 0;
  for (const BodyIndex index : joint.body_indices) {
    if (state.properties[index].type == BodyType::kDynamic) {
      impulse +=
          compute_precise_velocity_change(state.properties[index], definition.motor_force_max);
    }
  }
  constants.motor_impulse_max =
      static_cast<Precise>((Int128{impulse} << kFixedFractionBits) / unit);
  constants.motor_speed = multiply(definition.motor_speed, unit, kFixedFractionBits);
  if (definition.has_limits) {
    constants.lower_limit = multiply(definition.lower_limit, unit, kFixedFractionBits);
    constants.upper_limit = multiply(definition.upper_limit, unit, kFixedFractionBits);
  }
}

JointConstants compute_constants(const State& state, const Joint& joint) {
  const JointDefinition& definition = joint.definition;
  const auto [index_a, index_b] = joint.body_indices;
  JointConstants constants{.share_a =
                               compute_share(state.properties[index_a], state.properties[index_b])};
  const BodyIndex lighter_index = constants.share_a > kUnitOne / 2 ? index_a : index_b;
  constants.angular_length = state.bounds[lighter_index].traits.gyration_radius;
  if (definition.type == JointType::kPrismatic) {
    constants.axis = compute_rotation(definition.axis_angle);
  } else {
    // The axis follows the lever that yields more, which nearly decouples the two linear rows.
    const auto measure_lever = [&](BodyIndex index, Vector2 anchor, int32_t share) {
      const int64_t lever =
          (int64_t{compute_length(anchor)} * state.bodies[index].extent.inverse_gyration_radius) >>
          kInverseRadiusFractionBits;
      return lever * compute_square_root(share);
    };
    constants.is_axis_on_b =
        measure_lever(index_b, definition.anchor_b, kUnitOne - constants.share_a) >
        measure_lever(index_a, definition.anchor_a, constants.share_a);
    constants.axis = normalize(constants.is_axis_on_b ? definition.anchor_b : definition.anchor_a);
  }
  constants.share_roots = {
      narrow(compute_square_root(int64_t{constants.share_a} << kUnitFractionBits)),
      narrow(compute_square_root(int64_t{kUnitOne - constants.share_a} << kUnitFractionBits))};
  if (definition.type == JointType::kRevolute || definition.type == JointType::kPrismatic) {
    compute_motor_and_limits(state, joint, constants);
  }
  if (definition.type == JointType::kSpring) {
    compute_spring(definition, constants);
  } else {
    // The additional damping makes the integration implicit.
    const int64_t phase = compute_phase(kRigidFrequency);
    constants.softness = compute_softness(phase, convert_damping_ratio(kRigidDampingRatio) + phase);
  }
  return constants;
}

/// Wakes the bodies of a joint that is created or removed.
void disturb_bodies(State& state, const Joint& joint) {
  for (const BodyIndex index : joint.body_indices) {
    if (state.properties[index].type != BodyType::kStatic) {
      wake_island(state, index);
      state.bodies[index].activity.reset_rest_counts();
      state.properties[index].energy_reserve = kUnsettledEnergyReserve;
      state.unpaired_bodies.insert(index);
    }
  }
}

void unlink_joint(State& state, uint32_t joint_index, int side) {
  const Joint& joint = state.joints[joint_index];
  const BodyIndex index = joint.body_indices[side];
  uint16_t* link = &state.properties[index].first_joint_index;
  while (*link != joint_index) {
    Joint& other = state.joints[*link];
    link = &other.next_joint_indices[other.body_indices[0] == index ? 0 : 1];
  }
  *link = joint.next_joint_indices[side];
  --state.properties[index].joint_count;
}

}  // namespace

Softness compute_levered_softness(const JointDefinition& definition, Fixed lever_factor,
                                  bool is_midpoint) {
  const int64_t phase = compute_phase(definition.frequency);
  const int64_t stable_damping = phase * lever_factor / (2 * kFixedOne);
  return compute_softness(
      phase, std::max(convert_damping_ratio(definition.damping_ratio), stable_damping) +
                 (is_midpoint ? stable_damping : 0));
}

Fixed compute_held_length(const State& state, const Joint& joint) {
  const JointDefinition& definition = joint.definition;
  const auto [index_a, index_b] = joint.body_indices;
  const BodyIndex index =
      state.properties[index_a].joint_count < state.properties[index_b].joint_count ? index_a
                                                                                    : index_b;
  if (state.properties[index].joint_count == 1 || definition.type != JointType::kDistance) {
    return definition.length;
  }
  int64_t length_sum = 0;
  int64_t joint_count = 0;
  for_each_joint(state, index, [&](uint32_t joint_index) {
    const Joint& other = state.joints[joint_index];
    const int side = other.body_indices[0] == joint.body_indices[0] ? 0 : 1;
    const std::array anchors{other.definition.anchor_a, other.definition.anchor_b};
    if (other.body_indices[side] == joint.body_indices[0] &&
        other.body_indices[1 - side] == joint.body_indices[1] &&
        other.definition.type == JointType::kDistance && anchors[side] == definition.anchor_a &&
        anchors[1 - side] == definition.anchor_b) {
      length_sum += other.definition.length;
      ++joint_count;
    }
  });
  return joint_count == 1 ? definition.length : narrow(length_sum / joint_count);
}

bool is_collision_disabled(const State& state, BodyIndex first_index, BodyIndex second_index) {
  if (state.properties[first_index].joint_count > state.properties[second_index].joint_count) {
    std::swap(first_index, second_index);
  }
  bool is_disabled = false;
  for_each_joint(state, first_index, [&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    is_disabled |= disables_collision(joint.definition.type) &&
                   (joint.body_indices[0] == second_index || joint.body_indices[1] == second_index);
  });
  return is_disabled;
}

Result<std::array<uint16_t, 2>> resolve_joint_bodies(const State& state,
                                                     const JointDefinition& definition) {
  TICKARENA_RETURN_IF_ERROR(validate_joint(definition));
  const Result<uint16_t> index_a = resolve_body(state, definition.body_a, definition.anchor_a);
  TICKARENA_RETURN_IF_ERROR(index_a);
  const Result<uint16_t> index_b = resolve_body(state, definition.body_b, definition.anchor_b);
  TICKARENA_RETURN_IF_ERROR(index_b);
  if (state.properties[*index_a].type != BodyType::kDynamic &&
      state.properties[*index_b].type != BodyType::kDynamic) {
    return make_error(ErrorCode::kInvalidArgument, "neither body_a={} nor body_b={} is dynamic",
                      definition.body_a, definition.body_b);
  }
  return std::array{*index_a, *index_b};
}

void register_joint(State& state, uint32_t joint_index, const Joint& joint) {
  state.joints.resize(state.joint_ids.get_index_limit());
  Joint& stored = state.joints[joint_index] = joint;
  stored.constants = compute_constants(state, joint);
  for (int side = 0; side < 2; ++side) {
    BodyProperties& properties = state.properties[joint.body_indices[side]];
    stored.next_joint_indices[side] = properties.first_joint_index;
    properties.first_joint_index = static_cast<uint16_t>(joint_index);
    ++properties.joint_count;
  }
  state.awake_joints.insert(joint_index);
  state.resting_hash += hash_joint_constants(state, joint_index);
}

Result<JointId> Engine::create_joint(const JointDefinition& definition) {
  State& state = *state_;
  const auto body_indices = resolve_joint_bodies(state, definition);
  TICKARENA_RETURN_IF_ERROR(body_indices);
  const auto [index_a, index_b] = *body_indices;
  const Fixed distance = compute_length(locate_anchor(state, index_b, definition.anchor_b) -
                                        locate_anchor(state, index_a, definition.anchor_a));
  if (distance > kJointLengthMax) {
    return make_error(ErrorCode::kInvalidArgument,
                      "anchor_distance_m={:g} exceeds the maximum of {:g}", to_double(distance),
                      to_double(kJointLengthMax));
  }
  if (state.joint_ids.is_full()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "joint_count={} or last_joint_id={} is at its maximum",
                      state.joint_ids.get_entries().size(), state.joint_ids.get_last_id());
  }
  const auto [id, joint_index] = state.joint_ids.allocate();
  Joint joint{
      .id = id,
      .definition = definition,
      .reference_angle = state.bodies[index_b].motion.angle - state.bodies[index_a].motion.angle,
      .body_indices = *body_indices};
  if (disables_collision(definition.type)) {
    state.has_obsolete_pairs = true;
  } else if (definition.length == 0) {
    joint.definition.length = distance;
  }
  disturb_bodies(state, joint);
  register_joint(state, joint_index, joint);
  return id;
}

bool Engine::remove_joint(JointId joint_id) {
  State& state = *state_;
  const std::optional<uint32_t> joint_index = state.joint_ids.find_index(joint_id);
  if (!joint_index) {
    return false;
  }
  disturb_bodies(state, state.joints[*joint_index]);
  unlink_joint(state, *joint_index, 0);
  unlink_joint(state, *joint_index, 1);
  state.awake_joints.erase(*joint_index);
  state.resting_hash -= hash_joint_constants(state, *joint_index);
  state.joint_ids.release(joint_id);
  state.joints[*joint_index] = {};
  return true;
}

Result<void> Engine::set_motor(JointId joint_id, Fixed speed, Force force_max) {
  State& state = *state_;
  const std::optional<uint32_t> joint_index = state.joint_ids.find_index(joint_id);
  if (!joint_index) {
    return make_error(ErrorCode::kNotFound, "joint_id={} does not exist", joint_id);
  }
  Joint& joint = state.joints[*joint_index];
  JointDefinition definition = joint.definition;
  if (definition.type != JointType::kRevolute && definition.type != JointType::kPrismatic) {
    return make_error(ErrorCode::kInvalidArgument,
                      "joint_id={} has no motor: it is neither revolute nor prismatic", joint_id);
  }
  definition.motor_speed = speed;
  definition.motor_force_max = force_max;
  TICKARENA_RETURN_IF_ERROR(validate_joint(definition));
  if (definition != joint.definition) {
    disturb_bodies(state, joint);
    state.resting_hash -= hash_joint_constants(state, *joint_index);
    joint.definition = definition;
    compute_motor_and_limits(state, joint, joint.constants);
    state.resting_hash += hash_joint_constants(state, *joint_index);
  }
  return {};
}

std::optional<Fixed> Engine::find_joint_position(JointId joint_id) const {
  const State& state = *state_;
  const std::optional<uint32_t> joint_index = state.joint_ids.find_index(joint_id);
  if (!joint_index) {
    return std::nullopt;
  }
  const Joint& joint = state.joints[*joint_index];
  const auto [index_a, index_b] = joint.body_indices;
  const JointType type = joint.definition.type;
  if (type == JointType::kRevolute || type == JointType::kWeld) {
    const Angle angle = state.bodies[index_b].motion.angle - state.bodies[index_a].motion.angle -
                        joint.reference_angle;
    return multiply(static_cast<int32_t>(angle), to_fixed(kRadiansPerTurn), 32);
  }
  const Vector2 offset = locate_anchor(state, index_b, joint.definition.anchor_b) -
                         locate_anchor(state, index_a, joint.definition.anchor_a);
  return type == JointType::kPrismatic
             ? project(offset,
                       rotate(joint.constants.axis, state.bodies[index_a].transform.rotation))
             : compute_length(offset);
}

std::optional<JointDefinition> Engine::find_joint(JointId joint_id) const {
  const std::optional<uint32_t> joint_index = state_->joint_ids.find_index(joint_id);
  return joint_index ? std::optional(state_->joints[*joint_index].definition) : std::nullopt;
}

std::vector<JointId> Engine::get_joint_ids() const {
  std::vector<JointId> ids;
  ids.reserve(state_->joint_ids.get_entries().size());
  for (const auto& entry : state_->joint_ids.get_entries()) {
    ids.push_back(entry.id);
  }
  return ids;
}

std::vector<JointId> Engine::get_joint_ids(BodyIndex index) const {
  std::vector<JointId> ids;
  for_each_joint(*state_, index,
                 [&](uint32_t joint_index) { ids.push_back(state_->joints[joint_index].id); });
  std::sort(ids.begin(), ids.end());
  return ids;
}

}  // namespace tickarena::physics

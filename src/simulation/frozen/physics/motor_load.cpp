// Estimates what a motor has to accelerate.
#include "simulation/frozen/physics/joints.hpp"

namespace tickarena::frozen::physics {
namespace {

/// Bounds the work of one estimate.
constexpr size_t kLoadBodyCountMax = 32;

/// The dynamic bodies that other rigid joints link to one body of a joint.
struct MotorLoad {
  /// They are also linked to a body that is not dynamic, or are too many to count.
  bool is_anchored = false;
  /// Their mass or, for a revolute joint, their moment of inertia about it, in the format of a
  /// mass.
  Int128 inertia = 0;
};

Int128 compute_inertia(const State& state, const Joint& joint, Vector2 pivot, BodyIndex index) {
  const int64_t mass = state.properties[index].mass;
  if (joint.definition.type != JointType::kRevolute) {
    return mass;
  }
  const Vector2 lever = state.bodies[index].transform.position - pivot;
  const int64_t radius = state.bounds[index].traits.gyration_radius;
  return (Int128{mass} * (dot(lever, lever) + radius * radius)) >> (2 * kFixedFractionBits);
}

/// The body of `side` must be dynamic. The result does not depend on the order of a body's joints.
MotorLoad measure_load(const State& state, const Joint& joint, int side) {
  const BodyIndex first_index = joint.body_indices[side];
  const Transform& transform = state.bodies[first_index].transform;
  const Vector2 pivot =
      transform.position +
      rotate(side == 0 ? joint.definition.anchor_a : joint.definition.anchor_b, transform.rotation);
  std::array<BodyIndex, kLoadBodyCountMax> indices{first_index};
  size_t count = 1;
  MotorLoad load;
  for (size_t cursor = 0; cursor < count; ++cursor) {
    if (count == kLoadBodyCountMax) {
      return {true, compute_inertia(state, joint, pivot, first_index) * kLoadBodyCountMax};
    }
    load.inertia += compute_inertia(state, joint, pivot, indices[cursor]);
    for_each_joint(state, indices[cursor], [&](uint32_t joint_index) {
      const Joint& link = state.joints[joint_index];
      if (link.id == joint.id || link.definition.type == JointType::kSpring) {
        return;
      }
      const BodyIndex index = link.body_indices[link.body_indices[0] == indices[cursor] ? 1 : 0];
      if (state.properties[index].type != BodyType::kDynamic) {
        load.is_anchored = true;
      } else if (count < kLoadBodyCountMax &&
                 std::ranges::count(std::span(indices).first(count), index) == 0) {
        indices[count++] = index;
      }
    });
  }
  return load;
}

}  // namespace

Fixed Engine::estimate_motor_acceleration(JointId joint_id) const {
  const State& state = *state_;
  const Joint& joint = state.joints[*state.joint_ids.find_index(joint_id)];
  // The side that is free, or else the lighter one, does most of the moving.
  std::optional<MotorLoad> moved_load;
  for (const int side : {0, 1}) {
    if (state.properties[joint.body_indices[side]].type != BodyType::kDynamic) {
      continue;
    }
    const MotorLoad load = measure_load(state, joint, side);
    if (!moved_load ||
        (load.is_anchored == moved_load->is_anchored ? load.inertia < moved_load->inertia
                                                     : moved_load->is_anchored)) {
      moved_load = load;
    }
  }
  constexpr int kShift = kMassFractionBits + kFixedFractionBits - kForceFractionBits;
  return static_cast<Fixed>(std::clamp<Int128>(
      (Int128{joint.definition.motor_force_max} << kShift) / moved_load->inertia, 1, INT32_MAX));
}

}  // namespace tickarena::frozen::physics

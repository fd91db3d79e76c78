#include "simulation/physics/bodies.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/physics/integrator.hpp"
#include "simulation/physics/sleep.hpp"

namespace tickarena::physics {
namespace {

void disturb_body(State& state, BodyIndex index) {
  wake_island(state, index);
  state.bodies[index].activity.reset_rest_counts();
}

void add_velocity_change(Activity& activity, int64_t x, int64_t y, int64_t spin) {
  const auto add = [](Fixed& sum, int64_t change) {
    sum = clamp_magnitude(sum + change, kSubstepVelocityChangeMax);
  };
  add(activity.velocity_change.x, x);
  add(activity.velocity_change.y, y);
  add(activity.spin_change, spin);
}

/// Returns the change per substep that brings `speed` to `target_speed` within a step, as far as
/// the traction allows, and holds it against `damping`.
Fixed compute_wheel_effort(Fixed speed, Fixed target_speed, Fixed damping) {
  const Fixed loss = multiply(speed, compute_damping_loss(damping), kUnitFractionBits);
  return clamp_magnitude((target_speed - speed) / kSubstepCount + loss,
                         kTractionAcceleration / kSubstepsPerSecond);
}

}  // namespace

void Engine::apply_net_force(BodyIndex index, const NetForce& force) {
  const BodyProperties& properties = state_->properties[index];
  if (properties.type != BodyType::kDynamic || force == NetForce{}) {
    return;
  }
  disturb_body(*state_, index);
  Body& body = state_->bodies[index];
  const int32_t dither = compute_dither(*state_);
  const Int128 spin_change = Int128{compute_precise_velocity_change(properties, force.torque)} *
                             body.extent.inverse_gyration_radius;
  add_velocity_change(
      body.activity, round_precise(compute_precise_velocity_change(properties, force.x), dither),
      round_precise(compute_precise_velocity_change(properties, force.y), dither),
      round_precise(static_cast<Precise>(spin_change >> kInverseRadiusFractionBits), dither));
}

void Engine::apply_force(BodyIndex index, Vector2 force, Force torque) {
  apply_net_force(index, {force.x, force.y, torque});
}

void Engine::apply_drive(BodyIndex index, Fixed left_speed, Fixed right_speed) {
  State& state = *state_;
  if (state.properties[index].type != BodyType::kDynamic) {
    return;
  }
  // Stopped wheels brake an awake body and let it fall asleep.
  if (left_speed != 0 || right_speed != 0) {
    disturb_body(state, index);
  } else if (!state.awake_bodies.contains(index)) {
    return;
  }
  Body& body = state.bodies[index];
  const Vector2 half_extents = body.extent.half_extents;
  const int64_t track_width = int64_t{2} * (half_extents.y == 0 ? half_extents.x : half_extents.y);
  const Fixed target_spin =
      to_spin(state, index,
              narrow((int64_t{right_speed - left_speed} << kFixedFractionBits) / track_width));
  const Vector2 velocity = rotate_inverse(body.motion.velocity, body.transform.rotation);
  const Fixed damping = state.settings.linear_damping;
  const Vector2 change =
      rotate({compute_wheel_effort(velocity.x, (left_speed + right_speed) / 2, damping),
              compute_wheel_effort(velocity.y, 0, damping)},
             body.transform.rotation);
  add_velocity_change(
      body.activity, change.x, change.y,
      compute_wheel_effort(body.motion.spin, target_spin, state.settings.angular_damping));
}

void Engine::set_velocity(BodyIndex index, Vector2 velocity, Fixed angular_velocity) {
  if (state_->properties[index].type != BodyType::kStatic) {
    disturb_body(*state_, index);
    state_->bodies[index].activity.negligible_speed = 0;
    state_->bodies[index].motion.velocity = velocity;
    state_->bodies[index].motion.spin = to_spin(*state_, index, angular_velocity);
  }
}

}  // namespace tickarena::physics

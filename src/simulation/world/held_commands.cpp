#include "simulation/world/held_commands.hpp"

#include <algorithm>

#include "simulation/formats/fixed_math.hpp"

namespace tickarena::world {
namespace {

/// A drag approaches its target as a critically damped spring of 12 rad/s.
constexpr int64_t kDragPositionGainPerSecond = 6;
constexpr int64_t kDragVelocityGainPerSecond = 4 * kDragPositionGainPerSecond;
/// Converts the product of a Fixed acceleration and a mass to a Force.
constexpr int kForceShift =
    physics::kFixedFractionBits + physics::kMassFractionBits - physics::kForceFractionBits;

/// Returns `factor` times `vector`, shortened to `length_max`.
physics::Vector2 scale_within(physics::Vector2 vector, int64_t factor, int64_t length_max) {
  const int64_t length = std::min(factor * physics::compute_length(vector), length_max);
  return physics::scale(physics::normalize(vector), physics::narrow(length));
}

/// Carries the body's weight and steers its center to `target`, with at most kForceMax.
void apply_drag(physics::BodyIndex index, physics::Vector2 target, physics::Engine& engine) {
  const int64_t mass = engine.get_mass(index);
  if (mass == 0) {
    return;
  }
  const physics::BodyState body = engine.get_body_state(index);
  const physics::Vector2 gravity = engine.get_settings().gravity;
  const physics::Vector2 offset = target - body.pose.position;
  const int64_t acceleration_max = (int64_t{physics::kForceMax} << kForceShift) / mass;
  // Half of what the weight leaves suffices to stop at the target. A body that is too heavy to lift
  // still slides.
  const int64_t braking_max = std::min<int64_t>(
      std::max(acceleration_max - physics::compute_length(gravity), acceleration_max / 8),
      kDragAccelerationMax);
  const physics::Vector2 target_velocity = scale_within(
      offset, kDragPositionGainPerSecond,
      std::min<int64_t>(physics::compute_square_root(braking_max * physics::compute_length(offset)),
                        kDragSpeedMax));
  const physics::Vector2 acceleration =
      scale_within(scale_within(target_velocity - body.velocity, kDragVelocityGainPerSecond,
                                kDragAccelerationMax) -
                       gravity,
                   1, acceleration_max);
  engine.apply_net_force(index, {physics::shift_rounded(acceleration.x * mass, kForceShift),
                                 physics::shift_rounded(acceleration.y * mass, kForceShift)});
}

}  // namespace

void apply_holds(FlatMap<HoldKey, Hold>& holds, physics::Engine& engine) {
  using Entry = FlatMap<HoldKey, Hold>::Entry;
  const auto get_group = [](const Entry& entry) {
    return uint64_t{static_cast<uint32_t>(entry.key.kind)} << 32 | entry.key.body_id.value;
  };
  // Forces come first, because a brake acts only on a body that is awake.
  std::span<const Entry> entries = holds.get_entries();
  if (!std::ranges::is_sorted(entries, {}, get_group)) {
    thread_local std::vector<Entry> sorted_entries;
    sorted_entries.assign(entries.begin(), entries.end());
    std::ranges::sort(sorted_entries, {}, get_group);
    entries = sorted_entries;
  }
  for (auto entry = entries.begin(); entry != entries.end();) {
    const uint64_t group = get_group(*entry);
    const HoldKey key = entry->key;
    physics::NetForce sum;
    int64_t sender_count = 0;
    for (; entry != entries.end() && get_group(*entry) == group; ++entry, ++sender_count) {
      const Hold& hold = entry->value;
      sum = {sum.x + hold.vector.x, sum.y + hold.vector.y, sum.torque + hold.torque};
    }
    const physics::BodyIndex index = *engine.find_body(key.body_id);
    if (key.kind == HoldKind::kForce) {
      engine.apply_net_force(index, sum);
      continue;
    }
    // A rover has one pair of wheels, and the sum of several drags would be unstable.
    const physics::Vector2 mean{physics::narrow(sum.x / sender_count),
                                physics::narrow(sum.y / sender_count)};
    if (key.kind == HoldKind::kDrive) {
      engine.apply_drive(index, mean.x, mean.y);
    } else {
      apply_drag(index, mean, engine);
    }
  }
  for (auto& [key, hold] : holds.get_mutable_entries()) {
    --hold.remaining_step_count;
  }
  holds.erase_if([](const Entry& entry) { return entry.value.remaining_step_count == 0; });
}

bool is_valid_hold(HoldKind kind, const Hold& hold) {
  const auto duration_ticks =
      static_cast<uint8_t>(std::min<uint32_t>(hold.remaining_step_count, UINT8_MAX));
  switch (kind) {
    case HoldKind::kForce:
      return validate_command(ForceCommand{{}, hold.vector, hold.torque, duration_ticks})
          .has_value();
    case HoldKind::kDrive:
      return validate_command(DriveCommand{{}, hold.vector.x, hold.vector.y, duration_ticks})
          .has_value();
    case HoldKind::kDrag:
      return validate_command(DragCommand{{}, hold.vector, duration_ticks}).has_value();
  }
  return false;
}

}  // namespace tickarena::world

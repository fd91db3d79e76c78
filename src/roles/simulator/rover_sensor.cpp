#include "roles/simulator/rover_sensor.hpp"

#include <algorithm>

#include "simulation/formats/physics_limits.hpp"

namespace tickarena {
namespace {

static_assert(protocol::kSensorUnitsPerMeter == physics::kFixedOne);
static_assert(protocol::kSensorRangeMax <= physics::kRayLengthMax);

constexpr physics::Fixed kFirstRayLength = physics::to_fixed(2);

/// The engine tests every body in a ray's bounding box, so a short ray goes first.
protocol::RangeSample measure_range(const physics::Engine& engine, physics::Vector2 origin,
                                    physics::Angle direction, physics::Fixed range_max) {
  for (physics::Fixed length = kFirstRayLength;; length *= 2) {
    if (const auto hit = engine.cast_ray(origin, direction, std::min(length, range_max))) {
      return {hit->body_id, hit->distance};
    }
    if (length >= range_max) {
      return {.distance = range_max};
    }
  }
}

}  // namespace

protocol::RoverState measure_rover(const world::World& world, ParticipantId participant_id,
                                   const protocol::SensorSettings& settings) {
  const physics::Engine& engine = world.get_engine();
  const BodyId rover_id = world.get_ownership().rovers.get_value(participant_id);
  const auto index = rover_id == BodyId{} ? std::nullopt : engine.find_body(rover_id);
  if (!index) {
    return {.tick = world.get_tick()};
  }
  const physics::BodyState body = engine.get_body_state(*index);
  protocol::RoverState state{.tick = world.get_tick(),
                             .rover_id = rover_id,
                             .x = body.pose.position.x,
                             .y = body.pose.position.y,
                             .angle = body.pose.angle,
                             .velocity_x = body.velocity.x,
                             .velocity_y = body.velocity.y,
                             .angular_velocity = body.angular_velocity};
  state.ranges.reserve(settings.ray_angles.size());
  for (const physics::Angle angle : settings.ray_angles) {
    state.ranges.push_back(
        measure_range(engine, body.pose.position, body.pose.angle + angle, settings.range_max));
  }
  return state;
}

}  // namespace tickarena

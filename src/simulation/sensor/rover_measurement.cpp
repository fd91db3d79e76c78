#include "simulation/sensor/rover_measurement.hpp"

#include <algorithm>
#include <array>

#include "simulation/formats/physics_limits.hpp"

namespace tickarena {

static_assert(protocol::kSensorUnitsPerMeter == physics::kFixedOne);
static_assert(protocol::kSensorRangeMax <= physics::kRayLengthMax);

protocol::RoverState measure_rover(const world::World& world, ParticipantId participant_id,
                                   const protocol::SensorSettings& settings) {
  const world::EngineView engine = world.get_engine();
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
  const size_t ray_count = settings.ray_angles.size();
  std::array<physics::Angle, protocol::kSensorRayCountMax> directions{};
  std::ranges::transform(settings.ray_angles, directions.begin(),
                         [&](physics::Angle angle) { return body.pose.angle + angle; });
  std::array<std::optional<physics::RayHit>, protocol::kSensorRayCountMax> hits;
  engine.cast_rays(body.pose.position, std::span(directions).first(ray_count), settings.range_max,
                   hits);
  state.ranges.reserve(ray_count);
  for (const std::optional<physics::RayHit>& hit : std::span(hits).first(ray_count)) {
    state.ranges.push_back(
        {hit ? hit->body_id : BodyId{}, hit ? hit->distance : settings.range_max});
  }
  return state;
}

}  // namespace tickarena

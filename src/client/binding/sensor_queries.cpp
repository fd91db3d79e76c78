#include "client/binding/sensor_queries.hpp"

#include <cmath>

#include "simulation/formats/units.hpp"

namespace tickarena::binding {

Result<protocol::SensorSettings> make_sensor_settings(double range_max,
                                                      std::span<const double> angles) {
  constexpr double kRangeMax = physics::to_double(protocol::kSensorRangeMax);
  if (std::isnan(range_max) || range_max <= 0 || range_max > kRangeMax) {
    return make_error(ErrorCode::kInvalidArgument, "range_max={} must be above 0 and at most {}",
                      range_max, kRangeMax);
  }
  protocol::SensorSettings settings{.range_max = physics::to_fixed(range_max)};
  for (const double angle : angles) {
    if (!std::isfinite(angle)) {
      return make_error(ErrorCode::kInvalidArgument, "angle={} must be finite", angle);
    }
    settings.ray_angles.push_back(physics::to_angle(std::fmod(angle, physics::kRadiansPerTurn)));
  }
  TICKARENA_RETURN_IF_ERROR(protocol::validate_sensor_settings(settings));
  return settings;
}

void append_rover_state(const protocol::RoverState& state, Numbers& output) {
  using physics::to_double;
  output.insert(output.end(),
                {static_cast<double>(state.tick.value), static_cast<double>(state.rover_id.value),
                 to_double(state.x), to_double(state.y), physics::to_radians(state.angle),
                 to_double(state.velocity_x), to_double(state.velocity_y),
                 to_double(state.angular_velocity)});
  for (const protocol::RangeSample& sample : state.ranges) {
    output.insert(output.end(),
                  {static_cast<double>(sample.body_id.value), to_double(sample.distance)});
  }
}

}  // namespace tickarena::binding

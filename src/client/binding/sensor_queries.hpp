#pragma once

#include <span>

#include "client/binding/view_queries.hpp"
#include "client/protocol/sensor_messages.hpp"

/// Converts rover sensors from and to SI units.
namespace tickarena::binding {

/// Returns kInvalidArgument for a value that is not finite or out of range.
[[nodiscard]] Result<protocol::SensorSettings> make_sensor_settings(double range_max,
                                                                    std::span<const double> angles);

/// Appends tick, rover id, x, y, angle, velocity (x, y) and angular velocity, and then the body id
/// and distance of each ray.
void append_rover_state(const protocol::RoverState& state, Numbers& output);

}  // namespace tickarena::binding

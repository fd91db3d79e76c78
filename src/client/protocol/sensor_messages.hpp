#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.hpp"
#include "client/protocol/common_messages.hpp"

/// Rover sensors, on the view WebSocket. Lengths and speeds are in units of 2^-20 m, m/s or rad/s,
/// and angles in units of 2^-32 turns, as in the stepper.
namespace tickarena::protocol {

inline constexpr size_t kSensorRayCountMax = 16;
inline constexpr int32_t kSensorUnitsPerMeter = 1 << 20;
inline constexpr int32_t kSensorRangeMax = 100 * kSensorUnitsPerMeter;

struct SensorSettings {
  int32_t range_max = 0;
  /// Counterclockwise from the rover's heading. Every ray starts at its center.
  std::vector<uint32_t> ray_angles;

  bool operator==(const SensorSettings&) const = default;
};

/// Replaces the connection's sensor, or removes it if `sensor_id` is 0. Follows Subscribe.
struct SetSensor {
  /// Chosen by the client, and repeated in each SensorReading.
  uint32_t sensor_id = 0;
  SensorSettings settings;
};

/// Ticks ascend within one sensor of one connection, and may have gaps.
struct SensorReading {
  uint32_t sensor_id = 0;
  /// The output of encode_rover_state().
  ByteView payload;
};

struct RangeSample {
  /// 0 if the ray hits nothing; `distance` is then SensorSettings::range_max.
  BodyId body_id;
  int32_t distance = 0;

  bool operator==(const RangeSample&) const = default;
};

/// The exact state of a participant's rover after `tick`.
struct RoverState {
  Tick tick;
  /// 0 if the participant has no rover; the remaining members are then zero or empty.
  BodyId rover_id;
  int32_t x = 0;
  int32_t y = 0;
  uint32_t angle = 0;
  int32_t velocity_x = 0;
  int32_t velocity_y = 0;
  int32_t angular_velocity = 0;
  /// In the order of SensorSettings::ray_angles.
  std::vector<RangeSample> ranges;

  bool operator==(const RoverState&) const = default;
};

/// Returns kInvalidArgument for settings beyond the limits above.
[[nodiscard]] Result<void> validate_sensor_settings(const SensorSettings& settings);

void encode(const SetSensor& message, Bytes& output);
void encode(const SensorReading& message, Bytes& output);
/// Reads the fields that follow the type byte, without validating the settings.
[[nodiscard]] SetSensor read_set_sensor(ByteReader& reader);

[[nodiscard]] Bytes encode_rover_state(const RoverState& state);
/// Returns kMalformed for bad input.
[[nodiscard]] Result<RoverState> decode_rover_state(ByteView payload);

}  // namespace tickarena::protocol

#include "client/protocol/sensor_messages.hpp"

#include "client/protocol/wire_format.hpp"

namespace tickarena::protocol {

Result<void> validate_sensor_settings(const SensorSettings& settings) {
  if (settings.ray_angles.size() > kSensorRayCountMax) {
    return make_error(ErrorCode::kInvalidArgument, "ray_count={} exceeds the maximum of {}",
                      settings.ray_angles.size(), kSensorRayCountMax);
  }
  if (settings.range_max < 0 || settings.range_max > kSensorRangeMax) {
    return make_error(ErrorCode::kInvalidArgument, "range_max={} must be from 0 to {}",
                      settings.range_max, kSensorRangeMax);
  }
  return {};
}

void encode(const SetSensor& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kSetSensor, output);
  writer.write_varint(message.sensor_id);
  writer.write(message.settings.range_max);
  for (const uint32_t angle : message.settings.ray_angles) {
    writer.write(angle);
  }
}

void encode(const SensorReading& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kSensorReading, output);
  writer.write_varint(message.sensor_id);
  writer.write_bytes(message.payload);
}

SetSensor read_set_sensor(ByteReader& reader) {
  SetSensor message;
  message.sensor_id = read_varint32(reader);
  message.settings.range_max = reader.read<int32_t>();
  while (!reader.get_remaining().empty()) {
    message.settings.ray_angles.push_back(reader.read<uint32_t>());
  }
  return message;
}

Bytes encode_rover_state(const RoverState& state) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write_varint(state.tick.value);
  writer.write_varint(state.rover_id.value);
  writer.write(state.x);
  writer.write(state.y);
  writer.write(state.angle);
  writer.write(state.velocity_x);
  writer.write(state.velocity_y);
  writer.write(state.angular_velocity);
  for (const RangeSample& sample : state.ranges) {
    writer.write_varint(sample.body_id.value);
    writer.write(sample.distance);
  }
  return payload;
}

Result<RoverState> decode_rover_state(ByteView payload) {
  ByteReader reader(payload);
  RoverState state{.tick = {reader.read_varint()},
                   .rover_id = {read_varint32(reader)},
                   .x = reader.read<int32_t>(),
                   .y = reader.read<int32_t>(),
                   .angle = reader.read<uint32_t>(),
                   .velocity_x = reader.read<int32_t>(),
                   .velocity_y = reader.read<int32_t>(),
                   .angular_velocity = reader.read<int32_t>()};
  while (!reader.get_remaining().empty() && state.ranges.size() < kSensorRayCountMax) {
    state.ranges.push_back({{read_varint32(reader)}, reader.read<int32_t>()});
  }
  if (!reader.is_complete()) {
    return make_error(ErrorCode::kMalformed, "the sensor reading of size={} is malformed",
                      payload.size());
  }
  return state;
}

}  // namespace tickarena::protocol

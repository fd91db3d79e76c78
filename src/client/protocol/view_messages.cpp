#include "client/protocol/view_messages.hpp"

#include <utility>

#include "client/protocol/wire_format.hpp"

namespace tickarena::protocol {
namespace {

/// Zero means "unknown", so a time that rounds down to it is sent one unit earlier.
void write_closed_at(std::optional<Instant> closed_at, ByteWriter& writer) {
  using Units =
      std::chrono::duration<int64_t, std::ratio<kClosedAtResolution.count(), 1'000'000'000>>;
  if (!closed_at || *closed_at <= Instant(-kUptimeMax / 2)) {
    writer.write_signed_varint(0);
    return;
  }
  const int64_t count = std::chrono::floor<Units>(closed_at->time_since_epoch()).count();
  writer.write_signed_varint(count == 0 ? -1 : count);
}

std::optional<Instant> read_closed_at(ByteReader& reader) {
  const Instant closed_at = read_instant(reader, kClosedAtResolution);
  return closed_at == Instant{} ? std::nullopt : std::optional(closed_at);
}

Subscribe read_subscribe(ByteReader& reader, bool is_standby) {
  Subscribe message{.is_standby = is_standby};
  if (const uint64_t next_tick = reader.read_varint(); next_tick != 0) {
    message.resume_tick = Tick{next_tick - 1};
    message.resume_view_hash = reader.read<uint64_t>();
    message.resume_generation = {reader.read_varint()};
  }
  message.token = read_tail(reader);
  return message;
}

template <typename Enum>
Enum read_enum(ByteReader& reader, Enum last_value) {
  const Enum value{reader.read<uint8_t>()};
  if (value == Enum{0} || value > last_value) {
    reader.fail();
  }
  return value;
}

}  // namespace

void encode(const Subscribe& message, Bytes& output) {
  ByteWriter writer = start_message(
      message.is_standby ? MessageType::kSubscribeStandby : MessageType::kSubscribe, output);
  writer.write(kVersion);
  writer.write_varint(message.resume_tick ? message.resume_tick->value + 1 : 0);
  if (message.resume_tick) {
    writer.write(message.resume_view_hash);
    writer.write_varint(message.resume_generation.value);
  }
  writer.write_bytes(message.token);
}

void encode(const SetDelivery& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kSetDelivery, output);
  writer.write(static_cast<uint8_t>(message.delivery));
  writer.write_varint(message.resume_tick.value);
  writer.write(message.resume_view_hash);
  writer.write_varint(message.resume_generation.value);
}

void encode(const Snapshot& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kSnapshot, output);
  writer.write(static_cast<uint8_t>(message.reason));
  write_closed_at(message.closed_at, writer);
  writer.write_bytes(message.payload);
}

void encode(const Frame& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kFrame, output);
  write_closed_at(message.closed_at, writer);
  writer.write_bytes(message.payload);
}

void encode(const StreamStatus& message, Bytes& output) {
  start_message(MessageType::kStreamStatus, output).write(static_cast<uint8_t>(message.state));
}

void encode(const Redirect& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kRedirect, output);
  writer.write_varint(message.retry_after_ms);
  writer.write_bytes(message.url);
}

Result<RouterRequest> decode_router_request(ByteView input) {
  ByteReader reader(input);
  const auto finish = [&](auto message) {
    return finish_message<RouterRequest>(std::move(message), reader, input);
  };
  switch (const MessageType type{reader.read<uint8_t>()}; type) {
    case MessageType::kSubscribe:
    case MessageType::kSubscribeStandby: {
      TICKARENA_RETURN_IF_ERROR(check_version(reader));
      return finish(read_subscribe(reader, type == MessageType::kSubscribeStandby));
    }
    case MessageType::kSetDelivery:
      return finish(SetDelivery{.delivery = read_enum(reader, Delivery::kStandby),
                                .resume_tick = {reader.read_varint()},
                                .resume_view_hash = reader.read<uint64_t>(),
                                .resume_generation = {reader.read_varint()}});
    case MessageType::kSetSensor:
      return finish(read_set_sensor(reader));
    case MessageType::kProbe:
      return finish(Probe{reader.read_varint()});
    default:
      return make_malformed_error(input);
  }
}

Result<RouterResponse> decode_router_response(ByteView input) {
  ByteReader reader(input);
  const auto finish = [&](auto message) {
    return finish_message<RouterResponse>(message, reader, input);
  };
  switch (MessageType{reader.read<uint8_t>()}) {
    case MessageType::kFrame:
      return finish(Frame{.closed_at = read_closed_at(reader), .payload = read_tail(reader)});
    case MessageType::kSnapshot:
      return finish(Snapshot{.reason = read_enum(reader, SnapshotReason::kRouterResync),

                             .closed_at = read_closed_at(reader),
                             .payload = read_tail(reader)});
    case MessageType::kStreamStatus:
      return finish(StreamStatus{read_enum(reader, StreamState::kSuspended)});
    case MessageType::kRedirect:
      return finish(Redirect{.retry_after_ms = read_varint32(reader), .url = read_tail(reader)});
    case MessageType::kSensorReading:
      return finish(
          SensorReading{.sensor_id = read_varint32(reader), .payload = read_tail(reader)});
    case MessageType::kGenerationNotice:
      return finish(GenerationNotice{{reader.read_varint()}});
    case MessageType::kProbeAnswer:
      return finish(read_probe_answer(reader));
    case MessageType::kConnectionError:
      return finish(read_connection_error(reader));
    default:
      return make_malformed_error(input);
  }
}

}  // namespace tickarena::protocol

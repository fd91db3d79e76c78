#include "client/protocol/command_messages.hpp"

#include "client/protocol/wire_format.hpp"

namespace tickarena::protocol {
namespace {

void write_saved_command(const SavedCommand& command, ByteWriter& writer) {
  writer.write_varint(command.sequence);
  writer.write_varint(command.tick.value);
  writer.write_varint(command.index);
}

SavedCommand read_saved_command(ByteReader& reader) {
  return {.sequence = reader.read_varint(),
          .tick = {reader.read_varint()},
          .index = read_varint32(reader)};
}

OpenEpoch read_open_epoch(ByteReader& reader, bool is_join) {
  const OpenEpoch message{.session_id = {reader.read<uint64_t>()},
                          .epoch = read_varint32(reader),
                          .first_unresolved_sequence = reader.read_varint(),
                          .opened_tick = {reader.read_varint()},
                          .token = read_tail(reader),
                          .is_join = is_join};
  if (message.epoch == 0) {
    reader.fail();
  }
  return message;
}

SubmitCommand read_submit_command(ByteReader& reader, bool has_expiry) {
  SubmitCommand message{.sequence = reader.read_varint(), .target_tick = {reader.read_varint()}};
  message.expiry_tick = {has_expiry ? reader.read_varint() : 0};
  message.lifetime_ticks = has_expiry ? read_varint32(reader) : 0;
  message.payload = read_tail(reader);
  if (message.sequence == 0 || (has_expiry && message.expiry_tick == Tick{}) ||
      message.lifetime_ticks > message.expiry_tick.value) {
    reader.fail();
  }
  return message;
}

EpochOpened read_epoch_opened(ByteReader& reader) {
  EpochOpened message{.epoch = read_varint32(reader),
                      .arena_id = {reader.read_varint()},
                      .participant_id = {read_varint32(reader)},
                      .tick = {reader.read_varint()}};
  for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    message.saved_commands.push_back(read_saved_command(reader));
  }
  return message;
}

}  // namespace

void encode(const OpenEpoch& message, Bytes& output) {
  ByteWriter writer =
      start_message(message.is_join ? MessageType::kJoinEpoch : MessageType::kOpenEpoch, output);
  writer.write(kVersion);
  writer.write(message.session_id.value);
  writer.write_varint(message.epoch);
  writer.write_varint(message.first_unresolved_sequence);
  writer.write_varint(message.opened_tick.value);
  writer.write_bytes(message.token);
}

void encode(const SubmitCommand& message, Bytes& output) {
  const bool has_expiry = message.expiry_tick != Tick{};
  ByteWriter writer = start_message(
      has_expiry ? MessageType::kSubmitExpiringCommand : MessageType::kSubmitCommand, output);
  writer.write_varint(message.sequence);
  writer.write_varint(message.target_tick.value);
  if (has_expiry) {
    writer.write_varint(message.expiry_tick.value);
    writer.write_varint(message.lifetime_ticks);
  }
  writer.write_bytes(message.payload);
}

void encode(const EpochOpened& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kEpochOpened, output);
  writer.write_varint(message.epoch);
  writer.write_varint(message.arena_id.value);
  writer.write_varint(message.participant_id.value);
  writer.write_varint(message.tick.value);
  writer.write_varint(message.saved_commands.size());
  for (const SavedCommand& command : message.saved_commands) {
    write_saved_command(command, writer);
  }
}

void encode(const Acknowledgement& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kAcknowledgement, output);
  writer.write_varint(message.arena_id.value);
  write_saved_command(message.command, writer);
  writer.write_varint(message.commit_latency_us);
}

void encode(const Refusal& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kRefusal, output);
  writer.write_varint(message.sequence);
  writer.write(static_cast<uint8_t>(message.code));
  writer.write_bytes(message.message);
}

void encode(const EpochEnded& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kEpochEnded, output);
  writer.write_varint(message.epoch);
  writer.write(static_cast<uint8_t>(message.code));
  writer.write_varint(message.retry_after_ms);
}

void encode(const SessionError& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kSessionError, output);
  writer.write(static_cast<uint8_t>(message.code));
  writer.write_bytes(message.message);
}

void encode(const SessionGeneration& message, Bytes& output) {
  start_message(MessageType::kSessionGeneration, output).write_varint(message.generation.value);
}

bool is_session_message(ByteView input) {
  const MessageType type{ByteReader(input).read<uint8_t>()};
  return type >= MessageType::kOpenEpoch && type < MessageType::kSubscribe;
}

Result<GatewayRequest> decode_gateway_request(ByteView input) {
  ByteReader reader(input);
  const auto finish = [&](auto message) {
    return finish_message<GatewayRequest>(message, reader, input);
  };
  switch (const MessageType type{reader.read<uint8_t>()}; type) {
    case MessageType::kOpenEpoch:
    case MessageType::kJoinEpoch: {
      TICKARENA_RETURN_IF_ERROR(check_version(reader));
      return finish(read_open_epoch(reader, type == MessageType::kJoinEpoch));
    }
    case MessageType::kSubmitCommand:
    case MessageType::kSubmitExpiringCommand:
      return finish(read_submit_command(reader, type == MessageType::kSubmitExpiringCommand));
    case MessageType::kProbe:
      return finish(Probe{reader.read_varint()});
    default:
      return make_malformed_error(input);
  }
}

Result<GatewayResponse> decode_gateway_response(ByteView input) {
  ByteReader reader(input);
  const auto finish = [&](auto message) {
    return finish_message<GatewayResponse>(std::move(message), reader, input);
  };
  switch (MessageType{reader.read<uint8_t>()}) {
    case MessageType::kEpochOpened:
      return finish(read_epoch_opened(reader));
    case MessageType::kAcknowledgement:
      return finish(Acknowledgement{.arena_id = {reader.read_varint()},
                                    .command = read_saved_command(reader),
                                    .commit_latency_us = read_varint32(reader)});
    case MessageType::kRefusal:
      return finish(Refusal{.sequence = reader.read_varint(),
                            .code = ErrorCode{reader.read<uint8_t>()},
                            .message = read_tail(reader)});
    case MessageType::kEpochEnded:
      return finish(EpochEnded{.epoch = read_varint32(reader),
                               .code = ErrorCode{reader.read<uint8_t>()},
                               .retry_after_ms = read_varint32(reader)});
    case MessageType::kGenerationNotice:
      return finish(GenerationNotice{{reader.read_varint()}});
    case MessageType::kSessionError:
      return finish(SessionError{read_connection_error(reader)});
    case MessageType::kSessionGeneration:
      return finish(SessionGeneration{{{reader.read_varint()}}});
    case MessageType::kProbeAnswer:
      return finish(read_probe_answer(reader));
    case MessageType::kConnectionError:
      return finish(read_connection_error(reader));
    default:
      return make_malformed_error(input);
  }
}

}  // namespace tickarena::protocol

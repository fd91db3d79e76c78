#include "client/protocol/common_messages.hpp"

#include "client/protocol/wire_format.hpp"

namespace tickarena::protocol {

bool is_retryable(ErrorCode code) {
  switch (code) {
    case ErrorCode::kRateLimited:
    case ErrorCode::kNoQuorum:
    case ErrorCode::kOverloaded:
    case ErrorCode::kUnavailable:
    case ErrorCode::kIoError:
    case ErrorCode::kTimeout:
      return true;
    default:
      return false;
  }
}

void encode(const Probe& message, Bytes& output) {
  start_message(MessageType::kProbe, output).write_varint(message.probe_id);
}

void encode(const ProbeAnswer& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kProbeAnswer, output);
  writer.write_varint(message.probe_id);
  writer.write_signed_varint(to_nanoseconds(message.server_time));
}

void encode(const ConnectionError& message, Bytes& output) {
  ByteWriter writer = start_message(MessageType::kConnectionError, output);
  writer.write(static_cast<uint8_t>(message.code));
  writer.write_bytes(message.message);
}

void encode(const GenerationNotice& message, Bytes& output) {
  start_message(MessageType::kGenerationNotice, output).write_varint(message.generation.value);
}

}  // namespace tickarena::protocol

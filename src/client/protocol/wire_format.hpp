#pragma once

#include <cstdint>
#include <limits>

#include "client/protocol/common_messages.hpp"

/// What the encoders and decoders of this directory share.
namespace tickarena::protocol {

/// The first byte of a message.
enum class MessageType : uint8_t {
  kProbe = 0x01,
  kProbeAnswer = 0x02,
  kConnectionError = 0x03,
  kGenerationNotice = 0x04,
  kOpenEpoch = 0x10,
  kSubmitCommand = 0x11,
  kEpochOpened = 0x12,
  kAcknowledgement = 0x13,
  kRefusal = 0x14,
  kEpochEnded = 0x15,
  kSessionError = 0x16,
  kSessionGeneration = 0x17,
  kJoinEpoch = 0x18,
  kSubmitExpiringCommand = 0x19,
  kSubscribe = 0x20,
  kSnapshot = 0x21,
  kFrame = 0x22,
  kStreamStatus = 0x23,
  kRedirect = 0x24,
  kSetSensor = 0x25,
  kSensorReading = 0x26,
  kSubscribeStandby = 0x27,
  kSetDelivery = 0x28,
};

/// Appends the type byte and returns a writer for the fields.
inline ByteWriter start_message(MessageType type, Bytes& output) {
  ByteWriter writer(output);
  writer.write(static_cast<uint8_t>(type));
  return writer;
}

inline uint32_t read_varint32(ByteReader& reader) {
  const uint64_t value = reader.read_varint();
  if (value > std::numeric_limits<uint32_t>::max()) {
    reader.fail();
  }
  return static_cast<uint32_t>(value);
}

/// Reads a message's last field, which has no size prefix.
inline ByteView read_tail(ByteReader& reader) {
  return reader.read_bytes(reader.get_remaining().size());
}

/// Bounds the magnitude of a clock reading, so that arithmetic on it cannot overflow.
inline constexpr Duration kUptimeMax = Duration::max() / 4;

/// Reads a server's clock in units of `resolution`. Fails beyond kUptimeMax.
Instant read_instant(ByteReader& reader, Duration resolution);

/// Reads the version byte, which must be kVersion. A missing one fails `reader` instead of
/// returning an error.
Result<void> check_version(ByteReader& reader);

ProbeAnswer read_probe_answer(ByteReader& reader);
ConnectionError read_connection_error(ByteReader& reader);

/// Returns kMalformed for `input`, naming its type byte and size.
tl::unexpected<Error> make_malformed_error(ByteView input);

/// Returns `message` if `reader` consumed exactly `input`.
template <typename Variant, typename Message>
Result<Variant> finish_message(Message message, const ByteReader& reader, ByteView input) {
  if (!reader.is_complete()) {
    return make_malformed_error(input);
  }
  return Variant(std::move(message));
}

}  // namespace tickarena::protocol

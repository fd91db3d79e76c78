#include "client/protocol/wire_format.hpp"

namespace tickarena::protocol {

Instant read_instant(ByteReader& reader, Duration resolution) {
  const int64_t count = reader.read_signed_varint();
  if (count > kUptimeMax / resolution || count < -kUptimeMax / resolution) {
    reader.fail();
    return {};
  }
  return Instant(count * resolution);
}

Result<void> check_version(ByteReader& reader) {
  if (const auto version = reader.read<uint8_t>(); version != kVersion && !reader.has_failed()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "protocol version={} is not supported; expected {}. Install the SDK of this "
                      "server's release, or reload the page",
                      version, kVersion);
  }
  return {};
}

ProbeAnswer read_probe_answer(ByteReader& reader) {
  return {.probe_id = reader.read_varint(), .server_time = read_instant(reader, 1ns)};
}

ConnectionError read_connection_error(ByteReader& reader) {
  return {.code = ErrorCode{reader.read<uint8_t>()}, .message = read_tail(reader)};
}

tl::unexpected<Error> make_malformed_error(ByteView input) {
  if (input.empty()) {
    return make_error(ErrorCode::kMalformed, "message is empty");
  }
  return make_error(ErrorCode::kMalformed,
                    "message with type={:#04x} and size={} is malformed or of an unexpected type",
                    static_cast<uint8_t>(input.front()), input.size());
}

}  // namespace tickarena::protocol

#include "net/websocket_frame.hpp"

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/utf8.hpp"

namespace tickarena {
namespace {

using boost::endian::endian_reverse;

constexpr uint8_t kFinalBit = 0x80;
constexpr uint8_t kReservedBits = 0x70;
constexpr uint8_t kOpcodeBits = 0x0F;
constexpr uint8_t kControlBit = 0x08;
constexpr uint8_t kMaskBit = 0x80;
constexpr uint8_t kSizeBits = 0x7F;
constexpr uint8_t kShortSizeMax = 125;
constexpr uint8_t kSize16Marker = 126;
constexpr uint8_t kSize64Marker = 127;

void append_masked(Bytes& output, ByteView payload, uint32_t masking_key) {
  const auto key_bytes = std::bit_cast<std::array<char, sizeof(masking_key)>>(masking_key);
  const size_t offset = output.size();
  output.append(payload);
  for (size_t index = 0; index < payload.size(); ++index) {
    output[offset + index] ^= key_bytes[index % key_bytes.size()];
  }
}

bool is_sendable_close_code(uint16_t code) {
  return (code >= 1000 && code <= 1003) || (code >= 1007 && code <= 1014) ||
         (code >= 3000 && code <= 4999);
}

}  // namespace

void append_websocket_frame(Bytes& output, ByteView payload, WebSocketOpcode opcode,
                            std::optional<uint32_t> masking_key) {
  ByteWriter writer(output);
  writer.write<uint8_t>(kFinalBit | static_cast<uint8_t>(opcode));
  const uint8_t mask_bit = masking_key ? kMaskBit : 0;
  if (payload.size() <= kShortSizeMax) {
    writer.write<uint8_t>(mask_bit | payload.size());
  } else if (payload.size() <= UINT16_MAX) {
    writer.write<uint8_t>(mask_bit | kSize16Marker);
    writer.write(endian_reverse(static_cast<uint16_t>(payload.size())));
  } else {
    writer.write<uint8_t>(mask_bit | kSize64Marker);
    writer.write(endian_reverse(uint64_t{payload.size()}));
  }
  if (masking_key) {
    writer.write(*masking_key);
    append_masked(output, payload, *masking_key);
  } else {
    output.append(payload);
  }
}

WebSocketResult<std::optional<WebSocketFrame>> take_websocket_frame(ByteView& input, bool is_masked,
                                                                    size_t data_size_max,
                                                                    Bytes& scratch) {
  ByteReader reader(input);
  const auto first_byte = reader.read<uint8_t>();
  const auto second_byte = reader.read<uint8_t>();
  uint64_t size = second_byte & kSizeBits;
  bool is_size_canonical = true;
  if (size == kSize16Marker) {
    size = endian_reverse(reader.read<uint16_t>());
    is_size_canonical = size > kShortSizeMax;
  } else if (size == kSize64Marker) {
    size = endian_reverse(reader.read<uint64_t>());
    is_size_canonical = size > UINT16_MAX && size <= INT64_MAX;
  }
  if (reader.has_failed()) {
    return std::nullopt;
  }

  WebSocketFrame frame{.opcode = static_cast<WebSocketOpcode>(first_byte & kOpcodeBits),
                       .is_final = (first_byte & kFinalBit) != 0};
  const bool is_control = (first_byte & kControlBit) != 0;
  const bool is_opcode_valid = is_control ? frame.opcode <= WebSocketOpcode::kPong
                                          : frame.opcode <= WebSocketOpcode::kBinary;
  if ((first_byte & kReservedBits) != 0 || !is_opcode_valid || !is_size_canonical ||
      ((second_byte & kMaskBit) != 0) != is_masked ||
      (is_control && (!frame.is_final || size > kShortSizeMax))) {
    return tl::unexpected(close_code::kProtocolError);
  }
  if (!is_control && size > data_size_max) {
    return tl::unexpected(close_code::kMessageTooBig);
  }

  const uint32_t masking_key = is_masked ? reader.read<uint32_t>() : 0;
  frame.payload = reader.read_bytes(size);
  if (reader.has_failed()) {
    return std::nullopt;
  }
  if (is_masked) {
    scratch.clear();
    append_masked(scratch, frame.payload, masking_key);
    frame.payload = scratch;
  }
  input = reader.get_remaining();
  return frame;
}

Bytes encode_close_payload(uint16_t code, std::string_view reason) {
  Bytes payload;
  if (is_sendable_close_code(code)) {
    ByteWriter(payload).write(endian_reverse(code));
    reason = reason.substr(0, kShortSizeMax - sizeof(code));
    payload.append(reason.substr(0, get_valid_utf8_size(reason)));
  }
  return payload;
}

WebSocketResult<uint16_t> decode_close_payload(ByteView payload) {
  if (payload.empty()) {
    return close_code::kNoStatus;
  }
  ByteReader reader(payload);
  const uint16_t code = endian_reverse(reader.read<uint16_t>());
  if (!is_sendable_close_code(code)) {
    return tl::unexpected(close_code::kProtocolError);
  }
  if (get_valid_utf8_size(reader.get_remaining()) != reader.get_remaining().size()) {
    return tl::unexpected(close_code::kInvalidPayload);
  }
  return code;
}

}  // namespace tickarena

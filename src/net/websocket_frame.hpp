#pragma once

#include <tl/expected.hpp>

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"

namespace tickarena {

enum class WebSocketOpcode : uint8_t {
  kContinuation = 0x0,
  kText = 0x1,
  kBinary = 0x2,
  kClose = 0x8,
  kPing = 0x9,
  kPong = 0xA,
};

/// Close status codes of RFC 6455 section 7.4. Applications may also use 4000 to 4999.
namespace close_code {
inline constexpr uint16_t kNormal = 1000;
inline constexpr uint16_t kProtocolError = 1002;
inline constexpr uint16_t kUnsupportedData = 1003;
/// Never sent: the peer's close frame had no code.
inline constexpr uint16_t kNoStatus = 1005;
/// Never sent: the stream ended, or could not be opened, without a close frame.
inline constexpr uint16_t kAbnormal = 1006;
inline constexpr uint16_t kInvalidPayload = 1007;
inline constexpr uint16_t kPolicyViolation = 1008;
inline constexpr uint16_t kMessageTooBig = 1009;
inline constexpr uint16_t kTryAgainLater = 1013;
}  // namespace close_code

/// Appends one unfragmented frame to `output`. A client passes a `masking_key`; a server does not.
void append_websocket_frame(Bytes& output, ByteView payload,
                            WebSocketOpcode opcode = WebSocketOpcode::kBinary,
                            std::optional<uint32_t> masking_key = std::nullopt);

struct WebSocketFrame {
  WebSocketOpcode opcode;
  bool is_final;
  ByteView payload;
};

/// A value, or the close code for the rule that the peer broke.
template <typename Value>
using WebSocketResult = tl::expected<Value, uint16_t>;

/// Removes the first frame from `input` and returns it, or returns nothing if it is incomplete. An
/// invalid header fails before its payload arrives. A masked payload is unmasked into `scratch`.
[[nodiscard]] WebSocketResult<std::optional<WebSocketFrame>> take_websocket_frame(
    ByteView& input, bool is_masked, size_t data_size_max, Bytes& scratch);

[[nodiscard]] Bytes encode_close_payload(uint16_t code, std::string_view reason);
/// Returns the code of a close frame.
[[nodiscard]] WebSocketResult<uint16_t> decode_close_payload(ByteView payload);

}  // namespace tickarena

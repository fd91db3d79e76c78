// The parsers of single binary messages.
#include "client/protocol/command_messages.hpp"
#include "client/protocol/view_messages.hpp"
#include "fuzz/fuzz_target.hpp"
#include "net/websocket_frame.hpp"

namespace tickarena::fuzz {
namespace {

using namespace protocol;

constexpr size_t kFrameBytesMax = 1000;

/// An accepted message has an encoding that is not longer, and that decodes to itself.
template <typename Decode, typename Encode>
bool check_round_trip(ByteView input, Decode decode_message, Encode encode_message) {
  const auto message = decode_message(input);
  if (!message) {
    TICKARENA_ASSERT(!message.error().message.empty());
    return false;
  }
  const Bytes encoding = encode_message(*message);
  TICKARENA_ASSERT(encoding.size() <= input.size());
  const auto decoded_message = decode_message(encoding);
  FUZZ_ASSERT_SUCCESS(decoded_message);
  TICKARENA_ASSERT(encode_message(*decoded_message) == encoding);
  return true;
}

constexpr auto kEncodeVariant = [](const auto& variant) {
  return std::visit([](const auto& message) { return encode(message); }, variant);
};

std::vector<Bytes> make_client_message_seeds() {
  return {encode(Probe{7}),
          encode(OpenEpoch{{9}, 2, 300, {40}, "token"}),
          encode(SubmitCommand{5, {1000}, "\x01"}),
          encode(SubmitCommand{6, {}, "\x01", {1000}}),
          encode(Subscribe{Tick{70}, 1, "token"}),
          encode(SetSensor{1, {kSensorUnitsPerMeter, {0, 1 << 30}}})};
}

bool run_client_message(ByteView input) {
  const bool is_gateway_request = check_round_trip(input, decode_gateway_request, kEncodeVariant);
  return check_round_trip(input, decode_router_request, kEncodeVariant) || is_gateway_request;
}

std::vector<Bytes> make_server_message_seeds() {
  const Bytes rover_state =
      encode_rover_state({.tick = {4}, .rover_id = {2}, .x = -5, .ranges = {{{3}, 99}}});
  return {encode(ProbeAnswer{7, Instant{} + 5s}),
          encode(ConnectionError{ErrorCode::kTimeout, "text"}),
          encode(EpochOpened{2, {10'001}, {3}, {40}, {{1, {38}, 0}, {2, {39}, 5}}}),
          encode(Acknowledgement{{10'001}, {3, {41}, 1}, 900}),
          encode(Refusal{4, ErrorCode::kRateLimited, "text"}),
          encode(EpochEnded{2, ErrorCode::kNoQuorum, 50}),
          encode(Snapshot{SnapshotReason::kJoin, Instant{} + 5s, "payload"}),
          encode(Frame{std::nullopt, "payload"}),
          encode(StreamStatus{StreamState::kPaused}),
          encode(Redirect{10, "ws://router/v1/view"}),
          encode(SensorReading{1, rover_state}),
          rover_state};
}

bool run_server_message(ByteView input) {
  const bool is_gateway_response = check_round_trip(input, decode_gateway_response, kEncodeVariant);
  const bool is_router_response = check_round_trip(input, decode_router_response, kEncodeVariant);
  const bool is_rover_state = check_round_trip(input, decode_rover_state, encode_rover_state);
  return is_gateway_response || is_router_response || is_rover_state;
}

std::vector<Bytes> make_websocket_frame_seeds() {
  std::vector<Bytes> seeds;
  for (const std::optional<uint32_t> masking_key : {std::optional<uint32_t>(), {0x1234'5678}}) {
    append_websocket_frame(seeds.emplace_back(), Bytes(200, 'x'), WebSocketOpcode::kBinary,
                           masking_key);
    append_websocket_frame(seeds.emplace_back(), encode_close_payload(1000, "r\xC3\xA9son"),
                           WebSocketOpcode::kClose, masking_key);
  }
  return seeds;
}

/// A frame has exactly one valid encoding, and no proper prefix of it is a frame or an error.
bool check_websocket_frame(ByteView input, bool is_masked) {
  Bytes scratch;
  ByteView rest = input;
  const auto result = take_websocket_frame(rest, is_masked, kFrameBytesMax, scratch);
  if (!result || !*result) {
    TICKARENA_ASSERT_EQ(rest.size(), input.size());
    return false;
  }
  const WebSocketFrame& frame = **result;
  TICKARENA_ASSERT(frame.payload.size() <= kFrameBytesMax);
  const ByteView consumed = input.substr(0, input.size() - rest.size());
  std::optional<uint32_t> masking_key;
  if (is_masked) {
    const size_t key_offset = consumed.size() - frame.payload.size() - sizeof(uint32_t);
    masking_key = ByteReader(consumed.substr(key_offset)).read<uint32_t>();
  }
  Bytes encoding;
  append_websocket_frame(encoding, frame.payload, frame.opcode, masking_key);
  encoding[0] = static_cast<char>(encoding[0] & (frame.is_final ? 0xFF : 0x7F));
  TICKARENA_ASSERT(encoding == consumed);

  if (frame.opcode == WebSocketOpcode::kClose) {
    if (const auto code = decode_close_payload(frame.payload); code && !frame.payload.empty()) {
      TICKARENA_ASSERT(encode_close_payload(*code, frame.payload.substr(2)) == frame.payload);
    }
  }
  for (size_t size = 0; size < std::min<size_t>(consumed.size(), 16); ++size) {
    ByteView prefix = consumed.substr(0, size);
    const auto partial = take_websocket_frame(prefix, is_masked, kFrameBytesMax, scratch);
    TICKARENA_ASSERT(partial && !*partial);
  }
  return true;
}

bool run_websocket_frame(ByteView input) {
  return check_websocket_frame(input, true) || check_websocket_frame(input, false);
}

}  // namespace

std::vector<FuzzTarget> get_message_targets() {
  return {{"client_message", make_client_message_seeds, run_client_message},
          {"server_message", make_server_message_seeds, run_server_message},
          {"websocket_frame", make_websocket_frame_seeds, run_websocket_frame}};
}

}  // namespace tickarena::fuzz

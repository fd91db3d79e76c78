#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "client/protocol/command_messages.hpp"
#include "client/protocol/view_messages.hpp"

namespace tickarena::protocol {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;

/// Expects `message` to have the bytes that docs/protocol.md specifies, and `decode` to invert it.
template <typename Message, typename Decoder>
void expect_layout(const Message& message, const Bytes& expected, Decoder decode) {
  EXPECT_EQ(encode(message), expected);
  const auto decoded = decode(expected);
  ASSERT_TRUE(decoded) << decoded.error().message;
  ASSERT_TRUE(std::holds_alternative<Message>(*decoded));
  EXPECT_EQ(encode(std::get<Message>(*decoded)), expected);
}

TEST(Protocol, GatewayRequestsHaveTheDocumentedLayout) {
  expect_layout(OpenEpoch{{0x0807060504030201}, 2, 300, {9}, "tok"},
                "\x10\x02\x01\x02\x03\x04\x05\x06\x07\x08\x02\xAC\x02\x09tok"s,
                decode_gateway_request);
  expect_layout(SubmitCommand{5, {}, "\x01"}, "\x11\x05\x00\x01"s, decode_gateway_request);
  expect_layout(SubmitCommand{5, {128}, "xy"}, "\x11\x05\x80\x01xy"s, decode_gateway_request);
  expect_layout(SubmitCommand{5, {}, "xy", {300}, 7}, "\x19\x05\x00\xAC\x02\x07xy"s,
                decode_gateway_request);
  expect_layout(SubmitCommand{5, {}, "xy", {7}, 7}, "\x19\x05\x00\x07\x07xy"s,
                decode_gateway_request);
  expect_layout(SubmitCommand{5, {}, "xy", {7}, 0}, "\x19\x05\x00\x07\x00xy"s,
                decode_gateway_request);
  expect_layout(Probe{7}, "\x01\x07"s, decode_gateway_request);
}

TEST(Protocol, GatewayResponsesHaveTheDocumentedLayout) {
  expect_layout(EpochOpened{2, {10001}, {3}, {60}, {{4, {58}, 0}, {6, {59}, 1}}},
                "\x12\x02\x91\x4E\x03\x3C\x02\x04\x3A\x00\x06\x3B\x01"s, decode_gateway_response);
  expect_layout(Acknowledgement{{10001}, {5, {61}, 2}, 900}, "\x13\x91\x4E\x05\x3D\x02\x84\x07"s,
                decode_gateway_response);
  expect_layout(Refusal{5, ErrorCode::kRateLimited, "no"}, "\x14\x05\x08no"s,
                decode_gateway_response);
  expect_layout(EpochEnded{2, ErrorCode::kNoQuorum, 50}, "\x15\x02\x0A\x32"s,
                decode_gateway_response);
  expect_layout(ProbeAnswer{7, make_instant(3)}, "\x02\x07\x06"s, decode_gateway_response);
  expect_layout(ConnectionError{ErrorCode::kTokenExpired, "old"}, "\x03\x05old"s,
                decode_gateway_response);
}

TEST(Protocol, ViewMessagesHaveTheDocumentedLayout) {
  expect_layout(Subscribe{.token = "tok"}, "\x20\x02\x00tok"s, decode_router_request);
  expect_layout(GenerationNotice{{300}}, "\x04\xAC\x02"s, decode_router_response);
  expect_layout(Subscribe{Tick{0}, 0x0807060504030201, "tok", {9}},
                "\x20\x02\x01\x01\x02\x03\x04\x05\x06\x07\x08\x09tok"s, decode_router_request);
  expect_layout(Snapshot{SnapshotReason::kSlowViewer, std::nullopt, "xy"}, "\x21\x03\x00xy"s,
                decode_router_response);
  expect_layout(Frame{Instant(500us), "xy"}, "\x22\x0Axy"s, decode_router_response);
  expect_layout(StreamStatus{StreamState::kPaused}, "\x23\x03"s, decode_router_response);
  expect_layout(Redirect{100, "ws://h:1"}, "\x24\x64ws://h:1"s, decode_router_response);
}

TEST(Protocol, ClosedAtIsNeverDecodedAsLaterThanItWas) {
  for (const Duration time :
       {Duration(-1s), -1ns, 0ns, 99'999ns, 100'000ns, Duration(9000h) + 1ns}) {
    const Bytes bytes = encode(Frame{Instant(time), ""});
    const std::optional<Instant> closed_at =
        std::get<Frame>(*decode_router_response(bytes)).closed_at;
    ASSERT_TRUE(closed_at);
    EXPECT_LE(*closed_at, Instant(time));
    EXPECT_GT(*closed_at, Instant(time - 2 * kClosedAtResolution));
  }
  EXPECT_EQ(encode(Frame{Instant::min(), ""}), encode(Frame{std::nullopt, ""}));
}

TEST(Protocol, UnsupportedVersionIsNamed) {
  for (const int version : {0, 1, 9}) {
    const Bytes suffix(1, static_cast<char>(version));
    for (const Error& error : {decode_gateway_request("\x10" + suffix).error(),
                               decode_router_request("\x20" + suffix).error()}) {
      EXPECT_EQ(error.code, ErrorCode::kUnsupportedVersion);
      EXPECT_THAT(error.message, HasSubstr(fmt::format("version={}", version)));
    }
  }
}

TEST(Protocol, RejectsTruncatedExtendedAndOutOfRangeMessages) {
  const Bytes opened = encode(EpochOpened{2, {10001}, {3}, {60}, {{4, {58}, 0}}});
  for (size_t size = 0; size < opened.size(); ++size) {
    EXPECT_FALSE(decode_gateway_response(opened.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_gateway_response(opened + "x"));
  EXPECT_FALSE(decode_gateway_response("\x12\x01\x01\x01\x01\xFF\xFF\xFF\xFF\xFF\xFF\xFF\x7F"));
  EXPECT_FALSE(decode_gateway_request(encode(OpenEpoch{.epoch = 0})));
  EXPECT_FALSE(decode_gateway_request(encode(SubmitCommand{.sequence = 0})));
  EXPECT_FALSE(decode_gateway_request("\x19\x05\x00\x00\x00xy"s));
  EXPECT_FALSE(decode_gateway_request(encode(SubmitCommand{5, {}, "xy", {6}, 7})));
  // Both varints are 2^32, which exceeds the range of lifetime_ticks.
  EXPECT_FALSE(decode_gateway_request("\x19\x05\x00\x80\x80\x80\x80\x10\x80\x80\x80\x80\x10xy"s));
  EXPECT_FALSE(decode_gateway_request(encode(Subscribe{})));
  EXPECT_FALSE(decode_router_response("\x23\x06"));
  EXPECT_FALSE(decode_router_response(encode(ProbeAnswer{1, Instant::max()})));
}

TEST(Protocol, RandomBytesGiveAMessageOrAStableError) {
  Random random(1);
  const auto expect_stable = [](const auto& result) {
    EXPECT_TRUE(result || result.error().code == ErrorCode::kMalformed ||
                result.error().code == ErrorCode::kUnsupportedVersion);
  };
  for (int round = 0; round < 50'000; ++round) {
    Bytes input(1, static_cast<char>(random.draw_below(0x26)));
    for (uint64_t size = random.draw_below(24); size > 0; --size) {
      input.push_back(static_cast<char>(random.draw_below(2) == 0 ? kVersion : random.draw()));
    }
    expect_stable(decode_gateway_request(input));
    expect_stable(decode_gateway_response(input));
    expect_stable(decode_router_request(input));
    expect_stable(decode_router_response(input));
  }
}

}  // namespace
}  // namespace tickarena::protocol

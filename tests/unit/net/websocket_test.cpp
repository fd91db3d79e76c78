#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/http_server.hpp"
#include "support/simulation.hpp"
#include "support/stream_recorder.hpp"

namespace tickarena {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr size_t kMessageBytesMax = 70'000;

/// The example of RFC 6455 section 1.3.
Bytes make_handshake(int version = 13) {
  return fmt::format(
      "GET / HTTP/1.1\r\nHost: a\r\nUpgrade: WebSocket\r\nConnection: keep-alive, Upgrade\r\n"
      "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: {}\r\n\r\n",
      version);
}

/// Builds a short client frame without the product's encoder.
Bytes make_client_frame(uint8_t first_byte, ByteView payload) {
  const Bytes masking_key = "\x37\xFA\x21\x3D";
  Bytes frame =
      Bytes{static_cast<char>(first_byte), static_cast<char>(0x80 | payload.size())} + masking_key;
  for (size_t index = 0; index < payload.size(); ++index) {
    frame += static_cast<char>(payload[index] ^ masking_key[index % 4]);
  }
  return frame;
}

struct Endpoint final : HttpHandler, WebSocketHandler {
  explicit Endpoint(Environment& environment)
      : transport(environment, {.message_bytes_max = kMessageBytesMax, .connection_count_max = 2},
                  *this),
        server(environment, {}, *this) {}

  void on_http_request(StreamId id, HttpRequest request) override {
    if (request.get_path() == "/plain") {
      server.respond(id, {});
    } else {
      server.upgrade(id, request, transport);
    }
  }
  void on_websocket_opened(StreamId id) override { stream_id = id; }
  void on_websocket_message(StreamId /*id*/, ByteView message) override {
    messages.emplace_back(message);
  }
  void on_websocket_writable(StreamId /*id*/) override { ++writable_count; }
  void on_websocket_closed(StreamId /*id*/, uint16_t code) override { close_codes.push_back(code); }

  WebSocketTransport transport;
  HttpServer server;
  StreamId stream_id;
  std::vector<Bytes> messages;
  std::vector<uint16_t> close_codes;
  int writable_count = 0;
};

class WebSocketTest : public testing::Test {
 protected:
  WebSocketTest() { EXPECT_TRUE(server.server.listen("server:80", {.send_buffer_bytes = 10'000})); }

  void connect_client() {
    ASSERT_TRUE(client.transport.connect("ws://server"));
    simulation.run_for(10ms);
  }

  /// Returns the handshake response.
  Bytes connect_raw_client(const Bytes& handshake = make_handshake()) {
    raw_id = raw_client.connect("server:80");
    return exchange_raw(handshake);
  }

  /// Returns the server's reply to `data`.
  Bytes exchange_raw(ByteView data) {
    raw_client.send(raw_id, data);
    simulation.run_for(10ms);
    return std::exchange(raw_client.get_stream(raw_id).received, {});
  }

  Simulation simulation;
  SimulatedMachine& server_machine = simulation.add_machine("server");
  SimulatedMachine& client_machine = simulation.add_machine("client");
  Environment& client_environment = client_machine.start_process();
  Environment& server_environment = server_machine.start_process();
  Endpoint& server = server_machine.emplace<Endpoint>(server_environment);
  Endpoint& client = client_machine.emplace<Endpoint>(client_environment);
  StreamRecorder& raw_client = client_machine.emplace<StreamRecorder>(client_environment);
  StreamId raw_id;
};

TEST_F(WebSocketTest, ComputesTheAcceptValueOfTheRfc) {
  EXPECT_THAT(connect_raw_client(),
              HasSubstr("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
}

TEST_F(WebSocketTest, RefusesInvalidHandshakesAndExcessConnections) {
  EXPECT_THAT(connect_raw_client("GET / HTTP/1.1\r\nHost: a\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(connect_raw_client(make_handshake(8)), HasSubstr("Sec-WebSocket-Version: 13"));
  EXPECT_EQ(server.transport.get_connection_count(), 0);
  connect_raw_client();
  connect_raw_client();
  EXPECT_THAT(connect_raw_client(), StartsWith("HTTP/1.1 503"));
  connect_client();
  EXPECT_THAT(client.close_codes, ElementsAre(close_code::kAbnormal));
}

TEST_F(WebSocketTest, CarriesMessagesOfEachLengthEncodingInBothDirections) {
  connect_client();
  std::vector<Bytes> messages;
  for (const size_t size : {0, 125, 126, 65'535, 65'536, 70'000}) {
    messages.emplace_back(size, static_cast<char>(size));
    client.transport.send(client.stream_id, messages.back());
    server.transport.send(server.stream_id, messages.back());
    simulation.run_for(50ms);
  }
  EXPECT_TRUE(server.messages == messages);
  EXPECT_TRUE(client.messages == messages);
}

TEST_F(WebSocketTest, ReassemblesFragmentsAroundAPingAtEverySplit) {
  const Bytes frames = make_client_frame(0x02, "He") + make_client_frame(0x89, "ping") +
                       make_client_frame(0x00, "") + make_client_frame(0x8A, "unsolicited pong") +
                       make_client_frame(0x80, "llo");
  connect_raw_client();
  for (size_t split = 0; split < frames.size(); ++split) {
    Bytes reply = exchange_raw(frames.substr(0, split));
    reply += exchange_raw(frames.substr(split));
    EXPECT_EQ(reply, "\x8A\x04ping");
    EXPECT_THAT(std::exchange(server.messages, {}), ElementsAre("Hello"));
  }
}

TEST_F(WebSocketTest, ClosesWithTheCodeOfTheBrokenRule) {
  struct Case {
    const char* name;
    Bytes input;
    uint16_t code;
  };
  const std::vector<Case> cases = {
      {"no mask", "\x82\x01x", 1002},
      {"reserved bit 1", make_client_frame(0xC2, ""), 1002},
      {"reserved bit 3", make_client_frame(0x92, ""), 1002},
      {"reserved data opcode", make_client_frame(0x83, ""), 1002},
      {"reserved control opcode", make_client_frame(0x8B, ""), 1002},
      {"fragmented ping", make_client_frame(0x09, ""), 1002},
      {"ping of 126 bytes", "\x89\xFE\x00\x7E"s, 1002},
      {"continuation without a start", make_client_frame(0x80, ""), 1002},
      {"start within a message", make_client_frame(0x02, "") + make_client_frame(0x82, ""), 1002},
      {"padded 16-bit length", "\x82\xFE\x00\x05"s, 1002},
      {"padded 64-bit length", "\x82\xFF\0\0\0\0\0\0\x01\0"s, 1002},
      {"negative length", "\x82\xFF\x80\0\0\0\0\0\0\0"s, 1002},
      {"huge length", "\x82\xFF\x7F\0\0\0\0\0\0\0"s, 1009},
      {"fragments over the limit", make_client_frame(0x02, "x") + "\x80\xFF\0\0\0\0\0\x01\x11\x70"s,
       1009},
      {"text", make_client_frame(0x81, "x"), 1003},
      {"close of one byte", make_client_frame(0x88, "\x03"), 1002},
      {"close with code 1005", make_client_frame(0x88, "\x03\xED"), 1002},
      {"close with code 5000", make_client_frame(0x88, "\x13\x88"), 1002},
      {"close with invalid UTF-8", make_client_frame(0x88, "\x03\xE8\xC0\x80"), 1007},
      {"valid close", make_client_frame(0x88, "\x0F\xA0\xC3\xA9"), 4000},
  };
  for (const auto& [name, input, code] : cases) {
    SCOPED_TRACE(name);
    connect_raw_client();
    const Bytes close_frame{'\x88', 2, static_cast<char>(code >> 8), static_cast<char>(code)};
    EXPECT_EQ(exchange_raw(input + make_client_frame(0x82, "ignored")), close_frame);
    EXPECT_FALSE(raw_client.get_stream(raw_id).is_open);
    EXPECT_THAT(std::exchange(server.close_codes, {}), ElementsAre(code));
    EXPECT_EQ(server.transport.get_connection_count(), 0);
  }
  EXPECT_THAT(server.messages, IsEmpty());
}

TEST_F(WebSocketTest, ClosesAPeerThatFloodsFramesWithoutAMessage) {
  for (const uint8_t first_byte : {0x89, 0x8A, 0x00}) {
    SCOPED_TRACE(int{first_byte});
    Bytes frames;
    for (int index = 0; index < 200; ++index) {
      frames += make_client_frame(first_byte, "");
    }
    connect_raw_client();
    exchange_raw(make_client_frame(0x02, ""));
    for (int period = 0; period < 12; ++period) {
      exchange_raw(frames);
      simulation.run_for(2s);
    }
    EXPECT_THAT(server.close_codes, IsEmpty());
    for (int burst = 0; burst < 12; ++burst) {
      exchange_raw(frames);
    }
    EXPECT_THAT(std::exchange(server.close_codes, {}), ElementsAre(close_code::kPolicyViolation));
  }
}

TEST_F(WebSocketTest, ReadsFramesAfterAPipelinedHandshake) {
  EXPECT_THAT(connect_raw_client("GET /plain HTTP/1.1\r\nHost: a\r\n\r\n" + make_handshake()),
              HasSubstr("HTTP/1.1 101"));
  exchange_raw(make_client_frame(0x82, "Hello"));
  EXPECT_THAT(server.messages, ElementsAre("Hello"));
}

TEST_F(WebSocketTest, EchoesACloseFrameWithoutCode) {
  connect_raw_client();
  EXPECT_EQ(exchange_raw(make_client_frame(0x88, "")), "\x88\x00"s);
  EXPECT_THAT(server.close_codes, ElementsAre(close_code::kNoStatus));
}

TEST_F(WebSocketTest, CloseSendsQueuedMessagesFirstAndCutsTheReasonBetweenCharacters) {
  connect_client();
  server.transport.send(server.stream_id, Bytes(50'000, 'x'));
  server.transport.close(server.stream_id, 4001, Bytes(122, 'x') + "\xC3\xA9");
  simulation.run_for(100ms);
  EXPECT_EQ(client.messages.size(), 1);
  EXPECT_THAT(client.close_codes, ElementsAre(4001));
  EXPECT_THAT(server.close_codes, IsEmpty());
  EXPECT_EQ(server.transport.get_connection_count() + client.transport.get_connection_count(), 0);
}

TEST_F(WebSocketTest, WriteFramesNeverInterleavesAMessageWithAPartlyWrittenFrame) {
  connect_client();
  client.transport.set_reading(client.stream_id, false);
  const Bytes payload(4'000, 'x');
  Bytes frame;
  append_websocket_frame(frame, payload);
  const std::vector<ByteView> frames(4, frame);

  server.transport.send(server.stream_id, "before");
  EXPECT_EQ(server.transport.write_frames(server.stream_id, frames), 3);
  EXPECT_TRUE(server.transport.is_blocked(server.stream_id));
  EXPECT_EQ(server.transport.write_frames(server.stream_id, frames), 0);
  server.transport.send(server.stream_id, "after");
  simulation.run_for(1s);
  EXPECT_EQ(server.writable_count, 0);

  client.transport.set_reading(client.stream_id, true);
  simulation.run_for(1s);
  EXPECT_EQ(server.writable_count, 1);
  EXPECT_FALSE(server.transport.is_blocked(server.stream_id));
  EXPECT_TRUE(client.messages ==
              std::vector<Bytes>({"before", payload, payload, payload, "after"}));
}

TEST_F(WebSocketTest, HeldMessageDoesNotWaitForTheLaterDeadlineOfAnotherConnection) {
  connect_raw_client();
  server.transport.send_with_next_write(server.stream_id, "late",
                                        server_environment.get_time() + 1s);
  connect_client();
  server.transport.send_with_next_write(server.stream_id, "early",
                                        server_environment.get_time() + 50ms);
  simulation.run_for(100ms);
  EXPECT_THAT(client.messages, ElementsAre("early"));
  EXPECT_THAT(raw_client.get_stream(raw_id).received, IsEmpty());
  simulation.run_for(1s);
  EXPECT_THAT(raw_client.get_stream(raw_id).received, HasSubstr("late"));
}

TEST_F(WebSocketTest, DropsAPeerWhoseQueueOverflows) {
  connect_client();
  client.transport.set_reading(client.stream_id, false);
  for (int index = 0; index < 30; ++index) {
    server.transport.send(server.stream_id, Bytes(10'000, 'x'));
  }
  EXPECT_THAT(server.close_codes, IsEmpty());
  simulation.run_for(1ms);
  EXPECT_THAT(server.close_codes, ElementsAre(close_code::kAbnormal));
}

TEST_F(WebSocketTest, ReleasesAClosedConnectionWhosePeerDoesNotRead) {
  connect_client();
  client.transport.set_reading(client.stream_id, false);
  server.transport.send(server.stream_id, Bytes(50'000, 'x'));
  server.transport.close(server.stream_id);
  simulation.run_for(11s);
  EXPECT_EQ(server.transport.get_connection_count(), 0);
}

TEST_F(WebSocketTest, KeepsAnIdlePeerOnlyIfItAnswersPings) {
  connect_client();
  connect_raw_client();
  simulation.run_for(120s);
  EXPECT_THAT(raw_client.get_stream(raw_id).received, StartsWith("\x89\x00"s));
  EXPECT_FALSE(raw_client.get_stream(raw_id).is_open);
  EXPECT_THAT(client.close_codes, IsEmpty());
}

TEST_F(WebSocketTest, PingsDistinguishAStalledPeerFromAnIdleOne) {
  connect_client();
  const auto ping_for = [&](Duration duration) {
    for (; duration > 0ms; duration -= 250ms) {
      server.transport.ping_if_silent(server.stream_id);
      simulation.run_for(250ms);
    }
  };
  for (int index = 0; index < 10; ++index) {
    ping_for(1s);
    EXPECT_FALSE(server.transport.has_recent_stall(server.stream_id));
  }
  // The silence begins with this message, so it lasts 2 s and counts as recent for 10 s.
  client.transport.send(client.stream_id, "message");
  simulation.run_for(10ms);
  client_machine.set_paused(true);
  ping_for(2s);
  client_machine.set_paused(false);
  for (Duration elapsed = 250ms; elapsed < 10s; elapsed += 250ms) {
    ping_for(250ms);
    EXPECT_TRUE(server.transport.has_recent_stall(server.stream_id));
  }
  ping_for(500ms);
  EXPECT_FALSE(server.transport.has_recent_stall(server.stream_id));
}

TEST_F(WebSocketTest, ConnectTimesOutOnAFrozenServer) {
  server_machine.set_paused(true);
  connect_client();
  simulation.run_for(11s);
  EXPECT_THAT(client.close_codes, ElementsAre(close_code::kAbnormal));
}

TEST_F(WebSocketTest, CloseDuringConnectIsNotReported) {
  client.transport.close(*client.transport.connect("ws://server"));
  simulation.run_for(20s);
  EXPECT_THAT(client.close_codes, IsEmpty());
  EXPECT_EQ(client.transport.get_connection_count(), 0);
}

TEST_F(WebSocketTest, RandomInputNeverLeaksAConnection) {
  Random random(1);
  for (int attempt = 0; attempt < 500; ++attempt) {
    Bytes input =
        make_client_frame(0x02, "ab") + make_client_frame(0x89, "c") + make_client_frame(0x80, "d");
    input[random.draw_below(input.size())] = static_cast<char>(random.draw());
    connect_raw_client();
    exchange_raw(input);
    client_environment.close(raw_id);
    simulation.run_for(5ms);
  }
  EXPECT_EQ(server.close_codes.size(), 500);
  EXPECT_EQ(server.transport.get_connection_count(), 0);
}

}  // namespace
}  // namespace tickarena

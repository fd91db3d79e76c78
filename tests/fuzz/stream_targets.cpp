// Servers and clients on a simulated network. Each part of an input is one write.
#include "fuzz/fuzz_target.hpp"
#include "net/http_codec.hpp"
#include "net/http_server.hpp"
#include "net/peer_network.hpp"
#include "net/peer_wire.hpp"
#include "net/websocket_handshake.hpp"
#include "support/simulation.hpp"
#include "support/stream_recorder.hpp"

// GCC has no header for this function of AddressSanitizer.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" size_t __sanitizer_get_current_allocated_bytes();

namespace tickarena::fuzz {
namespace {

constexpr size_t kMessageBytesMax = 300;
constexpr const char* kServerAddress = "server:1";
constexpr NodeId kLocalNodeId{1};
constexpr NodeId kRemoteNodeId{2};

/// Between two of these, text is repeated up to kRepeatedByteCount, so that a small input gives a
/// field, a header or a run of frames above 64 KiB. The text may hold part separators.
constexpr ByteView kRepetitionMarker = "\xF5\xA7*\xF5";
constexpr size_t kRepeatedByteCount = 70'000;
/// A header of the shortest fields takes about 40 times its size.
constexpr size_t kHeldBytesPerHeaderByteMax = 64;
/// Memory of a connection, including its simulation, apart from a header and the current read.
constexpr size_t kHeldBytesPerConnectionMax = 8 << 10;

Bytes mark_repetition(ByteView text) {
  return Bytes(kRepetitionMarker).append(text).append(kRepetitionMarker);
}

Bytes expand_repetition(ByteView input) {
  const size_t begin = input.find(kRepetitionMarker);
  const size_t end = input.rfind(kRepetitionMarker);
  if (begin == ByteView::npos || end <= begin + kRepetitionMarker.size()) {
    return Bytes(input);
  }
  Bytes output(input.substr(0, begin));
  while (output.size() < begin + kRepeatedByteCount) {
    output += input.substr(0, end).substr(begin + kRepetitionMarker.size());
  }
  return output.append(input.substr(end + kRepetitionMarker.size()));
}

/// A server of type `Server` and one raw stream to it.
template <typename Server>
struct Connection {
  /// Sends `parts` and closes the stream.
  void send_parts(const std::vector<ByteView>& parts) {
    const StreamId stream_id = client.connect(kServerAddress);
    for (const ByteView part : parts) {
      client.send(stream_id, part);
      // All parts arrive before any timeout of the server.
      simulation.run_for(std::min<Duration>(5ms, Duration(5s) / std::ssize(parts)));
    }
    simulation.run_for(50ms);
    client_environment.close(stream_id);
    simulation.run_for(10ms);
  }

  Simulation simulation;
  SimulatedMachine& server_machine = simulation.add_machine("server");
  SimulatedMachine& client_machine = simulation.add_machine("client");
  Environment& client_environment = client_machine.start_process();
  Server& server = server_machine.emplace<Server>(server_machine.start_process());
  StreamRecorder& client = client_machine.emplace<StreamRecorder>(client_environment);
};

struct WebServer final : HttpHandler, WebSocketHandler {
  explicit WebServer(Environment& environment, const HttpServerOptions& options = {})
      : transport(environment, {.message_bytes_max = kMessageBytesMax}, *this),
        server(environment, options, *this) {
    FUZZ_ASSERT_SUCCESS(server.listen(kServerAddress, {}));
  }

  Result<BodyPolicy> admit_body(const HttpRequest& /*request*/,
                                std::optional<uint64_t> /*body_size*/) override {
    return BodyPolicy{kMessageBytesMax};
  }
  void on_http_request(StreamId stream_id, HttpRequest request) override {
    TICKARENA_ASSERT(request.body.size() <= kMessageBytesMax);
    ++request_count;
    if (request.get_path() == "/socket") {
      server.upgrade(stream_id, request, transport);
    } else {
      server.respond(stream_id, make_error_response({ErrorCode::kNotFound, request.target}));
    }
  }
  void on_websocket_opened(StreamId /*stream_id*/) override { ++open_count; }
  void on_websocket_message(StreamId /*stream_id*/, ByteView message) override {
    TICKARENA_ASSERT(open_count == 1 && message.size() <= kMessageBytesMax);
    messages.emplace_back(message);
  }
  void on_websocket_closed(StreamId /*stream_id*/, uint16_t code) override {
    --open_count;
    close_code = code;
  }

  WebSocketTransport transport;
  HttpServer server;
  int request_count = 0;
  int open_count = 0;
  uint16_t close_code = 0;
  std::vector<Bytes> messages;
};

/// The server holds at most `limit_bytes` and the memory for one connection and one read, however
/// many reads there are. Call it after another run of `parts`, because libraries allocate memory
/// on their first use.
void check_held_memory(const std::vector<ByteView>& parts, const HttpServerOptions& options,
                       size_t limit_bytes) {
  // Without latency, no data is in transit at a measurement.
  Simulation simulation({.network_latency = {}, .poll_latency = {}});
  SimulatedMachine& server_machine = simulation.add_machine("server");
  SimulatedMachine& client_machine = simulation.add_machine("client");
  auto& server = server_machine.emplace<WebServer>(server_machine.start_process(), options);
  auto& client = client_machine.emplace<StreamRecorder>(client_machine.start_process());
  const StreamId stream_id = client.connect(kServerAddress);
  StreamRecorder::Stream& stream = client.get_stream(stream_id);
  simulation.run_for(1ms);
  TICKARENA_ASSERT(stream.is_open);
  const size_t allocated_bytes_max = __sanitizer_get_current_allocated_bytes() +
                                     kHeldBytesPerConnectionMax + limit_bytes +
                                     (2 * std::ranges::max(parts, {}, &ByteView::size).size());
  for (const ByteView part : parts) {
    client.send(stream_id, part);
    simulation.run_for(100us);
    // These records belong to the test.
    Bytes().swap(stream.received);
    Bytes().swap(stream.unsent);
    std::vector<Bytes>().swap(server.messages);
    TICKARENA_ASSERT(__sanitizer_get_current_allocated_bytes() <= allocated_bytes_max);
    if (!stream.is_open) {
      break;
    }
  }
}

Bytes encode_request(const HttpRequest& request) {
  Bytes output;
  append_http_request(output, request, "server");
  return output;
}

Bytes make_handshake() {
  return encode_request(make_upgrade_request("/socket", "0123456789abcdef"));
}

Bytes make_client_frame(ByteView payload, WebSocketOpcode opcode, bool is_final = true) {
  Bytes frame;
  append_websocket_frame(frame, payload, opcode, 0);
  frame[0] = static_cast<char>(frame[0] & (is_final ? 0xFF : 0x7F));
  return frame;
}

std::vector<Bytes> make_http_server_seeds() {
  return {encode_request({"POST", "/a?b=c", {{"Expect", "100-continue"}}, "body"}) +
              encode_request({"HEAD", "/", {{"Connection", "close"}}}),
          join_parts({"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nx",
                      "y\r\n0\r\nTrailer: 1\r\n\r\n"}),
          mark_repetition("\r\n") + encode_request({"GET", "/"}),
          mark_repetition(join_parts({encode_request({"POST", "/", {}, Bytes(200, 'x')}), ""})),
          encode_request({"GET", "/"}) +
              "PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nTrailer: " +
              mark_repetition(join_parts({Bytes(200, 'x'), ""})),
          join_parts({make_handshake(), make_client_frame("message", WebSocketOpcode::kBinary)})};
}

bool run_http_server(ByteView input) {
  // The memory for the default header limit exceeds kRepeatedByteCount.
  constexpr uint32_t kHeaderBytesMax = 256;
  const Bytes expanded_input = expand_repetition(input);
  const std::vector<ByteView> parts = split_parts(expanded_input);
  Connection<WebServer> connection;
  connection.send_parts(parts);
  TICKARENA_ASSERT_EQ(connection.server.open_count, 0);
  TICKARENA_ASSERT_EQ(connection.server.transport.get_connection_count(), size_t{0});
  check_held_memory(parts, {.header_bytes_max = kHeaderBytesMax},
                    kHeldBytesPerHeaderByteMax * kHeaderBytesMax);
  return connection.server.request_count > 0;
}

std::vector<Bytes> make_websocket_stream_seeds() {
  const Bytes frames =
      make_client_frame("ab", WebSocketOpcode::kBinary, false) +
      make_client_frame("ping", WebSocketOpcode::kPing) +
      make_client_frame(Bytes(130, 'x'), WebSocketOpcode::kContinuation) +
      make_client_frame(encode_close_payload(1000, "end"), WebSocketOpcode::kClose);
  const Bytes message = make_client_frame(Bytes(200, 'x'), WebSocketOpcode::kBinary);
  const Bytes fragment = make_client_frame(Bytes(200, 'x'), WebSocketOpcode::kContinuation, false);
  return {frames,
          join_parts({frames.substr(0, 3), frames.substr(3, 20), frames.substr(23)}),
          mark_repetition(message),
          mark_repetition(join_parts({message, ""})),
          message.substr(0, 100) +
              mark_repetition(join_parts({message.substr(100) + message.substr(0, 100), ""})),
          message + make_client_frame("", WebSocketOpcode::kBinary, false) +
              mark_repetition(join_parts({fragment, ""}))};
}

/// The messages and the close code do not depend on how the bytes are divided into reads.
bool run_websocket_stream(ByteView input) {
  const Bytes expanded_input = expand_repetition(input);
  std::vector<ByteView> parts = split_parts(expanded_input);
  Bytes stream;
  for (const ByteView part : parts) {
    stream += part;
  }
  const Bytes handshake = make_handshake();
  parts.insert(parts.begin(), handshake);
  Connection<WebServer> divided;
  Connection<WebServer> whole;
  divided.send_parts(parts);
  whole.send_parts({handshake, stream});
  TICKARENA_ASSERT(divided.server.messages == whole.server.messages);
  TICKARENA_ASSERT_EQ(divided.server.close_code, whole.server.close_code);
  TICKARENA_ASSERT_EQ(divided.server.transport.get_connection_count(), size_t{0});
  check_held_memory(parts, {}, 4 * kMessageBytesMax);
  return !whole.server.messages.empty();
}

std::vector<Bytes> make_http_response_seeds() {
  Bytes response;
  append_http_response(response, make_error_response({ErrorCode::kNotFound, "text"}));
  return {response, join_parts({"HTTP/1.0 200 OK\r\n", "\r\nbody"}),
          "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"};
}

std::vector<Bytes> make_http_request_seeds() {
  std::vector<Bytes> seeds = make_http_server_seeds();
  seeds.push_back(join_parts({"GET / HTTP/1.1\r\nHost: a\r\n", "Field: value\r\n", "\r\n"}));
  return seeds;
}

/// The parser holds memory for its limits and one read, however many reads there are.
template <typename Message>
bool run_http_parser(ByteView input) {
  constexpr uint32_t kHeaderBytesMax = 1024;
  const Bytes expanded_input = expand_repetition(input);
  const std::vector<ByteView> parts = split_parts(expanded_input);
  const size_t allocated_bytes_max = __sanitizer_get_current_allocated_bytes() +
                                     (kHeldBytesPerHeaderByteMax * kHeaderBytesMax) +
                                     (2 * std::ranges::max(parts, {}, &ByteView::size).size());
  HttpParser<Message> parser(kHeaderBytesMax);
  bool has_header = false;
  bool is_complete = false;
  for (const ByteView part : parts) {
    parser.add_input(part);
    const Result<bool> header_result = parser.parse_header();
    has_header = header_result.value_or(false);
    const Result<bool> result = has_header ? parser.parse_body(kMessageBytesMax) : header_result;
    TICKARENA_ASSERT(__sanitizer_get_current_allocated_bytes() <= allocated_bytes_max);
    if (!result) {
      return false;
    }
    is_complete = *result;
    if (is_complete) {
      break;
    }
  }
  if (!is_complete && !(has_header && parser.parse_end_of_stream())) {
    return false;
  }
  TICKARENA_ASSERT(parser.get_message().body.size() <= kMessageBytesMax);
  return true;
}

struct PeerServer final : PeerHandler {
  explicit PeerServer(Environment& node_environment)
      : environment(node_environment), network(node_environment, kLocalNodeId, "fuzz") {
    network.add_handler(Channel::kFrame, *this);
    FUZZ_ASSERT_SUCCESS(network.listen(kServerAddress));
  }

  void on_peer_connected(NodeId /*node_id*/) override { ++link_count; }
  void on_peer_disconnected(NodeId /*node_id*/, CloseReason /*reason*/) override { --link_count; }
  void on_peer_message(NodeId node_id, Channel channel, ByteView /*message*/) override {
    TICKARENA_ASSERT(link_count == 1 && channel == Channel::kFrame && node_id != kLocalNodeId);
    TICKARENA_ASSERT(network.convert_peer_time(node_id, environment.get_time()).has_value());
    ++message_count;
  }

  Environment& environment;
  PeerNetwork network;
  int link_count = 0;
  int message_count = 0;
};

std::vector<Bytes> make_peer_stream_seeds() {
  using peer_wire::FrameType;
  const auto make_frame = [](FrameType type, ByteView payload) {
    Bytes frame;
    peer_wire::append_frame(frame, {type, static_cast<uint8_t>(Channel::kFrame), payload});
    return frame;
  };
  return {join_parts(
      {make_frame(FrameType::kHello, peer_wire::encode_hello({"fuzz", kRemoteNodeId, {5}})),
       make_frame(FrameType::kProbe, Bytes(8, '\0')) +
           make_frame(FrameType::kProbeReply, Bytes(16, '\0')),
       make_frame(FrameType::kBulkPart, "first") + make_frame(FrameType::kMessage, "message") +
           make_frame(FrameType::kBulkEnd, "second")})};
}

/// Messages arrive only on an open link, and the link ends with its stream.
bool run_peer_stream(ByteView input) {
  Connection<PeerServer> connection;
  connection.send_parts(split_parts(input));
  TICKARENA_ASSERT_EQ(connection.server.link_count, 0);
  TICKARENA_ASSERT(connection.server.network.get_connected_nodes().empty());
  return connection.server.message_count > 0;
}

}  // namespace

std::vector<FuzzTarget> get_stream_targets() {
  return {{"http_server", make_http_server_seeds, run_http_server},
          {"http_request", make_http_request_seeds, run_http_parser<HttpRequest>},
          {"http_response", make_http_response_seeds, run_http_parser<HttpResponse>},
          {"websocket_stream", make_websocket_stream_seeds, run_websocket_stream},
          {"peer_stream", make_peer_stream_seeds, run_peer_stream}};
}

}  // namespace tickarena::fuzz

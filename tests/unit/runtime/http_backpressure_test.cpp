#include <gtest/gtest.h>

#include "net/http_server.hpp"
#include "runtime/runtime.hpp"
#include "support/stream_recorder.hpp"

namespace tickarena {
namespace {

struct CountingServer final : HttpHandler {
  explicit CountingServer(Environment& environment) : server(environment, {}, *this) {}

  void on_http_request(StreamId stream_id, HttpRequest /*request*/) override {
    ++request_count;
    server.respond(stream_id, {});
  }

  HttpServer server;
  size_t request_count = 0;
};

// Needs real sockets: in simulated time, the server answers its backlog before more input arrives.
TEST(HttpBackpressure, PipelinedRequestsAreNotReadFasterThanTheyAreAnswered) {
  constexpr ByteView kRequest = "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";
  constexpr size_t kInputBytes = size_t{8} << 20;
  constexpr size_t kBufferBytes = 32 << 10;
  const auto runtime = Runtime::create({}).value();
  CountingServer handler(runtime->get_environment());
  StreamRecorder client(runtime->get_environment());
  const std::string address = fmt::format("127.0.0.1:{}", find_free_ports(1)->front());
  ASSERT_TRUE(handler.server.listen(address, {.receive_buffer_bytes = kBufferBytes}));

  Bytes requests;
  while (requests.size() < kInputBytes) {
    requests += kRequest;
  }
  const StreamId stream_id = client.connect(address, {.send_buffer_bytes = kBufferBytes});
  client.send(stream_id, requests);
  ASSERT_TRUE(runtime->run_until([&] { return handler.request_count >= 5'000; }, 60s));

  const size_t sent_bytes = requests.size() - client.get_stream(stream_id).unsent.size();
  EXPECT_LT(sent_bytes - handler.request_count * kRequest.size(), 16 * kBufferBytes);
}

}  // namespace
}  // namespace tickarena

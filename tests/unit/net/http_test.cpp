#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/http_client.hpp"
#include "net/http_server.hpp"
#include "support/simulation.hpp"
#include "support/stream_recorder.hpp"

namespace tickarena {
namespace {

using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr size_t kBodyBytesMax = size_t{3} << 20;

/// Answers with the target and the body, except for the path /hold.
struct EchoServer final : HttpHandler {
  EchoServer(Environment& environment, HttpServerOptions options)
      : server(environment, std::move(options), *this) {}

  Result<size_t> get_body_limit(const HttpRequest& /*request*/) override { return kBodyBytesMax; }
  void on_http_request(StreamId stream_id, HttpRequest request) override {
    last_stream_id = stream_id;
    if (request.get_path() != "/hold") {
      server.respond(stream_id, {.body = request.target + request.body});
    }
  }

  HttpServer server;
  StreamId last_stream_id;
};

class HttpTest : public testing::Test {
 protected:
  HttpTest() { EXPECT_TRUE(echo.server.listen("server:80", {})); }

  StreamId send_raw(ByteView data) {
    const StreamId stream_id = raw_client.connect("server:80");
    raw_client.send(stream_id, data);
    simulation.run_for(50ms);
    return stream_id;
  }

  const Bytes& get_received(StreamId stream_id) {
    return raw_client.get_stream(stream_id).received;
  }
  bool is_open(StreamId stream_id) { return raw_client.get_stream(stream_id).is_open; }

  Result<HttpResponse> send_request(std::string_view url, const HttpRequest& request) {
    std::optional<Result<HttpResponse>> result;
    client.send_request(url, request, 1s, [&](auto response) { result = std::move(response); });
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }, 2s));
    return result.value();
  }

  Simulation simulation;
  SimulatedMachine& server_machine = simulation.add_machine("server");
  SimulatedMachine& client_machine = simulation.add_machine("client");
  Environment& server_environment = server_machine.start_process();
  Environment& client_environment = client_machine.start_process();
  EchoServer& echo = server_machine.emplace<EchoServer>(
      server_environment,
      HttpServerOptions{.connection_count_max = 3, .buffered_body_bytes_max = kBodyBytesMax});
  HttpClient& client = client_machine.emplace<HttpClient>(client_environment);
  StreamRecorder& raw_client = client_machine.emplace<StreamRecorder>(client_environment);
};

TEST_F(HttpTest, ExchangesBodiesLargerThanTheStreamBuffer) {
  const Bytes body(kBodyBytesMax, 'x');
  const auto response =
      send_request("http://server/prefix/", {.method = "POST", .target = "/a?b=1", .body = body});
  ASSERT_TRUE(response);
  EXPECT_EQ(response->status, 200);
  EXPECT_TRUE(response->body == "/prefix/a?b=1" + body);
}

TEST_F(HttpTest, ClientReportsEachKindOfFailure) {
  EXPECT_EQ(send_request("ftp://server", {}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(send_request("http://server:81", {}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(send_request("http://server", {.target = "/hold"}).error().code, ErrorCode::kTimeout);
}

TEST_F(HttpTest, ParsesARequestThatArrivesOneByteAtATime) {
  const StreamId stream_id = send_raw("");
  for (const char byte : ByteView("POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                                  "2\r\nbc\r\n1\r\nd\r\n0\r\n\r\n")) {
    raw_client.send(stream_id, {&byte, 1});
    simulation.run_for(2ms);
  }
  EXPECT_THAT(get_received(stream_id), EndsWith("\r\n\r\n/abcd"));
  EXPECT_TRUE(is_open(stream_id));
}

TEST_F(HttpTest, AnswersPipelinedRequestsInOrder) {
  const StreamId stream_id =
      send_raw("GET /hold HTTP/1.1\r\n\r\nGET /second HTTP/1.1\r\n\r\nGET /th");
  raw_client.send(stream_id, "ird HTTP/1.1\r\n");
  simulation.run_for(10ms);
  raw_client.send(stream_id, "Connection: close\r\n\r\n");
  EXPECT_EQ(get_received(stream_id), "");
  echo.server.respond(echo.last_stream_id, {.body = "/first"});
  simulation.run_for(10ms);
  EXPECT_THAT(get_received(stream_id), ContainsRegex("/first.*/second.*/third$"));
  EXPECT_FALSE(is_open(stream_id));
}

TEST_F(HttpTest, OmitsTheBodyForHead) {
  const Bytes& response = get_received(send_raw("HEAD /abc HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(response, HasSubstr("Content-Length: 4"));
  EXPECT_THAT(response, Not(HasSubstr("/abc")));
}

TEST_F(HttpTest, SendsContinueWhenAsked) {
  const StreamId stream_id =
      send_raw("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");
  EXPECT_EQ(get_received(stream_id), "HTTP/1.1 100 Continue\r\n\r\n");
  raw_client.send(stream_id, "x");
  simulation.run_for(10ms);
  EXPECT_THAT(get_received(stream_id), EndsWith("/x"));
}

TEST_F(HttpTest, RefusesInvalidRequestsAndCloses) {
  const Bytes chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::vector<std::pair<Bytes, int>> cases = {
      {"\x16\x03\x01 not HTTP\r\n\r\n", 400},
      {"GET / HTTP/9.9\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
      {"GET / HTTP/1.1\r\nLong: " + Bytes(9'000, 'x'), 431},
      {"POST / HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", 413},
      {chunked + "FFFFFFF\r\n", 413},
      {chunked + "1;" + Bytes(9'000, 'x'), 413},
  };
  for (const auto& [request, status] : cases) {
    SCOPED_TRACE(request.substr(0, 80));
    const StreamId stream_id = send_raw(request);
    EXPECT_THAT(get_received(stream_id), StartsWith(fmt::format("HTTP/1.1 {} ", status)));
    EXPECT_THAT(get_received(stream_id), HasSubstr(R"({"error":{"code":)"));
    EXPECT_FALSE(is_open(stream_id));
  }
}

TEST_F(HttpTest, LimitsBufferedBodiesUntilTheirStreamTimesOut) {
  const StreamId stalled_id =
      send_raw(fmt::format("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", kBodyBytesMax));
  const HttpRequest request{.method = "POST", .body = "x"};
  EXPECT_EQ(send_request("http://server", request)->status, 503);
  simulation.run_for(30s);
  EXPECT_FALSE(is_open(stalled_id));
  EXPECT_EQ(send_request("http://server", request)->status, 200);
}

TEST_F(HttpTest, NewStreamReplacesTheOldestIdleOneAtTheLimit) {
  const StreamId busy_id = send_raw("GET /hold HTTP/1.1\r\n\r\n");
  const StreamId oldest_idle_id = send_raw("GET");
  const StreamId idle_id = send_raw("GET");
  EXPECT_EQ(send_request("http://server", {})->status, 200);
  EXPECT_TRUE(is_open(busy_id));
  EXPECT_FALSE(is_open(oldest_idle_id));
  EXPECT_TRUE(is_open(idle_id));
}

TEST(HttpMessage, FindsQueryParametersByWholeName) {
  const HttpRequest request{.target = "/a?limits=1&limit=20&empty=&flag"};
  EXPECT_EQ(request.get_path(), "/a");
  EXPECT_EQ(request.find_query_parameter("limit"), "20");
  EXPECT_EQ(request.find_query_parameter("empty"), "");
  EXPECT_EQ(request.find_query_parameter("flag"), std::nullopt);
}

TEST(HttpMessage, ParsesUrls) {
  EXPECT_EQ(parse_url("wss://host")->address, "host:443");
  EXPECT_TRUE(parse_url("wss://host")->uses_tls);
  EXPECT_EQ(parse_url("http://[::1]")->address, "[::1]:80");
  EXPECT_EQ(parse_url("ws://host:9/v1/view")->target, "/v1/view");
  for (const char* url : {"", "http", "host:80", "http://", "http://host/a b", "file:///a"}) {
    EXPECT_FALSE(parse_url(url)) << url;
  }
}

}  // namespace
}  // namespace tickarena

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/http_client.hpp"
#include "net/http_codec.hpp"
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

  Result<BodyPolicy> admit_body(const HttpRequest& request,
                                std::optional<uint64_t> /*body_size*/) override {
    return BodyPolicy{kBodyBytesMax, request.target.ends_with("?stream"), lease};
  }
  void on_http_request(StreamId stream_id, HttpRequest request) override {
    last_stream_id = stream_id;
    read_body = request.read_body;
    if (request.get_path() != "/hold") {
      server.respond(stream_id, {.body = request.target + request.body});
    }
  }

  HttpServer server;
  StreamId last_stream_id;
  BodyReader read_body;
  std::shared_ptr<int> lease = std::make_shared<int>();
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
      server_environment, HttpServerOptions{.connection_count_max = 3});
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

TEST_F(HttpTest, ClientReusesAStreamOnlyOnRequestAndWhileItIsOpen) {
  const auto get_stream_id = [&](const HttpRequest& request) {
    EXPECT_EQ(send_request("http://server", request).value().body, request.target);
    return echo.last_stream_id;
  };
  const HttpHeaders headers{{"Connection", "keep-alive"}};
  const StreamId first_id = get_stream_id({.target = "/1", .headers = headers});
  EXPECT_NE(get_stream_id({.target = "/2"}), first_id);
  EXPECT_FALSE(send_request("http://server:81", {.headers = headers}));
  EXPECT_EQ(get_stream_id({.target = "/3", .headers = headers}), first_id);
  simulation.run_for(HttpServerOptions().transfer_timeout + 1s);
  const StreamId second_id = get_stream_id({.target = "/4", .headers = headers});
  EXPECT_NE(second_id, first_id);
  // A late response must not be taken for that of the next request.
  EXPECT_FALSE(send_request("http://server", {.target = "/hold", .headers = headers}));
  echo.server.respond(second_id, {.body = "late"});
  EXPECT_NE(get_stream_id({.target = "/5", .headers = headers}), second_id);
}

TEST_F(HttpTest, ClientWaitsForAResponseThatKeepsArriving) {
  std::optional<Result<HttpResponse>> response;
  client.send_request("http://server", {.target = "/hold"}, 1s,
                      [&](Result<HttpResponse> result) { response = std::move(result); });
  simulation.run_for(100ms);
  std::function<void(Result<Bytes>)> send_part;
  echo.server.respond(echo.last_stream_id, {.body = "a", .read_body = [&](auto callback) {
                                              send_part = std::move(callback);
                                            }});
  for (const char* part : {"b", "c", "d", ""}) {
    simulation.run_for(600ms);
    ASSERT_FALSE(response);
    std::exchange(send_part, {})(Bytes(part));
  }
  simulation.run_for(100ms);
  EXPECT_EQ(response.value().value().body, "abcd");
}

TEST_F(HttpTest, ClientReportsEachKindOfFailure) {
  EXPECT_EQ(send_request("ftp://server", {}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(send_request("http://server:81", {}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(send_request("http://server", {.target = "/hold"}).error().code, ErrorCode::kTimeout);
}

TEST_F(HttpTest, ParsesARequestThatArrivesOneByteAtATime) {
  const StreamId stream_id = send_raw("");
  for (const char byte :
       ByteView("POST /a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
                "2\r\nbc\r\n1\r\nd\r\n0\r\n\r\n")) {
    raw_client.send(stream_id, {&byte, 1});
    simulation.run_for(2ms);
  }
  EXPECT_THAT(get_received(stream_id), EndsWith("\r\n\r\n/abcd"));
  EXPECT_TRUE(is_open(stream_id));
}

TEST_F(HttpTest, AnswersPipelinedRequestsInOrder) {
  const StreamId stream_id = send_raw(
      "GET /hold HTTP/1.1\r\nHost: a\r\n\r\nGET /second HTTP/1.1\r\nHost: a\r\n\r\nGET /th");
  raw_client.send(stream_id, "ird HTTP/1.1\r\nHost: a\r\n");
  simulation.run_for(10ms);
  raw_client.send(stream_id, "Connection: close\r\n\r\n");
  EXPECT_EQ(get_received(stream_id), "");
  echo.server.respond(echo.last_stream_id, {.body = "/first"});
  simulation.run_for(10ms);
  EXPECT_THAT(get_received(stream_id), ContainsRegex("/first.*/second.*/third$"));
  EXPECT_FALSE(is_open(stream_id));
}

TEST_F(HttpTest, OmitsTheBodyForHead) {
  const Bytes& response = get_received(send_raw("HEAD /abc HTTP/1.1\r\nHost: a\r\n\r\n"));
  EXPECT_THAT(response, HasSubstr("Content-Length: 4"));
  EXPECT_THAT(response, Not(HasSubstr("/abc")));
}

TEST_F(HttpTest, SendsContinueWhenAsked) {
  const StreamId stream_id =
      send_raw("POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");
  EXPECT_EQ(get_received(stream_id), "HTTP/1.1 100 Continue\r\n\r\n");
  raw_client.send(stream_id, "x");
  simulation.run_for(10ms);
  EXPECT_THAT(get_received(stream_id), EndsWith("/x"));
}

TEST_F(HttpTest, RefusesInvalidRequestsAndCloses) {
  const Bytes chunked = "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::vector<std::pair<Bytes, int>> cases = {
      {"\x16\x03\x01 not HTTP\r\n\r\n", 400},
      {"GET / HTTP/1.1\r\n\r\n", 400},
      {"GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n", 400},
      {"GET / HTTP/1.1\r\nHost : a\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n", 400},
      {"POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
      {"GET / HTTP/9.9\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
       400},
      {"GET / HTTP/1.1\r\nHost: a\r\nLong: " + Bytes(9'000, 'x'), 431},
      {"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999999\r\n\r\n", 413},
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

TEST_F(HttpTest, RefusesACompleteTrailerOrChunkHeaderAboveTheLimit) {
  const Bytes header = "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const size_t size : {9'000, 66'000}) {
    for (const Bytes& body : {"0\r\nTrailer: " + Bytes(size, 'x') + "\r\n\r\n",
                              "0\r\n" + Bytes(size, 'x') + ": 1\r\n\r\n",
                              "1;" + Bytes(size, 'x') + "\r\nx\r\n0\r\n\r\n"}) {
      HttpParser<HttpRequest> parser(8 << 10);
      parser.add_input(header + body);
      ASSERT_EQ(parser.parse_header(), true);
      const Result<bool> result = parser.parse_body(kBodyBytesMax);
      ASSERT_FALSE(result) << body.substr(0, 10) << size;
      EXPECT_EQ(result.error().code, ErrorCode::kTooLarge);
    }
  }
}

TEST_F(HttpTest, HeaderLimitDoesNotDependOnReadBoundaries) {
  Bytes fields = "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n";
  while (fields.size() < 8'000) {
    fields += "Field: value\r\n";
  }
  const auto make_header = [&](size_t size) {
    return fields + "Last: " + Bytes(size - fields.size() - 10, 'x') + "\r\n\r\n";
  };
  for (const size_t read_size : {7, 1'000, 8'191, 20'000}) {
    for (const auto& [size, status] : {std::pair(8'192, 200), {8'193, 431}, {12'000, 431}}) {
      const Bytes header = make_header(size);
      const StreamId stream_id = send_raw("");
      for (size_t offset = 0; offset < header.size() && is_open(stream_id); offset += read_size) {
        raw_client.send(stream_id, ByteView(header).substr(offset, read_size));
        simulation.run_for(5ms);
      }
      EXPECT_THAT(get_received(stream_id), StartsWith(fmt::format("HTTP/1.1 {} ", status)))
          << "size=" << size << " read_size=" << read_size;
    }
  }
}

TEST_F(HttpTest, IdleTimeDoesNotCountAgainstAnActiveRequest) {
  const StreamId stream_id = send_raw("GET / HTTP/1.1\r\nHost: a\r\n\r\n");
  for (const ByteView part :
       {"POST /upload HTTP/1.1\r\n", "Host: a\r\nContent-Length: 3\r\n\r\na", "b", "c"}) {
    simulation.run_for(28s);
    ASSERT_TRUE(is_open(stream_id)) << part;
    raw_client.send(stream_id, part);
  }
  simulation.run_for(10ms);
  EXPECT_THAT(get_received(stream_id), EndsWith("/uploadabc"));
}

TEST_F(HttpTest, HeaderThatTricklesInTimesOut) {
  const StreamId stream_id = send_raw("GET / HTTP/1.1\r\n");
  simulation.run_for(20s);
  raw_client.send(stream_id, "Host: a\r\n");
  simulation.run_for(11s);
  EXPECT_FALSE(is_open(stream_id));
}

TEST_F(HttpTest, BodyTimesOutOnlyBelowTheMinimumRate) {
  const std::function<void(Result<Bytes>)> read_parts = [&](const Result<Bytes>& previous_part) {
    if (previous_part) {
      echo.read_body(read_parts);
    }
  };
  // The body is buffered, streamed, or discarded after the response.
  for (const std::string_view target : {"/", "/hold?stream", "/?stream"}) {
    const StreamId stream_id = send_raw(fmt::format(
        "POST {} HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n", target, kBodyBytesMax));
    if (target == "/hold?stream") {
      read_parts(Bytes());
    }
    const auto send_parts = [&](int part_count, size_t part_size) {
      for (int index = 0; index < part_count && is_open(stream_id); ++index) {
        simulation.run_for(1s);
        raw_client.send(stream_id, Bytes(part_size, 'x'));
        simulation.run_for(10ms);
      }
    };
    send_parts(300, 1'100);
    EXPECT_TRUE(is_open(stream_id)) << target;
    send_parts(125, 1);
    EXPECT_FALSE(is_open(stream_id)) << target;
  }
  EXPECT_EQ(echo.lease.use_count(), 1);
}

TEST_F(HttpTest, StalledBodyHoldsItsLeaseUntilItsStreamTimesOut) {
  const StreamId stalled_id = send_raw("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n");
  EXPECT_EQ(echo.lease.use_count(), 2);
  simulation.run_for(30s);
  EXPECT_FALSE(is_open(stalled_id));
  EXPECT_EQ(echo.lease.use_count(), 1);
}

TEST_F(HttpTest, NormalizesTheTargetAndSkipsEmptyLines) {
  const Bytes& response =
      get_received(send_raw("\r\nGET HTTP://a:80/%61%2F?b%5Fc=%26 HTTP/1.1\r\nHost: a\r\n\r\n"));
  EXPECT_THAT(response, EndsWith("\r\n\r\n/a%2F?b_c=%26"));
  EXPECT_THAT(response, ContainsRegex("Date: ..., .. ... .... ..:..:.. GMT"));
}

TEST_F(HttpTest, ReadsAStreamedRequestOnlyAsFastAsItsHandler) {
  const StreamId stream_id =
      send_raw(fmt::format("POST /hold?stream HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{}",
                           kBodyBytesMax, Bytes(kBodyBytesMax, 'x')));
  simulation.run_for(60s);
  EXPECT_GT(raw_client.get_stream(stream_id).unsent.size(), kBodyBytesMax / 4);
  size_t size = 0;
  for (std::optional<Bytes> part; part != ""; size += part->size()) {
    part.reset();
    echo.read_body([&](Result<Bytes> read) { part = read.value(); });
    ASSERT_TRUE(simulation.run_until([&] { return part.has_value(); }, 1s));
  }
  EXPECT_EQ(size, kBodyBytesMax);
}

TEST_F(HttpTest, StreamedRequestContinuesAndTimesOutDuringAStreamedResponse) {
  const StreamId stream_id =
      send_raw("POST /hold?stream HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n");
  std::function<void(Result<Bytes>)> send_part;
  echo.server.respond(echo.last_stream_id, {.body = "a", .read_body = [&](auto callback) {
                                              send_part = std::move(callback);
                                            }});
  std::optional<Result<Bytes>> part;
  const auto store_part = [&](Result<Bytes> read) { part = std::move(read); };
  echo.read_body(store_part);
  raw_client.send(stream_id, "xy");
  simulation.run_for(50ms);
  ASSERT_EQ(part.value().value_or("error"), "xy");

  echo.read_body(store_part);
  simulation.run_for(20s);
  std::exchange(send_part, {})("b");
  simulation.run_for(11s);
  EXPECT_THAT(get_received(stream_id), EndsWith("\r\n1\r\nb\r\n"));
  EXPECT_FALSE(is_open(stream_id));
  EXPECT_FALSE(part.value());
}

TEST_F(HttpTest, StreamedResponseHasItsLastChunkOnlyIfItIsComplete) {
  const auto download = [&](ByteView version, const Result<Bytes>& end) {
    const StreamId stream_id =
        send_raw(fmt::format("GET /hold HTTP/{}\r\nHost: a\r\n\r\n", version));
    int read_count = 0;
    const auto read_body = [&](const auto& callback) {
      callback(read_count++ == 0 ? Bytes("bc") : end);
    };
    echo.server.respond(echo.last_stream_id, {.body = "a", .read_body = read_body});
    simulation.run_for(50ms);
    return get_received(stream_id) + (is_open(stream_id) ? "open" : "closed");
  };
  EXPECT_THAT(download("1.1", Bytes()), EndsWith("\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\nopen"));
  EXPECT_THAT(download("1.1", make_error(ErrorCode::kTimeout, "")), EndsWith("bc\r\nclosed"));
  EXPECT_THAT(download("1.0", Bytes()), EndsWith("\r\n\r\nabcclosed"));
}

TEST_F(HttpTest, NewStreamReplacesTheOldestIdleOneAtTheLimit) {
  const StreamId busy_id = send_raw("GET /hold HTTP/1.1\r\nHost: a\r\n\r\n");
  const StreamId oldest_idle_id = send_raw("GET");
  const StreamId idle_id = send_raw("GET");
  EXPECT_EQ(send_request("http://server", {})->status, 200);
  EXPECT_TRUE(is_open(busy_id));
  EXPECT_FALSE(is_open(oldest_idle_id));
  EXPECT_TRUE(is_open(idle_id));
}

TEST(HttpMessage, FindsQueryParametersByWholeName) {
  const HttpRequest request{.target = "/a?limits=1&limit=%320&empty=&flag"};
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

#include "client/native/native_client.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/http_server.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

using client::ViewStatus;
using ::testing::ElementsAre;

/// Answers joins with `join_response`, and sends its newest viewer one frame per tick.
class FakeServer : private HttpHandler, private WebSocketHandler, private Poller {
 public:
  FakeServer(Environment& environment, const std::string& address)
      : environment_(environment),
        server_(environment, {}, *this),
        transport_(environment, {}, *this) {
    EXPECT_TRUE(server_.listen(address, {}));
    environment.add_poller(*this);
  }

  HttpResponse join_response;
  int request_count = 0;

 private:
  void on_http_request(StreamId stream_id, HttpRequest request) override {
    ++request_count;
    if (request.target == "/v1/view") {
      server_.upgrade(stream_id, request, transport_);
    } else {
      server_.respond(stream_id, join_response);
    }
  }

  void on_websocket_opened(StreamId /*stream_id*/) override {}
  void on_websocket_closed(StreamId /*stream_id*/, uint16_t /*code*/) override { viewer_.reset(); }

  void on_websocket_message(StreamId stream_id, ByteView message) override {
    const protocol::RouterRequest request = protocol::decode_router_request(message).value();
    const Instant now = environment_.get_time();
    if (const auto* probe = std::get_if<protocol::Probe>(&request)) {
      transport_.send(stream_id, encode(protocol::ProbeAnswer{probe->probe_id, now}));
      return;
    }
    viewer_ = stream_id;
    next_tick_at_ = now;
    transport_.send(stream_id, encode(protocol::Snapshot{protocol::SnapshotReason::kJoin, now,
                                                         view_.save_snapshot()}));
  }

  Instant poll() override {
    if (viewer_ && environment_.get_time() >= next_tick_at_) {
      Bytes frame;
      view_.encode_frame({.tick = view_.get_header().tick.next()}, frame);
      transport_.send(*viewer_, encode(protocol::Frame{next_tick_at_, frame}));
      next_tick_at_ += kTickPeriod;
    }
    return viewer_ ? next_tick_at_ : kNever;
  }

  Environment& environment_;
  HttpServer server_;
  WebSocketTransport transport_;
  view::View view_;
  std::optional<StreamId> viewer_;
  Instant next_tick_at_;
};

class NativeClientTest : public ::testing::Test, public client::ArenaObserver {
 protected:
  FakeServer& start_server(const std::string& host) {
    SimulatedMachine& machine = simulation.add_machine(host);
    Environment& server_environment = machine.start_process();
    return machine.emplace<FakeServer>(server_environment, host + ":1");
  }

  NativeClient& start_spectator(std::vector<std::string> router_urls) {
    return machine.emplace<NativeClient>(
        host, make_client_options({.router_urls = std::move(router_urls)}, 1), *this);
  }

  Result<JoinResponse> join_arena(std::vector<std::string> base_urls) {
    std::optional<Result<JoinResponse>> outcome;
    machine.emplace<GatewayApi>(environment, std::move(base_urls))
        .join_arena("link", [&](Result<JoinResponse> result) { outcome = std::move(result); });
    EXPECT_TRUE(simulation.run_until([&] { return outcome.has_value(); }, 1min));
    return outcome.value();
  }

  void on_view_status(ViewStatus status) override { statuses.push_back(status); }

  std::vector<ViewStatus> statuses;
  Simulation simulation{{.seed = 1}};
  SimulatedMachine& machine = simulation.add_machine("client");
  Environment& environment = machine.start_process();
  ClientHost& host = machine.emplace<ClientHost>(environment);
  FakeServer& server = start_server("server");
};

TEST_F(NativeClientTest, SkipsInvalidAndDeadAddresses) {
  simulation.add_machine("dead");
  NativeClient& spectator =
      start_spectator({"not a URL", "ws://dead:1/v1/view", "ws://server:1/v1/view"});
  simulation.run_for(5s);
  EXPECT_EQ(spectator.get_view_status(), ViewStatus::kLive);
  EXPECT_EQ(spectator.submit_command("x").error().code, ErrorCode::kPermissionDenied);
}

TEST_F(NativeClientTest, JoinsAgainWhenEveryRouterIsUnreachable) {
  simulation.add_machine("dead");
  server.join_response = make_error_response({ErrorCode::kUnavailable, "no router"});
  auto& api = machine.emplace<GatewayApi>(environment, std::vector<std::string>{"http://server:1"});
  NativeClient& spectator = start_spectator({"ws://dead:1/v1/view", "ws://dead:2/v1/view"});
  spectator.enable_rejoin(api);
  ASSERT_TRUE(simulation.run_until([&] { return server.request_count == 1; }, 20s));
  server.join_response = {.body =
                              R"({"token": "t", "arena_id": 10001, "role": "spectator", "name": "",
                              "gateway_urls": [], "router_urls": ["ws://server:1/v1/view"]})"};
  simulation.run_for(1min);
  EXPECT_EQ(spectator.get_view_status(), ViewStatus::kLive);
  // Two joins and one view connection.
  EXPECT_EQ(server.request_count, 3);
}

TEST_F(NativeClientTest, ReportsStaleByTimerWhileNothingIsRead) {
  NativeClient& spectator = start_spectator({"ws://server:1/v1/view"});
  simulation.run_for(1s);
  statuses.clear();
  spectator.set_view_reading(false);
  simulation.run_for(250ms);
  EXPECT_THAT(statuses, ElementsAre(ViewStatus::kStale));
  spectator.set_view_reading(true);
  simulation.run_for(100ms);
  EXPECT_EQ(statuses.back(), ViewStatus::kLive);
}

TEST_F(NativeClientTest, ProbesAgainWhenTheWallClockJumpsAhead) {
  start_spectator({"ws://server:1/v1/view"});
  simulation.run_for(1s);
  statuses.clear();
  simulation.run_for(10s);
  machine.set_wall_clock_offset(1h);
  simulation.run_for(1s);
  EXPECT_THAT(statuses, ElementsAre(ViewStatus::kStale, ViewStatus::kLive));
}

TEST_F(NativeClientTest, ApiTriesTheNextGatewayOnlyAfterARetryableError) {
  FakeServer& fallback = start_server("fallback");
  fallback.join_response.body = R"({"token": "t", "arena_id": 10001, "role": "student",
                                    "gateway_urls": ["g"], "router_urls": ["r"]})";
  server.join_response = make_error_response({ErrorCode::kNoQuorum, "no leader"});
  const JoinResponse join = join_arena({"http://server:1", "http://fallback:1"}).value();
  EXPECT_EQ(join.role, Role::kStudent);
  EXPECT_THAT(join.router_urls, ElementsAre("r"));

  server.join_response = make_error_response({ErrorCode::kTokenExpired, "expired"});
  EXPECT_EQ(join_arena({"http://server:1", "http://fallback:1"}).error().code,
            ErrorCode::kTokenExpired);
  EXPECT_EQ(fallback.request_count, 1);

  server.join_response = {.body = "{}"};
  EXPECT_EQ(join_arena({"http://server:1"}).error().code, ErrorCode::kMalformed);
}

}  // namespace
}  // namespace tickarena

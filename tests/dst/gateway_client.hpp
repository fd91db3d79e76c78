#pragma once

#include <optional>

#include "base/environment.hpp"
#include "client/core/command_session.hpp"
#include "client/core/session.hpp"
#include "net/websocket_transport.hpp"

namespace tickarena::dst {

/// Runs the production command session on `/v1/commands` of the gateways, without a view.
class GatewayClient final : private client::Socket,
                            private client::Session,
                            private client::CommandTransport,
                            private WebSocketHandler,
                            private Poller {
 public:
  /// Registers with `environment`, so it must live until the event loop stops.
  GatewayClient(Environment& environment, client::SessionOptions session_options,
                const client::CommandSessionOptions& command_options,
                client::CommandObserver& observer);

  Result<client::CommandId> submit_command(ByteView payload, Tick target_tick) {
    return commands_.submit_command(environment_.get_time(), payload, target_tick);
  }
  [[nodiscard]] const client::CommandSession* get_command_session() const { return &commands_; }

 private:
  void connect(const std::string& url) override;
  void send(ByteView message) override;
  void close() override;

  void handle_connected(Instant now) override;
  void handle_message(Instant now, ByteView message) override;
  void handle_disconnected(Instant now) override;
  Instant handle_timers(Instant now) override;
  [[nodiscard]] Instant get_input_expected_since() const override { return connection_time_; }
  [[nodiscard]] std::string_view get_excluded_url() const override { return {}; }

  void send_on_path(client::PathIndex /*path*/, ByteView message) override { send(message); }
  void report_stalled_path(Instant now, client::PathIndex /*path*/) override { reconnect(now); }
  void report_late_outcome(Instant /*now*/) override {}
  [[nodiscard]] Duration get_round_trip_time() const override {
    return Session::get_round_trip_time();
  }
  [[nodiscard]] const std::string& get_identity_token() const override {
    return get_options().token;
  }
  [[nodiscard]] std::optional<client::TickBound> find_tick_bound(
      LogGeneration /*generation*/) const override {
    return std::nullopt;
  }

  void on_websocket_opened(StreamId stream_id) override;
  void on_websocket_message(StreamId stream_id, ByteView message) override;
  void on_websocket_closed(StreamId stream_id, uint16_t code) override;
  Instant poll() override;

  Environment& environment_;
  WebSocketTransport transport_;
  client::CommandSession commands_;
  std::optional<StreamId> stream_id_;
  Instant connection_time_;
  /// Of the connection's last GenerationNotice.
  LogGeneration generation_;
};

}  // namespace tickarena::dst

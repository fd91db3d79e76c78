#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <utility>

#include "base/environment.hpp"
#include "client/core/arena_client.hpp"
#include "net/websocket_transport.hpp"

namespace tickarena {

class SessionDriver;

/// The WebSockets and timers of any number of NativeClients on one event loop. Its cost per
/// iteration does not depend on their number.
class ClientHost final : private WebSocketHandler, private Poller {
 public:
  /// Registers with `environment`, so it must live until the event loop stops. It must also outlive
  /// its clients.
  explicit ClientHost(Environment& environment);

  [[nodiscard]] Environment& get_environment() { return environment_; }

 private:
  friend class SessionDriver;

  /// Timers with equal deadlines fire in the order of their creation.
  using Timers = std::multimap<Instant, SessionDriver*>;

  void on_websocket_opened(StreamId stream_id) override;
  void on_websocket_message(StreamId stream_id, ByteView message) override;
  void on_websocket_closed(StreamId stream_id, uint16_t code) override;
  Instant poll() override;

  /// Compares the wall clock with the monotonic one, which stops while the machine sleeps.
  void detect_clock_suspension(Instant now);

  Environment& environment_;
  WebSocketTransport transport_;
  boost::unordered_flat_map<StreamId, SessionDriver*, std::hash<StreamId>> drivers_;
  Timers timers_;
  Duration wall_clock_lead_;
  uint32_t suspension_count_ = 0;
};

/// Connects one client::Session to a ClientHost.
class SessionDriver final : public client::Socket {
 public:
  SessionDriver(ClientHost& host, StreamOptions stream_options);
  SessionDriver(const SessionDriver&) = delete;
  SessionDriver& operator=(const SessionDriver&) = delete;
  ~SessionDriver() override;

  /// `view_session` is `session` if that is a view, and otherwise null.
  void start(client::Session& session, client::ViewSession* view_session);
  /// `task` runs when the session requests a join; see client::Session::take_rejoin_request().
  void set_rejoin_task(Task task) { rejoin_task_ = std::move(task); }
  /// Polls the session in this iteration of the event loop.
  void request_poll() { schedule_poll(Instant::min()); }
  /// See Environment::set_reading(). Applies to the current connection.
  void set_reading(bool is_reading);

  void connect(const std::string& url) override;
  void send(ByteView message) override;
  void close() override;

 private:
  friend class ClientHost;

  void handle_timer(Instant now);
  void poll_session(Instant now);
  void report_clock_suspension(Instant now);
  /// Keeps an earlier timer, so that a deadline that recedes with every frame costs nothing.
  void schedule_poll(Instant deadline);
  void cancel_timer();

  ClientHost& host_;
  StreamOptions stream_options_;
  client::Session* session_ = nullptr;
  client::ViewSession* view_session_ = nullptr;
  Task rejoin_task_;
  std::optional<StreamId> stream_id_;
  /// True if connect() was given an invalid URL and the session has yet to be told.
  bool has_connect_failed_ = false;
  std::optional<ClientHost::Timers::iterator> timer_;
  uint32_t suspension_count_;
};

}  // namespace tickarena

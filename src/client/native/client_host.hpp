#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "base/environment.hpp"
#include "client/core/arena_client.hpp"
#include "client/native/deadline_queue.hpp"
#include "net/websocket_transport.hpp"

namespace tickarena {

class ClientDriver;
class DriverSocket;

/// The WebSockets and timers of any number of NativeClients on one event loop. Its cost per
/// iteration is logarithmic in their number.
class ClientHost final : private WebSocketHandler, private Poller {
 public:
  /// Registers with `environment`, so it must live until the event loop stops. It must also outlive
  /// its clients.
  explicit ClientHost(Environment& environment);

  [[nodiscard]] Environment& get_environment() { return environment_; }

 private:
  friend class ClientDriver;
  friend class DriverSocket;

  /// What a message touches, so that all of it can be prefetched at once.
  struct Recipient {
    DriverSocket* socket;
    const ClientDriver* driver;
    const client::ArenaClient* client;
    const client::ArenaObserver* observer;
    bool sends_commands;

    void prefetch_state(PrefetchStage stage) const;
  };

  void on_websocket_opened(StreamId stream_id) override;
  void prefetch_messages(std::span<const StreamId> stream_ids) override;
  void on_websocket_message(StreamId stream_id, ByteView message) override;
  void on_websocket_closed(StreamId stream_id, uint16_t code) override;
  Instant poll() override;

  /// Advances the prefetching for the streams that are read after `stream_id`.
  void prefetch_next_streams(StreamId stream_id);
  /// Raises `prefetch_index_` to `end_index`. Each stage is one stream behind the previous one.
  void advance_prefetching(size_t end_index);
  /// Polls the client that got the last messages, once for all of them.
  void finish_messages();
  /// Compares the wall clock with the monotonic one, which stops while the machine sleeps.
  void detect_clock_suspension(Instant now);

  Environment& environment_;
  WebSocketTransport transport_;
  boost::unordered_flat_map<StreamId, Recipient, std::hash<StreamId>> recipients_;
  /// The streams that have input, in the order in which they are read.
  std::vector<StreamId> ready_stream_ids_;
  /// The indexes in it of the stream that is being read, and of the next for
  /// PrefetchStage::kObject.
  size_t read_index_ = 0;
  size_t prefetch_index_ = 0;
  /// Null unless a client has got messages since its last poll.
  ClientDriver* receiving_driver_ = nullptr;
  StreamId receiving_stream_id_;
  Instant received_at_;
  DeadlineQueue timers_;
  /// By timer index.
  std::vector<ClientDriver*> drivers_;
  Duration wall_clock_lead_;
  /// The sum of all detected suspensions.
  Duration suspended_duration_{};
};

/// The WebSocket of one path of a ClientDriver.
class DriverSocket final : public client::Socket {
 public:
  DriverSocket(ClientDriver& driver, client::PathIndex path) : driver_(driver), path_(path) {}

  void connect(const std::string& url) override;
  void send(ByteView message) override;
  void close() override;

 private:
  friend class ClientDriver;
  friend class ClientHost;

  [[nodiscard]] client::Session& get_session();

  ClientDriver& driver_;
  client::PathIndex path_;
  std::optional<StreamId> stream_id_;
  /// True if connect() was given an invalid URL and the session has yet to be told.
  bool has_connect_failed_ = false;
};

/// Connects one client::ArenaClient to a ClientHost.
class ClientDriver final {
 public:
  ClientDriver(ClientHost& host, StreamOptions stream_options);
  ClientDriver(const ClientDriver&) = delete;
  ClientDriver& operator=(const ClientDriver&) = delete;
  ~ClientDriver();

  [[nodiscard]] std::array<client::Socket*, client::kPathCount> get_sockets() {
    return {&sockets_.front(), &sockets_.back()};
  }
  void start(client::ArenaClient& client, const client::ArenaObserver& observer);
  /// `task` runs when the client requests a join; see client::Session::take_rejoin_request().
  void set_rejoin_task(Task task) { rejoin_task_ = std::move(task); }
  /// Polls the client in this iteration of the event loop.
  void request_poll() { host_.timers_.set_deadline(timer_index_, Instant::min()); }
  /// See Environment::set_reading(). Applies to the current connections.
  void set_reading(bool is_reading);

 private:
  friend class ClientHost;
  friend class DriverSocket;

  void handle_timer(Instant now);
  void poll_client(Instant now);
  void report_clock_suspension(Instant now);

  ClientHost& host_;
  StreamOptions stream_options_;
  std::array<DriverSocket, client::kPathCount> sockets_{{{*this, 0}, {*this, 1}}};
  client::ArenaClient* client_ = nullptr;
  const client::ArenaObserver* observer_ = nullptr;
  Task rejoin_task_;
  DeadlineQueue::TimerIndex timer_index_;
  Duration suspended_duration_;
};

}  // namespace tickarena

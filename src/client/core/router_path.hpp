#pragma once

#include <optional>

#include "base/clock_offset.hpp"
#include "client/core/path_interfaces.hpp"
#include "client/core/session.hpp"
#include "client/core/view_cursor.hpp"
#include "client/protocol/view_messages.hpp"

namespace tickarena::client {

class RouterPath;

class PathOwner {
 public:
  virtual ~PathOwner() = default;

  virtual void on_path_connected(Instant now, RouterPath& path) = 0;
  virtual void on_path_message(Instant now, RouterPath& path, ByteView message) = 0;
  /// Follows every end of a connection or attempt.
  virtual void on_path_disconnected(Instant now, RouterPath& path) = 0;
  virtual void on_clock_suspended(Instant now, Duration duration) = 0;
  /// Returns the URL that `path` must skip, or an empty one.
  [[nodiscard]] virtual std::string_view get_excluded_url(const RouterPath& path) const = 0;
};

/// One connection to a router, with that router's clock, stream state and delivery mode.
class RouterPath final : public Session {
 public:
  RouterPath(PathIndex index, Socket& socket, SessionOptions options, PathOwner& owner);

  using Session::get_options;
  using Session::get_random;
  using Session::handle_error;
  using Session::reconnect;
  using Session::send_bytes;
  using Session::send_message;

  /// Sends the first messages of the connection. A standby needs a `cursor` that can resume.
  void subscribe(Instant now, const ViewCursor& cursor, bool is_standby);
  void set_delivery(Instant now, protocol::Delivery delivery, const ViewCursor& cursor);
  /// Records a frame or snapshot of this connection.
  void record_update(Instant now, Tick tick, std::optional<Instant> router_closed_at);
  void set_stream_state(protocol::StreamState state) { stream_.state = state; }
  void handle_probe_answer(Instant now, const protocol::ProbeAnswer& answer);
  void on_clock_suspended(Instant now);
  /// Makes clock probes more frequent, because a delayed one makes frames look older than they are.
  void set_stale(bool is_stale) { is_stale_ = is_stale; }

  [[nodiscard]] PathIndex get_index() const { return index_; }
  /// Returns true while the connection carries frames and commands.
  [[nodiscard]] bool is_active() const { return stream_.delivery != protocol::Delivery::kStandby; }
  /// Returns nothing until the router sends an update or a status.
  [[nodiscard]] std::optional<protocol::StreamState> get_stream_state() const {
    return stream_.state;
  }
  /// Returns the newest tick that the connection delivered or resumed from.
  [[nodiscard]] Tick get_stream_tick() const { return stream_.tick; }
  /// Returns the earliest local time at which that tick can have closed, if it is known.
  [[nodiscard]] std::optional<Instant> get_closed_at() const { return stream_.closed_at; }

 private:
  struct Stream {
    protocol::Delivery delivery = protocol::Delivery::kStandby;
    Instant activated_at;
    std::optional<protocol::StreamState> state;
    Tick tick;
    ClockOffset clock_offset;
    Instant clock_probe_sent_at;
    /// When `tick` closed, on the router's clock and on the local one.
    std::optional<Instant> router_closed_at;
    std::optional<Instant> closed_at;
  };

  void handle_connected(Instant now) override { owner_.on_path_connected(now, *this); }
  void handle_message(Instant now, ByteView message) override {
    owner_.on_path_message(now, *this, message);
  }
  void handle_disconnected(Instant now) override;
  Instant handle_timers(Instant now) override;
  [[nodiscard]] Instant get_input_expected_since() const override;
  [[nodiscard]] std::string_view get_excluded_url() const override {
    return owner_.get_excluded_url(*this);
  }

  void send_clock_probe(Instant now);
  void convert_closed_at(Instant now);

  PathIndex index_;
  PathOwner& owner_;
  bool is_stale_ = false;
  Stream stream_;
};

}  // namespace tickarena::client

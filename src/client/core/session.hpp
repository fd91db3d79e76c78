#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/random.hpp"
#include "base/time.hpp"
#include "client/protocol/common_messages.hpp"

/// The portable client: state machines without I/O, shared by every SDK and tool.
namespace tickarena::client {

/// One WebSocket at a time, provided by the driver. No method calls back into the session.
class Socket {
 public:
  virtual ~Socket() = default;

  /// Followed by Session::on_socket_opened() or Session::on_socket_closed().
  virtual void connect(const std::string& url) = 0;
  /// Sends one binary message. `message` is valid during the call only.
  virtual void send(ByteView message) = 0;
  /// The driver reports no further event of this WebSocket.
  virtual void close() = 0;
};

struct SessionOptions {
  /// WebSocket URLs in order of preference. A failed connection moves on to the next one.
  std::vector<std::string> urls;
  /// An identity token.
  std::string token;
  /// Must be random: it yields the jitter.
  uint64_t seed = 0;
  /// The first attempt after a lost connection waits for `reconnect_delay` and a random part of
  /// `reconnect_spread`, so that the clients of a crashed server do not return at once.
  Duration reconnect_delay{};
  Duration reconnect_spread = 20ms;
  /// For the WebSocket handshake, and for the first response after it.
  Duration connect_timeout = 2s;
  /// Silence, while input is expected, after which the server is probed.
  Duration silence_timeout = 150ms;
  /// Silence after a probe, in addition to two round trips, after which the server counts as
  /// frozen. This and `connect_timeout` double with each recent timeout.
  Duration probe_timeout = 250ms;
  /// Time after which a server that answers probes but delivers nothing else is abandoned.
  Duration progress_timeout = 2s;
  /// A token counts as invalid or expired only once two servers say so, if there are two. One
  /// server may have a wrong key or clock.
  bool confirms_token_errors = false;
};

/// Keeps one connection to one of several servers: fallback addresses, jittered backoff, and
/// probes that detect a frozen server.
///
/// The driver calls poll() after construction, after any other non-const call, and no later than
/// the deadline that it returned. `now` is the driver's monotonic clock. An observer may call the
/// session, except for poll() and the on_socket_ methods, but must not destroy it.
class Session {
 public:
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  virtual ~Session() = default;

  void on_socket_opened(Instant now);
  void on_socket_message(Instant now, ByteView message);
  /// The connection ended or could not be opened.
  void on_socket_closed(Instant now);
  /// Runs due timers and returns the next deadline, or kNever.
  Instant poll(Instant now);

  /// Uses the result of a new join for later connections, and restarts a session that failed.
  void set_credentials(std::string token, std::vector<std::string> urls);
  /// Returns true, once, after every URL has been unreachable, and again every few seconds while
  /// that lasts. The driver should then join again and call set_credentials().
  [[nodiscard]] bool take_rejoin_request() { return std::exchange(needs_rejoin_, false); }

  /// Starts no connection before `time`.
  void defer_attempts(Instant time) { deferred_until_ = time; }

  /// Returns the error that stopped the session, such as kTokenExpired.
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  /// Returns the URL of the current or most recent connection.
  [[nodiscard]] const std::string& get_url() const { return url_; }
  [[nodiscard]] bool is_connected() const { return state_ == State::kOpen; }
  /// Returns true while a connection is open or being opened.
  [[nodiscard]] bool has_socket() const { return is_connected() || state_ == State::kConnecting; }
  [[nodiscard]] bool is_established() const { return established_at_.has_value(); }
  /// Returns 0 until a probe is answered.
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }

 protected:
  Session(Socket& socket, SessionOptions options);

  virtual void handle_connected(Instant now) = 0;
  virtual void handle_message(Instant now, ByteView message) = 0;
  /// Follows every end of a connection or attempt. get_failure() is set if no other will follow.
  virtual void handle_disconnected(Instant now) = 0;
  /// Returns the next deadline of the subclass.
  virtual Instant handle_timers(Instant now) = 0;
  /// Returns the time since which the server owes a message, or kNever.
  [[nodiscard]] virtual Instant get_input_expected_since() const = 0;
  /// Returns a URL that is skipped unless it is the only one.
  [[nodiscard]] virtual std::string_view get_excluded_url() const = 0;

  template <typename Message>
  void send_message(const Message& message) {
    send_buffer_.clear();
    encode(message, send_buffer_);
    socket_.send(send_buffer_);
  }

  void send_bytes(ByteView message) { socket_.send(message); }
  /// Supersedes an unanswered probe.
  void send_probe(Instant now);
  /// Returns the time at which the answered probe was sent, or nothing if it was superseded.
  std::optional<Instant> accept_probe_answer(Instant now, const protocol::ProbeAnswer& answer);
  /// Records that the server has delivered what the connection is for.
  void mark_established(Instant now);
  /// Closes the connection and, after `delay` plus backoff, opens one to `url` or the next server.
  void reconnect(Instant now, Duration delay = {}, std::string_view url = {});
  /// Reconnects if `error` is retryable or unconfirmed, and otherwise stops the session.
  void handle_error(Instant now, const protocol::ConnectionError& error);

  [[nodiscard]] const SessionOptions& get_options() const { return options_; }
  [[nodiscard]] Random& get_random() { return random_; }
  [[nodiscard]] bool has_unanswered_probe() const { return probe_sent_at_.has_value(); }

 private:
  enum class State : uint8_t { kWaiting, kConnecting, kOpen, kFailed };

  void open_socket(Instant now);
  void schedule_attempt(Instant now, Duration delay);
  void record_reachability(Instant now);
  void handle_timeout(Instant now);
  Instant poll_connection(Instant now);
  Instant poll_liveness(Instant now);
  [[nodiscard]] Duration scale_timeout(Duration timeout) const;

  Socket& socket_;
  SessionOptions options_;
  Random random_;
  State state_ = State::kWaiting;
  std::optional<Error> failure_;
  std::string url_;
  std::string redirect_url_;
  /// The server that last rejected the token, if no connection was established since.
  std::string rejecting_url_;
  size_t next_url_index_ = 0;
  /// The start of the next attempt, or the end of the current one.
  Instant attempt_deadline_ = Instant::min();
  Instant deferred_until_ = Instant::min();
  std::optional<Instant> established_at_;
  uint32_t failure_count_ = 0;
  uint32_t timeout_count_ = 0;
  bool has_received_message_ = false;
  /// Consecutive attempts that ended without any message from the server.
  size_t unreachable_count_ = 0;
  bool needs_rejoin_ = false;
  Instant next_rejoin_at_ = Instant::min();
  Instant last_input_at_;
  /// True if the last input was a probe answer: the server is alive, but has nothing to send.
  bool is_idle_ = false;
  uint64_t probe_id_ = 0;
  std::optional<Instant> probe_sent_at_;
  /// Set while a probe awaits any input at all.
  Instant liveness_deadline_ = kNever;
  /// True if `liveness_deadline_` was extended once because the client did not run.
  bool was_stalled_ = false;
  Duration round_trip_time_{};
  Bytes send_buffer_;
};

}  // namespace tickarena::client

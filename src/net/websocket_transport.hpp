#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "base/environment.hpp"
#include "net/http_message.hpp"
#include "net/websocket_frame.hpp"

namespace tickarena {

class WebSocketHandler {
 public:
  virtual ~WebSocketHandler() = default;

  virtual void on_websocket_opened(StreamId stream_id) = 0;
  /// See StreamHandler::prefetch_input().
  virtual void prefetch_messages(std::span<const StreamId> /*stream_ids*/) {}
  /// One complete binary message, valid during the call only.
  virtual void on_websocket_message(StreamId stream_id, ByteView message) = 0;
  /// WebSocketTransport::is_blocked() became false.
  virtual void on_websocket_writable(StreamId /*stream_id*/) {}
  /// The connection ended or connect() failed. `code` is the close code that the peer sent, the
  /// one that was sent to a peer that broke a rule, or close_code::kAbnormal. Not called after
  /// WebSocketTransport::close().
  virtual void on_websocket_closed(StreamId stream_id, uint16_t code) = 0;
};

struct WebSocketOptions {
  /// A larger inbound message closes the connection with close_code::kMessageTooBig.
  size_t message_bytes_max = 4 << 10;
  /// Unsent bytes of one connection. A send() beyond it drops the connection.
  size_t queued_bytes_max = 256 << 10;
  /// Further upgrade requests get status 503.
  size_t connection_count_max = 1'000'000;
  /// An accepted connection is pinged after a third of this time without input, and dropped after
  /// all of it.
  Duration idle_timeout = 60s;
};

/// The WebSocket connections (RFC 6455, binary messages, no extensions) of one handler on one
/// event loop: clients from connect(), servers from HttpServer::upgrade(). Answers pings and close
/// frames. An idle connection holds no buffer.
///
/// Calls that name a closed connection do nothing. Only accept() calls the handler directly.
class WebSocketTransport {
 public:
  /// Registers with `environment`, so it must live until the event loop stops.
  WebSocketTransport(Environment& environment, WebSocketOptions options, WebSocketHandler& handler);
  ~WebSocketTransport();

  /// Opens a connection to the "ws://" or "wss://" `url`, whose scheme sets `options.uses_tls`.
  /// Fails only if `url` is invalid; later failures arrive through on_websocket_closed().
  Result<StreamId> connect(std::string_view url, StreamOptions options = {});
  /// Takes over the stream on which `request` arrived, unless it returns an error.
  Result<void> accept(StreamId stream_id, const HttpRequest& request);

  /// Queues a binary message on an open connection. The messages of one iteration of the event
  /// loop leave in one write.
  void send(StreamId stream_id, ByteView message);
  /// As send(), but the message may wait for the next write_frames() until `deadline`.
  void send_with_next_write(StreamId stream_id, ByteView message, Instant deadline = kNever);
  /// Writes whatever send() queued and then `buffers`, now, with one system call and no copy. For
  /// accepted connections; each buffer holds whole frames from append_websocket_frame().
  ///
  /// Returns the number of buffers taken. If the stream fills, the rest of a partly written buffer
  /// is copied and counts as taken, and the connection is blocked. A blocked one takes nothing.
  size_t write_frames(StreamId stream_id, std::span<const ByteView> buffers);
  /// See Environment::prefetch_writes().
  void prefetch_writes(std::span<const StreamId> stream_ids);
  /// Returns true from a write that filled the stream until on_websocket_writable().
  [[nodiscard]] bool is_blocked(StreamId stream_id) const;

  /// Sends the queued messages and a close frame. A peer that does not read them within ten
  /// seconds is dropped.
  void close(StreamId stream_id, uint16_t code = close_code::kNormal, std::string_view reason = {});
  /// See Environment::set_reading().
  void set_reading(StreamId stream_id, bool is_reading);

  /// Pings a connection that has been silent for a second. Call it at least every 250 ms, so that
  /// only a stalled connection stays silent for 2 s. Returns true until the next input.
  bool ping_if_silent(StreamId stream_id);
  /// Returns true after a silence of 2 s or more, for five times its length or until clear_stall().
  [[nodiscard]] bool has_recent_stall(StreamId stream_id) const;
  void clear_stall(StreamId stream_id);

  /// Includes connections that are opening or closing.
  [[nodiscard]] size_t get_connection_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena

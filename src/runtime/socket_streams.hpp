#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <optional>

#include "base/environment.hpp"
#include "runtime/listener.hpp"
#include "runtime/tcp_dial.hpp"
#include "runtime/tls.hpp"

namespace tickarena {

/// The TCP and TLS streams of one event loop; see Environment for the contracts.
///
/// Streams wait for readiness and then share one input buffer, so an idle one holds no buffer.
class SocketStreams final : public Poller {
 public:
  SocketStreams(Reactor& reactor, const TlsContext& tls_context, NameResolver& resolver,
                PriorityNetworks& priority_networks, const RuntimeOptions& options);

  Result<void> listen(const std::string& address, const StreamOptions& options,
                      StreamHandler& handler);
  StreamId connect(const std::string& address, const StreamOptions& options,
                   StreamHandler& handler);
  size_t write(StreamId stream_id, std::span<const ByteView> buffers);
  void prefetch_writes(std::span<const StreamId> stream_ids);
  void begin_write_batch() { is_batching_writes_ = true; }
  void end_write_batch();
  void close(StreamId stream_id);
  void set_handler(StreamId stream_id, StreamHandler& handler);
  void set_reading(StreamId stream_id, bool is_reading);
  [[nodiscard]] std::string get_peer_name(StreamId stream_id);
  /// Returns -1 for a stream without a socket.
  [[nodiscard]] int get_descriptor(StreamId stream_id) {
    const Stream* stream = find_stream(stream_id);
    return stream != nullptr && stream->socket ? stream->socket->get_descriptor() : -1;
  }
  [[nodiscard]] std::string get_connect_problem(StreamId stream_id);
  void prioritize_network(ClientNetworkId network_id) {
    priority_networks_.add_network(network_id);
  }
  void set_accept_interval(Duration interval) { accept_interval_ = interval; }

  /// Accepts a bounded number of connections, and enforces timeouts.
  Instant poll() override;

 private:
  using SystemError = boost::system::error_code;

  struct Stream {
    StreamId id;
    /// Null after close(), while the remaining output drains.
    StreamHandler* handler;
    bool is_accepted = false;
    bool uses_mutual_tls = false;
    bool is_open = false;
    bool is_reading = true;
    bool is_waiting_for_input = false;
    bool is_waiting_for_room = false;
    /// A write() fell short, so the handler expects on_stream_writable().
    bool is_writer_blocked = false;
    bool has_write_failed = false;
    bool has_sent_handshake = false;
    /// See Listener::Connection.
    bool has_overtaken = false;
    uint8_t close_extension_count = 0;
    uint32_t read_size_max = UINT32_MAX;
    /// Shared with the handshake thread that advances it, during which the stream is not read.
    std::shared_ptr<TlsSession> tls;
    /// Accepted by write(), and encrypted if the stream uses TLS.
    Bytes unsent_output;
    std::optional<Reactor::Socket> socket;
    /// Until a connect() has its `socket`.
    std::shared_ptr<TcpDial> dial;
  };

  struct Service {
    Service(Reactor& reactor, const StreamOptions& options, const PriorityNetworks& networks,
            StreamHandler& stream_handler)
        : listener(reactor, options, networks), handler(stream_handler) {}

    Listener listener;
    StreamHandler& handler;
    /// See set_accept_interval().
    Instant next_start_time{};
  };

  struct Timeout {
    Instant deadline;
    StreamId stream_id;
  };

  struct BatchedWrite {
    Stream* stream;
    size_t size;
  };

  Stream* find_stream(StreamId stream_id);
  Stream& add_stream(StreamHandler& handler);
  void end_stream(Stream& stream, const SystemError& error);

  [[nodiscard]] bool has_handshake_room(const StreamOptions& options) const;
  /// Returns true if handshakes or the accept interval can make its clients wait for long.
  [[nodiscard]] bool is_rate_limited(const Service& service) const;
  [[nodiscard]] bool has_lasting_tls_backlog() const;
  /// Returns when start_connection() may be called, or kNever.
  [[nodiscard]] Instant get_start_time(const Service& service) const;
  void start_connections(Service& service, int64_t count_max, Instant now);
  void start_connection(Service& service, Instant now);
  void fail_connect(Stream& stream, std::string problem, const SystemError& error);
  void start_stream(Stream& stream, int descriptor);
  void start_handshake_step(Stream& stream, ByteView ciphertext);
  /// Ends the streams in `timeouts` that are due and still in the state `is_open`. Returns the next
  /// deadline.
  Instant expire_streams(std::deque<Timeout>& timeouts, Instant now, bool is_open);

  static void select_events(Stream& stream);
  void prefetch_input(std::span<const StreamId> stream_ids);
  void handle_events(StreamId stream_id, Reactor::Events events);

  static void wait_for_input(Stream& stream);
  void read_input(Stream& stream);
  /// Acts on the result of TlsSession::receive(), whose output is in `ciphertext_output_`.
  void handle_tls_result(Stream& stream, const Result<bool>& has_more, ByteView plaintext);
  void log_tls_failure(const Stream& stream, const Error& error);

  void resume_output(Stream& stream);
  static size_t send_buffers(Stream& stream, std::span<const ByteView> buffers);
  size_t send_encrypted(Stream& stream, std::span<const ByteView> buffers);
  void add_batched_write(Stream& stream, std::span<const ByteView> buffers);
  void send_batched_writes();
  void send_ciphertext(Stream& stream);
  static void send_or_queue(Stream& stream, ByteView output);
  static void finish_output(Stream& stream);

  /// Returns a completion handler that calls `callback(stream, results...)` if the stream exists.
  template <typename Callback>
  auto bind_stream(const Stream& stream, Callback callback);

  Reactor& reactor_;
  const TlsContext& tls_context_;
  const std::string source_ip_address_;
  const SharedPortOptions shared_port_;
  NameResolver& resolver_;
  PriorityNetworks& priority_networks_;
  std::list<Service> services_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<Stream>> streams_;
  StreamId last_stream_id_;
  /// The last connect() that failed, and why.
  std::pair<StreamId, std::string> connect_failure_;
  /// Steps of accepted client streams that are queued or running on the handshake threads.
  size_t handshake_step_count_ = 0;
  /// Of TLS handshakes and of closed streams, in order of deadline.
  std::deque<Timeout> handshake_timeouts_;
  std::deque<Timeout> close_timeouts_;
  size_t server_handshake_count_ = 0;
  /// When `server_handshake_count_` was last at its limit.
  Instant handshake_limit_reached_at_{};
  size_t closing_stream_count_ = 0;
  Duration accept_interval_{};
  Instant next_warning_time_{};
  Instant polled_at_{};

  std::vector<char> input_buffer_;
  Bytes decrypted_input_;
  Bytes plaintext_output_;
  Bytes ciphertext_output_;

  bool is_batching_writes_ = false;
  std::vector<BatchedWrite> batched_writes_;
  /// The bytes of `batched_writes_`, in their order.
  Bytes batched_output_;
};

}  // namespace tickarena

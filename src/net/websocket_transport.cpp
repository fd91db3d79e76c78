#include "net/websocket_transport.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <queue>
#include <utility>

#include "base/coverage.hpp"
#include "base/prefetch.hpp"
#include "net/http_codec.hpp"
#include "net/output_buffer.hpp"
#include "net/websocket_handshake.hpp"

namespace tickarena {
namespace {

/// Each connection is checked at this interval. Timeouts count checks, so a process that was
/// stalled does not drop its peers.
constexpr Duration kCheckInterval = 5s;
/// Checks that fall due within this time share one wake-up.
constexpr Duration kCheckDelayMax = 100ms;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kStallPingDelay = 1s;
constexpr Duration kStallDurationMin = 2s;
/// A link that delivers 20% faster than its client sends needs this multiple of a stall to catch
/// up.
constexpr int kStallRecoveryFactor = 5;
constexpr uint32_t kHandshakeResponseBytesMax = 8 << 10;
/// Pings, pongs and non-final fragments between two checks. No handler sees or limits them, so a
/// further one closes an accepted connection.
constexpr uint32_t kOverheadFrameCountMax = 1024;
/// Beyond this, held messages are written at once.
constexpr size_t kHeldBytesMax = 512;
/// An output buffer of this capacity is kept, so that an acknowledgement needs no allocation.
constexpr size_t kRetainedBytesMax = 64;

struct ClientHandshake {
  HttpRequest request;
  HttpParser<HttpResponse> parser{kHandshakeResponseBytesMax};
};

struct Connection {
  enum class State : uint8_t {
    kOpening,
    kOpen,
    /// The handler is done with it, and its close frame waits for room in the stream.
    kClosing,
    /// Its stream is closed, and a posted task tells the handler.
    kOverflowed,
  };

  StreamId id;
  State state = State::kOpening;
  bool is_client = false;
  bool is_blocked = false;
  bool is_flush_scheduled = false;
  bool is_in_fragmented_message = false;
  /// By ping_if_silent(), since the last input.
  bool is_pinged = false;
  Instant last_input_at{};
  Instant stall_recovered_at = Instant::min();
  /// Since the last input, or since closing began.
  uint32_t check_count = 0;
  uint32_t overhead_frame_count = 0;
  /// The part of `output` that counts toward WebSocketOptions::queued_bytes_max.
  size_t queued_bytes = 0;
  OutputBuffer output;
  /// Set while messages in `output` wait for the next write: the latest time for it.
  std::optional<Instant> hold_deadline;
  Bytes partial_frame;
  Bytes partial_message;
  std::unique_ptr<ClientHandshake> handshake;
};

using State = Connection::State;

}  // namespace

class WebSocketTransport::Implementation final : private StreamHandler, private Poller {
 public:
  Implementation(Environment& environment, WebSocketOptions options, WebSocketHandler& handler)
      : environment_(environment), options_(options), handler_(handler) {
    environment_.add_poller(*this);
  }

  Result<StreamId> connect(std::string_view url_text, StreamOptions options) {
    const Result<Url> url = parse_url(url_text);
    TICKARENA_RETURN_IF_ERROR(url);
    options.uses_tls = url->uses_tls;
    Connection& connection = add_connection(environment_.connect(url->address, options, *this));
    Bytes nonce;
    ByteWriter(nonce).write(environment_.generate_random());
    ByteWriter(nonce).write(environment_.generate_random());
    connection.is_client = true;
    connection.handshake = std::make_unique<ClientHandshake>();
    connection.handshake->request = make_upgrade_request(url->target, nonce);
    append_http_request(connection.output.get_tail(), connection.handshake->request, url->address);
    return connection.id;
  }

  Result<void> accept(StreamId stream_id, const HttpRequest& request) {
    const Result<HttpResponse> response = make_upgrade_response(request);
    TICKARENA_RETURN_IF_ERROR(response);
    if (connections_.size() >= options_.connection_count_max) {
      return make_error(ErrorCode::kOverloaded, "the server has its maximum of {} connections",
                        options_.connection_count_max);
    }
    environment_.set_stream_handler(stream_id, *this);
    Connection& connection = add_connection(stream_id);
    connection.state = State::kOpen;
    append_http_response(connection.output.get_tail(), *response);
    schedule_flush(connection);
    handler_.on_websocket_opened(stream_id);
    return {};
  }

  void send_frame(StreamId stream_id, WebSocketOpcode opcode, ByteView payload) {
    Connection* connection = find_connection(stream_id);
    if (connection == nullptr || connection->state != State::kOpen) {
      return;
    }
    if (connection->queued_bytes <= options_.queued_bytes_max) {
      queue_frame(*connection, opcode, payload);
      return;
    }
    record_coverage("websocket.queue_overflow");
    connection->state = State::kOverflowed;
    environment_.close(stream_id);
    environment_.post([this, stream_id] { remove_connection(stream_id); });
  }

  void send_with_next_write(StreamId stream_id, ByteView payload, Instant deadline) {
    auto* connection = find_connection(stream_id);
    if (connection == nullptr || connection->state != State::kOpen || connection->is_client ||
        connection->output.get_size() > (connection->hold_deadline ? kHeldBytesMax : 0)) {
      send_frame(stream_id, WebSocketOpcode::kBinary, payload);
      return;
    }
    append_websocket_frame(connection->output.get_tail(), payload);
    const Instant old_deadline = connection->hold_deadline.value_or(kNever);
    connection->hold_deadline = std::min(deadline, old_deadline);
    if (deadline < old_deadline) {
      holds_.push({deadline, stream_id});
    }
  }

  size_t write_frames(StreamId stream_id, std::span<const ByteView> buffers) {
    Connection* connection = find_connection(stream_id);
    if (connection == nullptr || connection->state != State::kOpen || connection->is_blocked) {
      return 0;
    }
    OutputBuffer& output = connection->output;
    size_t written_size = 0;
    if (output.is_empty()) {
      written_size = environment_.write(stream_id, buffers);
    } else {
      gathered_buffers_.assign({output.get_unsent()});
      gathered_buffers_.insert(gathered_buffers_.end(), buffers.begin(), buffers.end());
      const size_t total_size = environment_.write(stream_id, gathered_buffers_);
      written_size = total_size - std::min(total_size, output.get_size());
      output.consume(total_size - written_size);
      account_for_write(*connection);
    }
    size_t taken_count = 0;
    while (taken_count < buffers.size() && buffers[taken_count].size() <= written_size) {
      written_size -= buffers[taken_count++].size();
    }
    if (written_size > 0) {
      output.get_tail().append(buffers[taken_count++].substr(written_size));
    }
    connection->is_blocked = taken_count < buffers.size() || !output.is_empty();
    return taken_count;
  }

  void prefetch_writes(std::span<const StreamId> stream_ids) {
    prefetch_connections(stream_ids);
    environment_.prefetch_writes(stream_ids);
  }

  void close(StreamId stream_id, uint16_t code, std::string_view reason) {
    Connection* connection = find_connection(stream_id);
    if (connection == nullptr || connection->state == State::kClosing) {
      return;
    }
    if (connection->state == State::kOpen) {
      queue_frame(*connection, WebSocketOpcode::kClose, encode_close_payload(code, reason));
      connection->state = State::kClosing;
      connection->check_count = 0;
      return;
    }
    if (connection->state == State::kOpening) {
      environment_.close(stream_id);
    }
    // Removal is deferred because the connection's input may be in use further up the stack.
    connection->state = State::kClosing;
    connection->is_blocked = true;
    environment_.post([this, stream_id] { remove_connection(stream_id); });
  }

  void set_reading(StreamId stream_id, bool is_reading) {
    environment_.set_reading(stream_id, is_reading);
  }

  bool ping_if_silent(StreamId stream_id) {
    Connection* connection = find_connection(stream_id);
    if (connection != nullptr &&
        environment_.get_time() - connection->last_input_at >= kStallPingDelay &&
        !std::exchange(connection->is_pinged, true)) {
      send_frame(stream_id, WebSocketOpcode::kPing, {});
      return true;
    }
    return connection != nullptr && connection->is_pinged;
  }

  bool has_recent_stall(StreamId stream_id) {
    const Connection* connection = find_connection(stream_id);
    return connection != nullptr && environment_.get_time() < connection->stall_recovered_at;
  }

  Connection* find_connection(StreamId stream_id) {
    const auto entry = connections_.find(stream_id.value);
    return entry == connections_.end() ? nullptr : entry->second.get();
  }

  [[nodiscard]] size_t get_connection_count() const { return connections_.size(); }

 private:
  struct Check {
    Instant time;
    StreamId stream_id;

    auto operator<=>(const Check&) const = default;
  };

  void prefetch_connections(std::span<const StreamId> stream_ids) {
    for (const StreamId stream_id : stream_ids) {
      prefetch_object(find_connection(stream_id));
    }
  }

  void prefetch_input(std::span<const StreamId> stream_ids) override {
    prefetch_connections(stream_ids);
    handler_.prefetch_messages(stream_ids);
  }

  void on_stream_opened(StreamId stream_id) override {
    schedule_flush(*connections_.at(stream_id.value));
  }

  void on_stream_data(StreamId stream_id, ByteView data) override {
    Connection& connection = *connections_.at(stream_id.value);
    if (connection.state == State::kOpening) {
      receive_handshake(connection, data);
    } else {
      receive_frames(connection, data);
    }
  }

  void on_stream_writable(StreamId stream_id) override {
    Connection& connection = *connections_.at(stream_id.value);
    const bool was_open = connection.state == State::kOpen;
    if (flush(connection) && was_open) {
      handler_.on_websocket_writable(stream_id);
    }
  }

  void on_stream_closed(StreamId stream_id, CloseReason /*reason*/) override {
    remove_connection(stream_id);
  }

  Instant poll() override {
    const Instant now = environment_.get_time();
    while (!checks_.empty() && checks_.front().time <= now) {
      Connection* connection = find_connection(checks_.front().stream_id);
      checks_.pop_front();
      if (connection != nullptr) {
        checks_.push_back({now + kCheckInterval, connection->id});
        connection->overhead_frame_count = 0;
        check_timeouts(*connection);
      }
    }
    const Instant hold_deadline = release_held_output(now);
    for (const StreamId stream_id : streams_to_flush_) {
      if (Connection* connection = find_connection(stream_id)) {
        connection->is_flush_scheduled = false;
        if (!connection->is_blocked) {
          flush(*connection);
        }
      }
    }
    streams_to_flush_.clear();
    return std::min(hold_deadline,
                    checks_.empty() ? kNever : checks_.front().time + kCheckDelayMax);
  }

  /// Returns the next deadline of held output.
  Instant release_held_output(Instant now) {
    for (; !holds_.empty(); holds_.pop()) {
      const auto [deadline, stream_id] = holds_.top();
      if (auto* connection = find_connection(stream_id);
          connection != nullptr && connection->hold_deadline == deadline) {
        if (deadline > now) {
          return deadline;
        }
        schedule_flush(*connection);
      }
    }
    return kNever;
  }

  Connection& add_connection(StreamId stream_id) {
    checks_.push_back({environment_.get_time() + kCheckInterval, stream_id});
    return *(connections_[stream_id.value] = std::make_unique<Connection>(
                 Connection{.id = stream_id, .last_input_at = environment_.get_time()}));
  }

  void remove_connection(StreamId stream_id) {
    const Connection* connection = find_connection(stream_id);
    const bool is_known_to_handler = connection != nullptr && connection->state != State::kClosing;
    connections_.erase(stream_id.value);
    if (is_known_to_handler) {
      handler_.on_websocket_closed(stream_id, close_code::kAbnormal);
    }
  }

  void check_timeouts(Connection& connection) {
    const Duration elapsed = ++connection.check_count * kCheckInterval;
    const bool is_open = connection.state == State::kOpen;
    if (connection.state == State::kOverflowed || (is_open && connection.is_client)) {
      return;
    }
    if (elapsed >= (is_open ? options_.idle_timeout : kHandshakeTimeout)) {
      environment_.close(connection.id);
      remove_connection(connection.id);
    } else if (is_open && elapsed >= options_.idle_timeout / 3) {
      send_frame(connection.id, WebSocketOpcode::kPing, {});
    }
  }

  void receive_handshake(Connection& connection, ByteView data) {
    HttpParser<HttpResponse>& parser = connection.handshake->parser;
    parser.add_input(data);
    const Result<bool> is_complete = parser.parse_header();
    if (is_complete && !*is_complete) {
      return;
    }
    if (!is_complete || !is_upgrade_accepted(connection.handshake->request, parser.get_message())) {
      environment_.close(connection.id);
      remove_connection(connection.id);
      return;
    }
    const std::unique_ptr<ClientHandshake> handshake = std::move(connection.handshake);
    connection.state = State::kOpen;
    handler_.on_websocket_opened(connection.id);
    receive_frames(connection, handshake->parser.get_unparsed_input());
  }

  void receive_frames(Connection& connection, ByteView data) {
    if (connection.state != State::kOpen) {
      return;
    }
    connection.check_count = 0;
    connection.is_pinged = false;
    const Instant now = environment_.get_time();
    if (const Duration silence = now - std::exchange(connection.last_input_at, now);
        silence >= kStallDurationMin) {
      connection.stall_recovered_at =
          std::max(connection.stall_recovered_at, now) + kStallRecoveryFactor * silence;
    }
    const bool is_buffered = !connection.partial_frame.empty();
    ByteView input = is_buffered ? ByteView(connection.partial_frame.append(data)) : data;
    while (connection.state == State::kOpen) {
      const auto frame = take_websocket_frame(
          input, !connection.is_client,
          options_.message_bytes_max - connection.partial_message.size(), unmasked_payload_);
      if (!frame) {
        end_connection(connection, frame.error());
      } else if (*frame) {
        receive_frame(connection, **frame);
      } else {
        break;
      }
    }
    if (!is_buffered || input.size() < connection.partial_frame.size()) {
      Bytes(input).swap(connection.partial_frame);
    }
  }

  void receive_frame(Connection& connection, const WebSocketFrame& frame) {
    const bool is_overhead = !frame.is_final || frame.opcode == WebSocketOpcode::kPing ||
                             frame.opcode == WebSocketOpcode::kPong;
    if (is_overhead && !connection.is_client &&
        ++connection.overhead_frame_count > kOverheadFrameCountMax) {
      return end_connection(connection, close_code::kPolicyViolation);
    }
    switch (frame.opcode) {
      case WebSocketOpcode::kBinary:
      case WebSocketOpcode::kContinuation:
        return receive_data_frame(connection, frame);
      case WebSocketOpcode::kText:
        return end_connection(connection, close_code::kUnsupportedData);
      case WebSocketOpcode::kPing:
        return send_frame(connection.id, WebSocketOpcode::kPong, frame.payload);
      case WebSocketOpcode::kPong:
        return;
      case WebSocketOpcode::kClose: {
        const WebSocketResult<uint16_t> code = decode_close_payload(frame.payload);
        return end_connection(connection, code ? *code : code.error());
      }
    }
  }

  void receive_data_frame(Connection& connection, const WebSocketFrame& frame) {
    const bool is_continuation = frame.opcode == WebSocketOpcode::kContinuation;
    if (is_continuation != std::exchange(connection.is_in_fragmented_message, !frame.is_final)) {
      end_connection(connection, close_code::kProtocolError);
    } else if (!frame.is_final) {
      connection.partial_message.append(frame.payload);
    } else if (is_continuation) {
      Bytes message;
      message.swap(connection.partial_message);
      handler_.on_websocket_message(connection.id, message.append(frame.payload));
    } else {
      handler_.on_websocket_message(connection.id, frame.payload);
    }
  }

  void end_connection(Connection& connection, uint16_t code) {
    close(connection.id, code, {});
    handler_.on_websocket_closed(connection.id, code);
  }

  void queue_frame(Connection& connection, WebSocketOpcode opcode, ByteView payload) {
    std::optional<uint32_t> masking_key;
    if (connection.is_client) {
      masking_key = static_cast<uint32_t>(environment_.generate_random());
    }
    const size_t old_size = connection.output.get_size();
    append_websocket_frame(connection.output.get_tail(), payload, opcode, masking_key);
    connection.queued_bytes += connection.output.get_size() - old_size;
    schedule_flush(connection);
  }

  void schedule_flush(Connection& connection) {
    if (!std::exchange(connection.is_flush_scheduled, true)) {
      streams_to_flush_.push_back(connection.id);
    }
  }

  /// Returns true if no output remains, in which case a closing connection has been removed.
  bool flush(Connection& connection) {
    const bool is_drained = connection.output.flush(environment_, connection.id);
    connection.is_blocked = !is_drained;
    account_for_write(connection);
    if (is_drained && connection.state == State::kClosing) {
      environment_.close(connection.id);
      remove_connection(connection.id);
    }
    return is_drained;
  }

  static void account_for_write(Connection& connection) {
    connection.queued_bytes = std::min(connection.queued_bytes, connection.output.get_size());
    connection.hold_deadline.reset();
    connection.output.trim(kRetainedBytesMax);
  }

  Environment& environment_;
  const WebSocketOptions options_;
  WebSocketHandler& handler_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<Connection>> connections_;
  /// One per connection, in order of time.
  std::deque<Check> checks_;
  /// Deadlines of held output. Most have been met by a write already.
  std::priority_queue<Check, std::vector<Check>, std::greater<>> holds_;
  std::vector<StreamId> streams_to_flush_;
  std::vector<ByteView> gathered_buffers_;
  Bytes unmasked_payload_;
};

WebSocketTransport::WebSocketTransport(Environment& environment, WebSocketOptions options,
                                       WebSocketHandler& handler)
    : implementation_(std::make_unique<Implementation>(environment, options, handler)) {}

WebSocketTransport::~WebSocketTransport() = default;

Result<StreamId> WebSocketTransport::connect(std::string_view url, StreamOptions options) {
  return implementation_->connect(url, std::move(options));
}

Result<void> WebSocketTransport::accept(StreamId stream_id, const HttpRequest& request) {
  return implementation_->accept(stream_id, request);
}

void WebSocketTransport::send(StreamId stream_id, ByteView message) {
  implementation_->send_frame(stream_id, WebSocketOpcode::kBinary, message);
}

void WebSocketTransport::send_with_next_write(StreamId stream_id, ByteView message,
                                              Instant deadline) {
  implementation_->send_with_next_write(stream_id, message, deadline);
}

size_t WebSocketTransport::write_frames(StreamId stream_id, std::span<const ByteView> buffers) {
  return implementation_->write_frames(stream_id, buffers);
}

void WebSocketTransport::prefetch_writes(std::span<const StreamId> stream_ids) {
  implementation_->prefetch_writes(stream_ids);
}

bool WebSocketTransport::is_blocked(StreamId stream_id) const {
  const Connection* connection = implementation_->find_connection(stream_id);
  return connection != nullptr && connection->is_blocked;
}

void WebSocketTransport::close(StreamId stream_id, uint16_t code, std::string_view reason) {
  implementation_->close(stream_id, code, reason);
}

void WebSocketTransport::set_reading(StreamId stream_id, bool is_reading) {
  implementation_->set_reading(stream_id, is_reading);
}

bool WebSocketTransport::ping_if_silent(StreamId stream_id) {
  return implementation_->ping_if_silent(stream_id);
}

bool WebSocketTransport::has_recent_stall(StreamId stream_id) const {
  return implementation_->has_recent_stall(stream_id);
}

void WebSocketTransport::clear_stall(StreamId stream_id) {
  if (Connection* connection = implementation_->find_connection(stream_id)) {
    connection->stall_recovered_at = Instant::min();
  }
}

size_t WebSocketTransport::get_connection_count() const {
  return implementation_->get_connection_count();
}

}  // namespace tickarena

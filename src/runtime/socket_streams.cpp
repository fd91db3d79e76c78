#include "runtime/socket_streams.hpp"

#include <spdlog/spdlog.h>

#include "base/prefetch.hpp"
#include "runtime/socket_support.hpp"

namespace tickarena {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr size_t kInputBufferSize = 256 << 10;
/// Plaintext that is encrypted per system call. It bounds what a blocked TLS stream holds.
constexpr size_t kTlsChunkSize = 32 << 10;
/// A batch delays its first write by the preparation of this many.
constexpr size_t kBatchedWriteCountMax = 32;
/// A larger write is not batched. It bounds what a blocked plain stream holds.
constexpr size_t kBatchedWriteSizeMax = 8 << 10;
/// A client that has waited this long in the backlog of a TLS or throttled listener is closed.
/// Otherwise a backlog grows until each client times out during its handshake, and none succeeds.
constexpr Duration kBacklogDelayMax = 1800ms;
/// Clients' handshakes have a low priority until the backlog has lasted this long. Busy event loops
/// would otherwise leave them so little time that a student is dropped from it again and again.
constexpr Duration kLowPriorityBacklogDurationMax = 250ms;
/// With this many handshake steps in progress, new connections stay in their Listener.
constexpr size_t kHandshakeStepCountMax = 16;
/// With its first requests, a connection costs as much as a dozen writes. So a short iteration
/// accepts one, and a long one accepts in proportion, or a busy loop would starve its backlog.
constexpr Duration kTimePerAccept = 300us;
constexpr int64_t kAcceptCountMax = 8;
/// For accepted streams. The caller of connect() has its own timeout.
constexpr Duration kHandshakeTimeout = 10s;
/// Handlers cannot count streams that are still in a handshake, so they have their own limit. At
/// the limit, accepts pause and the timeout is shorter.
constexpr size_t kServerHandshakeCountMax = 512;
constexpr Duration kHandshakeTimeoutAtLimit = 2s;
/// Further handshakes for links between nodes, which a surge of clients must not lock out.
constexpr size_t kMutualHandshakeReserveCount = 128;
constexpr Duration kWarningInterval = 1s;
/// A closed stream is read until its end, because closing a socket with unread input resets the
/// connection and discards output. Beyond this time or count, it is released at once.
constexpr Duration kCloseTimeout = 5s;
constexpr size_t kClosingStreamCountMax = 256;
/// The timeout repeats while accepted output has not reached the kernel, for longer than an HTTP
/// response may stall.
constexpr uint8_t kCloseExtensionCountMax = 11;

Instant get_time() {
  return std::chrono::steady_clock::now();
}

size_t count_bytes(std::span<const ByteView> buffers) {
  size_t size = 0;
  for (const ByteView buffer : buffers) {
    size += buffer.size();
  }
  return size;
}

}  // namespace

SocketStreams::SocketStreams(Reactor& reactor, const TlsContext& tls_context,
                             NameResolver& resolver, PriorityNetworks& priority_networks,
                             const RuntimeOptions& options)
    : reactor_(reactor),
      tls_context_(tls_context),
      source_ip_address_(options.source_ip_address),
      shared_port_(options.shared_port),
      resolver_(resolver),
      priority_networks_(priority_networks),
      input_buffer_(kInputBufferSize) {
  reactor.set_batch_observer(std::bind_front(&SocketStreams::prefetch_input, this));
}

template <typename Callback>
auto SocketStreams::bind_stream(const Stream& stream, Callback callback) {
  return [this, stream_id = stream.id, callback](const auto&... results) {
    if (Stream* found = find_stream(stream_id)) {
      callback(*found, results...);
    }
  };
}

SocketStreams::Stream* SocketStreams::find_stream(StreamId stream_id) {
  const auto entry = streams_.find(stream_id.value);
  return entry == streams_.end() ? nullptr : entry->second.get();
}

SocketStreams::Stream& SocketStreams::add_stream(StreamHandler& handler) {
  const StreamId stream_id = last_stream_id_ = last_stream_id_.next();
  return *(streams_[stream_id.value] = std::make_unique<Stream>(stream_id, &handler));
}

void SocketStreams::end_stream(Stream& stream, const SystemError& error) {
  const StreamId stream_id = stream.id;
  StreamHandler* handler = stream.handler;
  const bool is_known_to_handler = stream.is_open || !stream.is_accepted;
  server_handshake_count_ -= stream.tls && !is_known_to_handler ? 1 : 0;
  streams_.erase(stream_id.value);
  if (handler == nullptr) {
    --closing_stream_count_;
  } else if (is_known_to_handler) {
    handler->on_stream_closed(stream_id, get_close_reason(error));
  }
}

Result<void> SocketStreams::listen(const std::string& address, const StreamOptions& options,
                                   StreamHandler& handler) {
  if ((options.uses_tls && !tls_context_.can_accept()) ||
      (options.uses_mutual_tls && !tls_context_.has_node_certificate())) {
    return make_error(ErrorCode::kInvalidArgument, "TLS on address={} needs a certificate",
                      address);
  }
  Result<std::vector<FileDescriptor>> sockets = open_listeners(resolver_, address, options);
  TICKARENA_RETURN_IF_ERROR(sockets);
  const auto add_listener = [&]() -> Listener& {
    return services_.emplace_back(reactor_, options, priority_networks_, handler).listener;
  };
  for (FileDescriptor& socket : *sockets) {
    if (!add_listener().watch_socket(std::move(socket))) {
      return make_error(ErrorCode::kIoError, "cannot listen on address={}: out of memory", address);
    }
  }
  if (options.uses_tls && !shared_port_.address.empty()) {
    add_listener().watch_channel(shared_port_);
  }
  return {};
}

bool SocketStreams::has_handshake_room(const StreamOptions& options) const {
  if (options.uses_mutual_tls) {
    return server_handshake_count_ < kServerHandshakeCountMax + kMutualHandshakeReserveCount;
  }
  return !options.uses_tls || (handshake_step_count_ < kHandshakeStepCountMax &&
                               server_handshake_count_ < kServerHandshakeCountMax);
}

bool SocketStreams::is_rate_limited(const Service& service) const {
  return service.listener.get_options().uses_tls || accept_interval_ > Duration::zero();
}

Instant SocketStreams::get_start_time(const Service& service) const {
  return !service.listener.is_empty() && has_handshake_room(service.listener.get_options())
             ? service.next_start_time
             : kNever;
}

void SocketStreams::start_connections(Service& service, int64_t count_max, Instant now) {
  service.listener.fill_queue(now, is_rate_limited(service));
  for (int64_t count = 0; count < count_max && get_start_time(service) <= now; ++count) {
    start_connection(service, now);
    if (service.listener.is_empty()) {
      service.listener.fill_queue(now, is_rate_limited(service));
    }
  }
}

void SocketStreams::start_connection(Service& service, Instant now) {
  Listener::Connection connection = service.listener.take_connection();
  const StreamOptions& options = service.listener.get_options();
  // A wait behind stalled handshakes is no sign of an overload.
  const bool was_at_limit = now < handshake_limit_reached_at_ + kBacklogDelayMax;
  if (is_rate_limited(service) &&
      is_handshake_futile(connection.socket.get(),
                          was_at_limit ? kHandshakeTimeout : kBacklogDelayMax)) {
    return;
  }
  service.next_start_time = now + accept_interval_;
  Stream& stream = add_stream(service.handler);
  stream.is_accepted = true;
  stream.has_overtaken = connection.has_overtaken;
  stream.read_size_max = options.read_size_max;
  stream.uses_mutual_tls = options.uses_mutual_tls;
  if (options.uses_tls || stream.uses_mutual_tls) {
    stream.tls = stream.uses_mutual_tls ? tls_context_.make_mutual_session(/*is_server=*/true)
                                        : tls_context_.make_server_session();
    ++server_handshake_count_;
    handshake_timeouts_.push_back({now + kHandshakeTimeout, stream.id});
  }
  start_stream(stream, connection.socket.release());
}

bool SocketStreams::has_lasting_tls_backlog() const {
  return std::ranges::any_of(services_, [now = get_time()](const Service& service) {
    return service.listener.get_options().uses_tls &&
           service.listener.get_backlog_start() <= now - kLowPriorityBacklogDurationMax;
  });
}

StreamId SocketStreams::connect(const std::string& address, const StreamOptions& options,
                                StreamHandler& handler) {
  Stream& stream = add_stream(handler);
  const std::optional<HostAndPort> parts = parse_host_and_port(address);
  if (!parts || (options.uses_mutual_tls && !tls_context_.has_node_certificate())) {
    reactor_.post(bind_stream(stream, [this, is_valid = parts.has_value()](Stream& failed) {
      fail_connect(failed,
                   is_valid ? "mutual TLS needs a certificate" : "the address is not host:port",
                   asio::error::invalid_argument);
    }));
    return stream.id;
  }
  stream.uses_mutual_tls = options.uses_mutual_tls;
  if (options.uses_mutual_tls) {
    stream.tls = tls_context_.make_mutual_session(/*is_server=*/false);
  } else if (options.uses_tls) {
    stream.tls = tls_context_.make_client_session(parts->host);
  }
  const auto on_finished = [this](Stream& dialed, int descriptor, const SystemError& error) {
    const std::shared_ptr<TcpDial> dial = std::move(dialed.dial);
    if (error) {
      fail_connect(dialed, dial->describe_problem(), error);
    } else {
      start_stream(dialed, descriptor);
    }
  };
  TcpDial::Request request{*parts, options, bind_stream(stream, on_finished)};
  if (options.source_ip_address.empty()) {
    request.options.source_ip_address = source_ip_address_;
  }
  stream.dial = std::make_shared<TcpDial>(reactor_, std::move(request));
  stream.dial->start(resolver_);
  return stream.id;
}

void SocketStreams::fail_connect(Stream& stream, std::string problem, const SystemError& error) {
  connect_failure_ = {stream.id, std::move(problem)};
  end_stream(stream, error);
}

std::string SocketStreams::get_connect_problem(StreamId stream_id) {
  if (const Stream* stream = find_stream(stream_id); stream != nullptr && !stream->is_open) {
    return stream->dial ? stream->dial->describe_problem() : "the TLS handshake has no answer";
  }
  return connect_failure_.first == stream_id ? connect_failure_.second : "";
}

void SocketStreams::start_stream(Stream& stream, int descriptor) {
  stream.socket.emplace(
      reactor_, descriptor,
      [this, stream_id = stream.id](Reactor::Events events) { handle_events(stream_id, events); },
      stream.id);
  if (stream.tls && stream.is_accepted) {
    read_input(stream);
  } else if (stream.tls) {
    start_handshake_step(stream, {});
  } else {
    stream.is_open = true;
    wait_for_input(stream);
    stream.handler->on_stream_opened(stream.id);
  }
}

void SocketStreams::start_handshake_step(Stream& stream, ByteView ciphertext) {
  struct Step {
    /// Expires if the stream ends while the step is queued.
    std::weak_ptr<TlsSession> session;
    Bytes input;
    Bytes plaintext;
    Bytes output;
    Result<bool> has_more;
  };
  const auto step = std::make_shared<Step>(Step{stream.tls, Bytes(ciphertext)});
  const bool is_public = stream.is_accepted && !stream.uses_mutual_tls;
  const size_t counted_step_count = is_public ? 1 : 0;
  handshake_step_count_ += counted_step_count;
  const auto finish_step = [this, step, counted_step_count, stream_id = stream.id] {
    handshake_step_count_ -= counted_step_count;
    if (Stream* found = find_stream(stream_id)) {
      found->has_sent_handshake |= !step->output.empty();
      ciphertext_output_ = step->output;
      wait_for_input(*found);
      handle_tls_result(*found, step->has_more, step->plaintext);
    }
  };
  // Handshakes that have begun go first.
  const Instant order = stream.has_sent_handshake || stream.has_overtaken ? Instant{} : kNever;
  const bool has_low_priority = is_public && !stream.has_overtaken && !has_lasting_tls_backlog();
  Task run_step = [this, step, finish_step] {
    if (const std::shared_ptr<TlsSession> session = step->session.lock()) {
      step->has_more = session->receive(step->input, step->plaintext, step->output);
    }
    reactor_.post(finish_step);
  };
  tls_context_.run_handshake_step(has_low_priority, order, std::move(run_step), reactor_);
}

Instant SocketStreams::poll() {
  const Instant now = get_time();
  const int64_t accept_count_max = std::clamp<int64_t>(
      (now - std::exchange(polled_at_, now)) / kTimePerAccept, 1, kAcceptCountMax);
  for (Service& service : services_) {
    start_connections(service, accept_count_max, now);
  }
  Duration timeout_reduction{};
  if (server_handshake_count_ >= kServerHandshakeCountMax) {
    timeout_reduction = kHandshakeTimeout - kHandshakeTimeoutAtLimit;
    handshake_limit_reached_at_ = now;
  }
  const Instant handshake_deadline =
      expire_streams(handshake_timeouts_, now + timeout_reduction, false);
  Instant deadline =
      std::min(handshake_deadline - timeout_reduction, expire_streams(close_timeouts_, now, true));
  for (const Service& service : services_) {
    deadline = std::min({deadline, get_start_time(service),
                         service.listener.get_fill_time(is_rate_limited(service))});
  }
  return deadline;
}

Instant SocketStreams::expire_streams(std::deque<Timeout>& timeouts, Instant now, bool is_open) {
  for (; !timeouts.empty(); timeouts.pop_front()) {
    const Timeout timeout = timeouts.front();
    if (Stream* stream = find_stream(timeout.stream_id);
        stream != nullptr && stream->is_open == is_open) {
      if (timeout.deadline > now) {
        return timeout.deadline;
      }
      if (is_open && !stream->unsent_output.empty() && !stream->has_write_failed &&
          stream->close_extension_count++ < kCloseExtensionCountMax) {
        timeouts.push_back({now + kCloseTimeout, timeout.stream_id});
      } else {
        end_stream(*stream, asio::error::timed_out);
      }
    }
  }
  return kNever;
}

void SocketStreams::select_events(Stream& stream) {
  stream.socket->select_events(
      {.input = stream.is_waiting_for_input, .room = stream.is_waiting_for_room});
}

void SocketStreams::prefetch_input(std::span<const StreamId> stream_ids) {
  StreamHandler* handler = nullptr;
  for (const StreamId stream_id : stream_ids) {
    if (const Stream* stream = find_stream(stream_id); stream != nullptr && stream->is_open) {
      prefetch_object(stream->tls.get());
      handler = stream->handler;
    }
  }
  // A busy loop has one handler for nearly all its streams.
  if (handler != nullptr) {
    handler->prefetch_input(stream_ids);
  }
}

void SocketStreams::prefetch_writes(std::span<const StreamId> stream_ids) {
  for (const StreamId stream_id : stream_ids) {
    if (const Stream* stream = find_stream(stream_id)) {
      prefetch_object(stream);
      prefetch_bytes(stream->tls.get(), stream->tls ? TlsSession::kWrittenBytes : 0);
    }
  }
}

void SocketStreams::handle_events(StreamId stream_id, Reactor::Events events) {
  // Each step may end the stream.
  Stream* stream = find_stream(stream_id);
  if (stream != nullptr && events.room && std::exchange(stream->is_waiting_for_room, false)) {
    resume_output(*stream);
    stream = find_stream(stream_id);
  }
  if (stream != nullptr && events.input && std::exchange(stream->is_waiting_for_input, false)) {
    read_input(*stream);
    stream = find_stream(stream_id);
  }
  if (stream != nullptr) {
    select_events(*stream);
  }
}

void SocketStreams::wait_for_input(Stream& stream) {
  stream.is_waiting_for_input = stream.is_reading;
  select_events(stream);
}

void SocketStreams::read_input(Stream& stream) {
  if (!stream.is_reading) {
    return;
  }
  SystemError error;
  const std::span buffer(input_buffer_.data(),
                         std::min<size_t>(input_buffer_.size(), stream.read_size_max));
  const ByteView data(buffer.data(), stream.socket->receive(buffer, error));
  if (error && error != asio::error::would_block) {
    end_stream(stream, error);
    return;
  }
  if (!stream.is_open && !data.empty()) {
    start_handshake_step(stream, data);
    return;
  }
  wait_for_input(stream);
  if (stream.handler == nullptr || data.empty()) {
    return;
  }
  if (stream.tls) {
    decrypted_input_.clear();
    const Result<bool> has_more = stream.tls->receive(data, decrypted_input_, ciphertext_output_);
    handle_tls_result(stream, has_more, decrypted_input_);
  } else {
    stream.handler->on_stream_data(stream.id, data);
  }
}

void SocketStreams::handle_tls_result(Stream& stream, const Result<bool>& has_more,
                                      ByteView plaintext) {
  const StreamId stream_id = stream.id;
  send_ciphertext(stream);
  if (!has_more && (!stream.is_accepted || stream.uses_mutual_tls)) {
    log_tls_failure(stream, has_more.error());
    connect_failure_ = {stream_id, has_more.error().message};
  }
  // A peer could otherwise request key updates without reading the replies.
  const bool has_failed = !has_more || stream.unsent_output.size() > 2 * kTlsChunkSize;
  if (!stream.is_open && stream.tls->has_completed_handshake()) {
    stream.is_open = true;
    server_handshake_count_ -= stream.is_accepted ? 1 : 0;
    stream.handler->on_stream_opened(stream_id);
  }
  // Each call of the handler may close the stream.
  Stream* current = find_stream(stream_id);
  if (current != nullptr && current->handler != nullptr && !plaintext.empty()) {
    current->handler->on_stream_data(stream_id, plaintext);
    current = find_stream(stream_id);
  }
  // A handler that has stopped reading may still answer a peer that has closed its half.
  if (current != nullptr && (has_failed || (!*has_more && current->is_reading))) {
    if (!has_failed) {
      // TLS requires a close_notify in each direction (RFC 8446, section 6.1).
      current->tls->close(ciphertext_output_);
      send_ciphertext(*current);
    }
    end_stream(*current, has_failed ? SystemError(asio::error::fault) : asio::error::eof);
  }
}

void SocketStreams::log_tls_failure(const Stream& stream, const Error& error) {
  if (const Instant now = get_time(); now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    tcp::endpoint endpoint;
    auto size = static_cast<socklen_t>(endpoint.capacity());
    getpeername(stream.socket->get_descriptor(), endpoint.data(), &size);
    spdlog::warn("peer_address={}:{}: {}", endpoint.address().to_string(), endpoint.port(),
                 error.message);
  }
}

std::string SocketStreams::get_peer_name(StreamId stream_id) {
  const Stream* stream = find_stream(stream_id);
  return stream != nullptr && stream->is_open && stream->tls ? stream->tls->get_peer_name() : "";
}

size_t SocketStreams::write(StreamId stream_id, std::span<const ByteView> buffers) {
  Stream* stream = find_stream(stream_id);
  if (stream == nullptr || stream->handler == nullptr || !stream->is_open) {
    return 0;
  }
  const size_t offered_size = count_bytes(buffers);
  if (is_batching_writes_ && offered_size <= kBatchedWriteSizeMax &&
      stream->unsent_output.empty()) {
    add_batched_write(*stream, buffers);
    return offered_size;
  }
  send_batched_writes();
  size_t size = 0;
  if (stream->unsent_output.empty()) {
    size = stream->tls ? send_encrypted(*stream, buffers) : send_buffers(*stream, buffers);
  }
  stream->is_writer_blocked |= size < offered_size;
  return size;
}

void SocketStreams::add_batched_write(Stream& stream, std::span<const ByteView> buffers) {
  const size_t offset = batched_output_.size();
  plaintext_output_.clear();
  for (const ByteView buffer : buffers) {
    (stream.tls ? plaintext_output_ : batched_output_).append(buffer);
  }
  if (stream.tls) {
    stream.tls->encrypt(plaintext_output_, batched_output_);
  }
  batched_writes_.push_back({&stream, batched_output_.size() - offset});
  if (batched_writes_.size() == kBatchedWriteCountMax) {
    send_batched_writes();
  }
}

void SocketStreams::send_batched_writes() {
  ByteView output = batched_output_;
  for (const auto [stream, size] : batched_writes_) {
    send_or_queue(*stream, output.substr(0, size));
    output.remove_prefix(size);
  }
  batched_writes_.clear();
  batched_output_.clear();
}

void SocketStreams::end_write_batch() {
  send_batched_writes();
  is_batching_writes_ = false;
}

size_t SocketStreams::send_buffers(Stream& stream, std::span<const ByteView> buffers) {
  SystemError error;
  const size_t size = stream.socket->send(buffers, error);
  if (size < count_bytes(buffers)) {
    // A failed socket reports room at once.
    stream.has_write_failed |= error && error != asio::error::would_block;
    stream.is_waiting_for_room = true;
    select_events(stream);
  }
  return size;
}

size_t SocketStreams::send_encrypted(Stream& stream, std::span<const ByteView> buffers) {
  size_t accepted_size = 0;
  size_t offset = 0;
  while (!buffers.empty() && stream.unsent_output.empty()) {
    // Small buffers share a record.
    plaintext_output_.clear();
    while (!buffers.empty() && plaintext_output_.size() < kTlsChunkSize) {
      const ByteView part =
          buffers.front().substr(offset, kTlsChunkSize - plaintext_output_.size());
      plaintext_output_.append(part);
      offset += part.size();
      if (offset == buffers.front().size()) {
        buffers = buffers.subspan(1);
        offset = 0;
      }
    }
    stream.tls->encrypt(plaintext_output_, ciphertext_output_);
    send_ciphertext(stream);
    accepted_size += plaintext_output_.size();
  }
  return accepted_size;
}

/// Sends or queues `ciphertext_output_`, and clears it.
void SocketStreams::send_ciphertext(Stream& stream) {
  send_or_queue(stream, ciphertext_output_);
  ciphertext_output_.clear();
}

void SocketStreams::send_or_queue(Stream& stream, ByteView output) {
  if (stream.unsent_output.empty() && !output.empty()) {
    output.remove_prefix(send_buffers(stream, {&output, 1}));
  }
  if (!output.empty()) {
    stream.unsent_output.append(output);
  }
}

void SocketStreams::resume_output(Stream& stream) {
  if (stream.has_write_failed) {
    // A stream that is read ends after its remaining input.
    if (!stream.is_reading) {
      end_stream(stream, asio::error::connection_reset);
    }
    return;
  }
  Bytes output;
  output.swap(stream.unsent_output);
  send_or_queue(stream, output);
  if (stream.handler == nullptr) {
    finish_output(stream);
  } else if (stream.unsent_output.empty() && std::exchange(stream.is_writer_blocked, false)) {
    stream.handler->on_stream_writable(stream.id);
  }
}

void SocketStreams::close(StreamId stream_id) {
  send_batched_writes();
  Stream* stream = find_stream(stream_id);
  if (stream == nullptr || stream->handler == nullptr) {
    return;
  }
  if (stream->is_open && stream->tls) {
    stream->tls->close(ciphertext_output_);
    send_ciphertext(*stream);
  }
  if (!stream->is_open || closing_stream_count_ >= kClosingStreamCountMax) {
    streams_.erase(stream_id.value);
    return;
  }
  stream->handler = nullptr;
  ++closing_stream_count_;
  close_timeouts_.push_back({get_time() + kCloseTimeout, stream_id});
  finish_output(*stream);
  stream->is_reading = true;
  wait_for_input(*stream);
}

void SocketStreams::finish_output(Stream& stream) {
  if (stream.unsent_output.empty()) {
    ::shutdown(stream.socket->get_descriptor(), SHUT_WR);
  }
}

void SocketStreams::set_handler(StreamId stream_id, StreamHandler& handler) {
  if (Stream* stream = find_stream(stream_id); stream != nullptr && stream->handler != nullptr) {
    stream->handler = &handler;
  }
}

void SocketStreams::set_reading(StreamId stream_id, bool is_reading) {
  if (Stream* stream = find_stream(stream_id);
      stream != nullptr && stream->handler != nullptr && stream->is_open) {
    stream->is_reading = is_reading;
    wait_for_input(*stream);
  }
}

}  // namespace tickarena

#include "net/http_server.hpp"

#include <fmt/chrono.h>

#include <map>
#include <set>
#include <utility>

#include "net/http_codec.hpp"
#include "net/output_buffer.hpp"

namespace tickarena {
namespace {

constexpr unsigned kContinueStatus = 100;
constexpr unsigned kHeaderTooLargeStatus = 431;
constexpr size_t kChunkFramingBytesMax = 20;
/// Many clients read no response before their upload ends, so a refused one is read until it pauses
/// for this long.
constexpr Duration kDiscardTimeout = 2s;
/// A request body may fall behind this rate by kBodyLagTimeoutCount transfer timeouts.
constexpr Duration kBodyTimePerByteMax = Duration(1s) / 1024;
constexpr int kBodyLagTimeoutCount = 4;

using PartCallback = std::function<void(Result<Bytes>)>;

tl::unexpected<Error> make_interruption_error() {
  return make_error(ErrorCode::kUnavailable, "the request body was interrupted");
}

struct HttpConnection {
  enum class State {
    kReadingHeader,
    kReadingBody,
    kAwaitingHandler,
    kWritingResponse,
    kAwaitingResponsePart,
    kDiscardingBody
  };

  /// An empty `part` ends a chunked body.
  void append_body_part(ByteView part) {
    // Otherwise the final line break would double the buffer that a slow client holds.
    output.get_tail().reserve(output.get_tail().size() + part.size() + kChunkFramingBytesMax);
    if (is_chunked) {
      fmt::format_to(std::back_inserter(output.get_tail()), "{:x}\r\n", part.size());
    }
    output.get_tail().append(part).append(is_chunked ? "\r\n" : "");
  }

  StreamId id;
  State state = State::kReadingHeader;
  std::unique_ptr<HttpParser<HttpRequest>> parser;
  BodyPolicy body_policy;
  /// Set while the handler waits for a part of a streamed request body.
  PartCallback on_body_part;
  BodyReader read_response_body;
  std::shared_ptr<const void> response_lease;
  bool has_request_started = false;
  bool is_chunked = false;
  bool is_keep_alive = false;
  bool is_head_request = false;
  OutputBuffer output;
  Instant read_deadline = kNever;
  Instant write_deadline = kNever;
  /// The earlier of the two.
  Instant deadline = kNever;
  /// Set while the server waits for a part of the request body.
  std::optional<Instant> body_awaited_since;
  /// The time of such waits beyond kBodyTimePerByteMax.
  Duration body_lag{};
};

using HttpState = HttpConnection::State;

}  // namespace

class HttpServer::Implementation final : private StreamHandler, private Poller {
 public:
  Implementation(Environment& environment, HttpServerOptions options, HttpHandler& handler)
      : environment_(environment), options_(std::move(options)), handler_(handler) {
    environment_.add_poller(*this);
  }

  Result<void> listen(const std::string& address, const StreamOptions& options) {
    return environment_.listen(address, options, *this);
  }

  void set_connection_count_max(size_t count) { options_.connection_count_max = count; }

  void respond(StreamId stream_id, HttpResponse response) {
    if (HttpConnection* connection = find_connection(stream_id)) {
      send_response(*connection, std::move(response));
    }
  }

  void upgrade(StreamId stream_id, const HttpRequest& request, WebSocketTransport& transport) {
    HttpConnection* connection = find_connection(stream_id);
    if (connection == nullptr) {
      return;
    }
    if (!connection->parser->get_unparsed_input().empty() || !connection->output.is_empty()) {
      reject(*connection, make_error_response({ErrorCode::kMalformed,
                                               "data was sent before the handshake completed"}));
    } else if (const Result<void> result = transport.accept(stream_id, request); !result) {
      HttpResponse response = make_error_response(result.error());
      response.headers.push_back({"Sec-WebSocket-Version", "13"});
      reject(*connection, std::move(response));
    } else {
      environment_.set_reading(stream_id, true);
      remove_connection(*connection);
    }
  }

 private:
  void on_stream_opened(StreamId stream_id) override {
    if (connections_.size() >= options_.connection_count_max) {
      if (deadlines_.empty()) {
        environment_.close(stream_id);
        return;
      }
      close_connection(connections_.at(deadlines_.begin()->second));
    }
    begin_request(connections_[stream_id] = {.id = stream_id}, {});
  }

  void on_stream_data(StreamId stream_id, ByteView data) override {
    HttpConnection& connection = connections_.at(stream_id);
    if (const std::optional<Instant> since = std::exchange(connection.body_awaited_since, {})) {
      connection.body_lag +=
          environment_.get_time() - *since - std::ssize(data) * kBodyTimePerByteMax;
      connection.body_lag = std::max(connection.body_lag, Duration{});
    }
    if (connection.state == HttpState::kDiscardingBody) {
      await_body(connection, kDiscardTimeout);
      return;
    }
    connection.parser->add_input(data);
    if (connection.state < HttpState::kAwaitingHandler) {
      if (!std::exchange(connection.has_request_started, true)) {
        set_deadline(connection, environment_.get_time() + options_.transfer_timeout);
      }
      parse_request(connection);
    } else if (connection.on_body_part) {
      deliver_body_part(connection);
    } else {
      // A pipelined request waits in the kernel until the response has left.
      environment_.set_reading(stream_id, false);
    }
  }

  void on_stream_writable(StreamId stream_id) override { flush(connections_.at(stream_id)); }

  void on_stream_closed(StreamId stream_id, CloseReason /*reason*/) override {
    remove_connection(connections_.at(stream_id));
  }

  Instant poll() override {
    while (!deadlines_.empty()) {
      const auto [deadline, stream_id] = *deadlines_.begin();
      if (deadline > environment_.get_time()) {
        return deadline;
      }
      close_connection(connections_.at(stream_id));
    }
    return kNever;
  }

  HttpConnection* find_connection(StreamId stream_id) {
    const auto entry = connections_.find(stream_id);
    return entry == connections_.end() ? nullptr : &entry->second;
  }

  void begin_request(HttpConnection& connection, ByteView input) {
    auto parser = std::make_unique<HttpParser<HttpRequest>>(options_.header_bytes_max);
    parser->add_input(input);
    connection.parser = std::move(parser);
    connection.state = HttpState::kReadingHeader;
    connection.has_request_started = false;
    connection.body_lag = {};
    connection.is_head_request = false;
    set_deadline(connection, environment_.get_time() + options_.transfer_timeout);
    // Reading resumes once the buffered requests are answered, which bounds the buffer.
    const bool is_pipelined = !connection.parser->get_unparsed_input().empty();
    environment_.set_reading(connection.id, !is_pipelined);
    if (!is_pipelined) {
      return;
    }
    environment_.post([this, stream_id = connection.id] {
      HttpConnection* pipelined = find_connection(stream_id);
      if (pipelined != nullptr && pipelined->state < HttpState::kAwaitingHandler) {
        parse_request(*pipelined);
      }
    });
  }

  void parse_request(HttpConnection& connection) {
    HttpParser<HttpRequest>& parser = *connection.parser;
    Result<bool> is_complete = parser.parse_header();
    if (!is_complete && is_complete.error().code == ErrorCode::kTooLarge) {
      HttpResponse response = make_error_response(is_complete.error());
      response.status = kHeaderTooLargeStatus;
      reject(connection, std::move(response));
      return;
    }
    if (is_complete.value_or(false)) {
      is_complete = parse_body(connection);
    }
    if (!is_complete) {
      reject(connection, make_error_response(is_complete.error()));
    } else if (*is_complete || connection.body_policy.is_streamed) {
      dispatch_request(connection);
    } else {
      environment_.set_reading(connection.id, true);
    }
  }

  void dispatch_request(HttpConnection& connection) {
    connection.state = HttpState::kAwaitingHandler;
    connection.is_keep_alive = connection.parser->is_keep_alive();
    set_deadline(connection, kNever);
    // Reading the end of the stream would close it, but a client may end its half and still listen.
    environment_.set_reading(connection.id, false);
    HttpRequest& parsed = connection.parser->get_message();
    if (!connection.body_policy.is_streamed) {
      parsed.poll_client = std::bind_front(&Implementation::poll_client, this, connection.id);
      handler_.on_http_request(connection.id, std::move(parsed));
      return;
    }
    handler_.on_http_request(connection.id, {.method = parsed.method,
                                             .target = parsed.target,
                                             .headers = parsed.headers,
                                             .read_body = std::bind_front(
                                                 &Implementation::read_body, this, connection.id)});
  }

  bool poll_client(StreamId stream_id) {
    const HttpConnection* connection = find_connection(stream_id);
    if (connection != nullptr && connection->state == HttpState::kAwaitingHandler &&
        connection->parser->get_unparsed_input().empty()) {
      environment_.set_reading(stream_id, true);
    }
    return connection != nullptr;
  }

  Result<bool> parse_body(HttpConnection& connection) {
    HttpParser<HttpRequest>& parser = *connection.parser;
    await_body(connection, options_.transfer_timeout);
    if (std::exchange(connection.state, HttpState::kReadingBody) == HttpState::kReadingBody) {
      return parser.parse_body(connection.body_policy.bytes_max);
    }
    connection.is_head_request = parser.get_message().method == "HEAD";
    if (parser.get_body_size() != 0) {
      Result<BodyPolicy> policy = handler_.admit_body(parser.get_message(), parser.get_body_size());
      TICKARENA_RETURN_IF_ERROR(policy);
      connection.body_policy = std::move(*policy);
    }
    const bool expects_continue =
        parser.is_version_1_1() &&
        has_header_token(parser.get_message().headers, "Expect", "100-continue");
    Result<bool> is_complete = parser.parse_body(connection.body_policy.bytes_max);
    if (expects_continue && is_complete && !*is_complete) {
      append_http_response(connection.output.get_tail(), {.status = kContinueStatus});
      flush(connection);
    }
    return is_complete;
  }

  void read_body(StreamId stream_id, PartCallback callback) {
    HttpConnection* connection = find_connection(stream_id);
    if (connection == nullptr ||
        (connection->state != HttpState::kAwaitingHandler && !connection->read_response_body)) {
      callback(make_interruption_error());
      return;
    }
    connection->on_body_part = std::move(callback);
    deliver_body_part(*connection);
  }

  /// Reads from the stream only while the handler waits for a part.
  void deliver_body_part(HttpConnection& connection) {
    HttpParser<HttpRequest>& parser = *connection.parser;
    Result<Bytes> part =
        (parser.is_complete() ? true : parser.parse_body(connection.body_policy.bytes_max))
            .map([&](bool /*is_complete*/) { return parser.take_body(); });
    const bool needs_input = part && part->empty() && !parser.is_complete();
    environment_.set_reading(connection.id, needs_input);
    if (needs_input) {
      await_body(connection, options_.transfer_timeout);
    } else {
      set_deadline(connection, kNever);
      std::exchange(connection.on_body_part, {})(std::move(part));
    }
  }

  void reject(HttpConnection& connection, HttpResponse response) {
    connection.is_keep_alive = false;
    send_response(connection, std::move(response));
  }

  void send_response(HttpConnection& connection, HttpResponse response) {
    const HttpParser<HttpRequest>& parser = *connection.parser;
    const bool has_size = !response.read_body || find_header(response.headers, "Content-Length");
    connection.is_chunked = !has_size && parser.is_version_1_1();
    connection.is_keep_alive &= parser.is_complete() && (has_size || connection.is_chunked);
    HttpHeaders& headers = response.headers;
    headers.insert(headers.end(), options_.response_headers.begin(),
                   options_.response_headers.end());
    headers.push_back(
        {"Date",
         fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT",
                     fmt::gmtime(environment_.get_wall_time().time_since_epoch().count()))});
    headers.push_back({"Connection", connection.is_keep_alive ? "keep-alive" : "close"});
    if (connection.is_chunked) {
      headers.push_back({"Transfer-Encoding", "chunked"});
    }
    append_http_response(connection.output.get_tail(), response, /*omits_body=*/true);
    if (!connection.is_head_request) {
      connection.read_response_body = std::move(response.read_body);
      if (!response.body.empty()) {
        connection.append_body_part(response.body);
      }
    }
    connection.response_lease = std::move(response.lease);
    write_response(connection);
  }

  void write_response(HttpConnection& connection) {
    if (!connection.read_response_body) {
      connection.on_body_part = {};
    }
    if (!connection.on_body_part) {
      set_deadline(connection, kNever);
    }
    connection.state = HttpState::kWritingResponse;
    flush(connection);
  }

  void flush(HttpConnection& connection) {
    const bool is_drained = connection.output.flush(environment_, connection.id);
    connection.output.trim(0);
    if (connection.state != HttpState::kWritingResponse) {
      return;
    }
    connection.write_deadline =
        is_drained ? kNever : environment_.get_time() + options_.transfer_timeout;
    update_deadline(connection);
    if (is_drained && connection.read_response_body) {
      read_response_part(connection);
    } else if (is_drained) {
      finish_response(connection);
    }
  }

  void read_response_part(HttpConnection& connection) {
    connection.state = HttpState::kAwaitingResponsePart;
    // Posted, so that a fast client of a fast source does not hold the event loop.
    environment_.post([this, stream_id = connection.id] {
      if (const HttpConnection* waiting = find_connection(stream_id)) {
        const BodyReader read = waiting->read_response_body;
        read([this, stream_id](const Result<Bytes>& part) { send_response_part(stream_id, part); });
      }
    });
  }

  void send_response_part(StreamId stream_id, const Result<Bytes>& part) {
    HttpConnection* connection = find_connection(stream_id);
    if (connection == nullptr) {
      return;
    }
    if (!part) {
      close_connection(*connection);
      return;
    }
    connection->append_body_part(*part);
    if (part->empty()) {
      connection->read_response_body = {};
    }
    write_response(*connection);
  }

  void finish_response(HttpConnection& connection) {
    const bool is_uploading =
        connection.body_policy.is_streamed && !connection.parser->is_complete();
    connection.body_policy = {};
    connection.response_lease.reset();
    if (connection.is_keep_alive) {
      begin_request(connection, connection.parser->get_unparsed_input());
    } else if (is_uploading) {
      connection.state = HttpState::kDiscardingBody;
      environment_.set_reading(connection.id, true);
      await_body(connection, kDiscardTimeout);
    } else {
      close_connection(connection);
    }
  }

  void await_body(HttpConnection& connection, Duration stall_timeout) {
    const Instant now = environment_.get_time();
    const Duration lag_max = kBodyLagTimeoutCount * options_.transfer_timeout;
    set_deadline(connection, now + std::min(stall_timeout, lag_max - connection.body_lag));
    connection.body_awaited_since = now;
  }

  void set_deadline(HttpConnection& connection, Instant deadline) {
    connection.body_awaited_since.reset();
    connection.read_deadline = deadline;
    update_deadline(connection);
  }

  void update_deadline(HttpConnection& connection) {
    const Instant deadline = std::min(connection.read_deadline, connection.write_deadline);
    deadlines_.erase({std::exchange(connection.deadline, deadline), connection.id});
    if (deadline != kNever) {
      deadlines_.emplace(deadline, connection.id);
    }
  }

  void close_connection(HttpConnection& connection) {
    environment_.close(connection.id);
    remove_connection(connection);
  }

  void remove_connection(HttpConnection& connection) {
    connection.write_deadline = kNever;
    set_deadline(connection, kNever);
    if (connection.on_body_part) {
      environment_.post(
          [callback = std::move(connection.on_body_part)] { callback(make_interruption_error()); });
    }
    connections_.erase(StreamId(connection.id));
  }

  Environment& environment_;
  HttpServerOptions options_;
  HttpHandler& handler_;
  std::map<StreamId, HttpConnection> connections_;
  /// Of the connections that wait for their client.
  std::set<std::pair<Instant, StreamId>> deadlines_;
};

HttpServer::HttpServer(Environment& environment, HttpServerOptions options, HttpHandler& handler)
    : implementation_(std::make_unique<Implementation>(environment, std::move(options), handler)) {}

HttpServer::~HttpServer() = default;

Result<void> HttpServer::listen(const std::string& address, const StreamOptions& options) {
  return implementation_->listen(address, options);
}

void HttpServer::set_connection_count_max(size_t count) {
  implementation_->set_connection_count_max(count);
}

void HttpServer::respond(StreamId stream_id, HttpResponse response) {
  implementation_->respond(stream_id, std::move(response));
}

void HttpServer::upgrade(StreamId stream_id, const HttpRequest& request,
                         WebSocketTransport& transport) {
  implementation_->upgrade(stream_id, request, transport);
}

}  // namespace tickarena

#include "net/http_server.hpp"

#include <map>
#include <set>
#include <utility>

#include "net/http_codec.hpp"
#include "net/output_buffer.hpp"

namespace tickarena {
namespace {

constexpr unsigned kContinueStatus = 100;
constexpr unsigned kHeaderTooLargeStatus = 431;

struct HttpConnection {
  enum class State { kReadingHeader, kReadingBody, kAwaitingHandler, kWritingResponse };

  StreamId id;
  State state = State::kReadingHeader;
  std::unique_ptr<HttpParser<HttpRequest>> parser;
  size_t body_limit = 0;
  /// Its share of HttpServerOptions::buffered_body_bytes_max.
  size_t reserved_bytes = 0;
  bool is_keep_alive = false;
  bool is_head_request = false;
  OutputBuffer output;
  Instant deadline = kNever;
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
    connection.parser->add_input(data);
    if (connection.state < HttpState::kAwaitingHandler) {
      parse_request(connection);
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
    } else if (*is_complete) {
      connection.state = HttpState::kAwaitingHandler;
      connection.is_keep_alive = parser.is_keep_alive();
      set_deadline(connection, kNever);
      handler_.on_http_request(connection.id, std::move(parser.get_message()));
    } else {
      environment_.set_reading(connection.id, true);
    }
  }

  Result<bool> parse_body(HttpConnection& connection) {
    HttpParser<HttpRequest>& parser = *connection.parser;
    if (std::exchange(connection.state, HttpState::kReadingBody) == HttpState::kReadingBody) {
      return parser.parse_body(connection.body_limit);
    }
    connection.is_head_request = parser.get_message().method == "HEAD";
    if (parser.get_body_size() != 0) {
      TICKARENA_RETURN_IF_ERROR(reserve_body(connection));
    }
    const bool expects_continue =
        has_header_token(parser.get_message().headers, "Expect", "100-continue");
    Result<bool> is_complete = parser.parse_body(connection.body_limit);
    if (expects_continue && is_complete && !*is_complete) {
      append_http_response(connection.output.get_tail(), {.status = kContinueStatus});
      flush(connection);
    }
    return is_complete;
  }

  Result<void> reserve_body(HttpConnection& connection) {
    const Result<size_t> limit = handler_.get_body_limit(connection.parser->get_message());
    TICKARENA_RETURN_IF_ERROR(limit);
    const size_t size = std::min(*limit, connection.parser->get_body_size().value_or(*limit));
    if (reserved_bytes_ + size > options_.buffered_body_bytes_max) {
      return make_error(ErrorCode::kOverloaded, "requests in progress hold {} of at most {} bytes",
                        reserved_bytes_, options_.buffered_body_bytes_max);
    }
    connection.body_limit = *limit;
    connection.reserved_bytes = size;
    reserved_bytes_ += size;
    return {};
  }

  void reject(HttpConnection& connection, HttpResponse response) {
    connection.is_keep_alive = false;
    send_response(connection, std::move(response));
  }

  void send_response(HttpConnection& connection, HttpResponse response) {
    response.headers.insert(response.headers.end(), options_.response_headers.begin(),
                            options_.response_headers.end());
    response.headers.push_back({"Connection", connection.is_keep_alive ? "keep-alive" : "close"});
    append_http_response(connection.output.get_tail(), response, connection.is_head_request);
    connection.state = HttpState::kWritingResponse;
    reserved_bytes_ -= std::exchange(connection.reserved_bytes, 0);
    flush(connection);
  }

  void flush(HttpConnection& connection) {
    const bool is_drained = connection.output.flush(environment_, connection.id);
    connection.output.trim(0);
    if (connection.state != HttpState::kWritingResponse) {
      return;
    }
    if (!is_drained) {
      set_deadline(connection, environment_.get_time() + options_.transfer_timeout);
    } else if (connection.is_keep_alive) {
      begin_request(connection, connection.parser->get_unparsed_input());
    } else {
      close_connection(connection);
    }
  }

  void set_deadline(HttpConnection& connection, Instant deadline) {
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
    set_deadline(connection, kNever);
    reserved_bytes_ -= connection.reserved_bytes;
    connections_.erase(StreamId(connection.id));
  }

  Environment& environment_;
  const HttpServerOptions options_;
  HttpHandler& handler_;
  std::map<StreamId, HttpConnection> connections_;
  /// Of the connections that wait for their client.
  std::set<std::pair<Instant, StreamId>> deadlines_;
  size_t reserved_bytes_ = 0;
};

HttpServer::HttpServer(Environment& environment, HttpServerOptions options, HttpHandler& handler)
    : implementation_(std::make_unique<Implementation>(environment, std::move(options), handler)) {}

HttpServer::~HttpServer() = default;

Result<void> HttpServer::listen(const std::string& address, const StreamOptions& options) {
  return implementation_->listen(address, options);
}

void HttpServer::respond(StreamId stream_id, HttpResponse response) {
  implementation_->respond(stream_id, std::move(response));
}

void HttpServer::upgrade(StreamId stream_id, const HttpRequest& request,
                         WebSocketTransport& transport) {
  implementation_->upgrade(stream_id, request, transport);
}

}  // namespace tickarena

#include "net/http_client.hpp"

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "net/http_codec.hpp"
#include "net/output_buffer.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kResponseHeaderBytesMax = 32 << 10;

struct Exchange {
  std::string address;
  bool uses_tls = false;
  bool is_keep_alive = false;
  Duration timeout{};
  Instant deadline;
  HttpClient::Callback callback;
  HttpClient::BodyObserver on_body;
  /// Empty during a read, and after the last one.
  BodyReader read_request_body;
  bool is_head_request = false;
  OutputBuffer output;
  HttpParser<HttpResponse> parser{kResponseHeaderBytesMax};
};

struct IdleStream {
  StreamId stream_id;
  std::string address;
  bool uses_tls = false;
};

}  // namespace

class HttpClient::Implementation final : private StreamHandler, private Poller {
 public:
  explicit Implementation(Environment& environment) : environment_(environment) {
    environment_.add_poller(*this);
  }

  void send_request(std::string_view base_url, HttpRequest request, Duration timeout,
                    Callback callback, BodyObserver on_body) {
    const Result<Url> url = parse_url(base_url);
    if (!url) {
      environment_.post([callback = std::move(callback), error = url.error()] {
        callback(tl::unexpected(error));
      });
      return;
    }
    const bool is_keep_alive = has_header_token(request.headers, "Connection", "keep-alive");
    const bool reuses_stream = is_keep_alive && idle_stream_ &&
                               idle_stream_->address == url->address &&
                               idle_stream_->uses_tls == url->uses_tls;
    const StreamId stream_id =
        reuses_stream ? std::exchange(idle_stream_, std::nullopt).value().stream_id
                      : environment_.connect(url->address, {.uses_tls = url->uses_tls}, *this);
    Exchange& exchange = exchanges_[stream_id];
    exchange.address = url->address;
    exchange.uses_tls = url->uses_tls;
    exchange.is_keep_alive = is_keep_alive && !request.read_body;
    exchange.timeout = timeout;
    exchange.callback = std::move(callback);
    exchange.on_body = std::move(on_body);
    exchange.read_request_body = request.read_body;
    exchange.is_head_request = request.method == "HEAD";
    request.target.insert(0, url->target, 0, url->target.find_last_not_of('/') + 1);
    if (!is_keep_alive) {
      request.headers.push_back({"Connection", "close"});
    }
    append_http_request(exchange.output.get_tail(), request, url->address);
    restart_timeout(stream_id, exchange);
    if (reuses_stream) {
      on_stream_writable(stream_id);
    }
  }

 private:
  void restart_timeout(StreamId stream_id, Exchange& exchange) {
    deadlines_.erase({exchange.deadline, stream_id});
    exchange.deadline = environment_.get_time() + exchange.timeout;
    deadlines_.emplace(exchange.deadline, stream_id);
  }

  void on_stream_opened(StreamId stream_id) override { on_stream_writable(stream_id); }

  void on_stream_writable(StreamId stream_id) override {
    if (is_idle(stream_id)) {
      return;
    }
    Exchange& exchange = exchanges_.at(stream_id);
    if (!exchange.output.flush(environment_, stream_id) || !exchange.read_request_body) {
      return;
    }
    environment_.post([this, stream_id, read = std::exchange(exchange.read_request_body, {})] {
      if (exchanges_.contains(stream_id)) {
        read([=, this](const Result<Bytes>& part) { send_part(stream_id, read, part); });
      }
    });
  }

  void send_part(StreamId stream_id, const BodyReader& read, const Result<Bytes>& part) {
    const auto entry = exchanges_.find(stream_id);
    if (entry == exchanges_.end()) {
      return;
    }
    if (!part) {
      environment_.close(stream_id);
      finish_exchange(stream_id, tl::unexpected(part.error()));
    } else if (!part->empty()) {
      entry->second.output.get_tail() += *part;
      entry->second.read_request_body = read;
      on_stream_writable(stream_id);
    }
  }

  void on_stream_data(StreamId stream_id, ByteView data) override {
    if (is_idle(stream_id)) {
      close_idle_stream();
      return;
    }
    Exchange& exchange = exchanges_.at(stream_id);
    restart_timeout(stream_id, exchange);
    exchange.parser.add_input(data);
    Result<bool> is_complete = exchange.parser.parse_header();
    if (is_complete.value_or(false) && !exchange.is_head_request) {
      is_complete = exchange.parser.parse_body(kResponseBytesMax);
      if (exchange.on_body) {
        exchange.on_body(exchange.parser.get_partial_body());
      }
    }
    if (is_complete.value_or(true)) {
      release_stream(stream_id, exchange);
      finish_exchange(stream_id, is_complete.map([&](bool) {
        return std::move(exchange.parser.get_message());
      }));
    }
  }

  void on_stream_closed(StreamId stream_id, CloseReason /*reason*/) override {
    if (is_idle(stream_id)) {
      idle_stream_.reset();
      return;
    }
    Exchange& exchange = exchanges_.at(stream_id);
    if (exchange.parser.parse_end_of_stream()) {
      finish_exchange(stream_id, std::move(exchange.parser.get_message()));
    } else {
      finish_exchange(stream_id,
                      make_error(ErrorCode::kUnavailable,
                                 "the connection to address={} failed before a response{}",
                                 exchange.address, format_cause(stream_id)));
    }
  }

  Instant poll() override {
    if (deadlines_.empty()) {
      return kNever;
    }
    const auto [deadline, stream_id] = *deadlines_.begin();
    if (deadline <= environment_.get_time()) {
      const std::string cause = format_cause(stream_id);
      environment_.close(stream_id);
      finish_exchange(stream_id,
                      make_error(ErrorCode::kTimeout, "the request to address={} timed out{}",
                                 exchanges_.at(stream_id).address, cause));
    }
    return deadline;
  }

  [[nodiscard]] bool is_idle(StreamId stream_id) const {
    return idle_stream_ && idle_stream_->stream_id == stream_id;
  }

  void close_idle_stream() {
    if (const std::optional<IdleStream> stream = std::exchange(idle_stream_, std::nullopt)) {
      environment_.close(stream->stream_id);
    }
  }

  /// Keeps the stream for the next request if both directions are at the end of a message.
  void release_stream(StreamId stream_id, const Exchange& exchange) {
    const HttpParser<HttpResponse>& parser = exchange.parser;
    if (exchange.is_keep_alive && exchange.output.is_empty() && parser.is_complete() &&
        parser.is_keep_alive() && parser.get_unparsed_input().empty()) {
      close_idle_stream();
      idle_stream_ = {stream_id, exchange.address, exchange.uses_tls};
    } else {
      environment_.close(stream_id);
    }
  }

  std::string format_cause(StreamId stream_id) {
    const std::string problem = environment_.get_connect_problem(stream_id);
    return problem.empty() ? "" : ": " + problem;
  }

  void finish_exchange(StreamId stream_id, Result<HttpResponse> response) {
    const auto entry = exchanges_.extract(stream_id);
    deadlines_.erase({entry.mapped().deadline, stream_id});
    entry.mapped().callback(std::move(response));
  }

  Environment& environment_;
  std::map<StreamId, Exchange> exchanges_;
  std::set<std::pair<Instant, StreamId>> deadlines_;
  std::optional<IdleStream> idle_stream_;
};

HttpClient::HttpClient(Environment& environment)
    : implementation_(std::make_unique<Implementation>(environment)) {}

HttpClient::~HttpClient() = default;

void HttpClient::send_request(std::string_view base_url, const HttpRequest& request,
                              Duration timeout, Callback callback, BodyObserver on_body) {
  implementation_->send_request(base_url, request, timeout, std::move(callback),
                                std::move(on_body));
}

}  // namespace tickarena

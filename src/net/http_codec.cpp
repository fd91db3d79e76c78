#include "net/http_codec.hpp"

#include <algorithm>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/serializer.hpp>
#include <boost/beast/http/string_body.hpp>

namespace tickarena {
namespace {

namespace http = boost::beast::http;

constexpr unsigned kHttpVersion = 11;

/// As http::string_body, which would allocate the whole Content-Length before any of it arrives.
struct GrowingBody : http::string_body {
  struct reader : http::string_body::reader {  // NOLINT(readability-identifier-naming)
    using http::string_body::reader::reader;

    static void init(const boost::optional<uint64_t>& /*size*/, boost::beast::error_code& error) {
      error = {};
    }
  };
};

template <bool kIsRequest>
void append_header(Bytes& output, http::message<kIsRequest, http::empty_body>& message,
                   const HttpHeaders& headers) {
  message.version(kHttpVersion);
  for (const HttpHeader& header : headers) {
    message.insert(header.name, header.value);
  }
  http::serializer<kIsRequest, http::empty_body> serializer(message);
  boost::beast::error_code error;
  serializer.next(error, [&](boost::beast::error_code&, const auto& buffers) {
    output += boost::beast::buffers_to_string(buffers);
  });
}

void copy_start_line(const http::request_header<>& header, HttpRequest& request) {
  request.method = header.method_string();
  request.target = normalize_target(header.target());
}

void copy_start_line(const http::response_header<>& header, HttpResponse& response) {
  response.status = header.result_int();
}

/// The rules of RFC 9112, sections 3.2 and 6.1, that Beast leaves to its caller. A proxy could
/// otherwise disagree with this server about where a request ends, or whose it is.
Result<void> validate_header(const http::request_header<>& header) {
  const bool is_version_1_1 = header.version() == kHttpVersion;
  const size_t host_count = header.count(http::field::host);
  if (host_count > 1 || (host_count == 0 && is_version_1_1) ||
      header[http::field::host].find_first_of(" \t/@,") != std::string_view::npos) {
    return make_error(ErrorCode::kMalformed, "the request needs exactly one valid Host header");
  }
  if (header.count(http::field::authorization) > 1) {
    return make_error(ErrorCode::kMalformed, "the request has several Authorization headers");
  }
  const size_t coding_count = header.count(http::field::transfer_encoding);
  if (coding_count > 0 &&
      (coding_count > 1 || !is_version_1_1 ||
       !equals_ignoring_case(header[http::field::transfer_encoding], "chunked"))) {
    return make_error(ErrorCode::kMalformed, "Transfer-Encoding must be chunked, in HTTP/1.1");
  }
  return {};
}

}  // namespace

template <typename Message>
struct HttpParser<Message>::State {
  /// Parses buffered input until it is exhausted or `is_finished` returns true.
  template <typename IsFinished>
  Result<bool> parse_until(IsFinished is_finished) {
    boost::beast::error_code error;
    ByteView unparsed = input;
    while (!is_finished() && !unparsed.empty() && !error) {
      unparsed.remove_prefix(parse_part(unparsed, error));
    }
    input.erase(0, input.size() - unparsed.size());
    if (error == http::error::header_limit) {
      return make_error(ErrorCode::kTooLarge, "the HTTP header exceeds the maximum of {} bytes",
                        header_bytes_max);
    }
    if (error == http::error::body_limit) {
      return make_body_limit_error();
    }
    if (error && error != http::error::need_more) {
      return make_error(ErrorCode::kMalformed, "invalid HTTP message: {}", error.message());
    }
    return is_finished();
  }

  /// Parses one header, chunk header, trailer or run of body bytes, and returns the bytes consumed.
  /// Beast limits a header only per call and a trailer not at all, and throws on a field of 64 KiB,
  /// so it never sees a byte beyond the limit.
  size_t parse_part(ByteView unparsed, boost::beast::error_code& error) {
    const bool is_header = !parser.is_header_done();
    const size_t size_max = header_bytes_max - (is_header ? header_byte_count : 0);
    const size_t size = parser.put(boost::asio::buffer(unparsed, size_max), error);
    header_byte_count += is_header ? size : 0;
    if (error == http::error::need_more && unparsed.size() >= size_max) {
      error = http::error::header_limit;
    }
    return size;
  }

  [[nodiscard]] tl::unexpected<Error> make_body_limit_error() const {
    return make_error(ErrorCode::kTooLarge, "the HTTP body exceeds the maximum of {} bytes",
                      body_bytes_max.value_or(0));
  }

  uint32_t header_bytes_max = 0;
  size_t header_byte_count = 0;
  std::optional<size_t> body_bytes_max;
  Bytes input;
  http::parser<std::same_as<Message, HttpRequest>, GrowingBody> parser;
  Message message;
};

template <typename Message>
HttpParser<Message>::HttpParser(uint32_t header_bytes_max) : state_(std::make_unique<State>()) {
  state_->header_bytes_max = header_bytes_max;
  state_->parser.header_limit(header_bytes_max);
  state_->parser.body_limit(boost::none);
}

template <typename Message>
HttpParser<Message>::~HttpParser() = default;

template <typename Message>
void HttpParser<Message>::add_input(ByteView data) {
  state_->input.append(data);
}

template <typename Message>
Result<bool> HttpParser<Message>::parse_header() {
  auto& parser = state_->parser;
  if (parser.is_header_done()) {
    return true;
  }
  if (!parser.got_some()) {
    // RFC 9112, section 2.2: empty lines may precede a message.
    state_->input.erase(0, state_->input.find_first_not_of("\r\n"));
  }
  Result<bool> is_complete = state_->parse_until([&] { return parser.is_header_done(); });
  if (is_complete.value_or(false)) {
    if constexpr (std::same_as<Message, HttpRequest>) {
      TICKARENA_RETURN_IF_ERROR(validate_header(parser.get()));
    }
    copy_start_line(parser.get(), state_->message);
    for (const auto& field : parser.get()) {
      state_->message.headers.push_back({field.name_string(), field.value()});
    }
  }
  return is_complete;
}

template <typename Message>
Result<bool> HttpParser<Message>::parse_body(size_t body_bytes_max) {
  auto& parser = state_->parser;
  if (!state_->body_bytes_max) {
    state_->body_bytes_max = body_bytes_max;
    parser.body_limit(body_bytes_max);
  }
  if (parser.content_length().value_or(0) > body_bytes_max) {
    return state_->make_body_limit_error();
  }
  Result<bool> is_complete = state_->parse_until([&] { return parser.is_done(); });
  if (is_complete.value_or(false)) {
    state_->message.body = std::move(parser.get().body());
  }
  return is_complete;
}

template <typename Message>
bool HttpParser<Message>::parse_end_of_stream() {
  if (!state_->parser.is_header_done() || !state_->parser.need_eof()) {
    return false;
  }
  state_->message.body = std::move(state_->parser.get().body());
  return true;
}

template <typename Message>
Message& HttpParser<Message>::get_message() {
  return state_->message;
}

template <typename Message>
ByteView HttpParser<Message>::get_partial_body() const {
  return state_->parser.get().body();
}

template <typename Message>
Bytes HttpParser<Message>::take_body() {
  return std::exchange(is_complete() ? state_->message.body : state_->parser.get().body(), {});
}

template <typename Message>
bool HttpParser<Message>::is_complete() const {
  return state_->parser.is_done();
}

template <typename Message>
bool HttpParser<Message>::is_version_1_1() const {
  return state_->parser.get().version() == kHttpVersion;
}

template <typename Message>
std::optional<uint64_t> HttpParser<Message>::get_body_size() const {
  if (state_->parser.chunked()) {
    return std::nullopt;
  }
  return state_->parser.content_length().value_or(0);
}

template <typename Message>
bool HttpParser<Message>::is_keep_alive() const {
  return state_->parser.keep_alive();
}

template <typename Message>
ByteView HttpParser<Message>::get_unparsed_input() const {
  return state_->input;
}

template class HttpParser<HttpRequest>;
template class HttpParser<HttpResponse>;

void append_http_request(Bytes& output, const HttpRequest& request, std::string_view host) {
  http::request<http::empty_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, host);
  if (!request.read_body && (request.method != "GET" || !request.body.empty())) {
    message.content_length(request.body.size());
  }
  append_header(output, message, request.headers);
  output += request.body;
}

void append_http_response(Bytes& output, const HttpResponse& response, bool omits_body) {
  http::response<http::empty_body> message;
  message.result(response.status);
  const bool has_body = response.status >= 200 && message.result() != http::status::no_content &&
                        message.result() != http::status::not_modified;
  if (has_body && !response.read_body) {
    message.content_length(response.body.size());
  }
  append_header(output, message, response.headers);
  if (has_body && !omits_body) {
    output += response.body;
  }
}

bool has_header_token(const HttpHeaders& headers, std::string_view name, std::string_view token) {
  return std::ranges::any_of(headers, [&](const HttpHeader& header) {
    return equals_ignoring_case(header.name, name) && http::token_list(header.value).exists(token);
  });
}

}  // namespace tickarena

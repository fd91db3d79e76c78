#include "net/http_codec.hpp"

#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/serializer.hpp>
#include <boost/beast/http/string_body.hpp>

namespace tickarena {
namespace {

namespace http = boost::beast::http;

constexpr unsigned kHttpVersion = 11;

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
  request.target = header.target();
}

void copy_start_line(const http::response_header<>& header, HttpResponse& response) {
  response.status = header.result_int();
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
      unparsed.remove_prefix(parser.put(boost::asio::buffer(unparsed), error));
    }
    input.erase(0, input.size() - unparsed.size());
    // The size check also covers chunk headers and trailers, which the parser does not limit.
    if (error == http::error::header_limit ||
        (error == http::error::need_more && input.size() > header_bytes_max)) {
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

  [[nodiscard]] tl::unexpected<Error> make_body_limit_error() const {
    return make_error(ErrorCode::kTooLarge, "the HTTP body exceeds the maximum of {} bytes",
                      body_bytes_max.value_or(0));
  }

  uint32_t header_bytes_max = 0;
  std::optional<size_t> body_bytes_max;
  Bytes input;
  http::parser<std::same_as<Message, HttpRequest>, http::string_body> parser;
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
  Result<bool> is_complete = state_->parse_until([&] { return parser.is_header_done(); });
  if (is_complete.value_or(false)) {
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
  if (request.method != "GET" || !request.body.empty()) {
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
  if (has_body) {
    message.content_length(response.body.size());
  }
  append_header(output, message, response.headers);
  if (has_body && !omits_body) {
    output += response.body;
  }
}

bool has_header_token(const HttpHeaders& headers, std::string_view name, std::string_view token) {
  return http::token_list(find_header(headers, name).value_or("")).exists(token);
}

}  // namespace tickarena

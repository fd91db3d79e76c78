#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena {

struct HttpHeader {
  std::string name;
  std::string value;
};

using HttpHeaders = std::vector<HttpHeader>;

[[nodiscard]] bool equals_ignoring_case(std::string_view left, std::string_view right);

/// Returns the value of the first header called `name`, ignoring case.
[[nodiscard]] std::optional<std::string_view> find_header(const HttpHeaders& headers,
                                                          std::string_view name);

/// Reads a body that is not held in memory. It calls its callback once, possibly during the call,
/// with the next part, which is empty at the end. One read may be in progress at a time.
using BodyReader = std::function<void(std::function<void(Result<Bytes> part)> callback)>;

struct HttpRequest {
  std::string method = "GET";
  /// The path and query, such as "/v1/arenas?limit=10".
  std::string target = "/";
  HttpHeaders headers;
  Bytes body;
  /// Replaces `body` if it is streamed.
  BodyReader read_body;
  /// Set by a server, unless the body is streamed. Returns false once the client has gone. From the
  /// first call on, so has one that only ends its half of the stream, which TCP cannot tell apart.
  std::function<bool()> poll_client;

  /// Returns `target` without its query.
  [[nodiscard]] std::string_view get_path() const;
  /// Returns the value of the query parameter `name`, percent-decoded.
  [[nodiscard]] std::optional<std::string> find_query_parameter(std::string_view name) const;
};

struct HttpResponse {
  unsigned status = 200;
  HttpHeaders headers;
  Bytes body;
  /// If set, a server reads the rest of the body from it as fast as the client takes it. An error
  /// closes the stream, so that the client sees an incomplete response.
  BodyReader read_body;
  /// A server holds it until the response has left or the stream has closed.
  std::shared_ptr<const void> lease;
};

/// Returns the origin form of a request target, with unreserved characters percent-decoded.
[[nodiscard]] std::string normalize_target(std::string_view target);

/// Returns the HTTP status that reports `code`.
[[nodiscard]] unsigned get_http_status(ErrorCode code);

/// Returns a response with the body {"error": {"code": ..., "message": ...}}.
[[nodiscard]] HttpResponse make_error_response(const Error& error);

/// An "http", "https", "ws" or "wss" URL.
struct Url {
  bool uses_tls = false;
  /// "host:port"
  std::string address;
  /// The path and query; "/" if the URL has none.
  std::string target;
};

[[nodiscard]] Result<Url> parse_url(std::string_view url);

}  // namespace tickarena

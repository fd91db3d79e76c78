#pragma once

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

struct HttpRequest {
  std::string method = "GET";
  /// The path and query, such as "/v1/arenas?limit=10".
  std::string target = "/";
  HttpHeaders headers;
  Bytes body;

  /// Returns `target` without its query.
  [[nodiscard]] std::string_view get_path() const;
  /// Returns the value of the query parameter `name`, without percent-decoding.
  [[nodiscard]] std::optional<std::string_view> find_query_parameter(std::string_view name) const;
};

struct HttpResponse {
  unsigned status = 200;
  HttpHeaders headers;
  Bytes body;
};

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

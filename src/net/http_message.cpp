#include "net/http_message.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <nlohmann/json.hpp>

namespace tickarena {
namespace {

/// Decodes the escapes of the bytes that `is_decoded` selects. A malformed escape stays as it is.
std::string decode_percents(std::string_view text, bool (*is_decoded)(int byte)) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    const std::string_view digits = text.substr(index + 1, 2);
    uint8_t byte = 0;
    if (text[index] == '%' && digits.size() == 2 &&
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr == digits.end() &&
        is_decoded(byte)) {
      decoded += static_cast<char>(byte);
      index += 2;
    } else {
      decoded += text[index];
    }
  }
  return decoded;
}

}  // namespace

std::string normalize_target(std::string_view target) {
  std::string prefix;
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (equals_ignoring_case(target.substr(0, scheme.size()), scheme)) {
      target.remove_prefix(std::min(target.size(), target.find_first_of("/?", scheme.size())));
      prefix = target.starts_with('/') ? "" : "/";
    }
  }
  return prefix + decode_percents(target, [](int byte) {
           return std::isalnum(byte) != 0 || byte == '-' || byte == '.' || byte == '_' ||
                  byte == '~';
         });
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, [](unsigned char first, unsigned char second) {
    return std::tolower(first) == std::tolower(second);
  });
}

std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name) {
  for (const HttpHeader& header : headers) {
    if (equals_ignoring_case(header.name, name)) {
      return header.value;
    }
  }
  return std::nullopt;
}

std::string_view HttpRequest::get_path() const {
  return std::string_view(target).substr(0, target.find('?'));
}

std::optional<std::string> HttpRequest::find_query_parameter(std::string_view name) const {
  std::string_view query = std::string_view(target).substr(get_path().size());
  while (!query.empty()) {
    query.remove_prefix(1);
    const std::string_view parameter = query.substr(0, query.find('&'));
    if (parameter.starts_with(name) && parameter.substr(name.size()).starts_with('=')) {
      return decode_percents(parameter.substr(name.size() + 1), [](int /*byte*/) { return true; });
    }
    query.remove_prefix(parameter.size());
  }
  return std::nullopt;
}

unsigned get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kMalformed:
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kProtocolViolation:
    case ErrorCode::kUnsupportedVersion:
      return 400;
    case ErrorCode::kUnauthenticated:
    case ErrorCode::kTokenExpired:
    case ErrorCode::kTokenRevoked:
      return 401;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kTickClosed:
    case ErrorCode::kSuspended:
    case ErrorCode::kConflict:
    case ErrorCode::kOutcomeUnknown:
      return 409;
    case ErrorCode::kTooLarge:
      return 413;
    case ErrorCode::kRateLimited:
    case ErrorCode::kLimitExceeded:
      return 429;
    case ErrorCode::kNoQuorum:
    case ErrorCode::kOverloaded:
    case ErrorCode::kUnavailable:
      return 503;
    case ErrorCode::kTimeout:
      return 504;
    default:
      return 500;
  }
}

HttpResponse make_error_response(const Error& error) {
  const nlohmann::json body = {
      {"error", {{"code", get_error_name(error.code)}, {"message", error.message}}}};
  HttpResponse response{
      .status = get_http_status(error.code),
      .headers = {{"Content-Type", "application/json"}},
      // The message may quote a client's bytes, which need not be UTF-8.
      .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'};
  if (response.status == 401) {
    response.headers.push_back({"WWW-Authenticate", "Bearer"});
  } else if (response.status == 503 || error.code == ErrorCode::kRateLimited) {
    response.headers.push_back({"Retry-After", "1"});
  }
  return response;
}

Result<Url> parse_url(std::string_view url) {
  constexpr std::string_view kSeparator = "://";
  const std::string_view scheme = url.substr(0, url.find(kSeparator));
  const bool uses_tls = scheme == "https" || scheme == "wss";
  const std::string_view rest = url.substr(std::min(url.size(), scheme.size() + kSeparator.size()));
  const std::string_view authority = rest.substr(0, rest.find('/'));
  const bool is_printable = std::ranges::all_of(url, [](char byte) { return byte > ' '; });
  if ((!uses_tls && scheme != "http" && scheme != "ws") || authority.empty() || !is_printable) {
    return make_error(ErrorCode::kInvalidArgument, "url={} is not an http, https, ws or wss URL",
                      url);
  }
  Url parsed{.uses_tls = uses_tls,
             .address = std::string(authority),
             .target = rest == authority ? "/" : std::string(rest.substr(authority.size()))};
  if (authority.ends_with(']') || authority.find(':') == std::string_view::npos) {
    parsed.address += uses_tls ? ":443" : ":80";
  }
  return parsed;
}

}  // namespace tickarena

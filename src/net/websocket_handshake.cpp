#include "net/websocket_handshake.hpp"

#include <openssl/sha.h>

#include <array>

#include "net/http_codec.hpp"

#include "net/base64.hpp"

namespace tickarena {
namespace {

constexpr const char* kKeyHeader = "Sec-WebSocket-Key";
constexpr const char* kAcceptHeader = "Sec-WebSocket-Accept";
constexpr const char* kVersionHeader = "Sec-WebSocket-Version";
constexpr const char* kVersion = "13";
constexpr size_t kEncodedKeySize = 24;

std::string compute_accept_value(std::string_view key) {
  const std::string text = std::string(key) + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return encode_base64({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

bool has_upgrade_headers(const HttpHeaders& headers) {
  return has_header_token(headers, "Connection", "upgrade") &&
         has_header_token(headers, "Upgrade", "websocket");
}

}  // namespace

HttpRequest make_upgrade_request(std::string target, ByteView nonce) {
  return {.target = std::move(target),
          .headers = {{"Connection", "Upgrade"},
                      {"Upgrade", "websocket"},
                      {kVersionHeader, kVersion},
                      {kKeyHeader, encode_base64({reinterpret_cast<const char*>(nonce.data()),
                                                  nonce.size()})}}};
}

Result<HttpResponse> make_upgrade_response(const HttpRequest& request) {
  const std::string_view key = find_header(request.headers, kKeyHeader).value_or("");
  if (request.method != "GET" || !has_upgrade_headers(request.headers) ||
      key.size() != kEncodedKeySize) {
    return make_error(ErrorCode::kMalformed, "path={} needs a WebSocket handshake",
                      request.get_path());
  }
  if (const auto version = find_header(request.headers, kVersionHeader); version != kVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{}={} is not {}", kVersionHeader,
                      version.value_or(""), kVersion);
  }
  return HttpResponse{.status = 101,
                      .headers = {{"Connection", "Upgrade"},
                                  {"Upgrade", "websocket"},
                                  {kAcceptHeader, compute_accept_value(key)}}};
}

bool is_upgrade_accepted(const HttpRequest& request, const HttpResponse& response) {
  return response.status == 101 && has_upgrade_headers(response.headers) &&
         find_header(response.headers, kAcceptHeader) ==
             compute_accept_value(find_header(request.headers, kKeyHeader).value_or(""));
}

}  // namespace tickarena

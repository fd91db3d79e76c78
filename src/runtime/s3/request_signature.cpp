#include "runtime/s3/request_signature.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

namespace tickarena {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

std::string format_digest(const Digest& digest) {
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string compute_sha256_text(ByteView content) {
  Digest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(), digest.data());
  return format_digest(digest);
}

template <typename Key>
Digest compute_hmac(const Key& key, std::string_view text) {
  Digest digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr);
  return digest;
}

/// Omits the scheme's default port, as a proxy before the store may do.
std::string_view get_host_value(std::string_view endpoint) {
  const std::string_view default_port = endpoint.starts_with("https:") ? ":443" : ":80";
  endpoint.remove_prefix(endpoint.find("//") + 2);
  endpoint.remove_suffix(endpoint.ends_with(default_port) ? default_port.size() : 0);
  return endpoint;
}

}  // namespace

std::vector<std::string> make_signed_headers(const UnsignedRequest& request) {
  constexpr std::string_view kHeaderNames = "host;x-amz-content-sha256;x-amz-date";
  const std::string timestamp = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(request.unix_s));
  const std::string date = timestamp.substr(0, timestamp.find('T'));
  const std::string content_digest = compute_sha256_text(request.content);
  const std::string_view host = get_host_value(request.endpoint);
  const std::string canonical_request = fmt::format(
      "{}\n{}\n\nhost:{}\nx-amz-content-sha256:{}\nx-amz-date:{}\n\n{}\n{}", request.method,
      request.path, host, content_digest, timestamp, kHeaderNames, content_digest);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, request.region);
  const std::string signed_text = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                              compute_sha256_text(canonical_request));
  const size_t colon_index = request.credentials.find(':');
  Digest digest =
      compute_hmac(fmt::format("AWS4{}", request.credentials.substr(colon_index + 1)), date);
  for (const std::string_view text :
       std::array<std::string_view, 4>{request.region, "s3", "aws4_request", signed_text}) {
    digest = compute_hmac(digest, text);
  }
  return {
      fmt::format("Host: {}", host), "x-amz-content-sha256: " + content_digest,
      "x-amz-date: " + timestamp,
      fmt::format(
          "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
          request.credentials.substr(0, colon_index), scope, kHeaderNames, format_digest(digest))};
}

}  // namespace tickarena

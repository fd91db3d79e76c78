#pragma once

#include <ctime>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"

/// AWS Signature Version 4. libcurl 7.88 has a signer, but it can use only the local time.
namespace tickarena {

struct UnsignedRequest {
  std::string_view method;
  /// "SCHEME://HOST" or "SCHEME://HOST:PORT".
  std::string_view endpoint;
  /// Begins with '/', and has neither a query nor a character that needs percent-encoding.
  std::string_view path;
  ByteView content;
  std::string_view region;
  /// "ACCESS_KEY_ID:SECRET_ACCESS_KEY".
  std::string_view credentials;
  std::time_t unix_s = 0;
};

/// Returns the lines of the signed headers, which include Host, and of Authorization.
[[nodiscard]] std::vector<std::string> make_signed_headers(const UnsignedRequest& request);

}  // namespace tickarena

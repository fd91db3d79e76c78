#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "runtime/openssl_support.hpp"

namespace tickarena {

/// Reads the server name (SNI) from the first bytes of a TLS connection.
class ClientHelloReader {
 public:
  ClientHelloReader();

  /// Returns nothing while `input` is an incomplete ClientHello. The name is in lower case, and
  /// empty if `input` has none or is not TLS.
  [[nodiscard]] std::optional<std::string> read_server_name(ByteView input) const;

 private:
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace tickarena

#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "base/bytes.hpp"
#include "runtime/openssl_support.hpp"
#include "runtime/runtime.hpp"

namespace tickarena {

/// One end of a TLS connection, as a transformation of bytes. Each method appends the bytes that
/// must be sent to the peer to `output`. It holds no buffer between calls, except a partial record.
class TlsSession {
 public:
  /// Takes ownership of `connection`.
  explicit TlsSession(SSL* connection);
  TlsSession(const TlsSession&) = delete;

  /// Advances the handshake with all of `ciphertext` and appends what it decrypts to `plaintext`.
  /// A client starts by passing no bytes. Returns false once the peer has closed the connection.
  Result<bool> receive(ByteView ciphertext, Bytes& plaintext, Bytes& output);
  /// Does nothing after a failure of receive().
  void encrypt(ByteView plaintext, Bytes& output);
  void close(Bytes& output);

  [[nodiscard]] bool has_completed_handshake() const { return has_completed_handshake_; }

 private:
  static const BIO_METHOD* get_bio_method();

  OpenSslPointer<SSL, SSL_free> connection_;
  bool has_completed_handshake_ = false;
  /// The arguments of the current call, for the BIO.
  ByteView input_;
  Bytes* output_ = nullptr;
};

/// The certificates of a process. Thread-safe.
class TlsContext {
 public:
  static Result<std::unique_ptr<TlsContext>> create(const TlsOptions& options);

  [[nodiscard]] bool can_accept() const { return server_context_ != nullptr; }
  /// Requires can_accept().
  [[nodiscard]] std::unique_ptr<TlsSession> make_server_session() const;
  /// The handshake fails unless the server's certificate is trusted and names `host`.
  [[nodiscard]] std::unique_ptr<TlsSession> make_client_session(const std::string& host) const;

 private:
  OpenSslPointer<SSL_CTX, SSL_CTX_free> server_context_;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> client_context_;
};

}  // namespace tickarena

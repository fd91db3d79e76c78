#pragma once

#include <openssl/ssl.h>
#include <atomic>

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "runtime/openssl_support.hpp"
#include "runtime/reactor.hpp"
#include "runtime/runtime.hpp"
#include "runtime/task_pool.hpp"
#include "runtime/tls_record_layer.hpp"

namespace tickarena {

/// One end of a TLS connection, as a transformation of bytes. Each method appends the bytes that
/// must be sent to the peer to `output`. It holds no buffer between calls, except a partial record.
///
/// OpenSSL runs the handshake. With TLS 1.3, a TlsRecordLayer then replaces it.
class TlsSession {
 public:
  /// With TLS 1.3, encrypt() touches only this prefix of the object.
  static constexpr size_t kWrittenBytes = sizeof(SSL*) + TlsRecordLayer::kWrittenBytes;

  /// Takes ownership of `connection`, whose context sends no session tickets and has
  /// capture_secret() as its key log callback.
  explicit TlsSession(SSL* connection);
  TlsSession(const TlsSession&) = delete;

  /// Advances the handshake with all of `ciphertext` and appends what it decrypts to `plaintext`.
  /// A client starts by passing no bytes. Returns false once the peer has closed the connection.
  Result<bool> receive(ByteView ciphertext, Bytes& plaintext, Bytes& output);
  /// Does nothing after close(), or after a failure of receive().
  void encrypt(ByteView plaintext, Bytes& output);
  void close(Bytes& output);

  [[nodiscard]] bool has_completed_handshake() const { return has_completed_handshake_; }
  /// As Environment::get_peer_name(), once the handshake has completed.
  [[nodiscard]] std::string get_peer_name() const { return peer_name_; }

  /// Keeps the application traffic secrets, which OpenSSL 3.0 reveals only as key log lines.
  static void capture_secret(const SSL* connection, const char* line);

 private:
  struct CapturedSecrets {
    std::optional<TlsTrafficSecret> client;
    std::optional<TlsTrafficSecret> server;
  };

  static const BIO_METHOD* get_bio_method();
  void finish_handshake();
  /// Returns the result of receive() after an OpenSSL call that could not complete.
  Result<bool> take_library_status();

  /// Exactly one of these two is set.
  OpenSslPointer<SSL, SSL_free> connection_;
  std::optional<TlsRecordLayer> record_layer_;
  /// During the handshake.
  std::unique_ptr<CapturedSecrets> secrets_ = std::make_unique<CapturedSecrets>();
  std::string peer_name_;
  bool has_completed_handshake_ = false;
  /// The arguments of the current call, for the BIO.
  ByteView input_;
  Bytes* output_ = nullptr;
};

[[nodiscard]] std::chrono::sys_seconds get_expiry_time(const X509* certificate);

/// Makes `connection` a client that accepts only a certificate that names `host`.
void set_expected_server(SSL* connection, const std::string& host);

/// The certificates of a process, and the threads that run its handshakes. Thread-safe.
class TlsContext {
 public:
  static Result<std::unique_ptr<TlsContext>> create(const TlsOptions& options,
                                                    size_t handshake_thread_count);

  TlsContext(TlsOptions options, size_t handshake_thread_count);

  /// Replaces the certificates of later sessions, unless it fails.
  Result<void> load_files(bool requires_intermediate);

  [[nodiscard]] bool can_accept() const { return !options_.certificate_file.empty(); }
  [[nodiscard]] bool has_node_certificate() const {
    return !options_.mutual.certificate_file.empty();
  }
  [[nodiscard]] CertificateExpiry get_node_certificate_expiry() const;
  [[nodiscard]] bool lacks_certificate_issuer() const { return lacks_certificate_issuer_; }
  /// Requires can_accept().
  [[nodiscard]] std::unique_ptr<TlsSession> make_server_session() const;
  /// The handshake fails unless the server's certificate is trusted and names `host`.
  [[nodiscard]] std::unique_ptr<TlsSession> make_client_session(const std::string& host) const;
  /// Requires has_node_certificate(). The handshake fails unless the other end presents a
  /// certificate from the cluster's CA.
  [[nodiscard]] std::unique_ptr<TlsSession> make_mutual_session(bool is_server) const;

  /// Runs `step` on a handshake thread. Steps with an earlier `order` run first. With
  /// `has_low_priority`, event loops go before it: a handshake takes 0.4 ms or, with an RSA key,
  /// several times that. If it then waits too long for a thread, the caller's `reactor` moves it to
  /// one of normal priority.
  void run_handshake_step(bool has_low_priority, Instant order, Task step, Reactor& reactor) const;
  /// Waits for running steps. Queued and later steps never run.
  void stop_handshakes();

 private:
  using Context = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

  [[nodiscard]] SSL* make_connection(const Context& context) const;

  const TlsOptions options_;
  /// Guards the pointers and the expiry. A connection holds its own reference to its context.
  mutable std::mutex mutex_;
  Context server_context_;
  Context client_context_;
  /// Parsing SSL_CERT_FILE can take 40 ms, so only the first client session does it.
  mutable bool needs_trust_bundle_ = false;
  Context mutual_context_;
  CertificateExpiry node_certificate_expiry_;
  std::atomic<bool> lacks_certificate_issuer_ = false;
  mutable TaskPool handshake_pool_;
  mutable TaskPool public_handshake_pool_;
};

}  // namespace tickarena

// A TLS client for the Python SDK's WebSockets. Python's own releases the interpreter lock for each
// record, so it falls behind a stream of frames while other threads compute.
#include "client/binding/binding.hpp"
#include "client/binding/handle.hpp"
#include "runtime/tls.hpp"

using namespace tickarena;

namespace {

SSL* make_client_connection(const char* host) {
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  // The authorities of ssl.create_default_context(), which the SDK's HTTP requests use.
  SSL_CTX_set_default_verify_paths(context.get());
  SSL* connection = SSL_new(context.get());
  set_expected_server(connection, host);
  return connection;
}

struct BoundTlsSession final : binding::Handle {
  explicit BoundTlsSession(const char* host) : session(make_client_connection(host)) {}

  const view::View* find_view() override { return nullptr; }

  TlsSession session;
  Bytes received_plaintext;
  /// Waits for the end of the handshake.
  Bytes unsent_plaintext;
  Bytes unsent_ciphertext;
};

BoundTlsSession& get_tls_session(TickarenaHandle* handle) {
  return static_cast<BoundTlsSession&>(*handle);
}

}  // namespace

/// The handshake fails unless the server's certificate is trusted and names `host`.
TICKARENA_EXPORT TickarenaHandle* tickarena_create_tls_session(const char* host) {
  return new BoundTlsSession(host);
}

/// A call without bytes starts the handshake. Outputs nothing, or why the connection has ended.
TICKARENA_EXPORT size_t tickarena_receive_ciphertext(TickarenaHandle* handle, const char* data,
                                                     size_t size) {
  BoundTlsSession& tls = get_tls_session(handle);
  const Result<bool> is_open =
      tls.session.receive({data, size}, tls.received_plaintext, tls.unsent_ciphertext);
  if (!is_open) {
    return tls.output_text(is_open.error().message);
  }
  return *is_open ? 0 : tls.output_text("the server closed the connection");
}

TICKARENA_EXPORT size_t tickarena_take_plaintext(TickarenaHandle* handle) {
  return handle->output_text(std::exchange(get_tls_session(handle).received_plaintext, {}));
}

/// Outputs all bytes that must be sent, those of the handshake included.
TICKARENA_EXPORT size_t tickarena_encrypt_plaintext(TickarenaHandle* handle, const char* data,
                                                    size_t size) {
  BoundTlsSession& tls = get_tls_session(handle);
  tls.unsent_plaintext.append(data, size);
  if (tls.session.has_completed_handshake() && !tls.unsent_plaintext.empty()) {
    tls.session.encrypt(std::exchange(tls.unsent_plaintext, {}), tls.unsent_ciphertext);
  }
  return tls.output_text(std::exchange(tls.unsent_ciphertext, {}));
}

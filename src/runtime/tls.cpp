#include "runtime/tls.hpp"

#include <openssl/x509v3.h>

#include <array>

#include "base/assert.hpp"

namespace tickarena {
namespace {

OpenSslPointer<SSL_CTX, SSL_CTX_free> make_context(const SSL_METHOD* method) {
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(method));
  TICKARENA_ASSERT(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // A system configuration may prefer P-384, whose handshake costs eight times that of X25519.
  SSL_CTX_set1_groups_list(context.get(), "X25519:P-256");
  SSL_CTX_set_ciphersuites(
      context.get(), "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384");
  SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // Resumption does not help a viewer that moves to another router, and tickets cost a write.
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  return context;
}

tl::unexpected<Error> make_load_error(std::string_view parameter, const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}={}: {}", parameter, path,
                    take_openssl_error());
}

}  // namespace

TlsSession::TlsSession(SSL* connection) : connection_(connection) {
  BIO* bio = BIO_new(get_bio_method());
  TICKARENA_ASSERT(connection != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(connection, bio, bio);
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tickarena");
    BIO_meth_set_read_ex(created, [](BIO* bio, char* data, size_t size, size_t* read_size) {
      ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return 0;
      }
      *read_size = input.copy(data, size);
      input.remove_prefix(*read_size);
      return 1;
    });
    BIO_meth_set_write_ex(created, [](BIO* bio, const char* data, size_t size, size_t* written) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_->append(data, size);
      *written = size;
      return 1;
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  return method;
}

Result<bool> TlsSession::receive(ByteView ciphertext, Bytes& plaintext, Bytes& output) {
  input_ = ciphertext;
  output_ = &output;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  size_t record_size = 0;
  while (SSL_read_ex(connection_.get(), record.data(), record.size(), &record_size) == 1) {
    plaintext.append(record.data(), record_size);
    has_completed_handshake_ = true;
    if (input_.empty()) {
      return true;
    }
  }
  has_completed_handshake_ |= SSL_is_init_finished(connection_.get()) == 1;
  const int status = SSL_get_error(connection_.get(), 0);
  if (status == SSL_ERROR_WANT_READ || status == SSL_ERROR_ZERO_RETURN) {
    return status == SSL_ERROR_WANT_READ;
  }
  return make_error(ErrorCode::kProtocolViolation, "TLS failed: {}", take_openssl_error());
}

void TlsSession::encrypt(ByteView plaintext, Bytes& output) {
  output_ = &output;
  if (size_t size = 0;
      SSL_write_ex(connection_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    ERR_clear_error();
  }
}

void TlsSession::close(Bytes& output) {
  output_ = &output;
  SSL_shutdown(connection_.get());
  ERR_clear_error();
}

Result<std::unique_ptr<TlsContext>> TlsContext::create(const TlsOptions& options) {
  auto context = std::make_unique<TlsContext>();
  if (!options.certificate_file.empty() || !options.private_key_file.empty()) {
    context->server_context_ = make_context(TLS_server_method());
    SSL_CTX* server = context->server_context_.get();
    if (SSL_CTX_use_certificate_chain_file(server, options.certificate_file.c_str()) != 1) {
      return make_load_error("certificate_file", options.certificate_file);
    }
    if (SSL_CTX_use_PrivateKey_file(server, options.private_key_file.c_str(), SSL_FILETYPE_PEM) !=
            1 ||
        SSL_CTX_check_private_key(server) != 1) {
      return make_load_error("private_key_file", options.private_key_file);
    }
  }
  context->client_context_ = make_context(TLS_client_method());
  SSL_CTX* client = context->client_context_.get();
  SSL_CTX_set_verify(client, SSL_VERIFY_PEER, nullptr);
  if (options.trusted_certificate_file.empty()) {
    SSL_CTX_set_default_verify_dir(client);
  } else if (SSL_CTX_load_verify_file(client, options.trusted_certificate_file.c_str()) != 1) {
    return make_load_error("trusted_certificate_file", options.trusted_certificate_file);
  }
  return context;
}

std::unique_ptr<TlsSession> TlsContext::make_server_session() const {
  SSL* connection = SSL_new(server_context_.get());
  auto session = std::make_unique<TlsSession>(connection);
  SSL_set_accept_state(connection);
  return session;
}

std::unique_ptr<TlsSession> TlsContext::make_client_session(const std::string& host) const {
  SSL* connection = SSL_new(client_context_.get());
  auto session = std::make_unique<TlsSession>(connection);
  SSL_set_connect_state(connection);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection), host.c_str()) != 1) {
    SSL_set1_host(connection, host.c_str());
    SSL_set_tlsext_host_name(connection, host.c_str());
  }
  return session;
}

}  // namespace tickarena

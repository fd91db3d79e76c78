#include "runtime/tls.hpp"

#include <openssl/x509v3.h>

#include <array>

#include "base/assert.hpp"

namespace tickarena {
namespace {

using Context = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

constexpr int kPublicHandshakeNiceness = 10;

Context make_context(const SSL_METHOD* method) {
  Context context(SSL_CTX_new(method));
  TICKARENA_ASSERT(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // A system configuration may prefer P-384, whose handshake costs eight times that of X25519.
  SSL_CTX_set1_groups_list(context.get(), "X25519:P-256");
  SSL_CTX_set_ciphersuites(
      context.get(), "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384");
  SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // Resumption does not help a viewer that moves to another router, and tickets cost a write.
  // TlsRecordLayer also relies on their absence: its first record has the sequence number 0.
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(context.get(), TlsSession::capture_secret);
  return context;
}

tl::unexpected<Error> make_load_error(std::string_view parameter, const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}={}: {}", parameter, path,
                    take_openssl_error());
}

/// Returns an empty string unless the subject has exactly one common name.
std::string get_common_name(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, index) >= 0) {
    return {};
  }
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
          static_cast<size_t>(ASN1_STRING_length(name))};
}

Result<void> load_certificate(SSL_CTX* context, const std::string& certificate_file,
                              const std::string& private_key_file) {
  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return make_load_error("certificate_file", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, private_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("private_key_file", private_key_file);
  }
  return {};
}

/// Verifies the node's own certificate at `time`, and returns the first expiry in its chain.
Result<CertificateExpiry> verify_own_chain(SSL_CTX* context, const MutualTlsOptions& options,
                                           std::chrono::sys_seconds time) {
  X509* certificate = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  CertificateExpiry expiry;
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
    const bool is_initialized = X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                                    certificate, chain) == 1;
    if (is_initialized) {
      X509_STORE_CTX_set_time(verifier.get(), 0, time.time_since_epoch().count());
    }
    if (!is_initialized || X509_STORE_CTX_set_purpose(verifier.get(), purpose) != 1 ||
        X509_verify_cert(verifier.get()) != 1) {
      ERR_clear_error();
      return make_error(ErrorCode::kInvalidArgument,
                        "certificate_file={} is not valid under ca_file={}: {}",
                        options.certificate_file, options.ca_file,
                        X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
    }
    const STACK_OF(X509)* verified_chain = X509_STORE_CTX_get0_chain(verifier.get());
    for (int index = 0; index < sk_X509_num(verified_chain); ++index) {
      if (const auto end = get_expiry_time(sk_X509_value(verified_chain, index));
          end < expiry.time) {
        expiry = {.time = end,
                  .is_in_ca_file = index >= X509_STORE_CTX_get_num_untrusted(verifier.get())};
      }
    }
  }
  return expiry;
}

/// Applies the checks of the node's peers to its own certificate, to fail early and clearly.
/// Returns the time from which they fail.
Result<CertificateExpiry> verify_own_certificate(SSL_CTX* context,
                                                 const MutualTlsOptions& options) {
  if (context == nullptr || options.expected_name.empty()) {
    return CertificateExpiry{};
  }
  if (const std::string name = get_common_name(SSL_CTX_get0_certificate(context));
      name != options.expected_name) {
    return make_error(ErrorCode::kInvalidArgument, "certificate_file={} names {:?}; expected {:?}",
                      options.certificate_file, name, options.expected_name);
  }
  Result<CertificateExpiry> expiry = verify_own_chain(
      context, options, std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  TICKARENA_RETURN_IF_ERROR(expiry);
  // The files may hold the renewal of an issuer, which replaces it in the chain once it expires.
  while (const auto later_expiry = verify_own_chain(context, options, expiry->time + 1s)) {
    expiry = later_expiry;
  }
  return expiry;
}

Result<Context> load_server_context(const TlsOptions& options) {
  if (options.certificate_file.empty() && options.private_key_file.empty()) {
    return nullptr;
  }
  Context context = make_context(TLS_server_method());
  TICKARENA_RETURN_IF_ERROR(
      load_certificate(context.get(), options.certificate_file, options.private_key_file));
  for (const std::string& name : options.required_names) {
    if (X509_check_host(SSL_CTX_get0_certificate(context.get()), name.data(), name.size(), 0,
                        nullptr) != 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "certificate_file={} is not valid for name={}, under which clients connect",
                        options.certificate_file, name);
    }
  }
  return context;
}

/// See Runtime::lacks_certificate_issuer().
bool lacks_issuer(SSL_CTX* server_context) {
  X509* certificate = SSL_CTX_get0_certificate(server_context);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(server_context, static_cast<void*>(&chain));
  if (sk_X509_num(chain) > 0 || X509_self_signed(certificate, /*verify_signature=*/0) == 1) {
    return false;
  }
  const OpenSslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  const bool is_missing =
      X509_STORE_set_default_paths(store.get()) == 1 &&
      X509_STORE_CTX_init(verifier.get(), store.get(), certificate, nullptr) == 1 &&
      X509_verify_cert(verifier.get()) != 1 &&
      X509_STORE_CTX_get_error(verifier.get()) == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
  ERR_clear_error();
  return is_missing;
}

/// The CA/Browser Forum requires one of its policies in each certificate that browsers trust, and
/// forbids a root to issue one directly.
bool is_from_public_authority(const X509* certificate) {
  constexpr std::string_view kPolicyPrefix = "2.23.140.1.";
  const OpenSslPointer<CERTIFICATEPOLICIES, CERTIFICATEPOLICIES_free> policies(
      static_cast<CERTIFICATEPOLICIES*>(
          X509_get_ext_d2i(certificate, NID_certificate_policies, nullptr, nullptr)));
  for (int index = 0; index < sk_POLICYINFO_num(policies.get()); ++index) {
    std::array<char, 32> policy_id{};
    OBJ_obj2txt(policy_id.data(), policy_id.size(),
                sk_POLICYINFO_value(policies.get(), index)->policyid,
                /*no_name=*/1);
    if (std::string_view(policy_id.data()).starts_with(kPolicyPrefix)) {
      return true;
    }
  }
  return false;
}

Result<Context> load_client_context(const TlsOptions& options) {
  Context context = make_context(TLS_client_method());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (options.trusted_certificate_file.empty()) {
    SSL_CTX_set_default_verify_dir(context.get());
    return context;
  }
  if (SSL_CTX_load_verify_file(context.get(), options.trusted_certificate_file.c_str()) != 1) {
    return make_load_error("trusted_certificate_file", options.trusted_certificate_file);
  }
  // The command line trusts a gateway's own chain file, which lacks the root of a public CA.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_PARTIAL_CHAIN);
  return context;
}

Result<Context> load_mutual_context(const MutualTlsOptions& options) {
  if (options.certificate_file.empty()) {
    return nullptr;
  }
  Context context = make_context(TLS_method());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  // A node has few links and they are busy, so their record buffers stay allocated.
  SSL_CTX_clear_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  if (SSL_CTX_load_verify_file(context.get(), options.ca_file.c_str()) != 1) {
    return make_load_error("ca_file", options.ca_file);
  }
  TICKARENA_RETURN_IF_ERROR(
      load_certificate(context.get(), options.certificate_file, options.private_key_file));
  return context;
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

void TlsSession::capture_secret(const SSL* connection, const char* line) {
  // The format is "LABEL CLIENT_RANDOM SECRET", with hexadecimal values.
  const std::string_view text = line;
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  const auto& secrets = static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(connection)))->secrets_;
  if (secrets && (is_client_secret || text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) {
    TlsTrafficSecret& secret = (is_client_secret ? secrets->client : secrets->server).emplace();
    const int status = OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr,
                                             line + text.rfind(' ') + 1, '\0');
    TICKARENA_ASSERT_EQ(status, 1);
  }
}

void TlsSession::finish_handshake() {
  const SSL* connection = connection_.get();
  has_completed_handshake_ = true;
  if (const X509* certificate = SSL_get0_peer_certificate(connection)) {
    peer_name_ = get_common_name(certificate);
  }
  const std::unique_ptr<CapturedSecrets> secrets = std::move(secrets_);
  // TLS 1.2 has no such secrets. A client that limits the size of records stays on OpenSSL too.
  if (!secrets->client || !secrets->server ||
      SSL_SESSION_get_max_fragment_length(SSL_get_session(connection)) !=
          TLSEXT_max_fragment_length_DISABLED) {
    return;
  }
  // Without read-ahead, OpenSSL has taken nothing beyond the handshake's last record from `input_`.
  const TlsCipherSuite suite{SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(connection))};
  record_layer_.emplace(suite, TlsRecordLayer::Secrets{*secrets->client, *secrets->server},
                        SSL_is_server(connection) == 1);
  connection_.reset();
}

Result<bool> TlsSession::receive(ByteView ciphertext, Bytes& plaintext, Bytes& output) {
  if (record_layer_) {
    return record_layer_->receive(ciphertext, plaintext, output);
  }
  input_ = ciphertext;
  output_ = &output;
  if (!has_completed_handshake_) {
    if (SSL_do_handshake(connection_.get()) != 1) {
      return take_library_status();
    }
    finish_handshake();
    if (record_layer_) {
      return record_layer_->receive(input_, plaintext, output);
    }
  }
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  size_t record_size = 0;
  while (SSL_read_ex(connection_.get(), record.data(), record.size(), &record_size) == 1) {
    plaintext.append(record.data(), record_size);
    if (input_.empty()) {
      return true;
    }
  }
  return take_library_status();
}

Result<bool> TlsSession::take_library_status() {
  const int status = SSL_get_error(connection_.get(), 0);
  if (status == SSL_ERROR_WANT_READ || status == SSL_ERROR_ZERO_RETURN) {
    return status == SSL_ERROR_WANT_READ;
  }
  std::string reason = take_openssl_error();
  if (const long code = SSL_get_verify_result(connection_.get()); code != X509_V_OK) {
    reason += fmt::format(" ({})", X509_verify_cert_error_string(code));
  }
  return make_error(ErrorCode::kProtocolViolation, "TLS failed: {}", reason);
}

void TlsSession::encrypt(ByteView plaintext, Bytes& output) {
  if (!connection_) {
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access): its flag is in another cache line.
    record_layer_->encrypt(plaintext, output);
    return;
  }
  output_ = &output;
  if (size_t size = 0;
      SSL_write_ex(connection_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    ERR_clear_error();
  }
}

void TlsSession::close(Bytes& output) {
  if (record_layer_) {
    record_layer_->close(output);
    return;
  }
  output_ = &output;
  SSL_shutdown(connection_.get());
  ERR_clear_error();
}

std::chrono::sys_seconds get_expiry_time(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&time)));
}

void set_expected_server(SSL* connection, const std::string& host) {
  SSL_set_connect_state(connection);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection), host.c_str()) != 1) {
    SSL_set1_host(connection, host.c_str());
    SSL_set_tlsext_host_name(connection, host.c_str());
  }
}

Result<std::unique_ptr<TlsContext>> TlsContext::create(const TlsOptions& options,
                                                       size_t handshake_thread_count) {
  auto context = std::make_unique<TlsContext>(options, handshake_thread_count);
  TICKARENA_RETURN_IF_ERROR(context->load_files(options.requires_intermediate));
  return context;
}

TlsContext::TlsContext(TlsOptions options, size_t handshake_thread_count)
    : options_(std::move(options)),
      handshake_pool_("handshake", handshake_thread_count),
      public_handshake_pool_("accept", handshake_thread_count, kPublicHandshakeNiceness) {}

void TlsContext::stop_handshakes() {
  handshake_pool_.stop();
  public_handshake_pool_.stop();
}

Result<void> TlsContext::load_files(bool requires_intermediate) {
  Result<Context> server_context = load_server_context(options_);
  TICKARENA_RETURN_IF_ERROR(server_context);
  const bool is_issuer_missing = *server_context != nullptr && lacks_issuer(server_context->get());
  if (requires_intermediate && is_issuer_missing &&
      is_from_public_authority(SSL_CTX_get0_certificate(server_context->get()))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "certificate_file={} lacks the certificate of its issuer; use the whole "
                      "chain, such as fullchain.pem",
                      options_.certificate_file);
  }
  Result<Context> client_context = load_client_context(options_);
  TICKARENA_RETURN_IF_ERROR(client_context);
  Result<Context> mutual_context = load_mutual_context(options_.mutual);
  TICKARENA_RETURN_IF_ERROR(mutual_context);
  const auto expiry = verify_own_certificate(mutual_context->get(), options_.mutual);
  TICKARENA_RETURN_IF_ERROR(expiry);
  const std::scoped_lock lock(mutex_);
  server_context_.swap(*server_context);
  client_context_.swap(*client_context);
  // The system's own bundle repeats the default directory, so only another one is loaded.
  needs_trust_bundle_ = options_.trusted_certificate_file.empty() &&
                        std::getenv(X509_get_default_cert_file_env()) != nullptr;
  mutual_context_.swap(*mutual_context);
  node_certificate_expiry_ = *expiry;
  lacks_certificate_issuer_ = is_issuer_missing;
  return {};
}

CertificateExpiry TlsContext::get_node_certificate_expiry() const {
  std::unique_lock lock(mutex_);
  const CertificateExpiry expiry = node_certificate_expiry_;
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  if (now < expiry.time) {
    return expiry;
  }
  SSL_CTX_up_ref(mutual_context_.get());
  const Context context(mutual_context_.get());
  lock.unlock();
  if (const auto end = get_expiry_time(SSL_CTX_get0_certificate(context.get())); end <= now) {
    return {.time = end};
  }
  // The loaded files may hold a renewal whose validity began after `expiry.time`.
  return verify_own_certificate(context.get(), options_.mutual).value_or(expiry);
}

SSL* TlsContext::make_connection(const Context& context) const {
  const std::scoped_lock lock(mutex_);
  return SSL_new(context.get());
}

std::unique_ptr<TlsSession> TlsContext::make_server_session() const {
  SSL* connection = make_connection(server_context_);
  auto session = std::make_unique<TlsSession>(connection);
  SSL_set_accept_state(connection);
  return session;
}

std::unique_ptr<TlsSession> TlsContext::make_client_session(const std::string& host) const {
  if (const std::scoped_lock lock(mutex_); std::exchange(needs_trust_bundle_, false)) {
    SSL_CTX_set_default_verify_file(client_context_.get());
  }
  SSL* connection = make_connection(client_context_);
  auto session = std::make_unique<TlsSession>(connection);
  set_expected_server(connection, host);
  return session;
}

std::unique_ptr<TlsSession> TlsContext::make_mutual_session(bool is_server) const {
  SSL* connection = make_connection(mutual_context_);
  auto session = std::make_unique<TlsSession>(connection);
  (is_server ? SSL_set_accept_state : SSL_set_connect_state)(connection);
  return session;
}

}  // namespace tickarena

// TlsSession against OpenSSL's own record layer.
#include <gtest/gtest.h>

#include <fstream>

#include "runtime/certificate.hpp"
#include "runtime/tls.hpp"
#include "temporary_directory.hpp"

namespace tickarena {
namespace {

/// The parameters are whether the session is the server, and the peer's only TLS 1.3 cipher suite,
/// or an empty string for TLS 1.2.
class TlsSessionTest : public testing::TestWithParam<std::tuple<bool, std::string>> {
 protected:
  void SetUp() override {
    const auto& [is_server, suite] = GetParam();
    const std::string path = directory.get_path() + "/tls.pem";
    const CertificateAndKey generated = generate_certificate({"127.0.0.1"}).value();
    std::ofstream(path) << generated.certificate_pem << generated.private_key_pem;
    context =
        TlsContext::create(
            {.certificate_file = path, .private_key_file = path, .trusted_certificate_file = path},
            1)
            .value();
    session =
        is_server ? context->make_server_session() : context->make_client_session("127.0.0.1");

    // As a server, it sends two session tickets.
    const OpenSslPointer<SSL_CTX, SSL_CTX_free> peer_context(SSL_CTX_new(TLS_method()));
    peer.reset(SSL_new(peer_context.get()));
    SSL_use_certificate_chain_file(peer.get(), path.c_str());
    SSL_use_PrivateKey_file(peer.get(), path.c_str(), SSL_FILETYPE_PEM);
    SSL_set_ciphersuites(peer.get(), suite.c_str());
    SSL_set_max_proto_version(peer.get(), uses_tls13() ? TLS1_3_VERSION : TLS1_2_VERSION);
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (is_server ? SSL_set_connect_state : SSL_set_accept_state)(peer.get());
    SSL_set_msg_callback_arg(peer.get(), &key_update_count);
    SSL_set_msg_callback(
        peer.get(), [](int is_sent, int, int type, const void* data, size_t, SSL*, void* count) {
          if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
              *static_cast<const char*>(data) == SSL3_MT_KEY_UPDATE) {
            ++*static_cast<int*>(count);
          }
        });
  }

  static bool uses_tls13() { return !std::get<1>(GetParam()).empty(); }

  /// Leaves the peer's last flight undelivered, so that it shares a read with what follows.
  void finish_peer_handshake() {
    while (SSL_do_handshake(peer.get()) != 1) {
      ASSERT_EQ(SSL_get_error(peer.get(), -1), SSL_ERROR_WANT_READ);
      ASSERT_EQ(deliver_to_session(), true);
      deliver_to_peer();
    }
  }

  Result<bool> deliver_to_session() {
    Result<bool> result;
    do {
      Bytes input(std::min(BIO_ctrl_pending(SSL_get_wbio(peer.get())), read_size), '\0');
      BIO_read(SSL_get_wbio(peer.get()), input.data(), static_cast<int>(input.size()));
      result = session->receive(input, plaintext, output);
    } while (result == true && BIO_ctrl_pending(SSL_get_wbio(peer.get())) > 0);
    return result;
  }

  void deliver_to_peer() {
    BIO_write(SSL_get_rbio(peer.get()), output.data(), static_cast<int>(output.size()));
    output.clear();
  }

  Bytes read_at_peer() {
    deliver_to_peer();
    Bytes received;
    std::array<char, 4096> buffer{};
    for (size_t size = 0; SSL_read_ex(peer.get(), buffer.data(), buffer.size(), &size) == 1;) {
      received.append(buffer.data(), size);
    }
    return received;
  }

  void expect_echo(size_t size) {
    Bytes message;
    while (message.size() < size) {
      message.push_back(static_cast<char>(message.size() % 251));
    }
    ASSERT_EQ(SSL_write(peer.get(), message.data(), static_cast<int>(size)), size);
    ASSERT_EQ(deliver_to_session(), true);
    session->encrypt(std::exchange(plaintext, {}), output);
    ASSERT_TRUE(read_at_peer() == message) << size;
  }

  TemporaryDirectory directory;
  std::unique_ptr<TlsContext> context;
  std::unique_ptr<TlsSession> session;
  OpenSslPointer<SSL, SSL_free> peer;
  size_t read_size = 1 << 20;
  /// Received by the peer.
  int key_update_count = 0;
  Bytes plaintext;
  Bytes output;
};

INSTANTIATE_TEST_SUITE_P(RolesAndSuites, TlsSessionTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values("TLS_AES_128_GCM_SHA256",
                                                          "TLS_AES_256_GCM_SHA384",
                                                          "TLS_CHACHA20_POLY1305_SHA256", "")));

TEST_P(TlsSessionTest, EchoesMessagesAroundTheRecordSize) {
  finish_peer_handshake();
  for (const size_t size : {1, 16'383, 16'384, 16'385, 100'000}) {
    expect_echo(size);
  }
  // The sequence numbers pass one byte.
  for (size_t size = 1; size < 300; ++size) {
    expect_echo(size);
  }
  EXPECT_EQ(session->get_peer_name().empty(), std::get<0>(GetParam()));
}

TEST_P(TlsSessionTest, ReadsPaddedRecordsByteByByte) {
  read_size = 1;
  SSL_set_block_padding(peer.get(), 512);
  finish_peer_handshake();
  expect_echo(1);
  expect_echo(20'000);
}

TEST_P(TlsSessionTest, HonorsAMaximumFragmentLength) {
  SSL_set_tlsext_max_fragment_length(peer.get(), TLSEXT_max_fragment_length_512);
  finish_peer_handshake();
  expect_echo(5000);
}

TEST_P(TlsSessionTest, ClosesInBothDirections) {
  finish_peer_handshake();
  expect_echo(1);
  SSL_shutdown(peer.get());
  EXPECT_EQ(deliver_to_session(), false);
  session->close(output);
  EXPECT_EQ(read_at_peer(), "");
  EXPECT_EQ(SSL_get_error(peer.get(), 0), SSL_ERROR_ZERO_RETURN);
}

TEST_P(TlsSessionTest, AnswersAForgedRecordWithAnAlert) {
  finish_peer_handshake();
  expect_echo(1);
  const Bytes record = Bytes{23, 3, 3, 0, 40} + Bytes(40, 'a');
  EXPECT_FALSE(session->receive(record, plaintext, output).has_value());
  EXPECT_EQ(plaintext, "");
  EXPECT_EQ(read_at_peer(), "");
  EXPECT_EQ(ERR_GET_REASON(ERR_peek_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
  ERR_clear_error();
}

using Tls13SessionTest = TlsSessionTest;

INSTANTIATE_TEST_SUITE_P(RolesAndSuites, Tls13SessionTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values("TLS_AES_128_GCM_SHA256",
                                                          "TLS_AES_256_GCM_SHA384",
                                                          "TLS_CHACHA20_POLY1305_SHA256")));

TEST_P(Tls13SessionTest, UpdatesKeysInBothDirections) {
  finish_peer_handshake();
  for (const int request :
       {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer.get(), request), 1);
    expect_echo(100);
  }
  EXPECT_EQ(key_update_count, 2);
}

// OpenSSL has no such limit, so this also shows that TlsRecordLayer has taken over.
TEST_P(Tls13SessionTest, EndsAFloodOfKeyUpdates) {
  finish_peer_handshake();
  for (int count = 0; count <= TlsRecordLayer::kControlRecordCountMax; ++count) {
    SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
    ASSERT_EQ(SSL_do_handshake(peer.get()), 1);
  }
  EXPECT_FALSE(deliver_to_session().has_value());
}

}  // namespace
}  // namespace tickarena

// Measures the CPU time that TLS adds to a socket write and read, over many cold connections.
#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <random>

#include "base/assert.hpp"
#include "runtime/process_usage.hpp"
#include "runtime/tls.hpp"

namespace tickarena {
namespace {

using boost::asio::ip::tcp;

constexpr size_t kRoundCount = 21;

/// The ends of one TLS connection. Both are null for plain TCP.
struct SessionPair {
  std::unique_ptr<TlsSession> server;
  std::unique_ptr<TlsSession> client;
};

struct SocketPair {
  tcp::socket server;
  tcp::socket client;
};

struct Variant {
  std::string name;
  std::vector<SessionPair> sessions;
  std::vector<double> write_times_us;
  std::vector<double> read_times_us;
};

/// Without `captures_secrets`, the sessions stay on OpenSSL's record layer.
std::vector<SessionPair> make_sessions(const std::string& pem_file, size_t count, long mode,
                                       bool captures_secrets) {
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  if (SSL_CTX_use_certificate_chain_file(context.get(), pem_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), pem_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw std::invalid_argument(fmt::format("pem_file={}: {}", pem_file, take_openssl_error()));
  }
  SSL_CTX_set1_groups_list(context.get(), "X25519");
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_mode(context.get(), mode);
  SSL_CTX_set_keylog_callback(context.get(),
                              captures_secrets ? TlsSession::capture_secret : nullptr);
  std::vector<SessionPair> sessions(count);
  for (auto& [server, client] : sessions) {
    for (const bool is_server : {true, false}) {
      SSL* connection = SSL_new(context.get());
      (is_server ? SSL_set_accept_state : SSL_set_connect_state)(connection);
      (is_server ? server : client) = std::make_unique<TlsSession>(connection);
    }
    Bytes flight;
    Bytes plaintext;
    for (TlsSession* session : {client.get(), server.get(), client.get(), server.get()}) {
      TICKARENA_ASSERT(session->receive(std::exchange(flight, {}), plaintext, flight) == true);
    }
    TICKARENA_ASSERT(server->has_completed_handshake());
  }
  return sessions;
}

double measure_mean_us(const std::vector<size_t>& order, const auto& run_operation) {
  const std::clock_t start = std::clock();
  std::ranges::for_each(order, run_operation);
  return static_cast<double>(std::clock() - start) * 1e6 / CLOCKS_PER_SEC /
         static_cast<double>(order.size());
}

/// Writes `message` to every connection, and then reads it from each.
void run_round(Variant& variant, std::vector<SocketPair>& sockets, const std::vector<size_t>& order,
               ByteView message) {
  Bytes ciphertext;
  Bytes plaintext;
  Bytes buffer(1 << 16, '\0');
  variant.write_times_us.push_back(measure_mean_us(order, [&](size_t index) {
    ByteView data = message;
    if (const auto& session = variant.sessions[index].server) {
      ciphertext.clear();
      session->encrypt(message, ciphertext);
      data = ciphertext;
    }
    TICKARENA_ASSERT_EQ(sockets[index].server.send(boost::asio::buffer(data)), data.size());
  }));
  variant.read_times_us.push_back(measure_mean_us(order, [&](size_t index) {
    ByteView data(buffer.data(), sockets[index].client.receive(boost::asio::buffer(buffer)));
    if (const auto& session = variant.sessions[index].client) {
      plaintext.clear();
      TICKARENA_ASSERT(session->receive(data, plaintext, ciphertext) == true);
      data = plaintext;
    }
    TICKARENA_ASSERT(data == message);
  }));
}

double get_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

void compare_variants(const std::string& pem_file, size_t connection_count, size_t message_size) {
  use_hard_open_file_limit();
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  std::vector<SocketPair> sockets;
  std::vector<size_t> order;
  while (sockets.size() < connection_count) {
    tcp::socket client(context);
    client.connect(acceptor.local_endpoint());
    order.push_back(sockets.size());
    sockets.push_back({acceptor.accept(), std::move(client)});
    sockets.back().server.set_option(tcp::no_delay(true));
  }
  // In the order of allocation, the hardware prefetcher would hide cache misses.
  std::ranges::shuffle(order, std::random_device());
  const auto make_pairs = std::bind_front(make_sessions, pem_file, connection_count);
  std::array<Variant, 4> variants = {{
      {"plain", std::vector<SessionPair>(connection_count)},
      {"openssl_releasing_buffers", make_pairs(SSL_MODE_RELEASE_BUFFERS, false)},
      {"openssl_keeping_buffers", make_pairs(0, false)},
      {"tickarena", make_pairs(0, true)},
  }};
  const Bytes message(message_size, 'm');
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (Variant& variant : variants) {
      run_round(variant, sockets, order, message);
    }
  }
  for (const Variant& variant : variants) {
    fmt::print("{:<26} write_us={:.2f} read_us={:.2f}\n", variant.name,
               get_median(variant.write_times_us), get_median(variant.read_times_us));
  }
}

}  // namespace
}  // namespace tickarena

int main(int argc, char** argv) try {
  CLI::App app("Prints the median CPU time of a loopback write and read, with and without TLS.");
  std::string pem_file;
  size_t connection_count = 5000;
  size_t message_size = 600;
  app.add_option("pem_file", pem_file, "A certificate and its private key")->required();
  app.add_option("--connections", connection_count)->check(CLI::PositiveNumber);
  app.add_option("--message-bytes", message_size)->check(CLI::Range(1, 16'384));
  CLI11_PARSE(app, argc, argv);
  tickarena::compare_variants(pem_file, connection_count, message_size);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}

#pragma once

#include <arpa/inet.h>
#include <netinet/in.h>
// glibc's tcp_info lacks tcpi_data_segs_in.
#include <linux/tcp.h>
#include <openssl/ssl.h>

#include <array>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tickarena::bench {

inline void check_condition(bool condition, const char* operation) {
  if (!condition) {
    throw std::runtime_error(std::string("cannot ") + operation);
  }
}

/// A minimal client for 127.0.0.1 that any WebSocket server accepts. It answers no pings and
/// verifies no certificate, so it suits only short measurements.
class WebSocketClient {
 public:
  /// Blocks until the upgrade is answered. A null `tls_context` selects plain TCP.
  WebSocketClient(uint16_t port, const std::string& path, SSL_CTX* tls_context)
      : socket_(socket(AF_INET, SOCK_STREAM, 0)),
        stream_(BIO_new_socket(socket_, BIO_CLOSE), BIO_free_all) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    check_condition(
        connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0,
        "connect");
    // A reset on close leaves no port in TIME_WAIT for the next run.
    const linger reset_on_close{1, 0};
    setsockopt(socket_, SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
    BIO_set_tcp_ndelay(socket_, 1);
    if (tls_context != nullptr) {
      stream_.reset(BIO_push(BIO_new_ssl(tls_context, /*client=*/1), stream_.release()));
    }
    write_bytes("GET " + path +
                " HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n");
    while (input_.find("\r\n\r\n") == std::string::npos) {
      check_condition(read_bytes(), "read the upgrade response");
    }
    check_condition(input_.starts_with("HTTP/1.1 101"), "upgrade to WebSocket");
    input_.erase(0, input_.find("\r\n\r\n") + 4);
  }

  [[nodiscard]] int get_socket() const { return socket_; }

  /// On loopback, each of the server's writes arrives as one segment.
  [[nodiscard]] uint32_t get_received_segment_count() const {
    tcp_info info{};
    socklen_t size = sizeof(info);
    check_condition(getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &info, &size) == 0, "get TCP_INFO");
    return info.tcpi_data_segs_in;
  }

  /// Sends a binary message of under 64 KiB, masked with zeros.
  void send_message(const std::string& payload) {
    const size_t size = payload.size();
    std::string frame{'\x82', static_cast<char>(0x80 | std::min<size_t>(size, 126))};
    if (size >= 126) {
      frame += {static_cast<char>(size >> 8), static_cast<char>(size)};
    }
    write_bytes(frame + std::string(4, '\0') + payload);
  }

  /// Reads once and passes each complete data frame's payload on. Returns false once closed.
  bool read_payloads(const auto& handle_payload) {
    const bool is_open = read_bytes();
    std::string_view rest = input_;
    while (rest.size() >= 2) {
      const size_t header_size = rest[1] == 127 ? 10 : rest[1] == 126 ? 4 : 2;
      size_t size = header_size == 2 ? rest[1] : 0;
      for (const char byte : rest.substr(2, header_size - 2)) {
        size = size << 8 | static_cast<uint8_t>(byte);
      }
      if (rest.size() < header_size + size) {
        break;
      }
      if (const bool is_control_frame = (rest[0] & 8) != 0; !is_control_frame) {
        handle_payload(rest.substr(header_size, size));
      }
      rest.remove_prefix(header_size + size);
    }
    input_.erase(0, input_.size() - rest.size());
    return is_open;
  }

 private:
  void write_bytes(const std::string& bytes) {
    const int size = static_cast<int>(bytes.size());
    check_condition(BIO_write(stream_.get(), bytes.data(), size) == size, "write to the server");
  }

  bool read_bytes() {
    std::array<char, 1 << 16> buffer;
    const int size = BIO_read(stream_.get(), buffer.data(), buffer.size());
    input_.append(buffer.data(), std::max(size, 0));
    return size > 0 || BIO_should_retry(stream_.get());
  }

  int socket_;
  std::unique_ptr<BIO, void (*)(BIO*)> stream_;
  std::string input_;
};

}  // namespace tickarena::bench

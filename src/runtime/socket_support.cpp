#include "runtime/socket_support.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <array>

namespace tickarena {

namespace asio = boost::asio;

boost::system::error_code get_last_system_error() {
  return {errno, boost::system::system_category()};
}

int open_socket(const asio::ip::tcp::endpoint& endpoint) {
  return ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

void set_socket_option(int socket, int level, int name, size_t value) {
  const int integer = static_cast<int>(value);
  setsockopt(socket, level, name, &integer, sizeof(integer));
}

void apply_stream_options(int socket, const StreamOptions& options) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  if (options.send_buffer_bytes > 0) {
    // Unlike SO_SNDBUF, this does not limit the bytes in flight on a path with a long delay.
    set_socket_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, options.send_buffer_bytes);
  }
  if (options.receive_buffer_bytes > 0) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, options.receive_buffer_bytes);
  }
}

bool is_connection_failure(const boost::system::error_code& error) {
  // See "Error handling" in accept(2).
  constexpr std::array kErrorNumbers = {ECONNABORTED, ENETDOWN,   EPROTO,
                                        ENOPROTOOPT,  EHOSTDOWN,  ENONET,
                                        EHOSTUNREACH, EOPNOTSUPP, ENETUNREACH};
  return std::ranges::count(kErrorNumbers, error.value()) != 0;
}

bool is_handshake_futile(int socket, Duration delay_max) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_state == TCP_CLOSE_WAIT || info.tcpi_state == TCP_CLOSE ||
         std::chrono::milliseconds(info.tcpi_last_data_recv) > delay_max;
}

CloseReason get_close_reason(const boost::system::error_code& error) {
  const bool is_from_peer = error == asio::error::eof || error == asio::error::connection_reset ||
                            error == asio::error::connection_refused ||
                            error == asio::error::broken_pipe;
  return is_from_peer ? CloseReason::kClosedByPeer : CloseReason::kFailed;
}

}  // namespace tickarena

#include "runtime/socket_support.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace tickarena {

namespace asio = boost::asio;
using asio::ip::tcp;

std::optional<HostAndPort> split_address(std::string_view address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string_view::npos || separator == 0) {
    return std::nullopt;
  }
  std::string_view host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(address.begin() + separator + 1, address.end(), port);
  if (error != std::errc() || end != address.end()) {
    return std::nullopt;
  }
  return HostAndPort{std::string(host), port};
}

tcp::endpoint choose_endpoint(const tcp::resolver::results_type& results) {
  const auto entry = std::find_if(results.begin(), results.end(), [](const auto& result) {
    return result.endpoint().address().is_v4();
  });
  return entry != results.end() ? *entry : *results.begin();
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

#include "runtime/socket_support.hpp"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "base/address.hpp"

namespace tickarena {

namespace asio = boost::asio;

namespace {

/// The kernel lowers it to net.core.somaxconn.
constexpr int kListenBacklog = 65'535;

boost::system::error_code add_listener(std::vector<FileDescriptor>& sockets,
                                       const asio::ip::tcp::endpoint& endpoint,
                                       const StreamOptions& options) {
  FileDescriptor socket(open_socket(endpoint));
  if (!socket.is_open()) {
    return get_last_system_error();
  }
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // The first listener binds without SO_REUSEPORT, so that it cannot join those of another process.
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, options.joins_listener ? 1 : 0);
  set_socket_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  apply_stream_options(socket.get(), options);
  if (::bind(socket.get(), endpoint.data(), endpoint.size()) != 0 ||
      ::listen(socket.get(), kListenBacklog) != 0) {
    return get_last_system_error();
  }
  if (options.shares_address) {
    set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  }
  sockets.push_back(std::move(socket));
  return {};
}

}  // namespace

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

Result<std::vector<FileDescriptor>> open_listeners(NameResolver& resolver,
                                                   const std::string& address,
                                                   const StreamOptions& options) {
  const std::optional<HostAndPort> parts = parse_host_and_port(address);
  if (!parts) {
    return make_error(ErrorCode::kInvalidArgument, "address={} is not host:port", address);
  }
  const Result<IpAddresses> ip_addresses = resolver.resolve_blocking(parts->host);
  TICKARENA_RETURN_IF_ERROR(ip_addresses);
  std::vector<FileDescriptor> sockets;
  // A name may also have addresses of other hosts, or of a family that this host lacks.
  boost::system::error_code error = make_error_code(boost::system::errc::address_not_available);
  for (const asio::ip::address& ip_address : *ip_addresses) {
    const auto result = add_listener(sockets, {ip_address, parts->port}, options);
    if (result.value() != EADDRNOTAVAIL && result.value() != EAFNOSUPPORT) {
      error = result;
      if (error) {
        break;
      }
    }
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot listen on address={}: {}", address,
                      error.message());
  }
  if (!parts->is_loopback() &&
      std::ranges::all_of(*ip_addresses, &asio::ip::address::is_loopback)) {
    spdlog::warn("address={} resolves to {}, which other hosts cannot reach; check /etc/hosts",
                 address, ip_addresses->front().to_string());
  }
  return sockets;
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

ClientNetworkId read_client_network(int socket) {
  asio::ip::tcp::endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (getpeername(socket, endpoint.data(), &size) != 0) {
    return {};
  }
  if (endpoint.address().is_v4()) {
    return {endpoint.address().to_v4().to_uint()};
  }
  const asio::ip::address_v6 address = endpoint.address().to_v6();
  return {address.is_v4_mapped() ? asio::ip::make_address_v4(asio::ip::v4_mapped, address).to_uint()
                                 : boost::endian::load_big_u64(address.to_bytes().data())};
}

CloseReason get_close_reason(const boost::system::error_code& error) {
  const bool is_from_peer = error == asio::error::eof || error == asio::error::connection_reset ||
                            error == asio::error::connection_refused ||
                            error == asio::error::broken_pipe;
  return is_from_peer ? CloseReason::kClosedByPeer : CloseReason::kFailed;
}

}  // namespace tickarena

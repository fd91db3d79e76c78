#include "app/local_cluster/port_reservation.hpp"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>

#include "base/text_file.hpp"

namespace tickarena {
namespace {

bool allow_address_reuse(const FileDescriptor& socket) {
  const int enabled = 1;
  return setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0;
}

/// An abstract socket name has the scope of a port: the network namespace, until it is closed.
bool bind_abstract_name(const FileDescriptor& socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof(address.sun_path) - 1);
  return bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

Result<PortReservation> reserve_port(const std::string& host, uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "host={} is not an IPv4 address", host);
  }
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  // A fixed port needs the option before bind(), because connections of an earlier run may be in
  // TIME_WAIT. A free port is picked without it, so that it cannot be another reservation's.
  if (!socket.is_open() || (port != 0 && !allow_address_reuse(socket)) ||
      bind(socket.get(), generic_address, address_size) != 0 || !allow_address_reuse(socket) ||
      getsockname(socket.get(), generic_address, &address_size) != 0) {
    return make_system_error("listen on", fmt::format("{}:{}", host, port));
  }
  std::string address_text = fmt::format("{}:{}", host, ntohs(address.sin_port));
  FileDescriptor lock(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (lock.is_open() && bind_abstract_name(lock, "tickarena-port-" + address_text)) {
    return PortReservation{std::move(socket), std::move(lock), std::move(address_text)};
  }
  if (port == 0 && errno == EADDRINUSE) {
    // Another process asked for this port since bind(). `socket` keeps it from being picked again.
    return reserve_port(host, 0);
  }
  return make_system_error("listen on", address_text);
}

}  // namespace tickarena

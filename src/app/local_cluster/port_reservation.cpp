#include "app/local_cluster/port_reservation.hpp"

#include <arpa/inet.h>
#include <sys/socket.h>

#include "base/text_file.hpp"

namespace tickarena {
namespace {

bool allow_address_reuse(const FileDescriptor& socket) {
  const int enabled = 1;
  return setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0;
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
  return PortReservation{std::move(socket), fmt::format("{}:{}", host, ntohs(address.sin_port))};
}

}  // namespace tickarena

#pragma once

#include <cstdint>
#include <string>

#include "base/error.hpp"
#include "base/file_descriptor.hpp"

namespace tickarena {

/// A bound socket that does not listen. A node can listen on its address with SO_REUSEADDR, but
/// the kernel does not hand the port to anyone who asks for a free one, even while the node is
/// down. Connections are refused while nobody listens.
struct PortReservation {
  FileDescriptor socket;
  /// Excludes other reservations, which SO_REUSEADDR admits while nobody listens.
  FileDescriptor lock;
  /// "host:port"
  std::string address;
};

/// Reserves `port` (0: any free port) on the IPv4 address `host`. Fails if someone listens there
/// or has reserved it.
Result<PortReservation> reserve_port(const std::string& host, uint16_t port);

}  // namespace tickarena

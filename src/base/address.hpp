#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tickarena {

struct HostAndPort {
  /// A name or an IP address; an IPv6 address has no brackets.
  std::string host;
  uint16_t port = 0;

  /// True for "localhost", "::1" and 127.0.0.0/8.
  [[nodiscard]] bool is_loopback() const;
  /// True for "0.0.0.0" and "::".
  [[nodiscard]] bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }
};

/// Parses "host:port" or "[IPv6]:port" with a port from 1 to 65535.
[[nodiscard]] std::optional<HostAndPort> parse_host_and_port(std::string_view address);

}  // namespace tickarena

#include "base/address.hpp"

#include <arpa/inet.h>

#include <charconv>

namespace tickarena {

bool HostAndPort::is_loopback() const {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  return host == "localhost" || host == "::1";
}

std::optional<HostAndPort> parse_host_and_port(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index == std::string_view::npos) {
    return std::nullopt;
  }
  std::string_view host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return std::nullopt;
  }
  uint16_t port = 0;
  const char* end = address.data() + address.size();
  const auto [parsed_end, error] = std::from_chars(address.data() + colon_index + 1, end, port);
  if (host.empty() || host.find_first_of("/ ") != std::string_view::npos || error != std::errc{} ||
      parsed_end != end || port == 0) {
    return std::nullopt;
  }
  return HostAndPort{std::string(host), port};
}

}  // namespace tickarena

#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "base/environment.hpp"

namespace tickarena {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

/// Parses "host:port" or "[IPv6 address]:port".
[[nodiscard]] std::optional<HostAndPort> split_address(std::string_view address);

/// Prefers IPv4, so that a listener and a client agree on a name such as "localhost".
[[nodiscard]] boost::asio::ip::tcp::endpoint choose_endpoint(
    const boost::asio::ip::tcp::resolver::results_type& results);

void set_socket_option(int socket, int level, int name, size_t value);

/// Accepted sockets inherit these from their listener.
void apply_stream_options(int socket, const StreamOptions& options);

[[nodiscard]] CloseReason get_close_reason(const boost::system::error_code& error);

/// Returns true if `error`, from accept(), concerns only the pending connection and not the
/// listener.
[[nodiscard]] bool is_connection_failure(const boost::system::error_code& error);

/// Returns true if the client of the accepted `socket` has left, or has been waiting for longer
/// than `delay_max`.
[[nodiscard]] bool is_handshake_futile(int socket, Duration delay_max);

}  // namespace tickarena

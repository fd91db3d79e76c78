#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/environment.hpp"
#include "base/file_descriptor.hpp"
#include "runtime/name_resolver.hpp"

namespace tickarena {

/// Returns `errno`.
[[nodiscard]] boost::system::error_code get_last_system_error();

/// Returns a non-blocking TCP socket in the family of `endpoint`, or -1.
[[nodiscard]] int open_socket(const boost::asio::ip::tcp::endpoint& endpoint);

void set_socket_option(int socket, int level, int name, size_t value);

/// Accepted sockets inherit these from their listener.
void apply_stream_options(int socket, const StreamOptions& options);

/// Returns a listening socket for each local IP address of `address`, which is "host:port".
Result<std::vector<FileDescriptor>> open_listeners(NameResolver& resolver,
                                                   const std::string& address,
                                                   const StreamOptions& options);

/// Returns the network of the other end of `socket`, or 0 without one.
[[nodiscard]] ClientNetworkId read_client_network(int socket);

[[nodiscard]] CloseReason get_close_reason(const boost::system::error_code& error);

/// Returns true if `error`, from accept(), concerns only the pending connection and not the
/// listener.
[[nodiscard]] bool is_connection_failure(const boost::system::error_code& error);

/// Returns true if the client of the accepted `socket` has left, or has been waiting for longer
/// than `delay_max`.
[[nodiscard]] bool is_handshake_futile(int socket, Duration delay_max);

}  // namespace tickarena

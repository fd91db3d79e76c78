#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/environment.hpp"

namespace tickarena {

using TcpSocket =
    boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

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

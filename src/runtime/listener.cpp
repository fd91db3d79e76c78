#include "runtime/listener.hpp"

#include <spdlog/spdlog.h>

#include "runtime/descriptor_channel.hpp"
#include "runtime/process_usage.hpp"
#include "runtime/socket_support.hpp"

namespace tickarena {
namespace {

/// Per fill_queue(). They take about as long as a router's slice of writes.
constexpr int kQueuedAcceptCountMax = 16;
/// Between two searches of the whole queue.
constexpr Duration kPromotionInterval = 10ms;
constexpr Duration kAcceptRetryDelay = 500ms;
/// Shorter than the time for which a new PortAcceptor waits for channels.
constexpr Duration kChannelRetryDelay = 20ms;

}  // namespace

Listener::Listener(Reactor& reactor, StreamOptions options,
                   const PriorityNetworks& priority_networks)
    : reactor_(reactor),
      options_(std::move(options)),
      priority_networks_(priority_networks),
      descriptor_max_(static_cast<int>(
          std::min<uint32_t>(measure_process_usage().open_file_limit / 8 * 7, INT_MAX))) {}

bool Listener::watch_socket(FileDescriptor socket) {
  socket_.emplace(reactor_, socket.release(), [this](Reactor::Events) {
    if (next_accept_time_ == kNever) {
      next_accept_time_ = {};
    }
  });
  return socket_->select_events({.input = true, .is_edge_triggered = true});
}

void Listener::watch_channel(SharedPortOptions shared_port) {
  shared_port_ = std::move(shared_port);
  next_accept_time_ = {};
}

void Listener::fill_queue(Instant now, bool reorders) {
  promote_connections(now);
  for (int count = 0; count < kQueuedAcceptCountMax && get_fill_time(reorders) <= now; ++count) {
    accept_connection(now);
  }
  if (is_empty() && next_accept_time_ > now) {
    backlog_start_ = kNever;
  }
}

Listener::Connection Listener::take_connection() {
  const bool is_contested = !priority_queue_.empty() && !queue_.empty();
  const bool overtakes = is_contested && ++contested_turn_count_ % kTurnsPerOrdinaryTurn != 0;
  std::deque<WaitingConnection>& queue = overtakes || queue_.empty() ? priority_queue_ : queue_;
  Connection connection{std::move(queue.front().socket), overtakes};
  queue.pop_front();
  return connection;
}

void Listener::promote_connections(Instant now) {
  if (now < next_search_time_ || searched_version_ == priority_networks_.get_version()) {
    return;
  }
  searched_version_ = priority_networks_.get_version();
  next_search_time_ = now + kPromotionInterval;
  for (WaitingConnection& connection : std::exchange(queue_, {})) {
    (priority_networks_.contains(connection.network_id) ? priority_queue_ : queue_)
        .push_back(std::move(connection));
  }
}

int Listener::receive_connection(const SharedPortOptions& shared_port) {
  if (!socket_) {
    FileDescriptor channel = open_channel(shared_port.address, shared_port.server_names);
    if (!channel.is_open() || !watch_socket(std::move(channel))) {
      errno = EPIPE;
      return -1;
    }
  }
  const int socket = receive_descriptor(socket_->get_descriptor());
  if (socket >= 0) {
    apply_stream_options(socket, options_);
  }
  return socket;
}

void Listener::accept_connection(Instant now) {
  const int socket = shared_port_
                         ? receive_connection(*shared_port_)
                         : accept4(socket_->get_descriptor(), nullptr, nullptr, SOCK_CLOEXEC);
  if (socket >= 0) {
    backlog_start_ = std::min(backlog_start_, now);
    lacks_descriptors_ = socket >= descriptor_max_;
    const ClientNetworkId network_id = read_client_network(socket);
    (priority_networks_.contains(network_id) ? priority_queue_ : queue_)
        .push_back({FileDescriptor(socket), network_id});
    return;
  }
  const boost::system::error_code error = get_last_system_error();
  if (shared_port_ && error == boost::asio::error::broken_pipe) {
    socket_.reset();
    next_accept_time_ = now + kChannelRetryDelay;
  } else if (error == boost::asio::error::would_block) {
    next_accept_time_ = kNever;
  } else if (!is_connection_failure(error)) {
    spdlog::warn("cannot accept a connection: {}", error.message());
    next_accept_time_ = now + kAcceptRetryDelay;
  }
}

}  // namespace tickarena

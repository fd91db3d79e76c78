#include "runtime/port_acceptor.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/descriptor_channel.hpp"
#include "runtime/process_usage.hpp"
#include "runtime/socket_support.hpp"

namespace tickarena {
namespace {

constexpr Duration kAcceptorPollInterval = 100ms;
/// Lets the event loops open their channels before the first connection needs one.
constexpr Duration kChannelOpenDelay = 100ms;
constexpr Duration kHelloTimeout = 10s;
/// One TLS record.
constexpr size_t kHelloSizeMax = (16 << 10) + 5;
/// Gateways and routers leave a tenth of their open files to other uses.
constexpr size_t kOpenFileDivisor = 50;

}  // namespace

PortAcceptor::PortAcceptor(const RuntimeOptions& options)
    : options_(options.shared_port),
      source_ip_address_(options.source_ip_address),
      connection_count_max_(
          std::clamp<size_t>(measure_process_usage().open_file_limit / kOpenFileDivisor, 8, 4096)),
      name_lock_(listen_for_channels(options_.address + '/' + options_.server_names.at(0))),
      buffer_(kHelloSizeMax, 0) {}

Result<std::unique_ptr<PortAcceptor>> PortAcceptor::start(const RuntimeOptions& options) {
  std::unique_ptr<PortAcceptor> acceptor(new PortAcceptor(options));
  if (!acceptor->name_lock_.is_open()) {
    return make_error(ErrorCode::kConflict, "another process serves name={} on address={}",
                      options.shared_port.server_names[0], options.shared_port.address);
  }
  TICKARENA_RETURN_IF_ERROR(acceptor->acquire_port());
  acceptor->thread_ = std::jthread(std::bind_front(&PortAcceptor::run_loop, acceptor.get()));
  return acceptor;
}

PortAcceptor::~PortAcceptor() {
  thread_.request_stop();
  reactor_.post([] {});
}

void PortAcceptor::run_loop(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "port-acceptor");
  std::string problem;
  for (Instant poll_time; !stop_token.stop_requested();) {
    const Instant now = std::chrono::steady_clock::now();
    if (now >= poll_time) {
      poll_time = now + kAcceptorPollInterval;
      if (const Result<void> result = acquire_port();
          !result && std::exchange(problem, result.error().message) != result.error().message) {
        spdlog::warn("{}; retrying", problem);
      }
      relays_.remove_if([now](const TcpRelay& relay) { return relay.has_finished(now); });
      while (!pending_hellos_.empty() && pending_hellos_.front().deadline <= now) {
        pending_hellos_.pop_front();
      }
    }
    for (Reactor::Socket& listener : listeners_) {
      listener.select_events({.input = now >= next_accept_time_});
    }
    flush_queues();
    reactor_.set_timer(poll_time);
    reactor_.dispatch_batch(/*may_wait=*/true);
  }
}

Result<void> PortAcceptor::acquire_port() {
  FileDescriptor lock =
      channel_listener_ ? FileDescriptor() : listen_for_channels(options_.address);
  if (!lock.is_open()) {
    return {};
  }
  Result<std::vector<FileDescriptor>> sockets = open_listeners(resolver_, options_.address, {});
  TICKARENA_RETURN_IF_ERROR(sockets);
  for (FileDescriptor& socket : *sockets) {
    const int descriptor = socket.release();
    listeners_.emplace_back(reactor_, descriptor,
                            [this, descriptor](Reactor::Events) { accept_connection(descriptor); });
  }
  channel_listener_.emplace(reactor_, lock.release(), [this](Reactor::Events) { add_channel(); });
  channel_listener_->select_events({.input = true});
  next_accept_time_ = std::chrono::steady_clock::now() + kChannelOpenDelay;
  return {};
}

void PortAcceptor::add_channel() {
  FileDescriptor descriptor = accept_channel(channel_listener_->get_descriptor());
  if (descriptor.is_open()) {
    const auto channel = channels_.emplace(channels_.end());
    channel->socket.emplace(reactor_, descriptor.release(),
                            std::bind_front(&PortAcceptor::handle_channel_events, this, channel));
    // Each new room ends the wait of run_loop(), which then flushes the queues.
    channel->socket->select_events({.input = true, .room = true, .is_edge_triggered = true});
  }
}

void PortAcceptor::handle_channel_events(std::list<Channel>::iterator channel,
                                         Reactor::Events events) {
  if (!events.input) {
    return;
  }
  boost::system::error_code error;
  while (const size_t size = channel->socket->receive(buffer_, error)) {
    channel->server_names = '\n' + buffer_.substr(0, size);
  }
  if (error != boost::asio::error::would_block) {
    channels_.erase(channel);
    std::erase_if(queues_, [this](const auto& entry) {
      return find_channel(channels_.begin(), entry.first) == channels_.end();
    });
  }
}

void PortAcceptor::accept_connection(int listener) {
  const int descriptor = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC);
  const boost::system::error_code error = get_last_system_error();
  const Instant now = std::chrono::steady_clock::now();
  if (descriptor < 0) {
    if (error != boost::asio::error::would_block && !is_connection_failure(error)) {
      next_accept_time_ = now + kAcceptorPollInterval;
    }
    return;
  }
  if (pending_hellos_.size() >= connection_count_max_) {
    pending_hellos_.pop_front();
  }
  const auto connection = pending_hellos_.emplace(pending_hellos_.end());
  connection->deadline = now + kHelloTimeout;
  connection->socket.emplace(reactor_, descriptor,
                             [this, connection](Reactor::Events) { read_hello(connection); });
  // The bytes stay in the socket, so a level would be reported without end.
  connection->socket->select_events({.input = true, .is_edge_triggered = true});
}

void PortAcceptor::read_hello(std::list<PendingHello>::iterator connection) {
  const ssize_t size = ::recv(connection->socket->get_descriptor(), buffer_.data(), buffer_.size(),
                              MSG_PEEK | MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) {
    return;
  }
  if (size > 0) {
    const std::optional<std::string> server_name =
        hello_reader_.read_server_name(ByteView(buffer_).substr(0, size));
    if (!server_name) {
      return;
    }
    route_connection(FileDescriptor(connection->socket->release_descriptor()), *server_name);
  }
  pending_hellos_.erase(connection);
}

void PortAcceptor::route_connection(FileDescriptor connection, const std::string& server_name) {
  if (find_channel(channels_.begin(), server_name) != channels_.end()) {
    std::deque<FileDescriptor>& queue = queues_[server_name];
    if (queue.size() >= connection_count_max_) {
      queue.pop_front();
    }
    queue.push_back(std::move(connection));
  } else if (const auto fallback = parse_host_and_port(options_.fallback_address);
             fallback && fallback->host == server_name) {
    if (relays_.size() >= connection_count_max_ / 2) {
      relays_.erase(std::ranges::min_element(relays_, {}, &TcpRelay::get_activity_time));
    }
    relays_.emplace_back(reactor_, resolver_, std::move(connection), *fallback, source_ip_address_);
  }
}

std::list<PortAcceptor::Channel>::iterator PortAcceptor::find_channel(
    std::list<Channel>::iterator first, const std::string& server_name) {
  const std::string line = '\n' + server_name + '\n';
  return std::find_if(first, channels_.end(), [&](const Channel& channel) {
    return channel.server_names.find(line) != std::string::npos;
  });
}

void PortAcceptor::flush_queues() {
  for (auto& [server_name, queue] : queues_) {
    auto channel = channels_.begin();
    while (!queue.empty()) {
      channel = find_channel(channel, server_name);
      if (channel == channels_.end()) {
        break;
      }
      if (send_descriptor(channel->socket->get_descriptor(), queue.front().get())) {
        queue.pop_front();
        channels_.splice(channels_.end(), channels_, channel);
        channel = channels_.begin();
      } else {
        ++channel;
      }
    }
  }
}

}  // namespace tickarena

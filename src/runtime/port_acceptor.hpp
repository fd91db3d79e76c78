#pragma once

#include <deque>
#include <list>
#include <map>
#include <thread>

#include "runtime/client_hello.hpp"
#include "runtime/runtime.hpp"
#include "runtime/tcp_relay.hpp"

namespace tickarena {

/// Accepts the connections of a port that several processes share, and passes each descriptor to an
/// event loop that serves its TLS server name. It carries no later byte of such a connection, so
/// its failure ends none.
///
/// Each process has one, on its own thread. The one that binds the channel address listens, and
/// another takes over when that process ends.
class PortAcceptor {
 public:
  /// Fails if another process serves the first server name, or another program has the port.
  static Result<std::unique_ptr<PortAcceptor>> start(const RuntimeOptions& options);
  ~PortAcceptor();

 private:
  struct PendingHello {
    Instant deadline;
    std::optional<Reactor::Socket> socket;
  };

  struct Channel {
    std::optional<Reactor::Socket> socket;
    /// Each is preceded and followed by a line feed.
    std::string server_names;
  };

  explicit PortAcceptor(const RuntimeOptions& options);

  void run_loop(const std::stop_token& stop_token);
  Result<void> acquire_port();
  void add_channel();
  void handle_channel_events(std::list<Channel>::iterator channel, Reactor::Events events);
  void accept_connection(int listener);
  void read_hello(std::list<PendingHello>::iterator connection);
  void route_connection(FileDescriptor connection, const std::string& server_name);
  [[nodiscard]] std::list<Channel>::iterator find_channel(std::list<Channel>::iterator first,
                                                          const std::string& server_name);
  void flush_queues();

  const SharedPortOptions options_;
  const std::string source_ip_address_;
  /// For each of `pending_hellos_`, `relays_` and the queues. The oldest entry, or the longest idle
  /// relay, is closed first.
  const size_t connection_count_max_;
  /// Its address excludes other processes with the same server name.
  FileDescriptor name_lock_;
  Reactor reactor_{[](Duration) {}};
  NameResolver resolver_;
  ClientHelloReader hello_reader_;
  Bytes buffer_;
  /// Set while this process has the port.
  std::optional<Reactor::Socket> channel_listener_;
  std::list<Reactor::Socket> listeners_;
  Instant next_accept_time_;
  /// The least recently used is first.
  std::list<Channel> channels_;
  std::list<PendingHello> pending_hellos_;
  /// Connections whose channels are full, by server name.
  std::map<std::string, std::deque<FileDescriptor>> queues_;
  std::list<TcpRelay> relays_;
  std::jthread thread_;
};

}  // namespace tickarena

#pragma once

#include <deque>
#include <optional>

#include "runtime/priority_networks.hpp"
#include "runtime/reactor.hpp"
#include "runtime/runtime.hpp"

namespace tickarena {

/// The connections that wait at one listening socket, or at a channel from the shared port's
/// PortAcceptor. The kernel's backlog cannot be reordered, so they may wait here instead, where
/// those from PriorityNetworks go first.
class Listener {
 public:
  /// Other networks get one turn in this many, so that none can lock them out.
  static constexpr uint32_t kTurnsPerOrdinaryTurn = 4;

  struct Connection {
    FileDescriptor socket;
    /// True if it was taken before waiting connections from other networks.
    bool has_overtaken = false;
  };

  Listener(Reactor& reactor, StreamOptions options, const PriorityNetworks& priority_networks);

  /// Call one of these two. Returns false if the kernel is out of memory.
  [[nodiscard]] bool watch_socket(FileDescriptor socket);
  /// Opens the channel when it is needed, and again after it has closed.
  void watch_channel(SharedPortOptions shared_port);

  /// Accepts a bounded number of the kernel's connections. Beyond the first, it does so only with
  /// `reorders`, and only while an eighth of the process's descriptors remains.
  void fill_queue(Instant now, bool reorders);
  /// Returns when fill_queue() has work, which may be in the past.
  [[nodiscard]] Instant get_fill_time(bool reorders) const {
    return has_room(reorders) ? next_accept_time_ : kNever;
  }
  [[nodiscard]] bool is_empty() const { return priority_queue_.empty() && queue_.empty(); }
  /// The queue must not be empty.
  Connection take_connection();

  /// Returns since when connections have waited without interruption, or kNever.
  [[nodiscard]] Instant get_backlog_start() const { return backlog_start_; }
  [[nodiscard]] const StreamOptions& get_options() const { return options_; }

 private:
  struct WaitingConnection {
    FileDescriptor socket;
    ClientNetworkId network_id;
  };

  [[nodiscard]] bool has_room(bool reorders) const {
    return is_empty() || (reorders && !lacks_descriptors_);
  }
  /// As receive_descriptor(), but first opens the channel if necessary.
  int receive_connection(const SharedPortOptions& shared_port);
  void accept_connection(Instant now);
  /// Moves the connections whose network has become prioritized while they waited.
  void promote_connections(Instant now);

  Reactor& reactor_;
  const StreamOptions options_;
  const PriorityNetworks& priority_networks_;
  /// Descriptors are allocated from 0 up, so one of this number means that as many are in use.
  const int descriptor_max_;
  /// Set for a channel, whose `socket_` is unset while it is closed.
  std::optional<SharedPortOptions> shared_port_;
  std::optional<Reactor::Socket> socket_;
  /// kNever while no connection is known to wait in the kernel.
  Instant next_accept_time_ = kNever;
  Instant backlog_start_ = kNever;
  bool lacks_descriptors_ = false;
  std::deque<WaitingConnection> priority_queue_;
  std::deque<WaitingConnection> queue_;
  /// Of `priority_networks_`, when `queue_` was last searched.
  uint64_t searched_version_ = 0;
  Instant next_search_time_{};
  uint32_t contested_turn_count_ = 0;
};

}  // namespace tickarena

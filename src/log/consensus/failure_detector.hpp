#pragma once

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "log/consensus/log_options.hpp"

namespace tickarena::raft {

/// A clock that counts at most `step_max` between two updates. While the node is stalled it reads
/// no messages, so that time must not count toward a peer's silence.
class ObservedClock {
 public:
  ObservedClock(Instant start_time, Duration step_max)
      : step_max_(step_max), true_time_(start_time) {}

  /// Returns the true time since the previous update.
  Duration update(Instant true_time) {
    const Duration step = true_time - std::exchange(true_time_, true_time);
    time_ += std::min(step, step_max_);
    return step;
  }

  [[nodiscard]] Instant get_time() const { return time_; }
  [[nodiscard]] Instant convert_to_true_time(Instant time) const {
    return time == kNever ? kNever : true_time_ + (time - time_);
  }

 private:
  Duration step_max_;
  Instant true_time_;
  /// Starts late enough that Instant{} is long ago.
  Instant time_{24h};
};

/// The heartbeat interval and the failure timeout between idle peers, as multiples of the others.
inline constexpr int kIdleHeartbeatFactor = 10;
inline constexpr int kIdleTimeoutFactor = 6;

/// Decides which peer nodes are alive, for all partitions at once. Times are observed times.
class FailureDetector {
 public:
  explicit FailureDetector(const LogOptions& options) : options_(options) {}

  [[nodiscard]] bool is_alive(NodeId node_id) const { return peers_.at(node_id).is_alive; }
  /// Returns true if a timeout of `node_id` proved wrong and it has kept stalling since, unless the
  /// local node has recently stalled too.
  [[nodiscard]] bool is_stalling(NodeId node_id, Instant now) const;
  /// The local node ran no poll for `duration`.
  void record_local_pause(Duration duration, Instant now);

  /// Starts watching `node_id`, without reporting a change.
  void watch(NodeId node_id, bool is_connected, Instant now);
  void record_connection(NodeId node_id, Instant now);
  void record_disconnection(NodeId node_id);
  /// With `is_idle`, the peer's next heartbeat is due later, and so is its timeout.
  void record_message(NodeId node_id, bool is_available, Instant now, bool is_idle = false);
  /// The last message of `node_id` had log entries.
  void record_entries(NodeId node_id);
  /// Marks silent peers as failed, and returns the time of the next call.
  Instant check_timeouts(Instant now);
  /// Returns the peers whose is_alive() has changed since the last call.
  std::vector<NodeId> take_changes() { return std::exchange(changed_ids_, {}); }

 private:
  struct Peer {
    bool is_alive = false;
    bool has_timed_out = false;
    bool is_idle = false;
    Instant message_time{};
    /// Replaces the failure timeout until `extension_end`, after a timeout proved wrong.
    Duration extended_timeout{};
    Instant extension_end{};
    /// Begins with an extension. Each further silence of a streaming timeout postpones it.
    Instant stalling_end{};
    /// The last message with entries, and the first one since which they arrived at the tick rate.
    Instant entry_time{};
    Instant stream_start{};
    /// The longest recent silence that did not end in a timeout.
    Duration silence_max{};
    Instant silence_max_end{};
  };

  [[nodiscard]] Duration get_timeout(const Peer& peer, Instant now) const;
  void set_alive(NodeId node_id, Peer& peer, bool is_alive);

  const LogOptions& options_;
  std::map<NodeId, Peer> peers_;
  std::vector<NodeId> changed_ids_;
  Instant local_stalling_end_{};
};

}  // namespace tickarena::raft

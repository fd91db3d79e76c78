#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "support/event_queue.hpp"
#include "support/simulation_options.hpp"

namespace tickarena {

class SimulatedEnvironment;

/// TCP between simulated hosts. A blocked direction loses nothing: as with retransmission, its
/// bytes arrive some time after it is unblocked, unless an end has closed the stream by then.
class SimulatedNetwork {
 public:
  SimulatedNetwork(EventQueue& events, Random& random, const SimulationOptions& options)
      : events_(events), random_(random), options_(options) {}

  /// Blocks or unblocks one direction.
  void set_blocked(const std::string& source_host, const std::string& target_host, bool is_blocked);
  /// Blocks or unblocks both directions between `host` and every other host.
  void set_isolated(const std::string& host, bool is_isolated);
  [[nodiscard]] bool is_blocked(const std::string& source_host,
                                const std::string& target_host) const;
  /// Adds `delay` to the latency of one direction.
  void set_delay(const std::string& source_host, const std::string& target_host, Duration delay);
  /// Delays `share` of the segments from and to `host` by a retransmission.
  void set_loss(const std::string& host, double share) { loss_shares_[host] = share; }
  /// Holds what `host` sends and receives during the next `duration`, as a descheduled virtual CPU
  /// that handles its interrupts does.
  void stall_host(const std::string& host, Duration duration) {
    stall_end_times_[host] = std::max(stall_end_times_[host], events_.get_time() + duration);
  }
  /// Removes all blocks, isolations, delays and losses.
  void heal();
  /// Resets one random stream of `host`: both ends see it close, and bytes in flight are lost.
  void reset_random_stream(const std::string& host);

  /// Returns a hash of the time and size of every write; equal runs have equal hashes.
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] uint64_t get_write_count() const { return write_count_; }

 private:
  friend class SimulatedEnvironment;
  friend class SimulatedMachine;

  struct Listener {
    SimulatedEnvironment* loop;
    StreamOptions options;
    StreamHandler* handler;
  };

  struct Segment {
    Instant arrival_time;
    /// Empty for the end of the stream.
    Bytes data;
  };

  /// One end of a stream, with the segments that travel toward it.
  struct Endpoint {
    StreamId id;
    StreamId peer_id;
    SimulatedEnvironment* loop = nullptr;
    StreamHandler* handler = nullptr;
    std::string host;
    std::string peer_host;
    std::deque<Segment> inbound_segments;
    size_t capacity_bytes = 0;
    /// Written by this end and not yet read by the other.
    size_t unread_bytes = 0;
    bool is_open = false;
    bool is_reading = true;
    bool is_delivery_scheduled = false;
    bool awaits_writable = false;
    SegmentCounts inbound_counts;
  };

  Result<void> listen(SimulatedEnvironment& loop, const std::string& address,
                      const StreamOptions& options, StreamHandler& handler);
  StreamId connect(SimulatedEnvironment& loop, const std::string& address,
                   const StreamOptions& options, StreamHandler& handler);
  size_t write(StreamId stream_id, std::span<const ByteView> buffers);
  void set_reading(StreamId stream_id, bool is_reading);
  void close(StreamId stream_id);
  SegmentCounts get_segment_counts(StreamId stream_id);
  void remove_loop(const SimulatedEnvironment& loop, bool notifies_peers);

  Endpoint& add_endpoint(SimulatedEnvironment& loop, const StreamOptions& options,
                         StreamHandler& handler, const std::string& peer_host);
  Endpoint* find_endpoint(StreamId stream_id);
  void attempt_connection(StreamId stream_id, const std::string& address, Instant deadline);
  void open_endpoint(Endpoint& endpoint);
  /// Ends the stream at `endpoint` and tells its handler.
  void fail_endpoint(Endpoint& endpoint, CloseReason reason);
  void send_segment(Endpoint& receiver, Bytes data);
  void schedule_delivery(Endpoint& receiver);
  void deliver_segment(StreamId stream_id);
  void release_capacity(StreamId sender_id, size_t size);
  Duration draw_latency(const std::string& source_host, const std::string& target_host);

  using HostPair = std::pair<std::string, std::string>;

  EventQueue& events_;
  Random& random_;
  const SimulationOptions& options_;
  std::map<std::string, std::vector<Listener>> listeners_;
  std::map<StreamId, Endpoint> endpoints_;
  StreamId last_stream_id_;
  std::set<HostPair> blocked_directions_;
  std::set<std::string> isolated_hosts_;
  std::map<HostPair, Duration> delays_;
  std::map<std::string, double> loss_shares_;
  std::map<std::string, Instant> stall_end_times_;
  uint64_t trace_hash_ = 0;
  uint64_t write_count_ = 0;
};

}  // namespace tickarena

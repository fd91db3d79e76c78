#pragma once

#include <functional>
#include <vector>

#include "net/websocket_transport.hpp"
#include "roles/router/audience.hpp"
#include "roles/router/write_schedule.hpp"

namespace tickarena {

/// The reading spectators of one loop, by the size of their audience.
struct SpectatorCounts {
  uint32_t in_small_audiences = 0;
  uint32_t in_large_audiences = 0;
};

/// Decides which viewer of a loop is written next, and what it gets.
///
/// A write costs the same whatever its size, and each one carries all the ticks that its viewer
/// lacks. So a large audience gets as few writes as its latency target allows, at evenly staggered
/// times. Other spectators share a budget of writes, which gives a few of them one per tick.
class FanOut {
 public:
  /// With this many spectators on one router, an audience is large.
  static constexpr uint32_t kLargeAudienceSizeMin = 128;
  /// Between two writes to a spectator of a large audience. With the wait for the tick and its way
  /// here, a command is seen within 100 ms.
  static constexpr Duration kLargeAudienceCycle = 76ms;
  /// A spectator whose next frame has waited this long goes before joining spectators, which
  /// therefore cannot push the others beyond four ticks per write.
  static constexpr Duration kSpectatorDelayMax = 3 * kTickPeriod;
  /// A loop is overloaded once every spectator that it wrote for this time had waited this long.
  /// Their views are still live then, with a margin for those who are being admitted.
  static constexpr Duration kOverloadDelay = 7 * kTickPeriod;
  /// A viewer whose next frame leaves the ring twice within this time gets periodic snapshots for
  /// this time. Then the stream is tried again.
  static constexpr Duration kSlowViewerPeriod = 30s;
  static constexpr Duration kPeriodicSnapshotInterval = 2s;

  FanOut(WebSocketTransport& transport, Metrics& metrics, uint32_t loop_count,
         std::function<void(const FeedRequest&)> send_request);

  /// See StreamStart.
  void start_stream(Audience& audience, LogGeneration generation);
  void add_frame(Audience& audience, SharedFrame frame);
  void set_snapshot(Audience& audience, SharedSnapshot snapshot);
  void set_state(Audience& audience, protocol::StreamState state);

  /// Queues a viewer that has just subscribed, became writable or is due for a periodic snapshot.
  /// Ignores a standby, and a viewer whose link is unconfirmed.
  void schedule_catch_up(Viewer& viewer);

  /// Makes the most urgent writes, few enough that a new tick is not kept waiting. Returns the time
  /// of the next slice.
  Instant write_slice(Instant now, SpectatorCounts counts);

  /// Returns true if a spectator has waited longer than pacing explains.
  [[nodiscard]] bool is_behind(Instant now) const;
  [[nodiscard]] bool has_waiting_student() const {
    return !live_queues_[kStudentPriority].empty() || !catch_up_queues_[kStudentPriority].empty();
  }
  /// Returns true if a further spectator would make the others late.
  [[nodiscard]] bool is_overloaded(Instant now) const;

 private:
  /// One buffer of a write, and the state of the viewer once the transport has taken it.
  struct WriteStep {
    Tick next_tick;
    protocol::StreamState state = protocol::StreamState::kLive;
    bool needs_snapshot = false;
  };

  /// Returns the queue of the live spectator who is due next, or null.
  ViewerList* select_live_spectator_queue(Instant now);
  [[nodiscard]] bool has_waiting_spectator(Duration delay, Instant now) const;
  ViewerList* select_queue(Instant now);
  ViewerList* select_spectator_queue(Instant now);
  void prefetch_viewers(ViewerList& queue);
  /// Returns the number of bytes offered to the transport.
  size_t serve_viewer(Viewer& viewer, Instant now);
  void plan_write(Viewer& viewer, Instant now);
  void add_buffer(ByteView buffer);
  void add_state(protocol::StreamState state);
  void enqueue_after_write(Viewer& viewer);
  void request_snapshot(Audience& audience);

  WebSocketTransport& transport_;
  Metrics& metrics_;
  uint32_t loop_count_;
  std::function<void(const FeedRequest&)> send_request_;
  /// StreamStatus messages as WebSocket frames, by StreamState.
  std::array<Bytes, 5> state_messages_;
  /// Viewers that were current when a frame or state arrived, in order of waiting time.
  ViewerLists live_queues_;
  WriteSchedule small_audience_schedule_;
  /// Takes the place of `live_queues_` for the spectators of large audiences.
  ViewerList large_audience_queue_;
  WriteSchedule large_audience_schedule_;
  ViewerLists catch_up_queues_;
  uint32_t overdue_write_count_ = 0;
  /// When a spectator was last written within kOverloadDelay, or none was waiting.
  Instant kept_up_at_{};

  /// The write being planned.
  std::vector<ByteView> buffers_;
  std::vector<WriteStep> steps_;
  WriteStep planned_;
};

}  // namespace tickarena

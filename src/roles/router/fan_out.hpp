#pragma once

#include <functional>

#include "roles/router/viewer_writer.hpp"
#include "roles/router/write_scheduler.hpp"

namespace tickarena {

/// Delivers the streams of a loop's audiences: queues the viewers that an update concerns, and
/// writes to them in the order of a WriteScheduler.
class FanOut {
 public:
  FanOut(WebSocketTransport& transport, WriteScheduler& scheduler, Metrics& metrics,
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
  Instant write_slice(Instant now);

 private:
  void prefetch_viewers(ViewerList& queue);
  /// Returns the number of bytes offered to the transport.
  size_t serve_viewer(Viewer& viewer, Instant now);
  void enqueue_after_write(Viewer& viewer);
  void request_snapshot(Audience& audience);

  WebSocketTransport& transport_;
  WriteScheduler& scheduler_;
  Metrics& metrics_;
  std::function<void(const FeedRequest&)> send_request_;
  ViewerWriter writer_;
};

}  // namespace tickarena

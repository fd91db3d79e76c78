#pragma once

#include <vector>

#include "net/websocket_transport.hpp"
#include "roles/router/audience.hpp"

namespace tickarena {

/// Writes to a viewer what it lacks of its audience's stream: states, a snapshot and frames.
class ViewerWriter {
 public:
  /// A viewer whose next frame leaves the ring twice within this time gets periodic snapshots for
  /// this time. Then the stream is tried again.
  static constexpr Duration kSlowViewerPeriod = 30s;
  static constexpr Duration kPeriodicSnapshotInterval = 2s;

  struct WriteResult {
    /// Offered to the transport.
    size_t byte_count = 0;
    bool is_blocked = false;
  };

  explicit ViewerWriter(WebSocketTransport& transport);

  /// Makes at most one write, and advances `viewer` by what the transport has taken.
  WriteResult write_to_viewer(Viewer& viewer, Instant now);

 private:
  /// One buffer of a write, and the state of the viewer once the transport has taken it.
  struct WriteStep {
    Tick next_tick;
    protocol::StreamState state = protocol::StreamState::kLive;
    bool needs_snapshot = false;
  };

  void plan_write(Viewer& viewer, Instant now);
  void add_buffer(ByteView buffer);
  void add_state(protocol::StreamState state);

  WebSocketTransport& transport_;
  /// StreamStatus messages as WebSocket frames, by StreamState.
  std::array<Bytes, 5> state_messages_;

  /// The write being planned.
  std::vector<ByteView> buffers_;
  std::vector<WriteStep> steps_;
  WriteStep planned_;
};

/// Returns `message` as a WebSocket frame.
template <typename Message>
Bytes make_websocket_message(const Message& message) {
  Bytes frame;
  append_websocket_frame(frame, protocol::encode(message));
  return frame;
}

}  // namespace tickarena

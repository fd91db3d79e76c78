#include "roles/router/viewer_writer.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"

namespace tickarena {
namespace {

using protocol::SnapshotReason;
using protocol::StreamState;

constexpr size_t kBuffersPerWriteMax = 64;
/// A snapshot is shared by the viewers that need one within this many ticks of its arrival.
constexpr uint64_t kSnapshotReuseTickCount = 30;
/// A backlog up to this size is sent as frames even if a snapshot would be smaller.
constexpr uint64_t kSmallBacklogBytes = 32 << 10;

/// Students resume from frames whenever they can, because only frames carry command results.
bool prefers_snapshot(const Viewer& viewer) {
  const Audience& audience = *viewer.audience;
  return viewer.priority == kSpectatorPriority && audience.snapshot &&
         audience.ring.contains(viewer.next_tick) &&
         audience.ring.count_bytes_from(viewer.next_tick) >
             audience.snapshot->payload.size() + kSmallBacklogBytes;
}

/// Handles a viewer that may hold an abandoned tick.
void leave_generation(Viewer& viewer) {
  viewer.resume_view_hash.reset();
  viewer.snapshot_reason = viewer.snapshot_reason.value_or(SnapshotReason::kRouterResync);
  if (std::exchange(viewer.next_tick, {}) != Tick{}) {
    viewer.has_left_generation = true;
  }
}

/// Decides how a resuming viewer continues, once the ring has reached its tick.
void check_resume(Viewer& viewer) {
  const FrameRing& ring = viewer.audience->ring;
  if (is_ahead_of_stream(viewer)) {
    return;
  }
  const Tick resume_tick{viewer.next_tick.value - 1};
  if (ring.contains(resume_tick) && !prefers_snapshot(viewer) &&
      ring.get_frame(resume_tick)->get_header().view_hash == viewer.resume_view_hash) {
    record_coverage("router.resume");
  } else {
    record_coverage("router.resume_unavailable");
    viewer.snapshot_reason = SnapshotReason::kResumeUnavailable;
  }
  viewer.resume_view_hash.reset();
}

/// Handles a viewer whose next frame is no longer in the ring.
void start_resync(Viewer& viewer, Instant now) {
  if (viewer.next_tick < viewer.audience->ring.get_contiguous_since()) {
    record_coverage("router.resync");
    viewer.snapshot_reason = SnapshotReason::kRouterResync;
    return;
  }
  record_coverage("router.slow_viewer_resync");
  viewer.snapshot_reason = SnapshotReason::kSlowViewer;
  if (viewer.fell_behind_at != kNever &&
      now < viewer.fell_behind_at + ViewerWriter::kSlowViewerPeriod) {
    record_coverage("router.periodic_snapshots");
    viewer.snapshots_only_until = now + ViewerWriter::kSlowViewerPeriod;
  }
  viewer.fell_behind_at = std::max(now, viewer.snapshots_only_until);
}

bool has_usable_snapshot(const Viewer& viewer) {
  const Audience& audience = *viewer.audience;
  return audience.snapshot && audience.ring.contains(audience.snapshot->tick) &&
         audience.snapshot->tick.next() >= viewer.next_tick &&
         audience.ring.get_end_tick().value <=
             audience.snapshot_received_at.value + kSnapshotReuseTickCount;
}

ByteView get_snapshot_message(Audience& audience, SnapshotReason reason) {
  Bytes& message = audience.snapshot_messages.at(static_cast<size_t>(reason) - 1);
  if (message.empty()) {
    const VerifiedSnapshot& snapshot = *audience.snapshot;
    message = make_websocket_message(protocol::Snapshot{
        reason, audience.ring.get_frame(snapshot.tick)->get_closed_at(), snapshot.payload});
  }
  return message;
}

}  // namespace

ViewerWriter::ViewerWriter(WebSocketTransport& transport) : transport_(transport) {
  for (size_t i = 0; i < state_messages_.size(); ++i) {
    state_messages_[i] =
        make_websocket_message(protocol::StreamStatus{static_cast<StreamState>(i + 1)});
  }
}

ViewerWriter::WriteResult ViewerWriter::write_to_viewer(Viewer& viewer, Instant now) {
  if (viewer.generation < viewer.audience->generation) {
    leave_generation(viewer);
  } else if (viewer.resume_view_hash) {
    check_resume(viewer);
  } else if (!viewer.snapshot_reason && viewer.next_tick < viewer.audience->ring.get_first_tick()) {
    start_resync(viewer, now);
  }
  plan_write(viewer, now);
  const size_t taken_count =
      buffers_.empty() ? 0 : transport_.write_frames(viewer.stream_id, buffers_);
  if (taken_count > 0) {
    const WriteStep& step = steps_[taken_count - 1];
    viewer.next_tick = step.next_tick;
    viewer.sent_state = step.state;
    if (viewer.snapshot_reason && !step.needs_snapshot) {
      viewer.generation = viewer.audience->generation;
      if (now < viewer.snapshots_only_until) {
        viewer.next_snapshot_at = now + kPeriodicSnapshotInterval;
      } else {
        viewer.snapshot_reason.reset();
      }
    }
  }
  WriteResult result{.is_blocked =
                         taken_count < buffers_.size() || transport_.is_blocked(viewer.stream_id)};
  for (const ByteView buffer : buffers_) {
    result.byte_count += buffer.size();
  }
  return result;
}

void ViewerWriter::plan_write(Viewer& viewer, Instant now) {
  Audience& audience = *viewer.audience;
  const FrameRing& ring = audience.ring;
  buffers_.clear();
  steps_.clear();
  planned_ = {viewer.next_tick, viewer.sent_state, viewer.snapshot_reason.has_value()};

  const bool is_snapshot_only = now < viewer.snapshots_only_until;
  const bool is_behind = viewer.snapshot_reason == SnapshotReason::kSlowViewer ||
                         (viewer.snapshot_reason && is_ahead_of_stream(viewer)) ||
                         (!planned_.needs_snapshot && ring.contains(viewer.next_tick) &&
                          ring.get_frame(viewer.next_tick)->is_older_than(limits::kStaleAge, now));
  if (audience.state != StreamState::kLive) {
    add_state(audience.state);
  } else if (is_behind) {
    add_state(StreamState::kStale);
  }
  if (viewer.snapshot_reason && viewer.next_snapshot_at == kNever && has_usable_snapshot(viewer)) {
    if (viewer.generation != audience.generation) {
      add_buffer(audience.generation_message);
    }
    planned_.next_tick = audience.snapshot->tick.next();
    planned_.needs_snapshot = false;
    add_buffer(get_snapshot_message(audience, *viewer.snapshot_reason));
  }
  if (planned_.needs_snapshot || is_snapshot_only || viewer.resume_view_hash) {
    return;
  }
  while (planned_.next_tick < ring.get_end_tick() && buffers_.size() < kBuffersPerWriteMax - 1) {
    const ByteView message = ring.get_frame(planned_.next_tick)->get_message();
    planned_.next_tick = planned_.next_tick.next();
    add_buffer(message);
  }
  if (planned_.next_tick == ring.get_end_tick()) {
    add_state(audience.state);
  }
}

void ViewerWriter::add_buffer(ByteView buffer) {
  buffers_.push_back(buffer);
  steps_.push_back(planned_);
}

void ViewerWriter::add_state(StreamState state) {
  if (planned_.state != state) {
    planned_.state = state;
    add_buffer(state_messages_.at(static_cast<size_t>(state) - 1));
  }
}

}  // namespace tickarena

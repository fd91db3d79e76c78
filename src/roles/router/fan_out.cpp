#include "roles/router/fan_out.hpp"

#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/metrics.hpp"
#include "base/prefetch.hpp"

namespace tickarena {
namespace {

/// A slice is 20 writes, or about 0.2 ms. Each kBytesPerCost of a write add to its cost.
constexpr size_t kSliceCost = 400;
constexpr size_t kWriteCost = 20;
constexpr size_t kBytesPerCost = 1 << 10;
/// No input is more urgent than a student's tick, so these writes are rarely interrupted.
constexpr size_t kLiveStudentWriteCost = 1;
/// The viewers whose cache misses overlap. Their state must outlast as many writes in the cache.
constexpr size_t kPrefetchedViewerCountMax = 16;

/// Returns true if all that the viewer lacks is one frame, which its other path writes now.
bool skips_write(const Viewer& viewer) {
  return viewer.skips_tick(viewer.next_tick) &&
         viewer.next_tick.next() == viewer.audience->ring.get_end_tick() &&
         viewer.sent_state == viewer.audience->state;
}

/// Records the age of each tick that `viewer` was sent from `first_tick` on, unless its other path
/// records it.
void record_written_ticks(Metrics& metrics, const Viewer& viewer, Tick first_tick, Instant now) {
  DurationHistogram& stage = viewer.priority == kStudentPriority
                                 ? metrics.tick_written_to_student
                                 : metrics.tick_written_to_spectator;
  const FrameRing& ring = viewer.audience->ring;
  for (Tick tick = first_tick; tick < viewer.next_tick && ring.contains(tick); tick = tick.next()) {
    if (!viewer.skips_tick(tick)) {
      record_tick_age(stage, ring.get_frame(tick)->get_closed_at(), now);
    }
  }
}

}  // namespace

FanOut::FanOut(WebSocketTransport& transport, WriteScheduler& scheduler, Metrics& metrics,
               std::function<void(const FeedRequest&)> send_request)
    : transport_(transport),
      scheduler_(scheduler),
      metrics_(metrics),
      send_request_(std::move(send_request)),
      writer_(transport) {}

void FanOut::start_stream(Audience& audience, LogGeneration generation) {
  audience.has_stream_started = true;
  if (std::exchange(audience.generation, generation) != generation) {
    audience.generation_message = make_websocket_message(protocol::GenerationNotice{generation});
    audience.ring.clear();
    audience.snapshot = nullptr;
    audience.generation_confirmation.reset();
    scheduler_.append_catch_up_viewers(audience.current_viewers);
  }
  audience.is_snapshot_requested = false;
  scheduler_.append_catch_up_viewers(audience.viewers_awaiting_snapshot);
}

void FanOut::add_frame(Audience& audience, SharedFrame frame) {
  if (audience.viewer_count > 0) {
    prefetch_elements(frame->get_message());
  }
  audience.ring.add_frame(std::move(frame));
  scheduler_.add_frame(audience);
  scheduler_.append_catch_up_viewers(audience.viewers_awaiting_ring);
}

void FanOut::set_snapshot(Audience& audience, SharedSnapshot snapshot) {
  if (snapshot != audience.snapshot) {
    audience.snapshot = std::move(snapshot);
    audience.snapshot_messages = {};
  }
  audience.snapshot_received_at = audience.ring.get_end_tick();
  audience.is_snapshot_requested = false;
  // These viewers have had their turn. Behind a long queue, each snapshot would expire before it.
  scheduler_.prepend_catch_up_viewers(audience.viewers_awaiting_snapshot);
}

void FanOut::set_state(Audience& audience, protocol::StreamState state) {
  audience.state = state;
  scheduler_.add_state(audience);
  scheduler_.append_catch_up_viewers(audience.viewers_awaiting_ring);
  scheduler_.append_catch_up_viewers(audience.viewers_awaiting_snapshot);
}

void FanOut::schedule_catch_up(Viewer& viewer) {
  if (viewer.is_standby() || viewer.awaits_link_check) {
    return;
  }
  viewer.unlink();
  scheduler_.add_catch_up_viewer(viewer);
}

Instant FanOut::write_slice(Instant now) {
  scheduler_.start_slice(now);
  for (size_t cost = 0; cost < kSliceCost;) {
    const auto [queue, is_live] = scheduler_.select_queue(now);
    if (queue == nullptr) {
      return scheduler_.get_deadline();
    }
    Viewer& viewer = queue->front();
    if (!viewer.is_prefetched) {
      prefetch_viewers(*queue);
    }
    viewer.is_prefetched = false;
    queue->pop_front();
    const bool is_live_student = is_live && viewer.priority == kStudentPriority;
    if (is_live_student && skips_write(viewer)) {
      viewer.audience->current_viewers[kStudentPriority].push_back(viewer);
      continue;
    }
    const Tick first_tick = viewer.next_tick;
    cost += (is_live_student ? kLiveStudentWriteCost : kWriteCost) +
            serve_viewer(viewer, now) / kBytesPerCost;
    if (is_live) {
      record_written_ticks(metrics_, viewer, first_tick, now);
    }
  }
  // Live viewers that fill every slice would otherwise keep the admitted ones without a view.
  for (const Priority priority : {kStudentPriority, kSpectatorPriority}) {
    if (Viewer* viewer = scheduler_.take_starved_viewer(priority)) {
      serve_viewer(*viewer, now);
    }
  }
  return now;
}

void FanOut::prefetch_viewers(ViewerList& queue) {
  boost::container::static_vector<StreamId, kPrefetchedViewerCountMax> stream_ids;
  for (Viewer& viewer : queue) {
    prefetch_bytes(&viewer, Viewer::kWrittenBytes);
    viewer.is_prefetched = true;
    stream_ids.push_back(viewer.stream_id);
    if (stream_ids.size() == kPrefetchedViewerCountMax) {
      break;
    }
  }
  transport_.prefetch_writes({stream_ids.data(), stream_ids.size()});
}

size_t FanOut::serve_viewer(Viewer& viewer, Instant now) {
  const ViewerWriter::WriteResult result = writer_.write_to_viewer(viewer, now);
  if (result.is_blocked) {
    viewer.blocked_since = std::min(viewer.blocked_since, now);
  } else {
    enqueue_after_write(viewer);
  }
  return result.byte_count;
}

void FanOut::enqueue_after_write(Viewer& viewer) {
  Audience& audience = *viewer.audience;
  if (viewer.next_snapshot_at != kNever) {
    return;
  }
  if (viewer.resume_view_hash || audience.ring.is_empty() || is_ahead_of_stream(viewer)) {
    audience.viewers_awaiting_ring[viewer.priority].push_back(viewer);
  } else if (viewer.snapshot_reason) {
    audience.viewers_awaiting_snapshot[viewer.priority].push_back(viewer);
    request_snapshot(audience);
  } else if (viewer.next_tick < audience.ring.get_end_tick()) {
    scheduler_.add_catch_up_viewer(viewer);
  } else {
    audience.current_viewers[viewer.priority].push_back(viewer);
  }
}

void FanOut::request_snapshot(Audience& audience) {
  if (!audience.is_snapshot_requested) {
    audience.is_snapshot_requested = true;
    send_request_({FeedRequest::Kind::kSnapshot, audience.arena_id,
                   audience.ring.get_newest_frame().get_tick()});
  }
}

}  // namespace tickarena

#include "roles/router/fan_out.hpp"

#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "base/metrics.hpp"
#include "base/prefetch.hpp"

namespace tickarena {
namespace {

using protocol::SnapshotReason;
using protocol::StreamState;

/// A slice is 20 writes, or about 0.2 ms. Each kBytesPerCost of a write add to its cost.
constexpr size_t kSliceCost = 400;
constexpr size_t kWriteCost = 20;
constexpr size_t kBytesPerCost = 1 << 10;
/// No input is more urgent than a student's tick, so these writes are rarely interrupted.
constexpr size_t kLiveStudentWriteCost = 1;
/// Paced writes accumulate for this long, so that one wake-up makes many.
constexpr Duration kPacedSliceInterval = 2ms;
constexpr size_t kBuffersPerWriteMax = 64;
/// The viewers whose cache misses overlap. Their state must outlast as many writes in the cache.
constexpr size_t kPrefetchedViewerCountMax = 16;
/// While spectators are overdue, one write in this many still goes to a joining spectator.
constexpr uint32_t kOverdueWritesPerCatchUp = 16;
/// Once a spectator's next frame has waited this long, which still leaves its view live, students
/// yield one write in kWritesPerStarvedWrite.
constexpr Duration kStarvationDelay = 10 * kTickPeriod;
constexpr size_t kWritesPerStarvedWrite = 4;
/// A snapshot is shared by the viewers that need one within this many ticks of its arrival.
constexpr uint64_t kSnapshotReuseTickCount = 30;
/// A backlog up to this size is sent as frames even if a snapshot would be smaller.
constexpr uint64_t kSmallBacklogBytes = 32 << 10;

template <typename Message>
Bytes make_websocket_message(const Message& message) {
  Bytes frame;
  append_websocket_frame(frame, protocol::encode(message));
  return frame;
}

void move_viewers(ViewerLists& source, ViewerLists& target) {
  for (size_t priority = 0; priority < kPriorityCount; ++priority) {
    target[priority].splice(target[priority].end(), source[priority]);
  }
}

/// Students resume from frames whenever they can, because only frames carry command results.
bool prefers_snapshot(const Viewer& viewer) {
  const Audience& audience = *viewer.audience;
  return viewer.priority == kSpectatorPriority && audience.snapshot &&
         audience.ring.contains(viewer.next_tick) &&
         audience.ring.count_bytes_from(viewer.next_tick) >
             audience.snapshot->payload.size() + kSmallBacklogBytes;
}

/// Returns true if the stream has yet to reach the tick from which the viewer can continue.
bool is_ahead_of_stream(const Viewer& viewer) {
  return viewer.generation > viewer.audience->generation ||
         viewer.next_tick > viewer.audience->ring.get_end_tick();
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
  if (viewer.fell_behind_at != kNever && now < viewer.fell_behind_at + FanOut::kSlowViewerPeriod) {
    record_coverage("router.periodic_snapshots");
    viewer.snapshots_only_until = now + FanOut::kSlowViewerPeriod;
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

/// Returns true if all that the viewer lacks is one frame, which its other path writes now.
bool skips_write(const Viewer& viewer) {
  const protocol::Delivery other_parity = viewer.next_tick.value % 2 == 0
                                              ? protocol::Delivery::kOddTicks
                                              : protocol::Delivery::kEvenTicks;
  return viewer.delivery == other_parity &&
         viewer.next_tick.next() == viewer.audience->ring.get_end_tick() &&
         viewer.sent_state == viewer.audience->state;
}

Instant get_wait_start(const Viewer& viewer) {
  const FrameRing& ring = viewer.audience->ring;
  return ring.contains(viewer.next_tick) ? ring.get_frame(viewer.next_tick)->get_verified_at()
                                         : Instant::min();
}

bool has_waited(const Viewer& viewer, Duration delay, Instant now) {
  return get_wait_start(viewer) + delay <= now;
}

/// Records the age of each tick that `viewer` was sent from `first_tick` on.
void record_written_ticks(Metrics& metrics, const Viewer& viewer, Tick first_tick, Instant now) {
  DurationHistogram& stage = viewer.priority == kStudentPriority
                                 ? metrics.tick_written_to_student
                                 : metrics.tick_written_to_spectator;
  const FrameRing& ring = viewer.audience->ring;
  for (Tick tick = first_tick; tick < viewer.next_tick && ring.contains(tick); tick = tick.next()) {
    record_tick_age(stage, ring.get_frame(tick)->get_closed_at(), now);
  }
}

}  // namespace

FanOut::FanOut(WebSocketTransport& transport, Metrics& metrics, uint32_t loop_count,
               std::function<void(const FeedRequest&)> send_request)
    : transport_(transport),
      metrics_(metrics),
      loop_count_(loop_count),
      send_request_(std::move(send_request)) {
  for (size_t i = 0; i < state_messages_.size(); ++i) {
    state_messages_[i] =
        make_websocket_message(protocol::StreamStatus{static_cast<StreamState>(i + 1)});
  }
}

void FanOut::start_stream(Audience& audience, LogGeneration generation) {
  audience.has_stream_started = true;
  if (std::exchange(audience.generation, generation) != generation) {
    audience.generation_message = make_websocket_message(protocol::GenerationNotice{generation});
    audience.ring.clear();
    audience.snapshot = nullptr;
    audience.generation_confirmation.reset();
    move_viewers(audience.current_viewers, catch_up_queues_);
  }
  audience.is_snapshot_requested = false;
  move_viewers(audience.viewers_awaiting_snapshot, catch_up_queues_);
}

void FanOut::add_frame(Audience& audience, SharedFrame frame) {
  if (audience.viewer_count > 0) {
    prefetch_elements(frame->get_message());
  }
  audience.ring.add_frame(std::move(frame));
  if (audience.is_large) {
    large_audience_queue_.splice(large_audience_queue_.end(),
                                 audience.current_viewers[kSpectatorPriority]);
  }
  move_viewers(audience.current_viewers, live_queues_);
  move_viewers(audience.viewers_awaiting_ring, catch_up_queues_);
}

void FanOut::set_snapshot(Audience& audience, SharedSnapshot snapshot) {
  if (snapshot != audience.snapshot) {
    audience.snapshot = std::move(snapshot);
    audience.snapshot_messages = {};
  }
  audience.snapshot_received_at = audience.ring.get_end_tick();
  audience.is_snapshot_requested = false;
  // These viewers have had their turn. Behind a long queue, each snapshot would expire before it.
  for (size_t priority = 0; priority < kPriorityCount; ++priority) {
    ViewerList& queue = catch_up_queues_[priority];
    queue.splice(queue.begin(), audience.viewers_awaiting_snapshot[priority]);
  }
}

void FanOut::set_state(Audience& audience, StreamState state) {
  audience.state = state;
  move_viewers(audience.current_viewers, live_queues_);
  move_viewers(audience.viewers_awaiting_ring, catch_up_queues_);
  move_viewers(audience.viewers_awaiting_snapshot, catch_up_queues_);
}

void FanOut::schedule_catch_up(Viewer& viewer) {
  if (viewer.is_standby() || viewer.awaits_link_check) {
    return;
  }
  viewer.unlink();
  catch_up_queues_[viewer.priority].push_back(viewer);
}

Instant FanOut::write_slice(Instant now, SpectatorCounts counts) {
  if (!has_waiting_spectator(kOverloadDelay, now)) {
    kept_up_at_ = now;
  }
  std::array<bool, kPriorityCount> has_served_catch_up{};
  for (size_t cost = 0, write_count = 1; cost < kSliceCost; ++write_count) {
    ViewerList* queue = select_queue(now);
    const size_t write_cost =
        queue == &live_queues_[kStudentPriority] ? kLiveStudentWriteCost : kWriteCost;
    if (queue != nullptr && queue->front().priority == kStudentPriority &&
        write_count % kWritesPerStarvedWrite == 0 && has_waiting_spectator(kStarvationDelay, now)) {
      if (ViewerList* spectator_queue = select_spectator_queue(now)) {
        queue = spectator_queue;
      }
    }
    if (queue == nullptr) {
      return std::min(live_queues_[kSpectatorPriority].empty()
                          ? kNever
                          : small_audience_schedule_.get_next_write_time() + kPacedSliceInterval,
                      large_audience_queue_.empty()
                          ? kNever
                          : large_audience_schedule_.get_next_write_time() + kPacedSliceInterval);
    }
    if (queue == &live_queues_[kSpectatorPriority]) {
      small_audience_schedule_.record_write(
          now, compute_small_audience_cycle(counts.in_small_audiences * loop_count_),
          counts.in_small_audiences);
    } else if (queue == &large_audience_queue_) {
      large_audience_schedule_.record_write(now, kLargeAudienceCycle, counts.in_large_audiences);
    }
    Viewer& viewer = queue->front();
    if (!viewer.is_prefetched) {
      prefetch_viewers(*queue);
    }
    viewer.is_prefetched = false;
    queue->pop_front();
    has_served_catch_up[viewer.priority] |= queue == &catch_up_queues_[viewer.priority];
    if (queue == &live_queues_[kStudentPriority] && skips_write(viewer)) {
      viewer.audience->current_viewers[kStudentPriority].push_back(viewer);
      continue;
    }
    const Tick first_tick = viewer.next_tick;
    cost += write_cost + serve_viewer(viewer, now) / kBytesPerCost;
    if (queue == &live_queues_[viewer.priority] || queue == &large_audience_queue_) {
      record_written_ticks(metrics_, viewer, first_tick, now);
    }
  }
  // Live viewers that fill every slice would otherwise keep the admitted ones without a view.
  for (size_t priority = 0; priority < kPriorityCount; ++priority) {
    if (ViewerList& queue = catch_up_queues_[priority];
        !has_served_catch_up[priority] && !queue.empty()) {
      Viewer& viewer = queue.front();
      queue.pop_front();
      serve_viewer(viewer, now);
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

bool FanOut::has_waiting_spectator(Duration delay, Instant now) const {
  return std::ranges::any_of(std::array{&live_queues_[kSpectatorPriority], &large_audience_queue_},
                             [&](const ViewerList* queue) {
                               return !queue->empty() && has_waited(queue->front(), delay, now);
                             });
}

bool FanOut::is_behind(Instant now) const {
  return has_waiting_spectator(kLargeAudienceCycle + kTickPeriod, now);
}

bool FanOut::is_overloaded(Instant now) const {
  return now >= kept_up_at_ + kOverloadDelay && has_waiting_spectator(kOverloadDelay, now);
}

ViewerList* FanOut::select_live_spectator_queue(Instant now) {
  ViewerList& small_queue = live_queues_[kSpectatorPriority];
  ViewerList& large_queue = large_audience_queue_;
  const auto is_late = [&](const ViewerList& queue) {
    return !queue.empty() && has_waited(queue.front(), kLargeAudienceCycle, now);
  };
  const bool is_large_queue_late = is_late(large_queue);
  if (is_large_queue_late && has_waited(large_queue.front(), kStarvationDelay, now) &&
      (small_queue.empty() ||
       get_wait_start(large_queue.front()) < get_wait_start(small_queue.front()))) {
    return &large_queue;
  }
  if (!small_queue.empty() && now >= small_audience_schedule_.get_next_write_time() &&
      (!is_large_queue_late || is_late(small_queue))) {
    return &small_queue;
  }
  const bool is_due = !large_queue.empty() && now >= large_audience_schedule_.get_next_write_time();
  return is_due || is_large_queue_late ? &large_queue : nullptr;
}

ViewerList* FanOut::select_queue(Instant now) {
  for (ViewerList* queue : {&live_queues_[kStudentPriority], &catch_up_queues_[kStudentPriority]}) {
    if (!queue->empty()) {
      return queue;
    }
  }
  return select_spectator_queue(now);
}

ViewerList* FanOut::select_spectator_queue(Instant now) {
  ViewerList* const live_queue = select_live_spectator_queue(now);
  ViewerList& catch_up_queue = catch_up_queues_[kSpectatorPriority];
  if (catch_up_queue.empty()) {
    return live_queue;
  }
  const bool serves_live_queue = live_queue != nullptr &&
                                 has_waited(live_queue->front(), kSpectatorDelayMax, now) &&
                                 ++overdue_write_count_ % kOverdueWritesPerCatchUp != 0;
  return serves_live_queue ? live_queue : &catch_up_queue;
}

size_t FanOut::serve_viewer(Viewer& viewer, Instant now) {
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
  if (taken_count < buffers_.size() || transport_.is_blocked(viewer.stream_id)) {
    viewer.blocked_since = std::min(viewer.blocked_since, now);
  } else {
    enqueue_after_write(viewer);
  }
  size_t byte_count = 0;
  for (const ByteView buffer : buffers_) {
    byte_count += buffer.size();
  }
  return byte_count;
}

void FanOut::plan_write(Viewer& viewer, Instant now) {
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

void FanOut::add_buffer(ByteView buffer) {
  buffers_.push_back(buffer);
  steps_.push_back(planned_);
}

void FanOut::add_state(StreamState state) {
  if (planned_.state != state) {
    planned_.state = state;
    add_buffer(state_messages_.at(static_cast<size_t>(state) - 1));
  }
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
    catch_up_queues_[viewer.priority].push_back(viewer);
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

#include "roles/router/viewer_loop.hpp"

#include "base/coverage.hpp"
#include "base/prefetch.hpp"

namespace tickarena {
namespace {

/// The unsent bytes that the kernel holds for one viewer.
constexpr size_t kSendBufferBytes = 64 << 10;
/// What the transport may hold for one viewer: the rest of the largest snapshot, and probe answers.
constexpr size_t kQueuedBytesMax = 1 << 20;
/// While spectators are behind, this limits admissions and refusals to a quarter of a loop's time.
constexpr Duration kAcceptIntervalWhileBehind = 500us;
/// A loop that is behind for this long makes the router late.
constexpr Duration kLateDuration = 500ms;
/// Per loop, so that clients that connect together do not replace each other before their requests.
constexpr uint32_t kHttpConnectionCountMin = 16;

}  // namespace

ViewerLoop::ViewerLoop(Environment& environment, const TokenAuthority& token_authority,
                       ViewerQuota& quota, SessionLinks& session_links, uint32_t loop_count,
                       Callbacks callbacks)
    : environment_(environment),
      token_authority_(token_authority),
      quota_(quota),
      callbacks_(std::move(callbacks)),
      transport_(environment,
                 {.message_bytes_max = protocol::kClientMessageBytesMax,
                  .queued_bytes_max = kQueuedBytesMax},
                 *this),
      http_server_(environment,
                   {.transfer_timeout = kSubscribeTimeout,
                    .response_headers = {{"Access-Control-Allow-Origin", "*"}}},
                   *this),
      scheduler_(loop_count),
      fan_out_(transport_, scheduler_, environment.get_metrics(), callbacks_.send_request),
      sensors_(transport_, callbacks_.send_request),
      relay_(environment, session_links, token_authority, transport_, *this),
      handover_(environment.generate_random(), loop_count),
      access_(audiences_, viewers_, fan_out_, callbacks_.send_request,
              std::bind_front(&ViewerLoop::fail_viewer, this)),
      loop_count_(loop_count),
      open_file_limit_(environment.get_process_usage().open_file_limit) {
  environment.add_poller(*this);
}

Result<void> ViewerLoop::listen(const RouterOptions& options, bool joins_listener) {
  return http_server_.listen(options.listen_address, {.uses_tls = options.uses_tls,
                                                      .send_buffer_bytes = kSendBufferBytes,
                                                      .shares_address = loop_count_ > 1,
                                                      .joins_listener = joins_listener});
}

void ViewerLoop::set_handover_plan(HandoverPlan plan) {
  is_ready_ = true;
  const bool was_draining = handover_.is_draining();
  const bool was_evicted = handover_.is_evicted();
  handover_.set_plan(std::move(plan), environment_.get_time());
  if ((handover_.is_draining() && !was_draining) || (handover_.is_evicted() && !was_evicted)) {
    next_sweep_at_ = Instant::min();
  }
}

void ViewerLoop::on_http_request(StreamId stream_id, HttpRequest request) {
  const std::string_view path = request.get_path();
  if (path == "/v1/view") {
    http_server_.upgrade(stream_id, request, transport_);
    if (const auto found = viewers_.find(stream_id); found != viewers_.end()) {
      found->second.is_pinned = request.find_query_parameter("pinned") == "true";
    }
  } else if (path == "/healthz" || (path == "/readyz" && is_ready_)) {
    http_server_.respond(stream_id, {.headers = {{"Content-Type", "text/plain"}}, .body = "ok\n"});
  } else {
    const Error error =
        path == "/readyz"
            ? Error{ErrorCode::kUnavailable, "the router has no cluster map yet"}
            : Error{ErrorCode::kNotFound, "a router serves only /v1/view, /healthz and /readyz"};
    http_server_.respond(stream_id, make_error_response(error));
  }
}

void ViewerLoop::on_websocket_opened(StreamId stream_id) {
  Viewer& viewer = viewers_[stream_id];
  viewer.stream_id = stream_id;
  viewer.connected_at = environment_.get_time();
  unsubscribed_viewers_.emplace(viewer.connected_at, stream_id);
  const uint32_t free_file_count = open_file_limit_ - quota_.get_count();
  if (unsubscribed_viewers_.size() > std::max(1U, free_file_count / 2 / loop_count_)) {
    fail_viewer(unsubscribed_viewers_.begin()->second,
                {ErrorCode::kOverloaded, "the router is full and no Subscribe message arrived"});
  }
}

void ViewerLoop::prefetch_messages(std::span<const StreamId> stream_ids) {
  for (const StreamId stream_id : stream_ids) {
    if (const auto found = viewers_.find(stream_id); found != viewers_.end()) {
      prefetch_bytes(&found->second, kCacheLineSize);
    }
  }
  relay_.prefetch_clients(stream_ids);
}

void ViewerLoop::on_websocket_message(StreamId stream_id, ByteView message) {
  if (const Result<void> result = handle_request(viewers_.at(stream_id), message); !result) {
    fail_viewer(stream_id, result.error());
  }
}

void ViewerLoop::on_websocket_writable(StreamId stream_id) {
  if (Viewer& viewer = viewers_.at(stream_id); viewer.audience != nullptr) {
    viewer.blocked_since = kNever;
    fan_out_.schedule_catch_up(viewer);
  }
}

void ViewerLoop::on_websocket_closed(StreamId stream_id, uint16_t /*code*/) {
  remove_viewer(stream_id);
}

Instant ViewerLoop::poll() {
  const Instant now = environment_.get_time();
  // With the half for unsubscribed viewers, this leaves a sixth of the free files for peer links.
  const uint32_t http_file_count =
      std::min(open_file_limit_ / 5, (open_file_limit_ - quota_.get_count()) / 3);
  http_server_.set_connection_count_max(
      std::max(kHttpConnectionCountMin, http_file_count / loop_count_));
  environment_.begin_write_batch();
  Instant deadline = fan_out_.write_slice(now);
  environment_.end_write_batch();
  environment_.set_accept_interval(scheduler_.is_behind(now) ? kAcceptIntervalWhileBehind : 0ms);
  if (scheduler_.is_overloaded(now)) {
    quota_.record_overload(now);
  }
  deadline = std::min(deadline, poll_waiting_spectators(now));
  measure_lateness(now);
  if (now >= next_sweep_at_) {
    next_sweep_at_ = now + kSweepInterval;
    sweep_viewers(now);
    sweep_audiences(now);
    // The sweep may have queued writes.
    deadline = now;
  }
  move_due_viewers(now);
  return std::min({deadline, next_sweep_at_, handover_.get_next_move_time()});
}

void ViewerLoop::measure_lateness(Instant now) {
  const bool is_behind = scheduler_.has_waiting_student() || now < updates_late_until_;
  late_since_ = is_behind ? std::min(late_since_, now) : kNever;
  if (late_since_ <= now - kLateDuration) {
    quota_.record_lateness(now);
  }
}

void ViewerLoop::move_due_viewers(Instant now) {
  while (const std::optional<StreamId> stream_id = handover_.take_due_viewer(now)) {
    const auto found = viewers_.find(*stream_id);
    if (found == viewers_.end()) {
      continue;
    }
    if (const std::string_view url = handover_.select_move_url(found->second); !url.empty()) {
      record_coverage("router.handover");
      redirect_viewer(*stream_id, {.url = url});
      // One per iteration, like the other work that may delay a student's tick.
      return;
    }
  }
}

void ViewerLoop::redirect_viewer(StreamId stream_id, const protocol::Redirect& redirect) {
  transport_.send(stream_id, protocol::encode(redirect));
  transport_.close(stream_id, close_code::kTryAgainLater);
  remove_viewer(stream_id);
}

void ViewerLoop::fail_viewer(StreamId stream_id, const Error& error) {
  close_with_error(transport_, stream_id, error);
  remove_viewer(stream_id);
}

void ViewerLoop::remove_viewer(StreamId stream_id) {
  Viewer& viewer = viewers_.at(stream_id);
  relay_.remove_client(stream_id);
  sensors_.remove_sensor(viewer);
  if (Audience* audience = viewer.audience) {
    if (viewer.is_standby()) {
      count_standby(*audience, -1);
    }
    quota_.add_second_path_count(viewer.is_second_path() ? -1 : 0);
    quota_.release();
    audience->unchecked_stream_ids.erase(stream_id);
    audience->tick_check_stream_ids.erase(stream_id);
    --audience->viewer_count;
    audience->emptied_at = environment_.get_time();
  }
  unsubscribed_viewers_.erase({viewer.connected_at, stream_id});
  viewers_.erase(stream_id);
}

}  // namespace tickarena

#include "client/core/view_session.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "client/protocol/command_messages.hpp"

namespace tickarena::client {
namespace {

/// Leaves time for a late timer, so that the observer is told within limits::kStaleAge.
constexpr Duration kLiveAgeMax = limits::kStaleAge - 20ms;
/// ClockOffset's bound loosens by 1 ms per second between probes.
constexpr Duration kLiveProbeInterval = 5s;
/// A delayed probe makes frames look older than they are, so a stale view probes more often.
constexpr Duration kStaleProbeInterval = 500ms;
constexpr uint32_t kProgressDoublingsMax = 4;

}  // namespace

std::string_view get_status_name(ViewStatus status) {
  switch (status) {
    case ViewStatus::kConnecting:
      return "connecting";
    case ViewStatus::kFull:
      return "full";
    case ViewStatus::kLive:
      return "live";
    case ViewStatus::kStale:
      return "stale";
    case ViewStatus::kPaused:
      return "paused";
    case ViewStatus::kOverloaded:
      return "overloaded";
    case ViewStatus::kSuspended:
      return "suspended";
    case ViewStatus::kFailed:
      return "failed";
  }
  return "unknown";
}

ViewSession::ViewSession(Socket& socket, ViewSessionOptions options, ViewObserver& observer)
    : Session(socket, std::move(options.session)),
      observer_(observer),
      decodes_frames_(options.decodes_frames) {}

void ViewSession::on_clock_suspended(Instant now) {
  record_coverage("client.clock_suspended");
  clock_offset_ = {};
  closed_at_.reset();
  redirected_live_until_ = Instant::min();
  if (is_connected()) {
    send_clock_probe(now);
  }
}

void ViewSession::request_snapshot(Instant now) {
  can_resume_ = false;
  if (is_connected()) {
    reconnect(now, {}, get_url());
  }
}

void ViewSession::set_sensor(std::optional<protocol::SensorSettings> settings) {
  if (settings == (sensor_.sensor_id == 0 ? std::nullopt : std::optional(sensor_.settings))) {
    return;
  }
  sensor_ = settings ? protocol::SetSensor{++last_sensor_id_, std::move(*settings)}
                     : protocol::SetSensor{};
  reading_.reset();
  if (is_connected()) {
    send_message(sensor_);
  }
}

const protocol::RoverState* ViewSession::find_reading() const {
  const bool is_usable = reading_ && header_ && stream_generation_ == generation_ &&
                         reading_->rover_id != BodyId{} &&
                         reading_->tick.value + kReadingLagTicksMax >= header_->tick.value;
  return is_usable ? &*reading_ : nullptr;
}

ViewStatus ViewSession::get_status(Instant now) const {
  if (get_failure()) {
    return ViewStatus::kFailed;
  }
  if (!stream_state_ && now >= redirected_live_until_) {
    return was_refused_ ? ViewStatus::kFull : ViewStatus::kConnecting;
  }
  switch (stream_state_.value_or(protocol::StreamState::kLive)) {
    case protocol::StreamState::kLive:
      return now < get_live_until() ? ViewStatus::kLive : ViewStatus::kStale;
    case protocol::StreamState::kPaused:
      return ViewStatus::kPaused;
    case protocol::StreamState::kOverloaded:
      return ViewStatus::kOverloaded;
    case protocol::StreamState::kSuspended:
      return ViewStatus::kSuspended;
    case protocol::StreamState::kStale:
      break;
  }
  return ViewStatus::kStale;
}

void ViewSession::handle_connected(Instant now) {
  connected_at_ = now;
  if (std::exchange(stream_generation_, generation_) != generation_) {
    reading_.reset();
  }
  protocol::Subscribe subscribe{.token = get_options().token, .resume_generation = generation_};
  if (header_) {
    record_coverage("client.view_resume");
    subscribe.resume_tick = header_->tick;
    // A hash that cannot match asks for a snapshot that is not older than the tick.
    subscribe.resume_view_hash = can_resume_ ? header_->view_hash : ~header_->view_hash;
  }
  send_message(subscribe);
  send_clock_probe(now);
  if (sensor_.sensor_id != 0) {
    send_message(sensor_);
  }
  if (path_observer_ != nullptr) {
    path_observer_->on_path_activated(now, 0);
  }
}

void ViewSession::report_stalled_path(Instant now, PathIndex /*path*/) {
  if (progress_deadline_ == kNever && !is_link_slow_ && reported_status_ != ViewStatus::kPaused) {
    record_coverage("client.commands_without_progress");
    reconnect(now);
  }
}

void ViewSession::handle_message(Instant now, ByteView message) {
  if (path_observer_ != nullptr && protocol::is_session_message(message)) {
    if (!path_observer_->on_session_message(now, 0, message)) {
      reconnect(now);
    }
    return;
  }
  const auto response = protocol::decode_router_response(message);
  Result<void> result;
  if (!response) {
    result = tl::unexpected(response.error());
  } else if (const auto* frame = std::get_if<protocol::Frame>(&*response)) {
    result = handle_frame(now, *frame, message.size());
  } else if (const auto* snapshot = std::get_if<protocol::Snapshot>(&*response)) {
    result = handle_snapshot(now, *snapshot, message.size());
  } else if (const auto* reading = std::get_if<protocol::SensorReading>(&*response)) {
    result = handle_reading(*reading);
  } else if (const auto* notice = std::get_if<protocol::GenerationNotice>(&*response)) {
    result = handle_generation(*notice);
  } else {
    handle_control_message(now, *response);
  }
  if (!result) {
    record_coverage("client.view_error");
    Error error = std::move(result.error());
    if (error.code != ErrorCode::kProtocolViolation) {
      error.code = ErrorCode::kCorruptData;
    }
    reconnect(now);
    observer_.on_view_error(error);
  }
  report_status(now);
}

void ViewSession::handle_disconnected(Instant now) {
  stream_state_.reset();
  clock_offset_ = {};
  router_closed_at_.reset();
  closed_at_.reset();
  progress_deadline_ = kNever;
  is_link_slow_ = false;
  was_refused_ = std::exchange(is_being_refused_, false);
  if (path_observer_ != nullptr) {
    path_observer_->on_path_deactivated(now, 0);
    if (get_failure()) {
      path_observer_->on_paths_failed(now, Error(*get_failure()));
    }
  }
  report_status(now);
}

Instant ViewSession::handle_timers(Instant now) {
  report_status(now);
  const Instant stale_at = reported_status_ == ViewStatus::kLive ? get_live_until() : kNever;
  if (!is_connected()) {
    return stale_at;
  }
  const Duration interval =
      reported_status_ == ViewStatus::kStale ? kStaleProbeInterval : kLiveProbeInterval;
  if (!has_unanswered_probe() && now >= clock_probe_sent_at_ + interval) {
    send_clock_probe(now);
  }
  const Instant probe_at = has_unanswered_probe() ? kNever : clock_probe_sent_at_ + interval;
  return std::min({probe_at, stale_at, poll_progress(now)});
}

Result<void> ViewSession::handle_frame(Instant now, const protocol::Frame& frame,
                                       size_t message_size) {
  const auto header = view::parse_frame_header(frame.payload);
  TICKARENA_RETURN_IF_ERROR(header);
  if (!can_resume_) {
    return make_error(ErrorCode::kProtocolViolation, "frame with tick={} precedes the snapshot",
                      header->tick);
  }
  if (header->tick != header_->tick.next()) {
    return make_error(ErrorCode::kProtocolViolation, "frame with tick={} follows tick={}",
                      header->tick, header_->tick);
  }
  if (view_) {
    if (auto result = view_->apply_frame(frame.payload); !result) {
      view_.reset();
      can_resume_ = false;
      return result;
    }
  }
  deliver_update(now,
                 {.header = *header,
                  .payload = frame.payload,
                  .message_size = message_size,
                  .generation = generation_},
                 frame.closed_at);
  return {};
}

Result<void> ViewSession::handle_snapshot(Instant now, const protocol::Snapshot& snapshot,
                                          size_t message_size) {
  const auto header = view::parse_frame_header(snapshot.payload);
  TICKARENA_RETURN_IF_ERROR(header);
  if (header_ && stream_generation_ == generation_ && header->tick < header_->tick) {
    return make_error(ErrorCode::kProtocolViolation, "snapshot with tick={} follows tick={}",
                      header->tick, header_->tick);
  }
  if (decodes_frames_) {
    auto view = view::View::load_snapshot(snapshot.payload);
    TICKARENA_RETURN_IF_ERROR(view);
    view_ = std::move(*view);
  } else {
    view_.reset();
  }
  if (header_) {
    record_coverage("client.view_resync");
  }
  can_resume_ = true;
  generation_ = stream_generation_;
  is_link_slow_ = snapshot.reason == protocol::SnapshotReason::kSlowViewer;
  deliver_update(now,
                 {.header = *header,
                  .snapshot_reason = snapshot.reason,
                  .payload = snapshot.payload,
                  .message_size = message_size,
                  .generation = generation_},
                 snapshot.closed_at);
  return {};
}

Result<void> ViewSession::handle_generation(const protocol::GenerationNotice& notice) {
  if (notice.generation < stream_generation_) {
    return make_error(ErrorCode::kProtocolViolation, "log_generation={} follows log_generation={}",
                      notice.generation, stream_generation_);
  }
  if (std::exchange(stream_generation_, notice.generation) != notice.generation) {
    can_resume_ = false;
    reading_.reset();
  }
  return {};
}

Result<void> ViewSession::handle_reading(const protocol::SensorReading& reading) {
  Result<protocol::RoverState> state = protocol::decode_rover_state(reading.payload);
  TICKARENA_RETURN_IF_ERROR(state);
  // Readings for earlier settings may still be in transit, and a new router may be behind.
  if (reading.sensor_id == sensor_.sensor_id && (!reading_ || state->tick > reading_->tick)) {
    reading_ = std::move(*state);
  }
  return {};
}

void ViewSession::handle_control_message(Instant now, const protocol::RouterResponse& response) {
  if (const auto* status = std::get_if<protocol::StreamStatus>(&response)) {
    stream_state_ = status->state;
  } else if (const auto* answer = std::get_if<protocol::ProbeAnswer>(&response)) {
    if (const std::optional<Instant> sent_at = accept_probe_answer(now, *answer)) {
      clock_probe_sent_at_ = *sent_at;
      clock_offset_.add_probe(*sent_at, answer->server_time, now);
      convert_closed_at(now);
    }
  } else if (const auto* redirect = std::get_if<protocol::Redirect>(&response)) {
    handle_redirect(now, *redirect);
  } else if (const auto* error = std::get_if<protocol::ConnectionError>(&response)) {
    handle_error(now, *error);
  }
}

void ViewSession::handle_redirect(Instant now, const protocol::Redirect& redirect) {
  record_coverage("client.view_redirect");
  if (get_status(now) == ViewStatus::kLive) {
    redirected_live_until_ = get_live_until();
  }
  is_being_refused_ = redirect.url.empty() && redirect.retry_after_ms > 0;
  reconnect(now, std::chrono::milliseconds(redirect.retry_after_ms), redirect.url);
}

Instant ViewSession::get_live_until() const {
  return std::max(redirected_live_until_, closed_at_ ? *closed_at_ + kLiveAgeMax : Instant::min());
}

void ViewSession::deliver_update(Instant now, const ViewUpdate& update,
                                 std::optional<Instant> router_closed_at) {
  mark_established(now);
  stream_state_ = stream_state_.value_or(protocol::StreamState::kLive);
  header_ = update.header;
  router_closed_at_ = router_closed_at;
  convert_closed_at(now);
  observer_.on_view_update(update);
}

void ViewSession::send_clock_probe(Instant now) {
  clock_probe_sent_at_ = now;
  send_probe(now);
}

void ViewSession::convert_closed_at(Instant now) {
  closed_at_ =
      router_closed_at_ ? clock_offset_.convert_to_local(*router_closed_at_) : std::nullopt;
  // The conversion is a lower bound of a past time, unless the local clock has stopped.
  if (closed_at_ && *closed_at_ > now + kTickPeriod) {
    on_clock_suspended(now);
  }
}

void ViewSession::report_status(Instant now) {
  const ViewStatus status = get_status(now);
  if (std::exchange(reported_status_, status) != status) {
    observer_.on_view_status(status);
  }
}

Instant ViewSession::poll_progress(Instant now) {
  if (reported_status_ == ViewStatus::kLive) {
    abandoned_count_ = 0;
    is_link_slow_ = false;
  }
  // A router that is cut off from the cluster cannot be told from an arena without quorum.
  const bool may_be_cut_off =
      reported_status_ == ViewStatus::kConnecting || reported_status_ == ViewStatus::kFull ||
      reported_status_ == ViewStatus::kStale || reported_status_ == ViewStatus::kPaused;
  if (!may_be_cut_off || is_link_slow_ || get_options().urls.size() < 2) {
    progress_deadline_ = kNever;
  } else if (progress_deadline_ == kNever) {
    // The timeout grows only once the other routers were tried too, since any of them may work.
    const size_t round_count = abandoned_count_ / (get_options().urls.size() - 1);
    const Duration timeout = get_options().progress_timeout *
                             (1 << std::min<size_t>(round_count, kProgressDoublingsMax));
    progress_deadline_ = now + timeout + get_random().draw_duration(timeout / 2, timeout);
  } else if (now >= progress_deadline_) {
    record_coverage("client.router_without_progress");
    ++abandoned_count_;
    reconnect(now);
  }
  return progress_deadline_;
}

}  // namespace tickarena::client

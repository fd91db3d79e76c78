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
/// A standby connects this long after the view is live, behind the viewers that have no connection.
constexpr Duration kStandbyDelayMin = 500ms;
constexpr Duration kStandbyDelayMax = 2s;
/// If the primary path has not opened after this time, the secondary one tries the next router.
constexpr Duration kHedgeDelay = 250ms;
/// Alternating paths are one tick apart, and three once a write is late by two ticks.
constexpr uint64_t kOvertakeTickCount = 3;
constexpr uint32_t kProgressDoublingsMax = 4;
/// A link counts as slow for this long after a router said so, while updates keep arriving.
constexpr Duration kSlowLinkPeriod = 40s;
/// Twice the interval of a router's periodic snapshots.
constexpr Duration kSlowLinkUpdateTimeout = 4s;
/// An overloaded arena without a tick for this long is waiting.
constexpr Duration kWaitingDelay = 3s;
/// A join follows after one to two times this long without progress, and then half as often.
constexpr Duration kRejoinDelay = 5s;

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
    case ViewStatus::kWaiting:
      return "waiting";
    case ViewStatus::kSuspended:
      return "suspended";
    case ViewStatus::kFailed:
      return "failed";
  }
  return "unknown";
}

ViewSession::ViewSession(const std::array<Socket*, kPathCount>& sockets, ViewSessionOptions options,
                         ViewObserver& observer)
    : observer_(observer),
      rejoin_random_(~options.session.seed),
      paths_{{{0, *sockets[0], options.session, *this},
              {1, *sockets[1], std::move(options.session), *this}}},
      has_standby_(options.has_standby),
      cursor_(options.decodes_frames) {}

Instant ViewSession::poll(Instant now) {
  Instant deadline = kNever;
  for (has_lost_connection_ = true; std::exchange(has_lost_connection_, false);) {
    report_status(now);
    deadline = poll_progress(now);
    deadline = std::min(deadline, poll_rejoin(now));
    if (has_standby_) {
      deadline = std::min(deadline, redundancy_.poll(now, reported_status_ == ViewStatus::kLive));
      schedule_standby(now);
      update_deliveries(now);
      deadline = std::min(deadline, get_secondary().poll(now));
    }
    deadline = std::min(deadline, get_primary().poll(now));
    if (has_standby_ && hedge_at_ == kNever && get_primary().has_socket() && !is_connected()) {
      hedge_at_ = now + kHedgeDelay;
      deadline = std::min(deadline, hedge_at_);
    }
  }
  if (reported_status_ == ViewStatus::kOverloaded) {
    return std::min(deadline, overloaded_until_);
  }
  return std::min(deadline, reported_status_ == ViewStatus::kLive ? get_live_until() : kNever);
}

void ViewSession::set_credentials(const std::string& token, const std::vector<std::string>& urls) {
  const auto is_new_url = [&](const std::string& url) {
    return std::ranges::count(get_primary().get_options().urls, url) == 0;
  };
  if (std::ranges::any_of(urls, is_new_url) && std::exchange(abandoned_count_, 0) > 0) {
    progress_deadline_ = kNever;
  }
  for (RouterPath& path : paths_) {
    path.set_credentials(token, urls);
  }
}

bool ViewSession::take_rejoin_request() {
  const bool is_unreachable = get_primary().take_rejoin_request();
  return std::exchange(needs_rejoin_, false) || is_unreachable;
}

void ViewSession::on_clock_suspended(Instant now, Duration duration) {
  redirected_live_until_ = Instant::min();
  for (RouterPath& path : paths_) {
    path.on_clock_suspended(now);
  }
  if (path_observer_ != nullptr) {
    path_observer_->on_clock_suspended(now, duration);
  }
}

std::optional<TickBound> ViewSession::find_tick_bound(LogGeneration generation) const {
  const std::optional<Instant> closed_at = get_primary().get_closed_at();
  if (!closed_at || generation != get_generation()) {
    return std::nullopt;
  }
  return TickBound{get_primary().get_stream_tick(), *closed_at};
}

void ViewSession::request_snapshot(Instant now) {
  cursor_.require_snapshot();
  close_secondary(now);
  if (is_connected()) {
    get_primary().reconnect(now, {}, get_url());
  }
}

void ViewSession::set_sensor(std::optional<protocol::SensorSettings> settings) {
  if (settings == (sensor_.sensor_id == 0 ? std::nullopt : std::optional(sensor_.settings))) {
    return;
  }
  sensor_ = settings ? protocol::SetSensor{++last_sensor_id_, std::move(*settings)}
                     : protocol::SetSensor{};
  reading_.reset();
  for (RouterPath& path : paths_) {
    if (path.is_active()) {
      path.send_message(sensor_);
    }
  }
}

const protocol::RoverState* ViewSession::find_reading() const {
  const bool is_usable = reading_ && get_header() && stream_generation_ == get_generation() &&
                         reading_->rover_id != BodyId{} &&
                         reading_->tick.value + kReadingLagTicksMax >= get_header()->tick.value;
  return is_usable ? &*reading_ : nullptr;
}

ViewStatus ViewSession::get_status(Instant now) const {
  if (get_failure()) {
    return ViewStatus::kFailed;
  }
  const std::optional<protocol::StreamState> stream_state = get_primary().get_stream_state();
  if (!stream_state && now >= redirected_live_until_) {
    return disconnected_status_;
  }
  switch (stream_state.value_or(protocol::StreamState::kLive)) {
    case protocol::StreamState::kLive:
      return now < get_live_until() ? ViewStatus::kLive : ViewStatus::kStale;
    case protocol::StreamState::kPaused:
      return ViewStatus::kPaused;
    case protocol::StreamState::kOverloaded:
      return now < overloaded_until_ ? ViewStatus::kOverloaded : ViewStatus::kWaiting;
    case protocol::StreamState::kSuspended:
      return ViewStatus::kSuspended;
    case protocol::StreamState::kStale:
      break;
  }
  return ViewStatus::kStale;
}

void ViewSession::report_stalled_path(Instant now, PathIndex path) {
  stalled_at_ = now;
  if (progress_deadline_ == kNever && now >= link_slow_until_ &&
      reported_status_ != ViewStatus::kPaused && reported_status_ != ViewStatus::kWaiting) {
    record_coverage("client.commands_without_progress");
    paths_.at(path).reconnect(now);
  }
}

void ViewSession::report_late_outcome(Instant now) {
  if (reported_status_ == ViewStatus::kLive) {
    is_primary_suspect_ = !uses_both_paths();
    redundancy_.record_delay(now);
    update_deliveries(now);
  }
}

void ViewSession::on_path_connected(Instant now, RouterPath& path) {
  if (std::exchange(stream_generation_, get_generation()) != get_generation()) {
    reading_.reset();
  }
  const bool is_first_path = std::exchange(hedge_at_, kNever) != kNever;
  if (is_first_path && !is_primary(path)) {
    record_coverage("client.hedge_won");
    swap_paths();
  }
  path.subscribe(now, cursor_, !is_primary(path));
  if (is_first_path) {
    close_secondary(now);
  }
  if (path.is_active()) {
    handle_activation(now, path);
  }
}

void ViewSession::on_path_message(Instant now, RouterPath& path, ByteView message) {
  if (path_observer_ != nullptr && protocol::is_session_message(message)) {
    if (!path_observer_->on_session_message(now, path.get_index(), message)) {
      path.reconnect(now);
    }
    return;
  }
  const auto response = protocol::decode_router_response(message);
  Result<void> result;
  if (!response) {
    result = tl::unexpected(response.error());
  } else if (const auto* frame = std::get_if<protocol::Frame>(&*response)) {
    result = handle_update(now, path, {.payload = frame->payload, .message_size = message.size()},
                           frame->closed_at);
    if (has_standby_) {
      redundancy_.record_path_ticks(now, paths_[0].get_stream_tick(), paths_[1].get_stream_tick(),
                                    get_round_trip_time());
    }
  } else if (const auto* snapshot = std::get_if<protocol::Snapshot>(&*response)) {
    result = handle_update(now, path,
                           {.snapshot_reason = snapshot->reason,
                            .payload = snapshot->payload,
                            .message_size = message.size()},
                           snapshot->closed_at);
  } else if (const auto* reading = std::get_if<protocol::SensorReading>(&*response)) {
    result = handle_reading(*reading);
  } else if (const auto* notice = std::get_if<protocol::GenerationNotice>(&*response)) {
    result = handle_generation(now, path, *notice);
  } else {
    handle_control_message(now, path, *response);
  }
  if (!result) {
    record_coverage("client.view_error");
    Error error = std::move(result.error());
    if (error.code != ErrorCode::kProtocolViolation) {
      error.code = ErrorCode::kCorruptData;
    }
    if (cursor_.can_resume()) {
      path.reconnect(now);
    } else {
      close_secondary(now);
      get_primary().reconnect(now);
    }
    observer_.on_view_error(error);
  }
  report_status(now);
}

void ViewSession::on_path_disconnected(Instant now, RouterPath& path) {
  has_lost_connection_ = true;
  standby_at_ = kNever;
  if (is_primary(path)) {
    progress_deadline_ = hedge_at_ = kNever;
    slow_snapshot_at_ = link_slow_until_ = Instant::min();
    disconnected_status_ = std::exchange(next_disconnected_status_, ViewStatus::kConnecting);
    if (!get_failure() && get_secondary().is_established()) {
      record_coverage("client.standby_promoted");
      swap_paths();
    } else {
      close_secondary(now);
    }
  }
  get_secondary().defer_attempts(kNever);
  if (path_observer_ != nullptr) {
    path_observer_->on_path_deactivated(now, path.get_index());
    if (get_failure()) {
      path_observer_->on_paths_failed(now, Error(*get_failure()));
    }
  }
  update_deliveries(now);
  report_status(now);
}

std::string_view ViewSession::get_excluded_url(const RouterPath& path) const {
  return is_primary(path) ? std::string_view() : get_url();
}

void ViewSession::swap_paths() {
  primary_index_ = 1 - primary_index_;
  is_primary_suspect_ = false;
  get_primary().defer_attempts(Instant::min());
}

void ViewSession::close_secondary(Instant now) {
  if (get_secondary().has_socket()) {
    get_secondary().reconnect(now);
  }
}

void ViewSession::schedule_standby(Instant now) {
  if (reported_status_ != ViewStatus::kLive || !cursor_.can_resume() || !is_connected() ||
      get_primary().get_options().urls.size() < 2) {
    standby_at_ = kNever;
  } else if (standby_at_ == kNever) {
    standby_at_ =
        now + get_secondary().get_random().draw_duration(kStandbyDelayMin, kStandbyDelayMax);
  }
  get_secondary().defer_attempts(
      get_primary().get_options().urls.size() < 2 ? kNever : std::min(standby_at_, hedge_at_));
}

void ViewSession::update_deliveries(Instant now) {
  using protocol::Delivery;
  const bool is_redundant = redundancy_.is_redundant(now) && get_secondary().is_established();
  for (RouterPath& path : paths_) {
    if (!path.is_connected()) {
      continue;
    }
    const Delivery shared = path.get_index() == 0 ? Delivery::kEvenTicks : Delivery::kOddTicks;
    const Delivery single = is_primary(path) ? Delivery::kEveryTick : Delivery::kStandby;
    const bool was_active = path.is_active();
    path.set_delivery(now, is_redundant ? shared : single, cursor_);
    if (path.is_active() && !was_active) {
      record_coverage("client.standby_activated");
      handle_activation(now, path);
    } else if (!path.is_active() && was_active && path_observer_ != nullptr) {
      record_coverage("client.standby_restored");
      path_observer_->on_path_deactivated(now, path.get_index());
    }
  }
}

void ViewSession::handle_activation(Instant now, RouterPath& path) {
  if (sensor_.sensor_id != 0) {
    path.send_message(sensor_);
  }
  if (path_observer_ != nullptr) {
    path_observer_->on_path_activated(now, path.get_index());
  }
}

Result<void> ViewSession::handle_update(Instant now, RouterPath& path, ViewUpdate update,
                                        std::optional<Instant> router_closed_at) {
  const auto header = view::parse_frame_header(update.payload);
  TICKARENA_RETURN_IF_ERROR(header);
  const bool is_snapshot = update.snapshot_reason.has_value();
  if (get_header() && stream_generation_ == get_generation()) {
    if (header->tick < (is_snapshot ? path.get_stream_tick() : path.get_stream_tick().next())) {
      return make_error(ErrorCode::kProtocolViolation, "{} with tick={} follows tick={}",
                        is_snapshot ? "snapshot" : "frame", header->tick, path.get_stream_tick());
    }
    const Tick tick = get_header()->tick;
    if (header->tick < (is_snapshot && is_primary(path) ? tick : tick.next())) {
      TICKARENA_RETURN_IF_ERROR(cursor_.check_duplicate(*header));
      path.record_update(now, header->tick, router_closed_at);
      return {};
    }
  }
  if (!is_snapshot) {
    TICKARENA_RETURN_IF_ERROR(cursor_.apply_frame(*header, update.payload));
  } else if (is_primary(path)) {
    TICKARENA_RETURN_IF_ERROR(cursor_.load_snapshot(*header, update.payload, stream_generation_));
    slow_snapshot_at_ =
        update.snapshot_reason == protocol::SnapshotReason::kSlowViewer ? now : Instant::min();
  } else {
    // The snapshot would skip command results that the primary path can still deliver.
    path.reconnect(now);
    return {};
  }
  path.record_update(now, header->tick, router_closed_at);
  overloaded_until_ = now + kWaitingDelay;
  link_slow_until_ = std::min(slow_snapshot_at_ + kSlowLinkPeriod, now + kSlowLinkUpdateTimeout);
  if (has_standby_) {
    compare_paths(now, path);
  }
  update.header = *header;
  update.generation = stream_generation_;
  observer_.on_view_update(update);
  return {};
}

void ViewSession::compare_paths(Instant now, const RouterPath& path) {
  const std::optional<Instant> closed_at = path.get_closed_at();
  redundancy_.record_update(now, closed_at ? std::optional(now - *closed_at) : std::nullopt);
  if (path.get_stream_tick().value >= get_primary().get_stream_tick().value + kOvertakeTickCount) {
    record_coverage("client.primary_overtaken");
    redundancy_.record_hidden_delay(now);
    swap_paths();
  } else if (is_primary_suspect_ && !is_primary(path)) {
    swap_paths();
  }
}

Result<void> ViewSession::handle_generation(Instant now, RouterPath& path,
                                            const protocol::GenerationNotice& notice) {
  if (notice.generation < stream_generation_) {
    return make_error(ErrorCode::kProtocolViolation, "log_generation={} follows log_generation={}",
                      notice.generation, stream_generation_);
  }
  if (std::exchange(stream_generation_, notice.generation) != notice.generation) {
    cursor_.require_snapshot();
    reading_.reset();
    if (!is_primary(path)) {
      swap_paths();
    }
    close_secondary(now);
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

void ViewSession::handle_control_message(Instant now, RouterPath& path,
                                         const protocol::RouterResponse& response) {
  if (const auto* status = std::get_if<protocol::StreamStatus>(&response)) {
    path.set_stream_state(status->state);
  } else if (const auto* answer = std::get_if<protocol::ProbeAnswer>(&response)) {
    path.handle_probe_answer(now, *answer);
  } else if (const auto* redirect = std::get_if<protocol::Redirect>(&response)) {
    handle_redirect(now, path, *redirect);
  } else if (const auto* error = std::get_if<protocol::ConnectionError>(&response)) {
    if (is_primary(path) && error->code == ErrorCode::kUnavailable && get_header()) {
      next_disconnected_status_ = ViewStatus::kStale;
    }
    path.handle_error(now, *error);
  }
}

void ViewSession::handle_redirect(Instant now, RouterPath& path,
                                  const protocol::Redirect& redirect) {
  if (is_primary(path)) {
    record_coverage("client.view_redirect");
    if (get_status(now) == ViewStatus::kLive) {
      redirected_live_until_ = get_live_until();
    }
    if (redirect.url.empty() && redirect.retry_after_ms > 0) {
      next_disconnected_status_ = ViewStatus::kFull;
    }
  }
  path.reconnect(now, std::chrono::milliseconds(redirect.retry_after_ms), redirect.url);
}

Instant ViewSession::get_live_until() const {
  const std::optional<Instant> closed_at = get_primary().get_closed_at();
  return std::max(redirected_live_until_, closed_at ? *closed_at + kLiveAgeMax : Instant::min());
}

void ViewSession::report_status(Instant now) {
  const ViewStatus status = get_status(now);
  if (std::exchange(reported_status_, status) != status) {
    for (RouterPath& path : paths_) {
      path.set_stale(status == ViewStatus::kStale);
    }
    observer_.on_view_status(status);
  }
}

bool ViewSession::may_be_cut_off() const {
  return reported_status_ == ViewStatus::kConnecting || reported_status_ == ViewStatus::kFull ||
         reported_status_ == ViewStatus::kStale || reported_status_ == ViewStatus::kPaused;
}

Instant ViewSession::poll_progress(Instant now) {
  if (reported_status_ == ViewStatus::kLive) {
    abandoned_count_ = 0;
  }
  if (reported_status_ == ViewStatus::kLive || reported_status_ == ViewStatus::kPaused) {
    slow_snapshot_at_ = link_slow_until_ = Instant::min();
  }
  RouterPath& path = get_primary();
  const std::vector<std::string>& urls = path.get_options().urls;
  const size_t other_url_count =
      may_be_cut_off() ? urls.size() - std::ranges::count(urls, get_url()) : 0;
  // On a link with a long round trip, no router gives a live view. Each is tried once.
  const bool is_limited_by_link = reported_status_ == ViewStatus::kStale &&
                                  abandoned_count_ >= other_url_count &&
                                  now < get_live_until() + get_round_trip_time();
  if (other_url_count == 0 || !is_connected() || now < link_slow_until_ || is_limited_by_link) {
    progress_deadline_ = kNever;
  } else if (progress_deadline_ == kNever) {
    // The timeout grows only once the other routers were tried too, since any of them may work.
    const size_t round_count = abandoned_count_ / other_url_count;
    const Duration timeout = path.get_options().progress_timeout *
                             (1 << std::min<size_t>(round_count, kProgressDoublingsMax));
    progress_deadline_ = now + timeout + path.get_random().draw_duration(timeout / 2, timeout);
  } else if (now >= progress_deadline_) {
    record_coverage("client.router_without_progress");
    ++abandoned_count_;
    path.reconnect(now);
  }
  return now < link_slow_until_ ? link_slow_until_ : progress_deadline_;
}

Instant ViewSession::poll_rejoin(Instant now) {
  // A full router itself names any router that has room.
  if ((!may_be_cut_off() || reported_status_ == ViewStatus::kFull) &&
      now >= stalled_at_ + kRejoinDelay) {
    rejoin_at_ = kNever;
  } else if (rejoin_at_ == kNever) {
    rejoin_at_ = now + rejoin_random_.draw_duration(kRejoinDelay, 2 * kRejoinDelay);
  } else if (now >= rejoin_at_) {
    needs_rejoin_ = true;
    rejoin_at_ = now + rejoin_random_.draw_duration(2 * kRejoinDelay, 4 * kRejoinDelay);
  }
  return rejoin_at_;
}

}  // namespace tickarena::client

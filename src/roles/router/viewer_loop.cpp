#include "roles/router/viewer_loop.hpp"

#include "base/coverage.hpp"
#include "roles/router/sensor_feed.hpp"

namespace tickarena {
namespace {

constexpr Duration kSweepInterval = 500ms;
/// More probes between two sweeps close the connection, because each one costs a write.
constexpr uint16_t kProbesPerSweepMax = 32;
/// The unsent bytes that the kernel holds for one viewer.
constexpr size_t kSendBufferBytes = 64 << 10;
/// What the transport may hold for one viewer: the rest of the largest snapshot, and probe answers.
constexpr size_t kQueuedBytesMax = 1 << 20;
/// While spectators are behind, this limits admissions and refusals to a quarter of a loop's time.
constexpr Duration kAcceptIntervalWhileBehind = 500us;
/// The retry time grows with the duration of the refusals: a surge overloads a loop only briefly,
/// but the retries of a crowd twice the capacity must fit into that quarter.
constexpr Duration kRetryTimeMin = 250ms;
constexpr Duration kRetryTimeMax = 3s;
constexpr Duration kStandbyRetryTime = 10s;
/// Spreads the closes of a late router, each of which costs a write.
constexpr int kStandbyClosesPerSweepMax = 64;
/// A loop that is behind for this long makes the router late.
constexpr Duration kLateDuration = 500ms;
constexpr Duration kLinkCheckTimeout = 3s;
/// Per loop, so that clients that connect together do not replace each other before their requests.
constexpr uint32_t kHttpConnectionCountMin = 16;

/// A client probes every 5 s, so a longer silence means a sleeping device or a broken path.
constexpr Duration kLiveSilenceMax = 6500ms;

/// See ArenaAccess::check_credential(). `viewer` must be subscribed.
Result<bool> is_admitted(const Viewer& viewer) {
  const SharedRevocations& revocations = viewer.audience->revocations;
  return revocations ? revocations->check_credential(viewer.credential, viewer.subscribed_at)
                     : false;
}

bool is_standby(const Viewer& viewer) {
  return viewer.delivery == protocol::Delivery::kStandby;
}

void record_presence(const Viewer& viewer, Instant now) {
  if (viewer.audience == nullptr || is_standby(viewer)) {
    return;
  }
  ViewerPresence& presence = viewer.audience->presence;
  if (viewer.priority == kSpectatorPriority) {
    ++presence.spectator_count;
    return;
  }
  const bool is_live = viewer.audience->state == protocol::StreamState::kLive &&
                       !viewer.snapshot_reason && viewer.blocked_since == kNever &&
                       now >= viewer.snapshots_only_until &&
                       now - viewer.heard_at <= kLiveSilenceMax;
  (is_live ? presence.live_subject_hashes : presence.stale_subject_hashes)
      .push_back(viewer.credential.subject_hash);
}

/// Returns true if the viewer is queued for a write of frames.
bool awaits_frames(const Viewer& viewer) {
  return viewer.is_linked() && !viewer.snapshot_reason && !viewer.resume_view_hash &&
         viewer.audience->ring.contains(viewer.next_tick);
}

}  // namespace

bool ViewerQuota::try_acquire(Priority priority) {
  if (++count_ > get_capacity(priority)) {
    --count_;
    return false;
  }
  return true;
}

uint32_t ViewerQuota::get_capacity(Priority priority) const {
  return priority == kStudentPriority ? capacity_ : capacity_ - capacity_ / 20;
}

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
      http_server_(environment, {.transfer_timeout = kSubscribeTimeout}, *this),
      fan_out_(transport_, environment.get_metrics(), callbacks_.send_request),
      relay_(environment, session_links, token_authority, transport_, *this),
      handover_(environment.generate_random(), loop_count),
      loop_count_(loop_count),
      open_file_limit_(environment.get_process_usage().open_file_limit) {
  environment.add_poller(*this);
}

Result<void> ViewerLoop::listen(const RouterOptions& options, bool shares_address) {
  return http_server_.listen(options.listen_address, {.uses_tls = options.uses_tls,
                                                      .send_buffer_bytes = kSendBufferBytes,
                                                      .shares_address = shares_address});
}

void ViewerLoop::apply_updates(const std::vector<FeedUpdate>& updates, Instant posted_at) {
  const Instant now = environment_.get_time();
  updates_late_until_ = now - posted_at > kTickPeriod ? now + 2 * kTickPeriod : now;
  fan_out_.get_pacer().record_delay(now - posted_at,
                                    spectator_counts_.in_small_audiences * loop_count_);
  apply_revocations(updates);
  for (const auto& [arena_id, event] : updates) {
    const auto found = audiences_.find(arena_id);
    if (found == audiences_.end()) {
      continue;
    }
    Audience& audience = found->second;
    if (const auto* start = std::get_if<StreamStart>(&event)) {
      fan_out_.start_stream(audience, start->generation);
    }
    if (!audience.has_stream_started) {
      continue;
    }
    if (const auto* frame = std::get_if<SharedFrame>(&event)) {
      fan_out_.add_frame(audience, *frame);
    } else if (const auto* snapshot = std::get_if<SharedSnapshot>(&event)) {
      fan_out_.set_snapshot(audience, *snapshot);
    } else if (const auto* state = std::get_if<protocol::StreamState>(&event)) {
      fan_out_.set_state(audience, *state);
    } else if (const auto* reading = std::get_if<SharedReading>(&event)) {
      send_reading(**reading);
    } else if (const auto* refusal = std::get_if<SensorRefusal>(&event)) {
      refuse_sensor(*refusal);
    } else if (const auto* confirmation = std::get_if<GenerationConfirmation>(&event)) {
      confirm_generation(audience, *confirmation);
    } else if (const auto* error = std::get_if<SharedError>(&event)) {
      fail_audience(audience, **error);
    } else if (std::holds_alternative<UnknownArena>(event)) {
      fail_unknown_audience(audience);
    }
  }
}

void ViewerLoop::apply_revocations(const std::vector<FeedUpdate>& updates) {
  std::set<StreamId> stream_ids;
  std::set<const Audience*> changed_audiences;
  for (const auto& [arena_id, event] : updates) {
    const auto* revocations = std::get_if<SharedRevocations>(&event);
    if (revocations != nullptr && audiences_.contains(arena_id)) {
      Audience& audience = audiences_.at(arena_id);
      if (std::exchange(audience.revocations, *revocations)) {
        changed_audiences.insert(&audience);
      }
      audience.are_revocations_requested = false;
      stream_ids.merge(audience.unchecked_stream_ids);
    }
  }
  if (!changed_audiences.empty()) {
    for (const auto& [stream_id, viewer] : viewers_) {
      if (changed_audiences.contains(viewer.audience) && !is_admitted(viewer).value_or(false)) {
        stream_ids.insert(stream_id);
      }
    }
  }
  for (const StreamId stream_id : stream_ids) {
    if (const Result<void> checked = check_arena_revocations(viewers_.at(stream_id)); !checked) {
      fail_viewer(stream_id, checked.error());
    }
  }
}

Result<void> ViewerLoop::check_arena_revocations(Viewer& viewer) {
  Audience& audience = *viewer.audience;
  const Result<bool> admitted = is_admitted(viewer);
  TICKARENA_RETURN_IF_ERROR(admitted);
  if (*admitted) {
    if (std::exchange(viewer.awaits_link_check, false)) {
      schedule_catch_up(viewer);
    }
    return {};
  }
  audience.unchecked_stream_ids.insert(viewer.stream_id);
  if (audience.revocations) {
    viewer.awaits_link_check = true;
    if (!is_standby(viewer)) {
      viewer.unlink();
    }
    request_revocations(audience);
  }
  return {};
}

void ViewerLoop::request_revocations(Audience& audience) {
  if (!std::exchange(audience.are_revocations_requested, true)) {
    callbacks_.send_request({FeedRequest::Kind::kRevocations, audience.arena_id});
  }
}

void ViewerLoop::confirm_generation(Audience& audience,
                                    const GenerationConfirmation& confirmation) {
  audience.generation_confirmation = confirmation;
  for (auto entry = audience.tick_check_stream_ids.begin();
       entry != audience.tick_check_stream_ids.end();) {
    const StreamId stream_id = *entry++;
    if (const Result<void> checked = check_abandoned_tick(viewers_.at(stream_id)); !checked) {
      fail_viewer(stream_id, checked.error());
    }
  }
}

Result<void> ViewerLoop::check_abandoned_tick(const Viewer& viewer) {
  Audience& audience = *viewer.audience;
  const auto& [generation, tick] = viewer.resume_position;
  const std::optional<GenerationConfirmation>& confirmation = audience.generation_confirmation;
  const bool is_committed = confirmation && tick <= confirmation->committed_tick.value_or(tick);
  if (generation < audience.generation || (generation == audience.generation && is_committed)) {
    return {};
  }
  if (!confirmation || confirmation->confirmed_at < viewer.subscribed_at) {
    // The viewer may have got a newer generation or tick from another router.
    request_revocations(audience);
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "a rollback abandoned tick={}, and a view cannot return to an earlier tick "
                    "or log generation; join again",
                    tick);
}

void ViewerLoop::schedule_catch_up(Viewer& viewer) {
  if (!viewer.awaits_link_check) {
    fan_out_.schedule_catch_up(viewer);
  }
}

void ViewerLoop::set_handover_plan(HandoverPlan plan) {
  is_ready_ = true;
  const bool was_draining = handover_.is_draining();
  handover_.set_plan(std::move(plan), environment_.get_time());
  if (handover_.is_draining() && !was_draining) {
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

void ViewerLoop::on_websocket_message(StreamId stream_id, ByteView message) {
  if (const Result<void> result = handle_request(viewers_.at(stream_id), message); !result) {
    fail_viewer(stream_id, result.error());
  }
}

void ViewerLoop::on_websocket_writable(StreamId stream_id) {
  if (Viewer& viewer = viewers_.at(stream_id); viewer.audience != nullptr) {
    viewer.blocked_since = kNever;
    schedule_catch_up(viewer);
  }
}

void ViewerLoop::on_websocket_closed(StreamId stream_id, uint16_t /*code*/) {
  remove_viewer(stream_id);
}

Instant ViewerLoop::poll() {
  const Instant now = environment_.get_time();
  if (environment_.has_handshake_backlog()) {
    fan_out_.get_pacer().record_handshake_backlog(now);
  }
  // With the half for unsubscribed viewers, this leaves a sixth of the free files for peer links.
  const uint32_t http_file_count =
      std::min(open_file_limit_ / 5, (open_file_limit_ - quota_.get_count()) / 3);
  http_server_.set_connection_count_max(
      std::max(kHttpConnectionCountMin, http_file_count / loop_count_));
  Instant deadline = fan_out_.write_slice(now, spectator_counts_);
  environment_.set_accept_interval(fan_out_.is_behind(now) ? kAcceptIntervalWhileBehind : 0ms);
  if (fan_out_.is_overloaded(now)) {
    quota_.record_overload(now);
  }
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
  const bool is_behind = fan_out_.has_waiting_student() || now < updates_late_until_;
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

bool ViewerLoop::admit_viewer(const Viewer& viewer, ArenaId arena_id) {
  const bool lacks_cpu =
      viewer.priority == kSpectatorPriority && fan_out_.is_overloaded(environment_.get_time());
  if (viewer.lease && !lacks_cpu && !handover_.is_draining() &&
      quota_.try_acquire(viewer.priority)) {
    return true;
  }
  record_coverage("router.full");
  const auto audience = audiences_.find(arena_id);
  const std::string_view url = handover_.select_refusal_url(
      arena_id, audience == audiences_.end() ? 0 : audience->second.viewer_count, viewer.priority);
  const Duration retry_time = url.empty() ? record_refusal(environment_.get_time()) : 0ms;
  redirect_viewer(viewer.stream_id, {static_cast<uint32_t>(retry_time / 1ms), url});
  return false;
}

Duration ViewerLoop::record_refusal(Instant now) {
  if (now > std::exchange(last_refusal_at_, now) + 2 * kRetryTimeMax) {
    first_refusal_at_ = now;
  }
  return std::clamp((now - first_refusal_at_) / 2, kRetryTimeMin, kRetryTimeMax);
}

Result<void> ViewerLoop::handle_session_request(Viewer& viewer, ByteView message) {
  const Result<protocol::GatewayRequest> request = protocol::decode_gateway_request(message);
  TICKARENA_RETURN_IF_ERROR(request);
  Result<void> result = relay_.handle_request(viewer.stream_id, *request);
  if (!result && std::holds_alternative<protocol::OpenEpoch>(*request)) {
    fail_session(viewer.stream_id, result.error());
    return {};
  }
  return result;
}

void ViewerLoop::fail_session(StreamId stream_id, const Error& error) {
  transport_.send(stream_id, protocol::encode(protocol::SessionError{{error.code, error.message}}));
}

void ViewerLoop::send_generation(StreamId stream_id, LogGeneration generation) {
  transport_.send(stream_id, protocol::encode(protocol::SessionGeneration{{generation}}));
}

bool ViewerLoop::awaits_tick(StreamId stream_id, Tick tick) const {
  return viewers_.at(stream_id).next_tick <= tick;
}

Result<void> ViewerLoop::handle_request(Viewer& viewer, ByteView message) {
  if (viewer.audience != nullptr && viewer.can_rewind && protocol::is_session_message(message)) {
    return handle_session_request(viewer, message);
  }
  const Result<protocol::RouterRequest> request = protocol::decode_router_request(message);
  TICKARENA_RETURN_IF_ERROR(request);
  viewer.heard_at = environment_.get_time();
  const auto* subscribe = std::get_if<protocol::Subscribe>(&*request);
  if ((subscribe != nullptr) != (viewer.audience == nullptr)) {
    return make_error(ErrorCode::kProtocolViolation,
                      "Subscribe must be the first message and must not be repeated");
  }
  if (subscribe != nullptr) {
    return subscribe_viewer(viewer, *subscribe);
  }
  if (++viewer.probe_count > kProbesPerSweepMax) {
    return make_error(ErrorCode::kRateLimited,
                      "more than {} probes and sensor changes arrived within {} ms",
                      kProbesPerSweepMax, to_milliseconds(kSweepInterval));
  }
  if (const auto* delivery = std::get_if<protocol::SetDelivery>(&*request)) {
    return set_delivery(viewer, *delivery);
  }
  if (const auto* sensor = std::get_if<protocol::SetSensor>(&*request)) {
    return set_sensor(viewer, *sensor);
  }
  const protocol::ProbeAnswer answer{std::get<protocol::Probe>(*request).probe_id,
                                     environment_.get_time()};
  // Spectators probe more when they are late, and a write for each answer would make them later.
  if (viewer.priority == kSpectatorPriority && awaits_frames(viewer)) {
    transport_.send_with_next_write(viewer.stream_id, protocol::encode(answer));
  } else {
    transport_.send(viewer.stream_id, protocol::encode(answer));
  }
  return {};
}

Result<void> ViewerLoop::subscribe_viewer(Viewer& viewer, const protocol::Subscribe& subscribe) {
  const Result<TokenClaims> claims =
      token_authority_.verify_token(subscribe.token, environment_.get_wall_time());
  TICKARENA_RETURN_IF_ERROR(claims);
  if (!claims->arena_id) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the token names no arena; exchange it at POST /v1/arenas/{{id}}/join");
  }
  viewer.priority = claims->role == Role::kSpectator ? kSpectatorPriority : kStudentPriority;
  if (subscribe.is_standby &&
      (!quota_.has_standby_room() || quota_.is_late(environment_.get_time()))) {
    redirect_viewer(viewer.stream_id, {.retry_after_ms = kStandbyRetryTime / 1ms});
    return {};
  }
  if (!quota_.has_standby_room()) {
    close_standbys(1);
  }
  Result<UsageLease> lease = quota_.get_limiter().acquire(*claims);
  if (!lease && lease.error().code != ErrorCode::kOverloaded) {
    return tl::unexpected(lease.error());
  }
  viewer.lease = std::move(lease).value_or(nullptr);
  unsubscribed_viewers_.erase({viewer.connected_at, viewer.stream_id});
  if (!admit_viewer(viewer, *claims->arena_id)) {
    return {};
  }
  const auto [entry, is_new] = audiences_.try_emplace(*claims->arena_id);
  Audience& audience = entry->second;
  if (is_new) {
    audience.arena_id = *claims->arena_id;
    callbacks_.send_request({FeedRequest::Kind::kOpen, audience.arena_id});
  }
  if (viewer.priority == kStudentPriority && !std::exchange(audience.has_had_student, true)) {
    callbacks_.send_request({FeedRequest::Kind::kAddStudent, audience.arena_id});
  }
  ++audience.viewer_count;
  viewer.audience = &audience;
  count_spectator(viewer);
  viewer.token_expires_at = claims->expires_at;
  viewer.credential = make_credential(*claims);
  viewer.subscribed_at = environment_.get_time();
  TICKARENA_RETURN_IF_ERROR(check_arena_revocations(viewer));
  if (viewer.priority == kStudentPriority) {
    viewer.subject = claims->subject;
  }
  viewer.can_rewind = subscribe.version >= protocol::kGenerationVersion;
  if (subscribe.resume_tick) {
    viewer.generation = subscribe.resume_generation;
    viewer.next_tick = subscribe.resume_tick->next();
    viewer.resume_view_hash = subscribe.resume_view_hash;
    viewer.resume_position = {subscribe.resume_generation, *subscribe.resume_tick};
  } else {
    viewer.snapshot_reason = protocol::SnapshotReason::kJoin;
  }
  // In protocol version 1, the tick may be of any generation.
  if (viewer.can_rewind && std::pair(viewer.generation, viewer.next_tick) >
                               std::pair(audience.generation, audience.ring.get_end_tick())) {
    audience.tick_check_stream_ids.insert(viewer.stream_id);
    TICKARENA_RETURN_IF_ERROR(check_abandoned_tick(viewer));
  }
  if (subscribe.is_standby) {
    return set_delivery(viewer, {.delivery = protocol::Delivery::kStandby});
  }
  schedule_catch_up(viewer);
  return {};
}

Result<void> ViewerLoop::set_delivery(Viewer& viewer, const protocol::SetDelivery& message) {
  if (viewer.priority != kStudentPriority) {
    return make_error(ErrorCode::kPermissionDenied,
                      "SetDelivery and SubscribeStandby need role=student or role=teacher");
  }
  const bool was_standby = is_standby(viewer);
  const bool is_alternating = message.delivery == protocol::Delivery::kEvenTicks ||
                              message.delivery == protocol::Delivery::kOddTicks;
  if (was_standby && is_alternating && quota_.is_late(environment_.get_time())) {
    redirect_viewer(viewer.stream_id, {});
    return {};
  }
  viewer.delivery = message.delivery;
  if (is_standby(viewer) && !was_standby) {
    count_standby(*viewer.audience, 1);
    relay_.leave_epoch(viewer.stream_id);
    remove_sensor(viewer);
    viewer.unlink();
    standby_viewers_.push_back(viewer);
  } else if (was_standby && !is_standby(viewer)) {
    count_standby(*viewer.audience, -1);
    // Restarts kResumeTimeout.
    viewer.connected_at = environment_.get_time();
    if (message.resume_generation == viewer.generation &&
        message.resume_tick.next() > viewer.next_tick) {
      viewer.next_tick = message.resume_tick.next();
      if (!viewer.snapshot_reason) {
        viewer.resume_view_hash = message.resume_view_hash;
      }
    }
  }
  schedule_catch_up(viewer);
  return {};
}

void ViewerLoop::close_standbys(int count_max) {
  for (int count = 0; count < count_max && !standby_viewers_.empty(); ++count) {
    // Without a retry time: the client may have just made this its only path.
    redirect_viewer(standby_viewers_.front().stream_id, {});
  }
}

void ViewerLoop::count_standby(Audience& audience, int count) {
  quota_.add_standby_count(count);
  audience.standby_count += count;
  audience.viewer_count -= count;
}

Result<void> ViewerLoop::set_sensor(Viewer& viewer, const protocol::SetSensor& message) {
  if (viewer.subject.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "SetSensor needs the identity token of a student or teacher");
  }
  TICKARENA_RETURN_IF_ERROR(protocol::validate_sensor_settings(message.settings));
  remove_sensor(viewer);
  if (message.sensor_id != 0) {
    viewer.sensor_serial_number = ++last_sensor_serial_number_;
    sensor_stream_ids_[viewer.sensor_serial_number] = viewer.stream_id;
    callbacks_.send_request(
        {.kind = FeedRequest::Kind::kAddSensor,
         .arena_id = viewer.audience->arena_id,
         .sensor_serial_number = viewer.sensor_serial_number,
         .sensor = std::make_shared<const SensorRequest>(SensorRequest{viewer.subject, message})});
  }
  return {};
}

void ViewerLoop::remove_sensor(Viewer& viewer) {
  if (const uint64_t serial_number = std::exchange(viewer.sensor_serial_number, 0)) {
    sensor_stream_ids_.erase(serial_number);
    callbacks_.send_request({.kind = FeedRequest::Kind::kRemoveSensor,
                             .arena_id = viewer.audience->arena_id,
                             .sensor_serial_number = serial_number});
  }
}

void ViewerLoop::refuse_sensor(const SensorRefusal& refusal) {
  if (const auto found = sensor_stream_ids_.find(refusal.sensor_serial_number);
      found != sensor_stream_ids_.end()) {
    fail_viewer(found->second,
                {ErrorCode::kLimitExceeded, fmt::format("the arena has its maximum of {} sensors",
                                                        SensorFeed::kSensorCountMax)});
  }
}

/// Drops the reading of a blocked viewer, because the next one supersedes it.
void ViewerLoop::send_reading(const VerifiedReading& reading) {
  const auto found = sensor_stream_ids_.find(reading.sensor_serial_number);
  if (found == sensor_stream_ids_.end() || transport_.is_blocked(found->second)) {
    return;
  }
  if (Viewer& viewer = viewers_.at(found->second);
      !viewer.awaits_link_check && viewer.generation == viewer.audience->generation &&
      std::pair(viewer.generation, reading.tick) >= viewer.next_reading_position) {
    viewer.next_reading_position = {viewer.generation, reading.tick.next()};
    transport_.send(found->second, reading.message);
  }
}

Result<void> ViewerLoop::check_timeouts(const Viewer& viewer, Instant now,
                                        std::chrono::sys_seconds wall_time) {
  if (viewer.audience == nullptr) {
    if (now >= viewer.connected_at + kSubscribeTimeout) {
      return make_error(ErrorCode::kTimeout, "no Subscribe message arrived within {} s",
                        kSubscribeTimeout / 1s);
    }
    return {};
  }
  if (viewer.awaits_link_check && now >= viewer.subscribed_at + kLinkCheckTimeout) {
    return make_error(ErrorCode::kUnavailable, "no leader has confirmed link_id={} within {} s",
                      viewer.credential.link_id, kLinkCheckTimeout / 1s);
  }
  if (wall_time >= viewer.token_expires_at) {
    return make_error(ErrorCode::kTokenExpired, "the token expired at Unix time {}",
                      viewer.token_expires_at.time_since_epoch().count());
  }
  if (viewer.blocked_since <= now - kBlockedTimeout) {
    record_coverage("router.blocked_viewer_closed");
    return make_error(ErrorCode::kTimeout, "the connection accepted no data for {} s",
                      kBlockedTimeout / 1s);
  }
  return {};
}

ViewerPresence ViewerLoop::get_presence(ArenaId arena_id) const {
  const auto found = audiences_.find(arena_id);
  return found == audiences_.end() ? ViewerPresence{} : found->second.presence;
}

void ViewerLoop::count_spectator(const Viewer& viewer) {
  if (viewer.audience == nullptr || viewer.priority != kSpectatorPriority ||
      viewer.blocked_since != kNever) {
    return;
  }
  Audience& audience = *viewer.audience;
  const auto get_total = [&]() -> uint32_t& {
    return audience.is_large ? spectator_counts_.in_large_audiences
                             : spectator_counts_.in_small_audiences;
  };
  get_total() -= audience.reading_spectator_count++;
  // Viewers are spread evenly over the loops.
  audience.is_large =
      audience.reading_spectator_count * loop_count_ >= FanOut::kLargeAudienceSizeMin;
  get_total() += audience.reading_spectator_count;
}

void ViewerLoop::sweep_viewers(Instant now) {
  if (quota_.is_late(now)) {
    close_standbys(kStandbyClosesPerSweepMax);
  }
  const std::shared_ptr<const RevocationSet> revocations = token_authority_.get_revocations();
  for (auto& [arena_id, audience] : audiences_) {
    audience.presence.clear();
    audience.reading_spectator_count = 0;
    audience.is_large = false;
  }
  spectator_counts_ = {};
  const std::chrono::sys_seconds wall_time = environment_.get_wall_time();
  handover_.start_period(viewers_.size(), now, next_sweep_at_);
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    Viewer& viewer = (entry++)->second;
    viewer.probe_count = 0;
    count_spectator(viewer);
    record_presence(viewer, now);
    handover_.consider_viewer(viewer, now);
    if (const Result<void> result = check_timeouts(viewer, now, wall_time).and_then([&] {
          return viewer.audience == nullptr ? Result<void>()
                                            : revocations->check_credential(viewer.credential);
        });
        !result) {
      fail_viewer(viewer.stream_id, result.error());
    } else if (viewer.resume_view_hash && !is_standby(viewer) &&
               !viewer.audience->ring.is_empty() && now >= viewer.connected_at + kResumeTimeout) {
      record_coverage("router.viewer_ahead");
      redirect_viewer(viewer.stream_id, {});
    } else if (now >= viewer.next_snapshot_at) {
      viewer.next_snapshot_at = kNever;
      schedule_catch_up(viewer);
    }
  }
}

void ViewerLoop::sweep_audiences(Instant now) {
  std::map<ArenaId, uint32_t> viewer_counts;
  for (auto entry = audiences_.begin(); entry != audiences_.end();) {
    const Audience& audience = (entry++)->second;
    const ArenaId arena_id = audience.arena_id;
    if (audience.viewer_count > 0) {
      viewer_counts[arena_id] = audience.viewer_count;
    } else if (audience.standby_count == 0 && now >= audience.emptied_at + kAudienceLingerTime) {
      close_audience(arena_id);
    }
  }
  callbacks_.report_viewer_counts(std::move(viewer_counts));
}

void ViewerLoop::fail_all_audiences(const Error& error) {
  while (!viewers_.empty()) {
    fail_viewer(viewers_.begin()->first, error);
  }
  while (!audiences_.empty()) {
    close_audience(audiences_.begin()->first);
  }
}

void ViewerLoop::fail_unknown_audience(const Audience& audience) {
  const std::string message = fmt::format("arena_id={} does not exist", audience.arena_id);
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    if (const Viewer& viewer = (entry++)->second;
        viewer.audience == &audience &&
        (viewer.next_tick != Tick{} || viewer.has_left_generation)) {
      fail_viewer(viewer.stream_id, {ErrorCode::kUnavailable, message + " until it is restored"});
    }
  }
  fail_audience(audience, {ErrorCode::kNotFound, message});
}

void ViewerLoop::fail_audience(const Audience& audience, const Error& error) {
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    if (const Viewer& viewer = (entry++)->second; viewer.audience == &audience) {
      fail_viewer(viewer.stream_id, error);
    }
  }
  close_audience(audience.arena_id);
}

void ViewerLoop::close_audience(ArenaId arena_id) {
  callbacks_.send_request({FeedRequest::Kind::kClose, arena_id});
  audiences_.erase(arena_id);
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
  remove_sensor(viewer);
  if (Audience* audience = viewer.audience) {
    if (is_standby(viewer)) {
      count_standby(*audience, -1);
    }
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

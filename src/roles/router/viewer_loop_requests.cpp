// The part of ViewerLoop that answers client messages: admission, standby, probes and sessions.

#include "base/coverage.hpp"
#include "roles/router/viewer_loop.hpp"

namespace tickarena {
namespace {

/// More probes between two sweeps close the connection, because each one costs a write.
constexpr uint16_t kProbesPerSweepMax = 32;
constexpr Duration kStandbyRetryTime = 10s;

/// Returns true if the viewer is queued for a write of frames.
bool awaits_frames(const Viewer& viewer) {
  return viewer.is_linked() && !viewer.snapshot_reason && !viewer.resume_view_hash &&
         viewer.audience->ring.contains(viewer.next_tick);
}

}  // namespace

Result<void> ViewerLoop::handle_request(Viewer& viewer, ByteView message) {
  if (viewer.audience != nullptr && protocol::is_session_message(message)) {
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
    return sensors_.set_sensor(viewer, *sensor);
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

bool ViewerLoop::skips_tick(StreamId stream_id, Tick tick) const {
  return viewers_.at(stream_id).skips_tick(tick);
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
  if (viewer.priority == kStudentPriority) {
    environment_.prioritize_network(environment_.get_client_network(viewer.stream_id));
  }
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
  const bool lacks_cpu =
      viewer.priority == kSpectatorPriority && scheduler_.is_overloaded(environment_.get_time());
  if (!viewer.lease || (lacks_cpu && !subscribe.resume_tick) || handover_.is_draining() ||
      !quota_.try_acquire(viewer.priority)) {
    refuse_viewer(viewer, *claims->arena_id);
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
  TICKARENA_RETURN_IF_ERROR(access_.check_arena_revocations(viewer));
  if (viewer.priority == kStudentPriority) {
    viewer.subject = claims->subject;
  }
  if (subscribe.resume_tick) {
    viewer.generation = subscribe.resume_generation;
    viewer.next_tick = subscribe.resume_tick->next();
    viewer.resume_view_hash = subscribe.resume_view_hash;
    viewer.resume_position = {subscribe.resume_generation, *subscribe.resume_tick};
  } else {
    viewer.snapshot_reason = protocol::SnapshotReason::kJoin;
  }
  TICKARENA_RETURN_IF_ERROR(access_.check_resume_position(viewer));
  if (subscribe.is_standby) {
    return set_delivery(viewer, {.delivery = protocol::Delivery::kStandby});
  }
  expedite_frames(audience);
  if (lacks_cpu) {
    waiting_spectators_.push_back(viewer);
  } else {
    fan_out_.schedule_catch_up(viewer);
  }
  return {};
}

Instant ViewerLoop::poll_waiting_spectators(Instant now) {
  if (waiting_spectators_.empty()) {
    return kNever;
  }
  // One per iteration, so that a renewed overload shows before all are admitted.
  Viewer& viewer = waiting_spectators_.front();
  if (!scheduler_.is_overloaded(now)) {
    viewer.unlink();
    fan_out_.schedule_catch_up(viewer);
  } else if (now >= viewer.subscribed_at + kAdmissionTimeout) {
    refuse_viewer(viewer, viewer.audience->arena_id);
  }
  return now;
}

void ViewerLoop::refuse_viewer(const Viewer& viewer, ArenaId arena_id) {
  record_coverage("router.full");
  const auto audience = audiences_.find(arena_id);
  const std::string_view url = handover_.select_refusal_url(
      arena_id, audience == audiences_.end() ? 0 : audience->second.viewer_count, viewer.priority);
  const Duration retry_time = url.empty() ? quota_.record_refusal(environment_.get_time()) : 0ms;
  redirect_viewer(viewer.stream_id, {static_cast<uint32_t>(retry_time / 1ms), url});
}

Result<void> ViewerLoop::set_delivery(Viewer& viewer, const protocol::SetDelivery& message) {
  if (viewer.priority != kStudentPriority) {
    return make_error(ErrorCode::kPermissionDenied,
                      "SetDelivery and SubscribeStandby need role=student or role=teacher");
  }
  const bool was_standby = viewer.is_standby();
  const bool is_alternating = message.delivery == protocol::Delivery::kEvenTicks ||
                              message.delivery == protocol::Delivery::kOddTicks;
  if (was_standby && is_alternating &&
      (handover_.is_evicted() || quota_.is_late(environment_.get_time()))) {
    redirect_viewer(viewer.stream_id, {});
    return {};
  }
  const int old_count = viewer.is_second_path() ? 1 : 0;
  viewer.delivery = message.delivery;
  quota_.add_second_path_count((viewer.is_second_path() ? 1 : 0) - old_count);
  if (viewer.is_standby() && !was_standby) {
    count_standby(*viewer.audience, 1);
    relay_.leave_epoch(viewer.stream_id);
    sensors_.remove_sensor(viewer);
    viewer.unlink();
    standby_viewers_.push_back(viewer);
  } else if (was_standby && !viewer.is_standby()) {
    count_standby(*viewer.audience, -1);
    expedite_frames(*viewer.audience);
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
  fan_out_.schedule_catch_up(viewer);
  return {};
}

void ViewerLoop::expedite_frames(Audience& audience) {
  if (std::exchange(audience.defers_frames, false)) {
    callbacks_.send_request({FeedRequest::Kind::kExpediteFrames, audience.arena_id});
  }
}

void ViewerLoop::close_standbys(int count_max) {
  for (int count = 0; count < count_max && !standby_viewers_.empty(); ++count) {
    // Without a retry time: the client may have just made this its only path.
    redirect_viewer(standby_viewers_.front().stream_id, {});
  }
}

void ViewerLoop::count_standby(Audience& audience, int count) {
  audience.standby_count += count;
  audience.viewer_count -= count;
}

}  // namespace tickarena

#include "roles/router/viewer_access.hpp"

namespace tickarena {
namespace {

constexpr Duration kLinkCheckTimeout = 3s;

/// See ArenaAccess::check_credential(). `viewer` must be subscribed.
Result<bool> is_admitted(const Viewer& viewer) {
  const SharedRevocations& revocations = viewer.audience->revocations;
  return revocations ? revocations->check_credential(viewer.credential, viewer.subscribed_at)
                     : false;
}

}  // namespace

void ViewerAccess::apply_revocations(const std::vector<FeedUpdate>& updates) {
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
      fail_viewer_(stream_id, checked.error());
    }
  }
}

void ViewerAccess::apply_cluster_revocations(std::shared_ptr<const RevocationSet> revocations) {
  if (revocations == cluster_revocations_) {
    return;
  }
  cluster_revocations_ = std::move(revocations);
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    const Viewer& viewer = (entry++)->second;
    if (viewer.audience == nullptr) {
      continue;
    }
    if (const Result<void> checked = cluster_revocations_->check_credential(viewer.credential);
        !checked) {
      fail_viewer_(viewer.stream_id, checked.error());
    }
  }
}

Result<void> ViewerAccess::check_arena_revocations(Viewer& viewer) {
  Audience& audience = *viewer.audience;
  const Result<bool> admitted = is_admitted(viewer);
  TICKARENA_RETURN_IF_ERROR(admitted);
  if (*admitted) {
    if (std::exchange(viewer.awaits_link_check, false)) {
      fan_out_.schedule_catch_up(viewer);
    }
    return {};
  }
  audience.unchecked_stream_ids.insert(viewer.stream_id);
  if (audience.revocations) {
    viewer.awaits_link_check = true;
    if (!viewer.is_standby()) {
      viewer.unlink();
    }
    request_revocations(audience);
  }
  return {};
}

void ViewerAccess::request_revocations(Audience& audience) {
  if (!std::exchange(audience.are_revocations_requested, true)) {
    send_request_({FeedRequest::Kind::kRevocations, audience.arena_id});
  }
}

void ViewerAccess::confirm_generation(Audience& audience,
                                      const GenerationConfirmation& confirmation) {
  audience.generation_confirmation = confirmation;
  for (auto entry = audience.tick_check_stream_ids.begin();
       entry != audience.tick_check_stream_ids.end();) {
    const StreamId stream_id = *entry++;
    if (const Result<void> checked = check_abandoned_tick(viewers_.at(stream_id)); !checked) {
      fail_viewer_(stream_id, checked.error());
    }
  }
}

Result<void> ViewerAccess::check_abandoned_tick(const Viewer& viewer) {
  Audience& audience = *viewer.audience;
  const auto& [generation, tick] = viewer.resume_position;
  const std::optional<GenerationConfirmation>& confirmation = audience.generation_confirmation;
  const bool is_committed = confirmation && tick <= confirmation->committed_tick;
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

Result<void> ViewerAccess::check_resume_position(const Viewer& viewer) {
  Audience& audience = *viewer.audience;
  if (std::pair(viewer.generation, viewer.next_tick) <=
      std::pair(audience.generation, audience.ring.get_end_tick())) {
    return {};
  }
  audience.tick_check_stream_ids.insert(viewer.stream_id);
  return check_abandoned_tick(viewer);
}

Result<void> ViewerAccess::check_token(const Viewer& viewer, Instant now,
                                       std::chrono::sys_seconds wall_time) {
  if (viewer.awaits_link_check && now >= viewer.subscribed_at + kLinkCheckTimeout) {
    return make_error(ErrorCode::kUnavailable, "no leader has confirmed link_id={} within {} s",
                      viewer.credential.link_id, kLinkCheckTimeout / 1s);
  }
  if (wall_time >= viewer.token_expires_at) {
    return make_error(ErrorCode::kTokenExpired, "the token expired at Unix time {}",
                      viewer.token_expires_at.time_since_epoch().count());
  }
  return {};
}

}  // namespace tickarena

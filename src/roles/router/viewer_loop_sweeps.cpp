// The part of ViewerLoop that visits all viewers periodically: timeouts, presence and counts.

#include "base/coverage.hpp"
#include "roles/router/viewer_loop.hpp"

namespace tickarena {
namespace {

/// Spreads the closes of a late router, each of which costs a write.
constexpr int kStandbyClosesPerSweepMax = 64;
/// A client probes every 5 s, so a longer silence means a sleeping device or a broken path.
constexpr Duration kLiveSilenceMax = 6500ms;

void record_presence(const Viewer& viewer, Instant now) {
  if (viewer.audience == nullptr || viewer.is_standby()) {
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

}  // namespace

Result<void> ViewerLoop::check_timeouts(const Viewer& viewer, Instant now) {
  if (viewer.audience == nullptr) {
    if (now >= viewer.connected_at + kSubscribeTimeout) {
      return make_error(ErrorCode::kTimeout, "no Subscribe message arrived within {} s",
                        kSubscribeTimeout / 1s);
    }
    return {};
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
  if (viewer.audience != nullptr && viewer.priority == kSpectatorPriority &&
      viewer.blocked_since == kNever) {
    scheduler_.count_spectator(*viewer.audience);
  }
}

void ViewerLoop::sweep_viewers(Instant now) {
  if (quota_.is_late(now)) {
    close_standbys(kStandbyClosesPerSweepMax);
  }
  access_.apply_cluster_revocations(token_authority_.get_revocations());
  for (auto& [arena_id, audience] : audiences_) {
    audience.presence.clear();
  }
  scheduler_.reset_spectator_counts(audiences_);
  const std::chrono::sys_seconds wall_time = environment_.get_wall_time();
  handover_.start_period(viewers_.size(), now, next_sweep_at_);
  for (auto entry = viewers_.begin(); entry != viewers_.end();) {
    Viewer& viewer = (entry++)->second;
    viewer.probe_count = 0;
    count_spectator(viewer);
    record_presence(viewer, now);
    handover_.consider_viewer(viewer, now);
    if (const Result<void> result = check_timeouts(viewer, now).and_then([&] {
          return viewer.audience == nullptr ? Result<void>()
                                            : ViewerAccess::check_token(viewer, now, wall_time);
        });
        !result) {
      fail_viewer(viewer.stream_id, result.error());
    } else if (viewer.resume_view_hash && !viewer.is_standby() &&
               !viewer.audience->ring.is_empty() && now >= viewer.connected_at + kResumeTimeout) {
      record_coverage("router.viewer_ahead");
      redirect_viewer(viewer.stream_id, {});
    } else if (now >= viewer.next_snapshot_at) {
      viewer.next_snapshot_at = kNever;
      fan_out_.schedule_catch_up(viewer);
    }
  }
}

void ViewerLoop::sweep_audiences(Instant now) {
  std::map<ArenaId, uint32_t> viewer_counts;
  for (auto entry = audiences_.begin(); entry != audiences_.end();) {
    Audience& audience = (entry++)->second;
    const ArenaId arena_id = audience.arena_id;
    if (audience.viewer_count > 0) {
      viewer_counts[arena_id] = audience.viewer_count;
    } else if (audience.standby_count == 0 && now >= audience.emptied_at + kAudienceLingerTime) {
      close_audience(arena_id);
    } else if (!std::exchange(audience.defers_frames, true)) {
      callbacks_.send_request({FeedRequest::Kind::kDeferFrames, arena_id});
    }
  }
  callbacks_.report_viewer_counts(std::move(viewer_counts));
}

}  // namespace tickarena

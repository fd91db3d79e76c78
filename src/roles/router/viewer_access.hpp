#pragma once

#include <functional>
#include <vector>

#include "roles/router/fan_out.hpp"

namespace tickarena {

/// Decides whether the subscribed viewers of one loop may keep watching. It closes a viewer whose
/// token has expired or was revoked, or who resumed from a tick that a rollback abandoned.
class ViewerAccess {
 public:
  /// `fail_viewer` closes the connection and erases it from `viewers`.
  ViewerAccess(AudienceMap& audiences, ViewerMap& viewers, FanOut& fan_out,
               std::function<void(const FeedRequest&)> send_request,
               std::function<void(StreamId, const Error&)> fail_viewer)
      : audiences_(audiences),
        viewers_(viewers),
        fan_out_(fan_out),
        send_request_(std::move(send_request)),
        fail_viewer_(std::move(fail_viewer)) {}

  /// Precedes the other updates, so that a revoked viewer gets none of their frames.
  void apply_revocations(const std::vector<FeedUpdate>& updates);
  /// The same for subjects and keys. It visits the viewers only if `revocations` is a new set.
  void apply_cluster_revocations(std::shared_ptr<const RevocationSet> revocations);
  void confirm_generation(Audience& audience, const GenerationConfirmation& confirmation);

  /// Fails if the viewer's arena has revoked it. Otherwise updates Viewer::awaits_link_check.
  Result<void> check_arena_revocations(Viewer& viewer);
  /// Fails if `viewer` resumed from a tick that a rollback abandoned. If the leader has yet to
  /// confirm that, confirm_generation() closes the viewer.
  Result<void> check_resume_position(const Viewer& viewer);
  /// Fails if the token has expired, or no leader has confirmed the viewer's link in time.
  [[nodiscard]] static Result<void> check_token(const Viewer& viewer, Instant now,
                                                std::chrono::sys_seconds wall_time);

 private:
  /// Has the leader repeat the arena's revocations and generation.
  void request_revocations(Audience& audience);
  Result<void> check_abandoned_tick(const Viewer& viewer);

  AudienceMap& audiences_;
  ViewerMap& viewers_;
  FanOut& fan_out_;
  std::function<void(const FeedRequest&)> send_request_;
  std::function<void(StreamId, const Error&)> fail_viewer_;
  std::shared_ptr<const RevocationSet> cluster_revocations_;
};

}  // namespace tickarena

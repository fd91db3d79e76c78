#pragma once

#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/jobs/replay_jobs.hpp"
#include "roles/gateway/jobs/verification_waiter.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {

/// Serves an arena's links, roster and teacher actions.
class AccessEndpoints {
 public:
  AccessEndpoints(Environment& environment, ClusterClient& cluster, const TokenAuthority& authority,
                  ArenaRequester& requester, ReplayJobs& replays,
                  VerificationWaiter& verification_waiter)
      : environment_(environment),
        cluster_(cluster),
        authority_(authority),
        requester_(requester),
        replays_(replays),
        verification_waiter_(verification_waiter) {}

  Result<void> create_link(const CallPointer& call);
  /// Commits a link of `call->arena_id`, and responds with its token.
  Result<void> store_link(const CallPointer& call, TokenClaims claims, uint32_t participant_limit,
                          const std::string& notice = {}, const pb::ShareLink& team_fields = {});
  Result<void> list_links(const CallPointer& call);
  Result<void> revoke_link(const CallPointer& call);
  Result<void> inspect_roster(const CallPointer& call);
  Result<void> list_participants(const CallPointer& call);
  Result<void> remove_student(const CallPointer& call);
  Result<void> clear_offline_students(const CallPointer& call);
  Result<void> submit_action(const CallPointer& call);
  Result<void> inspect_controls(const CallPointer& call);
  Result<void> inspect_objects(const CallPointer& call);
  /// Responds with a scene document of the present state.
  Result<void> export_scene(const CallPointer& call);

 private:
  Result<void> create_new_link(const CallPointer& call, const api::LinkRequest& request,
                               const std::string& notice);
  /// Responds with a token for the link `link_id` if that is valid, has the role and team of
  /// `request`, and has the caller's link as its parent. Otherwise creates a link.
  void reuse_link(const CallPointer& call, api::LinkRequest request, uint64_t link_id);
  /// Adds the claims by which a revocation of `creator` covers the link, and validates the result.
  Result<void> add_origin(const TokenClaims& creator, TokenClaims& claims) const;
  [[nodiscard]] Result<HttpResponse> make_link_response(const TokenClaims& creator,
                                                        TokenClaims claims,
                                                        const pb::ShareLink& link,
                                                        const std::string& notice) const;
  /// Responds with the JSON that `format` returns for the newest verified tick.
  Result<void> inspect_world(const CallPointer& call, const ReplayJobs::WorldReader& format);
  using AccessFormatter = std::function<Result<HttpResponse>(const pb::AccessChangeResult&)>;
  /// Responds with the error, or calls `on_committed`.
  void commit_access_change(const CallPointer& call, pb::AccessChange change,
                            std::function<void(const pb::AccessChangeResult&)> on_committed);
  /// Responds with the error, or with the formatted result once `change` is committed.
  void submit_access_change(const CallPointer& call, pb::AccessChange change,
                            AccessFormatter format_result);
  void commit_action(const CallPointer& call, const Bytes& command);
  /// Responds with what the world did with `action`. A gateway gets no frames, so it replays.
  void resolve_action(const CallPointer& call, const pb::SavedAction& action,
                      const world::Command& command);

  Environment& environment_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  ArenaRequester& requester_;
  ReplayJobs& replays_;
  VerificationWaiter& verification_waiter_;
};

}  // namespace tickarena

#pragma once

#include "roles/gateway/api/access_endpoints.hpp"
#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/controller_requester.hpp"
#include "roles/gateway/api/subject_revoker.hpp"

namespace tickarena {

/// Issues tokens and revokes subjects, for an admin.
class TokenEndpoints {
 public:
  TokenEndpoints(Environment& environment, ClusterClient& cluster, const TokenAuthority& authority,
                 AccessEndpoints& access, ControllerRequester& controller)
      : environment_(environment),
        cluster_(cluster),
        authority_(authority),
        access_(access),
        controller_(controller) {}

  /// Returns the arena of a `request` for create_token() that asks for a link.
  [[nodiscard]] std::optional<ArenaId> find_link_arena_id(const HttpRequest& request) const;
  Result<void> create_token(const CallPointer& call);
  Result<void> revoke_subject(const CallPointer& call);
  Result<void> list_revocations(const CallPointer& call);

 private:
  Environment& environment_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  AccessEndpoints& access_;
  ControllerRequester& controller_;
  SubjectRevoker revoker_{environment_, cluster_};
};

}  // namespace tickarena

#include "roles/gateway/api/token_endpoints.hpp"

#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "simulation/formats/world_limits.hpp"

namespace tickarena {
namespace {

bool is_link(const TokenClaims& claims) {
  return claims.arena_id && claims.subject.empty();
}

}  // namespace

std::optional<ArenaId> TokenEndpoints::find_link_arena_id(const HttpRequest& request) const {
  const auto claims = api::parse_token_request(request.body, environment_.get_wall_time());
  return claims && is_link(*claims) ? claims->arena_id : std::nullopt;
}

Result<void> TokenEndpoints::create_token(const CallPointer& call) {
  const std::chrono::sys_seconds wall_time = environment_.get_wall_time();
  Result<TokenClaims> claims = api::parse_token_request(call->request.body, wall_time);
  TICKARENA_RETURN_IF_ERROR(claims);
  claims->issued_at = authority_.get_revocations()->get_issue_time(claims->subject, wall_time);
  if (claims->issued_at > wall_time + kClockSkewMax) {
    return make_error(ErrorCode::kConflict,
                      "subject={} has revoked_at={}, which is ahead of the gateway's clock, so a "
                      "new token would be refused; correct the clock, or use another subject",
                      claims->subject, claims->issued_at.time_since_epoch().count() - 1);
  }
  if (is_link(*claims)) {
    return access_.store_link(call, *claims, world::kRoverCountMax);
  }
  const Result<std::string> token = authority_.sign_token(*claims);
  TICKARENA_RETURN_IF_ERROR(token);
  call->respond(api::make_token_response(*token, *claims, cluster_.get_description()));
  return {};
}

Result<void> TokenEndpoints::revoke_subject(const CallPointer& call) {
  const Result<bool> is_restored = api::parse_query_flag(call->request, "is_restored");
  TICKARENA_RETURN_IF_ERROR(is_restored);
  const Result<pb::SubjectRevocation> revocation = api::parse_revocation_request(
      call->request.body, authority_, environment_.get_wall_time(), *is_restored);
  TICKARENA_RETURN_IF_ERROR(revocation);
  revoker_.revoke_subject(
      *revocation, *is_restored, [call, revocation](const Result<void>& result) {
        call->respond(result.map([&] { return api::make_revocation_response(*revocation); }));
      });
  return {};
}

Result<void> TokenEndpoints::list_revocations(const CallPointer& call) {
  const Result<bool> is_confirmed = api::parse_query_flag(call->request, "is_confirmed");
  TICKARENA_RETURN_IF_ERROR(is_confirmed);
  const auto respond = [this, call](const Result<void>& result) {
    call->respond(
        result.map([&] { return api::make_revocation_list_response(cluster_.get_map()); }));
  };
  *is_confirmed ? controller_.confirm_map(respond) : respond({});
  return {};
}

}  // namespace tickarena

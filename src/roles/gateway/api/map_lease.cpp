#include "roles/gateway/api/map_lease.hpp"

#include <algorithm>

namespace tickarena {

MapLease::MapLease(Environment& environment, const PeerNetwork& network, ClusterClient& cluster,
                   const TokenAuthority& authority, ControllerRequester& controller)
    : environment_(environment),
      network_(network),
      cluster_(cluster),
      authority_(authority),
      controller_(controller) {
  cluster.add_observer(*this);
}

void MapLease::authorize_read(const TokenClaims& claims,
                              const ControllerRequester::Callback& callback) {
  // No revocation precedes its token, so `status`, which signs a new one, needs no sequencer.
  if (renew_lease() || environment_.get_wall_time() <= claims.issued_at + kDuration) {
    callback({});
    return;
  }
  controller_.confirm_map(
      [this, credential = make_credential(claims), callback](const Result<void>& /*confirmed*/) {
        callback(renew_lease() ? authority_.get_revocations()->check_credential(credential)
                               : make_error(ErrorCode::kUnavailable,
                                            "the gateway cannot check for revoked tokens: {}",
                                            cluster_.describe_controller_outage()));
      });
}

bool MapLease::renew_lease() {
  if (std::ranges::any_of(cluster_.get_sequencer_ids(),
                          [this](NodeId node_id) { return network_.is_responsive(node_id); })) {
    expiry_time_ = environment_.get_time() + kDuration;
  }
  return environment_.get_time() < expiry_time_;
}

}  // namespace tickarena

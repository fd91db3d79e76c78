#pragma once

#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/controller_requester.hpp"

namespace tickarena {

/// Limits how long a gateway that reaches no sequencer, and so learns of no revocation, answers
/// from its cluster map.
class MapLease final : private ClusterObserver {
 public:
  static constexpr std::chrono::seconds kDuration{2};

  MapLease(Environment& environment, const PeerNetwork& network, ClusterClient& cluster,
           const TokenAuthority& authority, ControllerRequester& controller);

  /// Succeeds if the caller may read the map, and otherwise fails with kUnavailable after
  /// ControllerRequester::kTimeout. `callback` may run during the call.
  void authorize_read(const TokenClaims& claims, const ControllerRequester::Callback& callback);

 private:
  void add_load(pb::NodeReport& /*report*/) override { renew_lease(); }

  /// Returns false if the lease has expired.
  bool renew_lease();

  Environment& environment_;
  const PeerNetwork& network_;
  const ClusterClient& cluster_;
  const TokenAuthority& authority_;
  ControllerRequester& controller_;
  Instant expiry_time_{};
};

}  // namespace tickarena

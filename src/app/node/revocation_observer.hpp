#pragma once

#include "cluster/cluster_client.hpp"
#include "cluster/token.hpp"

namespace tickarena {

/// Keeps the cluster-wide revocations of a TokenAuthority equal to those of the cluster map.
/// No token is accepted before the first map, which any sequencer that has one provides.
class RevocationObserver final : private ClusterObserver {
 public:
  RevocationObserver(ClusterClient& cluster, TokenAuthority authority)
      : cluster_(cluster), authority_(std::move(authority)) {
    authority_.require_revocations();
    cluster.add_observer(*this);
  }

  [[nodiscard]] TokenAuthority& get_authority() { return authority_; }

 private:
  void on_map_changed() override {
    RevocationSet revocations;
    for (const pb::SubjectRevocation& revocation : cluster_.get_map().revocations()) {
      const std::chrono::seconds revoked_at(revocation.revoked_at_unix_s());
      revocations.revoke_subject(revocation.subject(), std::chrono::sys_seconds(revoked_at));
    }
    authority_.set_revocations(std::move(revocations));
  }

  const ClusterClient& cluster_;
  TokenAuthority authority_;
};

}  // namespace tickarena

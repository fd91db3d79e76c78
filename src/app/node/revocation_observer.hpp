#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "cluster/cluster_client.hpp"
#include "cluster/token.hpp"

namespace tickarena {

/// Gives a TokenAuthority the revocations of every cluster map that this node has had, so that no
/// map takes one back. Reports those that the controller has lost, which then stores them again.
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
    unsaved_times_ = revocation_times_;
    for (const pb::SubjectRevocation& revocation : cluster_.get_map().revocations()) {
      if (int64_t& unix_s = revocation_times_[revocation.subject()];
          revocation.revoked_at_unix_s() >= unix_s) {
        unix_s = revocation.revoked_at_unix_s();
        unsaved_times_.erase(revocation.subject());
      }
    }
    RevocationSet revocations;
    for (const auto& [subject, unix_s] : revocation_times_) {
      revocations.revoke_subject(subject, std::chrono::sys_seconds(std::chrono::seconds(unix_s)));
    }
    authority_.set_revocations(std::move(revocations));
  }

  void add_load(pb::NodeReport& report) override {
    for (const auto& [subject, unix_s] : unsaved_times_) {
      pb::SubjectRevocation& revocation = *report.add_revocations();
      revocation.set_subject(subject);
      revocation.set_revoked_at_unix_s(unix_s);
    }
  }

  const ClusterClient& cluster_;
  TokenAuthority authority_;
  /// Unix seconds by subject.
  std::map<std::string, int64_t> revocation_times_;
  /// The elements of `revocation_times_` that the current map lacks.
  std::map<std::string, int64_t> unsaved_times_;
};

}  // namespace tickarena

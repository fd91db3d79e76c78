#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"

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
    for (const uint64_t key_hash : cluster_.get_map().deleted_token_key_fingerprints()) {
      revocations.add_key_deletion(key_hash);
    }
    if (is_gateway()) {
      revocations.require_issuer_keys();
    } else {
      update_removed_issuer_keys();
      revocations.remove_issuer_keys(removed_issuer_keys_);
      revocations.confirm_issuer_keys(reported_issuer_keys_);
    }
    authority_.set_revocations(std::move(revocations));
  }

  [[nodiscard]] bool is_gateway() const {
    return cluster_.get_description().role() == pb::NODE_ROLE_GATEWAY;
  }

  /// Only gateways have the keys of sign-in services, so a router follows their reports.
  void update_removed_issuer_keys() {
    // A new key is in the map within this time.
    constexpr int64_t kReportDelayMaxS = 3;
    std::set<uint64_t> removed_keys = reported_issuer_keys_;
    for (const auto& [key_hash, used_at] : authority_.get_used_issuer_keys()) {
      if (used_at.time_since_epoch().count() + kReportDelayMaxS <
          cluster_.get_load().wall_time_unix_s()) {
        removed_keys.insert(key_hash);
      }
    }
    bool has_live_gateway = false;
    for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
      if (node.is_alive() && node.description().role() == pb::NODE_ROLE_GATEWAY) {
        has_live_gateway = true;
        for (const uint64_t key_hash : node.load().issuer_key_hashes()) {
          reported_issuer_keys_.insert(key_hash);
          removed_keys.erase(key_hash);
        }
      }
    }
    if (has_live_gateway) {
      removed_issuer_keys_ = std::move(removed_keys);
    }
  }

  void add_load(pb::NodeReport& report) override {
    for (const uint64_t key_hash : authority_.list_issuer_keys()) {
      report.mutable_load()->add_issuer_key_hashes(key_hash);
    }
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
  /// All that a gateway has ever reported, and the known ones that no live gateway has now.
  std::set<uint64_t> reported_issuer_keys_;
  std::set<uint64_t> removed_issuer_keys_;
};

}  // namespace tickarena

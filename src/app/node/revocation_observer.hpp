#pragma once

#include <algorithm>
#include <map>
#include <set>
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
    const auto& deleted_keys = cluster_.get_map().deleted_token_key_fingerprints();
    std::set<uint64_t> refused_keys(deleted_keys.begin(), deleted_keys.end());
    // The first map may still list the keys of this gateway's previous process.
    if (const pb::NodeEntry* node = cluster_.find_node({cluster_.get_description().node_id()})) {
      const auto& key_hashes = node->load().issuer_key_hashes();
      loaded_issuer_keys_.insert(key_hashes.begin(), key_hashes.end());
    }
    if (is_gateway()) {
      revocations.require_issuer_keys();
    } else {
      update_removed_issuer_keys();
      refused_keys.insert(removed_issuer_keys_.begin(), removed_issuer_keys_.end());
      revocations.confirm_issuer_keys(reported_issuer_keys_);
    }
    revocations.remove_issuer_keys(std::move(refused_keys));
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
    std::set<uint64_t> unloaded_keys = loaded_issuer_keys_;
    for (const uint64_t key_hash : authority_.list_issuer_keys()) {
      report.mutable_load()->add_issuer_key_hashes(key_hash);
      loaded_issuer_keys_.insert(key_hash);
      unloaded_keys.erase(key_hash);
    }
    unloaded_issuer_keys_.merge(unloaded_keys);
    for (const uint64_t key_hash : unloaded_issuer_keys_) {
      report.mutable_load()->add_deleted_token_key_fingerprints(key_hash);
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
  /// All that this gateway has ever had.
  std::set<uint64_t> loaded_issuer_keys_;
  /// Includes the keys that were loaded again, which the controller then reinstates.
  std::set<uint64_t> unloaded_issuer_keys_;
};

}  // namespace tickarena

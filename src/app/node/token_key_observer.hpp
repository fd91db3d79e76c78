#pragma once

#include <algorithm>
#include <set>

#include "cluster/cluster_client.hpp"
#include "cluster/token.hpp"

namespace tickarena {

/// Keeps a node that starts with only deleted token keys, as from `init --add` after a rotation,
/// from accepting their tokens.
///
/// The keys are suspect if at least half of the gateways and routers share none of them, including
/// one of this role with a lower id. Added nodes therefore never take earlier ones out of service.
/// They are also suspect if more than half share none, including one whose reload deleted one.
class TokenKeyObserver final : private ClusterObserver {
 public:
  TokenKeyObserver(ClusterClient& cluster, TokenAuthority authority)
      : cluster_(cluster), authority_(std::move(authority)) {
    cluster.add_observer(*this);
  }

 private:
  void on_map_changed() override {
    const pb::NodeDescription& own_description = cluster_.get_description();
    const std::vector<uint64_t> own_keys = authority_.get_key_fingerprints();
    size_t sharing_count = 1;
    size_t differing_count = 0;
    bool differs_from_earlier_node = false;
    bool has_deleted_key = false;
    for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
      const auto& keys = node.load().token_key_fingerprints();
      if (keys.empty() || node.description().node_id() == own_description.node_id()) {
        continue;
      }
      if (std::ranges::find_first_of(own_keys, keys) != own_keys.end()) {
        ++sharing_count;
      } else if (node.is_alive()) {
        ++differing_count;
        differs_from_earlier_node |= node.description().role() == own_description.role() &&
                                     node.description().node_id() < own_description.node_id();
        has_deleted_key |=
            std::ranges::find_first_of(own_keys, node.load().deleted_token_key_fingerprints()) !=
            own_keys.end();
      }
    }
    authority_.set_keys_suspect((differs_from_earlier_node && differing_count >= sharing_count) ||
                                (has_deleted_key && differing_count > sharing_count));
  }

  void add_load(pb::NodeReport& report) override {
    std::set<uint64_t> deleted_fingerprints = reported_fingerprints_;
    for (const uint64_t fingerprint : authority_.get_key_fingerprints()) {
      report.mutable_load()->add_token_key_fingerprints(fingerprint);
      reported_fingerprints_.insert(fingerprint);
      deleted_fingerprints.erase(fingerprint);
    }
    for (const uint64_t fingerprint : deleted_fingerprints) {
      report.mutable_load()->add_deleted_token_key_fingerprints(fingerprint);
    }
    if (const Result<void> result = authority_.check_keys(); !result) {
      report.mutable_load()->set_problem(result.error().message);
    }
  }

  const ClusterClient& cluster_;
  TokenAuthority authority_;
  std::set<uint64_t> reported_fingerprints_;
};

}  // namespace tickarena

#pragma once

#include <algorithm>
#include <optional>

#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Keeps a node that starts with a deleted token key, as after a missed rotation, from accepting
/// its tokens.
///
/// The keys are suspect if one was deleted before the start, or if most gateways and routers share
/// none of them. A node that has only deleted keys does not vote, and the lower id wins a tie.
class TokenKeyObserver final : private ClusterObserver {
 public:
  TokenKeyObserver(ClusterClient& cluster, TokenAuthority authority)
      : cluster_(cluster), authority_(std::move(authority)) {
    cluster.add_observer(*this);
  }

 private:
  void on_map_changed() override {
    const std::vector<uint64_t> own_keys = authority_.get_key_fingerprints();
    if (!keys_deleted_at_start_) {
      std::ranges::copy_if(own_keys, std::back_inserter(keys_deleted_at_start_.emplace()),
                           [this](uint64_t key) { return is_deleted(key); });
    }
    authority_.set_keys_suspect(is_outvoted(own_keys) ||
                                std::ranges::any_of(*keys_deleted_at_start_, [this](uint64_t key) {
                                  return is_deleted(key);
                                }));
  }

  [[nodiscard]] bool is_deleted(uint64_t fingerprint) const {
    return std::ranges::binary_search(cluster_.get_map().deleted_token_key_fingerprints(),
                                      fingerprint);
  }

  [[nodiscard]] bool is_outvoted(const std::vector<uint64_t>& own_keys) const {
    const auto has_current_key = [this](const auto& keys) {
      return !std::ranges::all_of(keys, [this](uint64_t key) { return is_deleted(key); });
    };
    const pb::NodeDescription& own_description = cluster_.get_description();
    size_t sharing_count = 1;
    size_t differing_count = 0;
    bool differs_from_earlier_node = false;
    for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
      const auto& keys = node.load().token_key_fingerprints();
      if (keys.empty() || node.description().node_id() == own_description.node_id()) {
        continue;
      }
      if (std::ranges::find_first_of(own_keys, keys) != own_keys.end()) {
        ++sharing_count;
      } else if (node.is_alive() && has_current_key(keys)) {
        ++differing_count;
        differs_from_earlier_node |= node.description().role() == own_description.role() &&
                                     node.description().node_id() < own_description.node_id();
      }
    }
    return differing_count + (differs_from_earlier_node ? 1 : 0) > sharing_count;
  }

  void add_load(pb::NodeReport& report) override {
    for (const uint64_t fingerprint : authority_.get_key_fingerprints()) {
      report.mutable_load()->add_token_key_fingerprints(fingerprint);
    }
    const KeyReloads reloads = authority_.get_key_reloads();
    for (const uint64_t fingerprint : reloads.removed_keys) {
      report.mutable_load()->add_deleted_token_key_fingerprints(fingerprint);
    }
    for (const uint64_t fingerprint : reloads.confirmed_keys) {
      report.mutable_load()->add_confirmed_key_fingerprints(fingerprint);
    }
    if (const Result<void> result = authority_.check_keys(); !result) {
      report.mutable_load()->set_problem(result.error().message);
    }
  }

  const ClusterClient& cluster_;
  TokenAuthority authority_;
  /// As of the first map. A later deletion is a rotation in progress, whose reload is still due.
  std::optional<std::vector<uint64_t>> keys_deleted_at_start_;
};

}  // namespace tickarena

#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "cluster/cluster_client.hpp"
#include "cluster/token.hpp"

namespace tickarena {

/// Keeps a node that starts with a deleted token key, as after a missed rotation, from accepting
/// its tokens.
///
/// The keys are suspect if most gateways and routers share none of them. A side that has only
/// deleted keys never outvotes one that does not, and loses a tie; otherwise the lower id wins it.
/// A deletion alone is no proof, since one mistaken reload would then stop every other node.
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
                                  return is_outvoted({key});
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
    bool differs_from_current_key = false;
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
        differs_from_current_key |= has_current_key(keys);
      }
    }
    if (has_current_key(own_keys) != differs_from_current_key) {
      return differs_from_current_key && differing_count >= sharing_count;
    }
    return differing_count + (differs_from_earlier_node ? 1 : 0) > sharing_count;
  }

  void add_load(pb::NodeReport& report) override {
    std::set<uint64_t> deleted_fingerprints = reported_fingerprints_;
    for (const uint64_t fingerprint : authority_.get_key_fingerprints()) {
      report.mutable_load()->add_token_key_fingerprints(fingerprint);
      reported_fingerprints_.insert(fingerprint);
      deleted_fingerprints.erase(fingerprint);
    }
    removed_fingerprints_.merge(deleted_fingerprints);
    for (const uint64_t fingerprint : removed_fingerprints_) {
      report.mutable_load()->add_deleted_token_key_fingerprints(fingerprint);
    }
    if (const Result<void> result = authority_.check_keys(); !result) {
      report.mutable_load()->set_problem(result.error().message);
    }
  }

  const ClusterClient& cluster_;
  TokenAuthority authority_;
  std::set<uint64_t> reported_fingerprints_;
  /// Includes the keys that were loaded again, which the controller then reinstates.
  std::set<uint64_t> removed_fingerprints_;
  /// As of the first map. A later deletion is a rotation in progress, whose reload is still due.
  std::optional<std::vector<uint64_t>> keys_deleted_at_start_;
};

}  // namespace tickarena

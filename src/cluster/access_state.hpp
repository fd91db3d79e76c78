#pragma once

#include <map>
#include <string>

#include "cluster/auth/key_registry.hpp"
#include "cluster/subject_revocations.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// The union of the revocations and key states of cluster maps and their offers. It only grows.
class AccessState {
 public:
  /// Returns true if the state has changed.
  bool merge(const SubjectRevocations& revocations, const pb::KeyRegistry& keys);
  /// Returns true if `map` has exactly this state.
  [[nodiscard]] bool matches_map(const pb::ClusterMap& map) const;
  /// Returns an offer without a position.
  [[nodiscard]] pb::MapOffer serialize() const;

  /// Unix seconds by subject.
  [[nodiscard]] const std::map<std::string, int64_t>& get_revocation_times() const {
    return revocation_times_;
  }
  [[nodiscard]] const KeyRegistry& get_keys() const { return keys_; }
  /// Returns the number of merges that changed the state.
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }

 private:
  std::map<std::string, int64_t> revocation_times_;
  KeyRegistry keys_;
  uint64_t change_count_ = 0;
};

}  // namespace tickarena

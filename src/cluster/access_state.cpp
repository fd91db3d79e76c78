#include "cluster/access_state.hpp"

#include <algorithm>

namespace tickarena {

bool AccessState::merge(const SubjectRevocations& revocations, const pb::KeyRegistry& keys) {
  bool has_changed = false;
  // `revocations` is sorted, so the hint is usually exact.
  auto hint = revocation_times_.begin();
  for (const pb::SubjectRevocation& revocation : revocations) {
    const size_t previous_count = revocation_times_.size();
    const auto entry = revocation_times_.try_emplace(hint, revocation.subject());
    has_changed |= revocation_times_.size() != previous_count ||
                   revocation.revoked_at_unix_s() > entry->second;
    entry->second = std::max(entry->second, revocation.revoked_at_unix_s());
    hint = std::next(entry);
  }
  for (const pb::KeyEntry& entry : keys.entries()) {
    has_changed |= !keys_.includes_entry(entry);
    keys_.merge_entry(entry);
  }
  change_count_ += has_changed ? 1 : 0;
  return has_changed;
}

bool AccessState::matches_map(const pb::ClusterMap& map) const {
  const auto is_equal = [](const auto& entry, const pb::SubjectRevocation& revocation) {
    return entry.first == revocation.subject() && entry.second == revocation.revoked_at_unix_s();
  };
  return std::ranges::equal(revocation_times_, map.revocations(), is_equal) &&
         keys_.serialize().SerializeAsString() == map.keys().SerializeAsString();
}

pb::MapOffer AccessState::serialize() const {
  pb::MapOffer offer;
  write_revocations(revocation_times_, *offer.mutable_revocations());
  *offer.mutable_keys() = keys_.serialize();
  return offer;
}

}  // namespace tickarena

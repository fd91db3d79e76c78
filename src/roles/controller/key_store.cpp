#include "roles/controller/key_store.hpp"

#include <algorithm>
#include <utility>

#include "cluster/auth/key_records.hpp"

namespace tickarena {

void KeyStore::apply_update(pb::ControllerUpdate& update) {
  registry_.merge(update.keys());
  for (pb::SubjectRevocation& revocation : std::exchange(*update.mutable_revocations(), {})) {
    if (const auto record =
            parse_key_record(revocation.subject(), revocation.revoked_at_unix_s())) {
      registry_.merge_entry(*record);
    } else {
      *update.add_revocations() = std::move(revocation);
    }
  }
  legacy_deleted_keys_.insert(update.legacy_deleted_keys().begin(),
                              update.legacy_deleted_keys().end());
  for (const uint64_t fingerprint : update.legacy_cleared_keys()) {
    legacy_deleted_keys_.erase(fingerprint);
  }
}

void KeyStore::write_snapshot(pb::ControllerUpdate& snapshot) const {
  *snapshot.mutable_keys() = registry_.serialize();
  snapshot.mutable_legacy_deleted_keys()->Add(legacy_deleted_keys_.begin(),
                                              legacy_deleted_keys_.end());
}

void KeyStore::add_legacy_deletions(std::chrono::sys_seconds wall_time,
                                    pb::ControllerUpdate& update) const {
  for (const uint64_t fingerprint : legacy_deleted_keys_) {
    update.add_legacy_cleared_keys(fingerprint);
    if (pb::KeyEntry entry = registry_.get_entry(fingerprint); !get_refusal_time(entry)) {
      add_disabling(wall_time, entry);
      *update.mutable_keys()->add_entries() = std::move(entry);
    }
  }
}

}  // namespace tickarena

#include "roles/controller/revocation_queue.hpp"

#include <algorithm>
#include <utility>

#include "cluster/auth/key_records.hpp"

namespace tickarena {

void RevocationQueue::add_revocations(const SubjectRevocations& revocations) {
  for (const pb::SubjectRevocation& revocation : revocations) {
    pb::SubjectRevocation& queued =
        revocations_.try_emplace(revocation.subject(), revocation).first->second;
    queued.set_revoked_at_unix_s(
        std::max(queued.revoked_at_unix_s(), revocation.revoked_at_unix_s()));
    queued.set_is_restored(queued.is_restored() || revocation.is_restored());
  }
}

void RevocationQueue::take_revocations(const std::map<std::string, int64_t>& stored_times,
                                       SubjectRevocations& logged) {
  size_t subject_count = stored_times.size();
  for (auto& [subject, revocation] : std::exchange(revocations_, {})) {
    if (!stored_times.contains(subject) &&
        !parse_key_record(subject, revocation.revoked_at_unix_s())) {
      if (subject_count >= get_revocation_count_max(revocation.is_restored())) {
        continue;
      }
      ++subject_count;
    }
    revocation.clear_is_restored();
    *logged.Add() = std::move(revocation);
  }
}

}  // namespace tickarena

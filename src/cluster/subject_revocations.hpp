#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "proto/access.pb.h"

namespace tickarena {

using SubjectRevocations = google::protobuf::RepeatedPtrField<pb::SubjectRevocation>;

/// Returns the number of stored subjects from which a further one is refused. A restore has more
/// room, because release 0.4.0 let concurrent gateways exceed the limit.
[[nodiscard]] constexpr size_t get_revocation_count_max(bool is_restored) {
  return is_restored ? 16'384 : 4'096;
}

/// `times` is by subject. The later time wins.
inline void merge_revocations(const SubjectRevocations& revocations,
                              std::map<std::string, int64_t>& times) {
  for (const pb::SubjectRevocation& revocation : revocations) {
    int64_t& time = times[revocation.subject()];
    time = std::max(time, revocation.revoked_at_unix_s());
  }
}

/// Appends `times` in ascending order of subject.
inline void write_revocations(const std::map<std::string, int64_t>& times,
                              SubjectRevocations& revocations) {
  for (const auto& [subject, time] : times) {
    pb::SubjectRevocation& revocation = *revocations.Add();
    revocation.set_subject(subject);
    revocation.set_revoked_at_unix_s(time);
  }
}

}  // namespace tickarena

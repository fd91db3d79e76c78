#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.hpp"
#include "cluster/auth/key_registry.hpp"

namespace tickarena {

// Lists of revocations, and so backups, carry the times of a pb::KeyEntry as key records: subjects
// `token-key-FINGERPRINT-TIME` for a disabling, with `-reinstated` for an enabling, and with
// `-deleted` for the deletion. A deletion of release 0.3.0 could be undone and has the first form.

/// Unix times by subject.
using SubjectTimes = std::map<std::string, int64_t>;

/// Returns nothing if `subject` is not a key record.
[[nodiscard]] std::optional<pb::KeyEntry> parse_key_record(std::string_view subject,
                                                           int64_t unix_s);
[[nodiscard]] SubjectTimes format_key_records(const pb::KeyRegistry& registry);

/// Reduces the key records of `backup` to the disablings and deletions that are in force there and
/// that the key records of `cluster` neither have nor supersede.
void keep_missing_key_records(SubjectTimes& backup, const SubjectTimes& cluster);

/// Fails with kConflict if `record` would enable a key or change the state of a registered one. A
/// restore needs only an admin's token, which a leaked key can sign.
[[nodiscard]] Result<void> check_restored_key_record(const KeyRegistry& registry,
                                                     const pb::KeyEntry& record);

}  // namespace tickarena

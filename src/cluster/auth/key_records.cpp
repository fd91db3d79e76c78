#include "cluster/auth/key_records.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickarena {
namespace {

constexpr std::string_view kSubjectPrefix = "token-key-";
constexpr std::string_view kEnablingSuffix = "-reinstated";
constexpr std::string_view kDeletionSuffix = "-deleted";

void add_record(uint64_t fingerprint, int64_t unix_s, std::string_view suffix,
                SubjectTimes& records) {
  records.emplace(
      fmt::format("{}{}-{}{}", kSubjectPrefix, format_fingerprint(fingerprint), unix_s, suffix),
      unix_s);
}

KeyRegistry parse_key_records(const SubjectTimes& times) {
  KeyRegistry registry;
  for (const auto& [subject, unix_s] : times) {
    if (const std::optional<pb::KeyEntry> record = parse_key_record(subject, unix_s)) {
      registry.merge_entry(*record);
    }
  }
  return registry;
}

}  // namespace

std::optional<pb::KeyEntry> parse_key_record(std::string_view subject, int64_t unix_s) {
  if (!subject.starts_with(kSubjectPrefix)) {
    return std::nullopt;
  }
  subject.remove_prefix(kSubjectPrefix.size());
  // The time in `subject` only makes it unique, and may be absent.
  const std::optional<uint64_t> fingerprint =
      parse_fingerprint(subject.substr(0, subject.find('-')));
  if (!fingerprint) {
    return std::nullopt;
  }
  pb::KeyEntry record;
  record.set_fingerprint(*fingerprint);
  if (subject.ends_with(kDeletionSuffix)) {
    record.set_deleted_at_unix_s(unix_s);
  } else if (subject.ends_with(kEnablingSuffix)) {
    record.set_enabled_at_unix_s(unix_s);
  } else {
    record.add_disabled_at_unix_s(unix_s);
  }
  return record;
}

SubjectTimes format_key_records(const pb::KeyRegistry& registry) {
  SubjectTimes records;
  for (const pb::KeyEntry& entry : registry.entries()) {
    if (entry.enabled_at_unix_s() != 0) {
      add_record(entry.fingerprint(), entry.enabled_at_unix_s(), kEnablingSuffix, records);
    }
    for (const int64_t unix_s : entry.disabled_at_unix_s()) {
      add_record(entry.fingerprint(), unix_s, "", records);
    }
    if (entry.has_deleted_at_unix_s()) {
      add_record(entry.fingerprint(), entry.deleted_at_unix_s(), kDeletionSuffix, records);
    }
  }
  return records;
}

void keep_missing_key_records(SubjectTimes& backup, const SubjectTimes& cluster) {
  const KeyRegistry backup_keys = parse_key_records(backup);
  const KeyRegistry cluster_keys = parse_key_records(cluster);
  std::erase_if(backup, [&](const auto& revocation) {
    const auto& [subject, unix_s] = revocation;
    const std::optional<pb::KeyEntry> record = parse_key_record(subject, unix_s);
    if (!record) {
      return false;
    }
    const pb::KeyEntry entry = backup_keys.get_entry(record->fingerprint());
    const bool is_in_force = entry.has_deleted_at_unix_s() ? record->has_deleted_at_unix_s()
                                                           : unix_s > entry.enabled_at_unix_s();
    return !is_in_force || cluster_keys.includes_entry(*record);
  });
}

Result<void> check_restored_key_record(const KeyRegistry& registry, const pb::KeyEntry& record) {
  if (registry.includes_entry(record)) {
    return {};
  }
  const std::string key = format_fingerprint(record.fingerprint());
  if (record.enabled_at_unix_s() != 0) {
    return make_error(ErrorCode::kConflict, "only `tickarena key enable {}` enables a key", key);
  }
  const KeyState state = registry.get_state(record.fingerprint());
  if (state == KeyState::kUnregistered || state >= get_key_state(record)) {
    return {};
  }
  if (record.has_deleted_at_unix_s()) {
    return make_error(ErrorCode::kConflict,
                      "key={0} is deleted in the backup but {1} in this cluster; run `tickarena "
                      "key delete {0}`, and repeat the restore",
                      key, get_state_name(state));
  }
  return make_error(ErrorCode::kConflict,
                    "key={0} is disabled in the backup but enabled in this cluster; run `tickarena "
                    "key disable {0}` or, only if the key did not leak and was enabled again after "
                    "the backup, `tickarena key enable {0}`, and repeat the restore",
                    key);
}

}  // namespace tickarena

#include "cluster/auth/key_deletion_times.hpp"

#include <fmt/format.h>

#include <charconv>

namespace tickarena {
namespace {

constexpr std::string_view kReinstatementSuffix = "-reinstated";

}  // namespace

std::string format_key_subject(uint64_t key_hash, std::chrono::sys_seconds deleted_at) {
  return fmt::format("{}{:016x}-{}", kKeySubjectPrefix, key_hash,
                     deleted_at.time_since_epoch().count());
}

std::string format_reinstatement_subject(uint64_t key_hash, std::chrono::sys_seconds deleted_at) {
  return format_key_subject(key_hash, deleted_at).append(kReinstatementSuffix);
}

void KeyDeletionTimes::add_revocation(std::string_view subject,
                                      std::chrono::sys_seconds revoked_at) {
  if (!subject.starts_with(kKeySubjectPrefix)) {
    return;
  }
  subject.remove_prefix(kKeySubjectPrefix.size());
  uint64_t key_hash = 0;
  if (std::from_chars(subject.begin(), subject.end(), key_hash, 16).ec != std::errc{}) {
    return;
  }
  // The time in `subject` only makes it unique, and may be absent.
  Deletions& deletions = deletions_[key_hash];
  if (subject.ends_with(kReinstatementSuffix)) {
    deletions.active_times.erase(revoked_at);
    deletions.undone_times.insert(revoked_at);
  } else if (!deletions.undone_times.contains(revoked_at)) {
    deletions.active_times.insert(revoked_at);
  }
}

std::set<uint64_t> KeyDeletionTimes::list_keys() const {
  std::set<uint64_t> key_hashes;
  for (const auto& [key_hash, deletions] : deletions_) {
    if (!deletions.active_times.empty()) {
      key_hashes.insert(key_hash);
    }
  }
  return key_hashes;
}

const KeyDeletionTimes::Times& KeyDeletionTimes::get_times(uint64_t key_hash) const {
  return get_deletions(key_hash).active_times;
}

std::chrono::sys_seconds KeyDeletionTimes::find_unused_time(
    uint64_t key_hash, std::chrono::sys_seconds wall_time) const {
  while (get_deletions(key_hash).undone_times.contains(wall_time)) {
    ++wall_time;
  }
  return wall_time;
}

const KeyDeletionTimes::Deletions& KeyDeletionTimes::get_deletions(uint64_t key_hash) const {
  static const Deletions kNoDeletions;
  const auto entry = deletions_.find(key_hash);
  return entry == deletions_.end() ? kNoDeletions : entry->second;
}

}  // namespace tickarena

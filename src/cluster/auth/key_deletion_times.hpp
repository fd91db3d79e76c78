#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

namespace tickarena {

inline constexpr std::string_view kKeySubjectPrefix = "token-key-";

/// Returns the subject whose revocation at `deleted_at` records that deletion of `key_hash`.
[[nodiscard]] std::string format_key_subject(uint64_t key_hash,
                                             std::chrono::sys_seconds deleted_at = {});
/// Returns the subject whose revocation at `deleted_at` records that this deletion was undone.
[[nodiscard]] std::string format_reinstatement_subject(uint64_t key_hash,
                                                       std::chrono::sys_seconds deleted_at);

/// The deletions of token keys and sign-in keys that no reinstatement has undone. Each deletion and
/// each reinstatement is the revocation of a separate subject, so backups contain them, and lists
/// of revocations merge in any order.
class KeyDeletionTimes {
 public:
  using Times = std::set<std::chrono::sys_seconds>;

  /// Ignores a `subject` that names no key.
  void add_revocation(std::string_view subject, std::chrono::sys_seconds revoked_at);

  /// Returns the hashes of the keys for which get_times() is not empty.
  [[nodiscard]] std::set<uint64_t> list_keys() const;
  [[nodiscard]] const Times& get_times(uint64_t key_hash) const;
  /// Returns the earliest time from `wall_time` on that no undone deletion of `key_hash` has.
  [[nodiscard]] std::chrono::sys_seconds find_unused_time(uint64_t key_hash,
                                                          std::chrono::sys_seconds wall_time) const;

 private:
  struct Deletions {
    Times active_times;
    Times undone_times;
  };

  [[nodiscard]] const Deletions& get_deletions(uint64_t key_hash) const;

  /// By key hash.
  std::map<uint64_t, Deletions> deletions_;
};

}  // namespace tickarena

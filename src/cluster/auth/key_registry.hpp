#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "proto/keys.pb.h"

namespace tickarena {

/// Merging a disabling or deletion yields the greater of the two states.
enum class KeyState : uint8_t { kUnregistered, kEnabled, kDisabled, kDeleted };

[[nodiscard]] KeyState get_key_state(const pb::KeyEntry& entry);
[[nodiscard]] std::string_view get_state_name(KeyState state);
/// Returns from when a disabled or deleted key was refused.
[[nodiscard]] std::optional<std::chrono::sys_seconds> get_refusal_time(const pb::KeyEntry& entry);
/// Returns the Unix time of the last enabling or disabling by an operator, or 0.
[[nodiscard]] int64_t get_last_change_unix_s(const pb::KeyEntry& entry);
/// Disables the key at `wall_time`, or just after its last change if that is not earlier.
void add_disabling(std::chrono::sys_seconds wall_time, pb::KeyEntry& entry);

/// Returns 16 hexadecimal digits.
[[nodiscard]] std::string format_fingerprint(uint64_t fingerprint);
[[nodiscard]] std::optional<uint64_t> parse_fingerprint(std::string_view text);

/// The state of each token key and sign-in key of a cluster.
///
/// Merging is commutative, associative and idempotent. So copies from maps, backups and recovered
/// controllers combine in any order, an older copy takes no change back, and a deletion is final.
class KeyRegistry {
 public:
  KeyRegistry() = default;
  explicit KeyRegistry(const pb::KeyRegistry& registry) { merge(registry); }

  /// `registry` may have several entries of one key.
  void merge(const pb::KeyRegistry& registry);
  void merge_entry(const pb::KeyEntry& entry);
  /// Returns true if merging `entry` would change nothing.
  [[nodiscard]] bool includes_entry(const pb::KeyEntry& entry) const;

  /// Returns an entry that has only its fingerprint if the key is unknown.
  [[nodiscard]] pb::KeyEntry get_entry(uint64_t fingerprint) const;
  [[nodiscard]] const pb::KeyEntry* find_entry(uint64_t fingerprint) const;
  [[nodiscard]] KeyState get_state(uint64_t fingerprint) const;
  /// By fingerprint.
  [[nodiscard]] const std::map<uint64_t, pb::KeyEntry>& get_entries() const { return entries_; }
  /// Returns true if a key of `kind` is enabled, or was once.
  [[nodiscard]] bool has_kind(pb::KeyKind kind) const;
  [[nodiscard]] pb::KeyRegistry serialize() const;

 private:
  std::map<uint64_t, pb::KeyEntry> entries_;
};

}  // namespace tickarena

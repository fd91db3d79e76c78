#include "cluster/auth/key_registry.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <set>

namespace tickarena {
namespace {

pb::KeyEntry join_entries(const pb::KeyEntry& left, const pb::KeyEntry& right) {
  pb::KeyEntry joined;
  joined.set_fingerprint(left.fingerprint());
  joined.set_kind(std::max(left.kind(), right.kind()));
  std::set<int64_t> deletion_times;
  std::set<int64_t> disabling_times;
  for (const pb::KeyEntry* entry : {&left, &right}) {
    if (entry->has_deleted_at_unix_s()) {
      deletion_times.insert(entry->deleted_at_unix_s());
    }
    disabling_times.insert(entry->disabled_at_unix_s().begin(), entry->disabled_at_unix_s().end());
  }
  if (!deletion_times.empty()) {
    joined.set_deleted_at_unix_s(*deletion_times.begin());
  }
  joined.set_enabled_at_unix_s(std::max(left.enabled_at_unix_s(), right.enabled_at_unix_s()));
  joined.mutable_disabled_at_unix_s()->Add(disabling_times.upper_bound(joined.enabled_at_unix_s()),
                                           disabling_times.end());
  return joined;
}

}  // namespace

KeyState get_key_state(const pb::KeyEntry& entry) {
  if (entry.has_deleted_at_unix_s()) {
    return KeyState::kDeleted;
  }
  if (!entry.disabled_at_unix_s().empty()) {
    return KeyState::kDisabled;
  }
  return entry.kind() == pb::KEY_KIND_UNSPECIFIED ? KeyState::kUnregistered : KeyState::kEnabled;
}

std::string_view get_state_name(KeyState state) {
  constexpr std::array kNames = {"unregistered", "enabled", "disabled", "deleted"};
  return kNames.at(static_cast<size_t>(state));
}

std::optional<std::chrono::sys_seconds> get_refusal_time(const pb::KeyEntry& entry) {
  if (!entry.has_deleted_at_unix_s() && entry.disabled_at_unix_s().empty()) {
    return std::nullopt;
  }
  const int64_t unix_s =
      std::min(entry.has_deleted_at_unix_s() ? entry.deleted_at_unix_s() : INT64_MAX,
               entry.disabled_at_unix_s().empty() ? INT64_MAX : entry.disabled_at_unix_s(0));
  return std::chrono::sys_seconds(std::chrono::seconds(unix_s));
}

int64_t get_last_change_unix_s(const pb::KeyEntry& entry) {
  return entry.disabled_at_unix_s().empty() ? entry.enabled_at_unix_s()
                                            : *entry.disabled_at_unix_s().rbegin();
}

void add_disabling(std::chrono::sys_seconds wall_time, pb::KeyEntry& entry) {
  entry.add_disabled_at_unix_s(
      std::max<int64_t>(wall_time.time_since_epoch().count(), get_last_change_unix_s(entry) + 1));
}

std::string format_fingerprint(uint64_t fingerprint) {
  return fmt::format("{:016x}", fingerprint);
}

std::optional<uint64_t> parse_fingerprint(std::string_view text) {
  uint64_t fingerprint = 0;
  if (text.size() != 2 * sizeof(fingerprint) ||
      std::from_chars(text.begin(), text.end(), fingerprint, 16).ptr != text.end()) {
    return std::nullopt;
  }
  return fingerprint;
}

void KeyRegistry::merge(const pb::KeyRegistry& registry) {
  for (const pb::KeyEntry& entry : registry.entries()) {
    merge_entry(entry);
  }
}

void KeyRegistry::merge_entry(const pb::KeyEntry& entry) {
  entries_.insert_or_assign(entry.fingerprint(),
                            join_entries(get_entry(entry.fingerprint()), entry));
}

bool KeyRegistry::includes_entry(const pb::KeyEntry& entry) const {
  const pb::KeyEntry current = get_entry(entry.fingerprint());
  return join_entries(current, entry).SerializeAsString() == current.SerializeAsString();
}

pb::KeyEntry KeyRegistry::get_entry(uint64_t fingerprint) const {
  const pb::KeyEntry* stored = find_entry(fingerprint);
  pb::KeyEntry entry = stored == nullptr ? pb::KeyEntry() : *stored;
  entry.set_fingerprint(fingerprint);
  return entry;
}

const pb::KeyEntry* KeyRegistry::find_entry(uint64_t fingerprint) const {
  const auto entry = entries_.find(fingerprint);
  return entry == entries_.end() ? nullptr : &entry->second;
}

KeyState KeyRegistry::get_state(uint64_t fingerprint) const {
  const pb::KeyEntry* entry = find_entry(fingerprint);
  return entry == nullptr ? KeyState::kUnregistered : get_key_state(*entry);
}

bool KeyRegistry::has_kind(pb::KeyKind kind) const {
  return std::ranges::any_of(entries_,
                             [&](const auto& entry) { return entry.second.kind() == kind; });
}

pb::KeyRegistry KeyRegistry::serialize() const {
  pb::KeyRegistry registry;
  for (const auto& [fingerprint, entry] : entries_) {
    *registry.add_entries() = entry;
  }
  return registry;
}

}  // namespace tickarena

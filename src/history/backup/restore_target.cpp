#include "history/backup/restore_target.hpp"

#include <algorithm>
#include <charconv>
#include <ranges>
#include <set>
#include <utility>

#include "base/hash.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/creation_keys.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/serial_numbers.hpp"

namespace tickarena {
namespace {

constexpr std::string_view kKeyPrefix = "restore-";

/// Returns an empty string if `arena` was not restored.
std::string get_source_entry(const pb::ArenaDescription& arena) {
  const std::string& key = arena.idempotency_key();
  return key.starts_with(kKeyPrefix) ? key.substr(0, key.find(':')).substr(kKeyPrefix.size()) : "";
}

/// Returns the ids that the restored `arena` has had, the present one first. Ids may repeat.
std::vector<ArenaId> list_arena_ids(const pb::ArenaDescription& arena) {
  // Earlier releases stored no former_arena_ids.
  std::vector<ArenaId> arena_ids = {{arena.arena_id()}, get_blob_arena_id(get_source_entry(arena))};
  for (const uint64_t arena_id : std::views::reverse(arena.former_arena_ids())) {
    arena_ids.push_back({arena_id});
  }
  return arena_ids;
}

/// A forced recovery or a restore changes an entry's name, but none of the compared properties.
bool has_properties(const pb::ArenaDescription& arena, const pb::ArenaProperties& properties) {
  return arena.created_at_unix_s() == properties.created_at_unix_s() &&
         arena.owner() == properties.owner() && arena.name() == properties.name();
}

}  // namespace

std::string make_restore_key(const std::string& entry, pb::ArenaRecord record) {
  // These fields change without a new revision.
  record.clear_archival_count();
  record.clear_used_at_unix_s();
  record.clear_used_revision();
  record.clear_lineage_position();
  record.clear_copy_lineages();
  record.clear_blob_digests();
  // A repeated import, creation or fork finds its arena by the end of the key.
  return fmt::format("{}{}:{}-{:016x}{}", kKeyPrefix, entry, get_revision(record),
                     hash_bytes(record.SerializeAsString()),
                     get_original_creation_key(record.properties().idempotency_key()));
}

RestoreTarget::RestoreTarget(const std::vector<pb::ArenaDescription>& arenas,
                             const BackupDirectory& directory,
                             const std::vector<std::string>& entries)
    : directory_(directory) {
  std::set<ArenaId> entry_ids;
  for (const std::string& entry : entries) {
    entry_ids.insert(get_blob_arena_id(entry));
  }
  for (const pb::ArenaDescription& arena : arenas) {
    arenas_[{arena.arena_id()}] = &arena;
    const std::string entry = get_source_entry(arena);
    if (entry.empty()) {
      continue;
    }
    restored_arenas_[entry] = &arena;
    for (const ArenaId arena_id : list_arena_ids(arena)) {
      copies_.emplace(arena_id, &arena);
      // A backup may also have the original of this copy, which is then a separate arena.
      if (entry_ids.contains(arena_id)) {
        break;
      }
    }
  }
}

Result<void> RestoreTarget::check_is_empty(const std::vector<std::string>& entries) const {
  const std::set<std::string> names(entries.begin(), entries.end());
  for (const auto& [arena_id, arena] : arenas_) {
    if (!names.contains(get_source_entry(*arena))) {
      return make_error(ErrorCode::kConflict,
                        "the cluster has arena_id={}, which is not from this backup; use --merge "
                        "to restore beside it",
                        arena_id);
    }
  }
  return {};
}

Result<void> RestoreTarget::check_foreign_revocations(
    const RevocationTimes& revocations, const std::vector<std::string>& entries) const {
  auto other_arenas = arenas_;
  for (const std::string& entry : entries) {
    if (const pb::ArenaDescription* copy = find_copy(entry)) {
      other_arenas.erase({copy->arena_id()});
    }
    if (has_original(entry)) {
      return {};
    }
  }
  if (other_arenas.empty() || revocations.empty()) {
    return {};
  }
  // Only a link's token has its creators and their `iat`, so any revocation may end it.
  std::string parameters;
  for (const auto& [subject, unix_s] : revocations) {
    parameters += fmt::format("\n  subject={} revoked_at={}", subject, unix_s);
  }
  return make_error(ErrorCode::kConflict,
                    "this backup's revocations may end links to arena_id={}, an arena from another "
                    "source, so nothing was changed; restore into an empty cluster, or accept them "
                    "with POST /v1/revocations?is_restored=true and repeat the "
                    "restore:{}",
                    other_arenas.begin()->first, parameters);
}

const pb::ArenaDescription* RestoreTarget::find_copy(const std::string& entry) const {
  if (const pb::ArenaDescription* restored = find_restored_arena(entry)) {
    return restored;
  }
  for (auto [copy, end] = copies_.equal_range(get_blob_arena_id(entry)); copy != end; ++copy) {
    Result<pb::ArenaRecord> record = directory_.read_record(entry);
    if (!record) {
      record = directory_.read_retired_record(entry);
    }
    // Sequential ids repeat across clusters, so the creation key must be equal too.
    if (record && has_properties(*copy->second, record->properties()) &&
        get_original_creation_key(copy->second->idempotency_key()) ==
            get_original_creation_key(record->properties().idempotency_key())) {
      return copy->second;
    }
  }
  return nullptr;
}

bool RestoreTarget::has_copy_or_id(const std::string& entry) const {
  return arenas_.contains(get_blob_arena_id(entry)) || find_copy(entry) != nullptr;
}

const pb::ArenaDescription* RestoreTarget::find_arena(const std::string& entry,
                                                      const pb::ArenaRecord& record) const {
  const auto original = arenas_.find({record.arena_id()});
  return !restored_arenas_.contains(entry) && original != arenas_.end() &&
                 has_properties(*original->second, record.properties())
             ? original->second
             : find_copy(entry);
}

const pb::ArenaDescription* RestoreTarget::find_restored_arena(const std::string& entry) const {
  const auto restored = restored_arenas_.find(entry);
  return restored != restored_arenas_.end() ? restored->second : nullptr;
}

bool RestoreTarget::has_original(const std::string& entry) const {
  const auto arena = arenas_.find(get_blob_arena_id(entry));
  return arena != arenas_.end() &&
         BackupDirectory::is_entry_of_any_generation(entry, *arena->second);
}

bool is_indirect_copy(const pb::ArenaDescription& arena, const std::string& entry) {
  const std::string source = get_source_entry(arena);
  return !source.empty() && get_blob_arena_id(source) != get_blob_arena_id(entry);
}

bool is_copy_of_later_generation(const pb::ArenaDescription& arena, const std::string& entry,
                                 const pb::ArenaRecord& record) {
  const std::string source = get_source_entry(arena);
  const uint64_t generation = BackupDirectory::get_log_generation(source, record);
  return !source.empty() && generation <= UINT32_MAX &&
         generation > BackupDirectory::get_log_generation(entry, record);
}

std::optional<bool> is_older_copy(const pb::ArenaDescription& arena, const std::string& entry,
                                  const pb::ArenaRecord& record) {
  const std::string& key = arena.idempotency_key();
  const size_t colon_index = key.find(':');
  if (get_source_entry(arena) != entry || colon_index == std::string::npos) {
    return std::nullopt;
  }
  uint64_t restored_revision = 0;
  std::from_chars(key.data() + colon_index + 1, key.data() + key.size(), restored_revision);
  // A rollback keeps the entry's name, so a higher revision may be of another history.
  if (restored_revision > get_revision(record)) {
    return std::nullopt;
  }
  return key != make_restore_key(entry, record);
}

}  // namespace tickarena

#include "history/backup/backup_plan.hpp"

#include <algorithm>
#include <optional>

#include "history/backup/record_comparison.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

tl::unexpected<Error> make_divergence_error(ArenaId arena_id) {
  return make_error(ErrorCode::kConflict, "this backup has another history of arena_id={}; {}",
                    arena_id, kNewDirectoryAdvice);
}

/// Returns nothing if the record is absent or damaged, which a backup repairs.
Result<std::optional<pb::ArenaRecord>> find_record(const BackupDirectory& directory,
                                                   const std::string& entry) {
  Result<pb::ArenaRecord> record = directory.read_record(entry);
  if (!record && record.error().code == ErrorCode::kUnsupportedVersion) {
    return tl::unexpected(record.error());
  }
  return record ? std::optional(std::move(*record)) : std::nullopt;
}

/// `arena` has the entry's id, and is null if the cluster has no such arena.
Result<void> check_entry(ApiClient& client, const BackupDirectory& directory,
                         const std::string& entry, const pb::ArenaDescription* arena) {
  if (arena != nullptr && BackupDirectory::get_entry_name(*arena) != entry) {
    return make_divergence_error({arena->arena_id()});
  }
  const Result<pb::ArenaRecord> record = directory.read_record(entry);
  if (!record) {
    return {};
  }
  if (arena == nullptr) {
    TICKARENA_RETURN_IF_ERROR(check_retired_record(directory, entry, *record));
    return confirm_deletion(client, entry, *record);
  }
  if (get_revision(*record) > arena->revision()) {
    return make_divergence_error({arena->arena_id()});
  }
  // A partition has an empty position until its first entry of format version 2.
  const bool is_unchanged =
      record->has_lineage_position() && get_revision(*record) == arena->revision();
  if (record->lineage_position().leadership_id() != 0 || is_unchanged) {
    return {};
  }
  const Result<bool> is_continued = continues_record(client, directory, entry, *record, *arena);
  TICKARENA_RETURN_IF_ERROR(is_continued);
  return *is_continued ? Result<void>() : make_divergence_error({arena->arena_id()});
}

/// Fails if a rollback has brought back a deleted arena without the state that the directory keeps.
Result<void> check_retired_entries(ApiClient& client, const BackupDirectory& directory,
                                   const std::map<ArenaId, const pb::ArenaDescription*>& arenas) {
  const Result<std::vector<std::string>> entries = directory.list_retired_entries();
  TICKARENA_RETURN_IF_ERROR(entries);
  for (const std::string& entry : *entries) {
    const auto arena = arenas.find(get_blob_arena_id(entry));
    if (arena == arenas.end()) {
      continue;
    }
    const Result<pb::ArenaRecord> record = directory.read_retired_record(entry);
    if (!record || record->lineage_position().leadership_id() == 0) {
      continue;
    }
    const Result<bool> has_position = has_lineage_position(client, *record, *arena->second);
    TICKARENA_RETURN_IF_ERROR(has_position);
    if (!*has_position) {
      return make_divergence_error(arena->first);
    }
  }
  return {};
}

/// Sets the positions and the manifest's revisions.
Result<void> add_stored_records(const BackupDirectory& directory,
                                const std::vector<std::string>& entries, BackupPlan& plan) {
  plan.manifest = directory.read_manifest().value_or(BackupManifest());
  for (const std::string& entry : entries) {
    const Result<std::optional<pb::ArenaRecord>> found = find_record(directory, entry);
    TICKARENA_RETURN_IF_ERROR(found);
    if (const std::optional<pb::ArenaRecord>& record = *found) {
      uint64_t& revision = plan.manifest.revisions[entry];
      revision = std::max(revision, get_revision(*record));
      pb::LineagePosition& position = plan.positions[get_partition_id({record->arena_id()})];
      if (record->lineage_position().log_index() > position.log_index()) {
        position = record->lineage_position();
      }
    }
  }
  return {};
}

}  // namespace

Result<void> confirm_deletion(ApiClient& client, const std::string& entry,
                              const pb::ArenaRecord& record) {
  const ArenaId arena_id{record.arena_id()};
  const Result<Bytes> data = send_with_retries(
      client, "GET",
      make_data_target(arena_id, "", BackupDirectory::get_log_generation(entry, record),
                       record.lineage_position()) +
          "&was_created=true");
  if (data || data.error().code == ErrorCode::kConflict) {
    return make_divergence_error(arena_id);
  }
  return data.error().code == ErrorCode::kNotFound ? Result<void>() : tl::unexpected(data.error());
}

Result<BackupPlan> plan_backup(ApiClient& client, const BackupDirectory& directory) {
  const Result<std::vector<std::string>> entries = directory.list_entries();
  TICKARENA_RETURN_IF_ERROR(entries);
  BackupPlan plan;
  TICKARENA_RETURN_IF_ERROR(add_stored_records(directory, *entries, plan));
  Result<ClusterListing> listing = list_stored_arenas(client, plan.positions);
  TICKARENA_RETURN_IF_ERROR(listing);
  plan.arenas = std::move(listing->arenas);
  plan.manifest.served_generation =
      std::max(plan.manifest.served_generation, listing->served_generation);

  std::map<ArenaId, const pb::ArenaDescription*> arenas;
  for (const pb::ArenaDescription& arena : plan.arenas) {
    arenas[{arena.arena_id()}] = &arena;
  }
  const auto find_arena = [&](const std::string& entry) {
    const auto arena = arenas.find(get_blob_arena_id(entry));
    return arena == arenas.end() ? nullptr : arena->second;
  };
  std::ranges::copy_if(*entries, std::back_inserter(plan.deleted_entries),
                       [&](const std::string& entry) { return find_arena(entry) == nullptr; });
  // A scheduled backup of a replacement cluster must not empty the backup that it is restored from.
  if (!entries->empty() && plan.deleted_entries.size() == entries->size()) {
    return make_error(ErrorCode::kConflict,
                      "the cluster has none of the {} arenas in this backup; a new or restored "
                      "cluster, or one that has deleted them all, needs a new directory",
                      entries->size());
  }
  for (const std::string& entry : plan.deleted_entries) {
    if (get_partition_id(get_blob_arena_id(entry)).value > listing->partition_count) {
      return make_divergence_error(get_blob_arena_id(entry));
    }
  }
  TICKARENA_RETURN_IF_ERROR(
      run_in_parallel(client.get_endpoint(), entries->size(), [&](ApiClient& worker, size_t index) {
        return check_entry(worker, directory, (*entries)[index], find_arena((*entries)[index]));
      }));
  TICKARENA_RETURN_IF_ERROR(check_retired_entries(client, directory, arenas));
  std::erase_if(plan.manifest.revisions,
                [&](const auto& revision) { return find_arena(revision.first) == nullptr; });
  // The directory keeps the revocations that the cluster has lost.
  merge_revocations(directory.read_revocations().value_or(RevocationTimes()),
                    plan.manifest.revocations);
  return list_revocations(client).map([&](const RevocationTimes& revocations) {
    merge_revocations(revocations, plan.manifest.revocations);
    return std::move(plan);
  });
}

}  // namespace tickarena

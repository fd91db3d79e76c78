#include "history/backup/restore.hpp"

#include <algorithm>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "history/backup/backup_directory.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"

namespace tickarena {
namespace {

/// New ids start this far above those of the backup. The lost cluster may have used the ids in
/// between, and their links must not open other arenas.
constexpr uint64_t kReservedSerialNumberCount = 10'000;

std::string get_idempotency_key(const std::string& entry) {
  return "restore-" + entry;
}

Result<void> check_cluster_is_empty(const std::vector<pb::ArenaDescription>& arenas,
                                    const std::vector<std::string>& entries) {
  std::set<std::string> keys;
  std::ranges::transform(entries, std::inserter(keys, keys.end()), get_idempotency_key);
  for (const pb::ArenaDescription& arena : arenas) {
    if (!keys.contains(arena.idempotency_key())) {
      return make_error(ErrorCode::kConflict,
                        "the cluster has arena_id={}, which is not from this backup; use --merge "
                        "to restore beside it",
                        arena.arena_id());
    }
  }
  return {};
}

Result<std::vector<std::string>> select_entries(BackupDirectory& directory,
                                                const std::vector<uint64_t>& arena_ids) {
  std::set<std::string> entries;
  for (const uint64_t arena_id : arena_ids) {
    const Result<std::vector<std::string>> selected = directory.select_entries({arena_id});
    TICKARENA_RETURN_IF_ERROR(selected);
    entries.insert(selected->begin(), selected->end());
  }
  return std::vector(entries.begin(), entries.end());
}

/// Returns the entries that were copied from `arenas`, as opposed to restored as them.
std::set<std::string> list_original_entries(const std::vector<pb::ArenaDescription>& arenas) {
  std::set<std::string> entries;
  for (const pb::ArenaDescription& arena : arenas) {
    if (const std::string entry = BackupDirectory::get_entry_name(arena);
        arena.idempotency_key() != get_idempotency_key(entry)) {
      entries.insert(entry);
    }
  }
  return entries;
}

Result<void> reserve_ids(ApiClient& client, const std::vector<std::string>& entries,
                         const std::vector<PartitionId>& partition_ids) {
  uint64_t serial_number_max = 0;
  for (const std::string& entry : entries) {
    serial_number_max =
        std::max(serial_number_max, get_blob_arena_id(entry).value / kPartitionIdLimit);
  }
  for (const PartitionId partition_id : partition_ids) {
    TICKARENA_RETURN_IF_ERROR(send_with_retries(
        client, "POST",
        fmt::format("/v1/restore/reservation?partition_id={}&serial_number={}", partition_id,
                    serial_number_max + kReservedSerialNumberCount)));
  }
  return {};
}

Result<void> restore_revocations(ApiClient& client, const BackupDirectory& directory) {
  const Result<Bytes> text = directory.read_revocations();
  TICKARENA_RETURN_IF_ERROR(text);
  const nlohmann::json list = nlohmann::json::parse(*text);
  for (const nlohmann::json& revocation : list.at("revocations")) {
    const nlohmann::json body = {{"subject", revocation.at("subject")},
                                 {"revoked_at", revocation.at("revoked_at")}};
    TICKARENA_RETURN_IF_ERROR(send_with_retries(client, "POST", "/v1/revocations", body.dump()));
  }
  return {};
}

/// Returns the entries for each of `partition_ids`. Those that can keep their ids come first, in
/// the ascending order that this requires.
std::vector<std::vector<std::string>> assign_entries(
    std::vector<std::string> entries, const std::vector<PartitionId>& partition_ids) {
  std::ranges::sort(entries, {}, get_blob_arena_id);
  std::vector<std::vector<std::string>> queues(partition_ids.size());
  std::vector<std::string> moved_entries;
  for (std::string& entry : entries) {
    const auto partition =
        std::ranges::find(partition_ids, get_partition_id(get_blob_arena_id(entry)));
    (partition == partition_ids.end() ? moved_entries : queues[partition - partition_ids.begin()])
        .push_back(std::move(entry));
  }
  for (std::string& entry : moved_entries) {
    const ArenaId arena_id = get_blob_arena_id(entry);
    // A function of the id alone, so that a repetition chooses the same partition.
    queues[(arena_id.value / kPartitionIdLimit + get_partition_id(arena_id).value) % queues.size()]
        .push_back(std::move(entry));
  }
  return queues;
}

Result<pb::ArenaDescription> post_data(ApiClient& client, const std::string& target,
                                       const Bytes& body) {
  const Result<Bytes> response = send_with_retries(client, "POST", target, body);
  TICKARENA_RETURN_IF_ERROR(response);
  pb::ArenaDescription description;
  if (!description.ParseFromString(*response)) {
    return make_error(ErrorCode::kMalformed, "the response to {} does not parse", target);
  }
  return description;
}

Result<pb::ArenaDescription> restore_arena(ApiClient& client, const BackupDirectory& directory,
                                           const std::string& entry, pb::ArenaRecord arena,
                                           PartitionId partition_id) {
  arena.mutable_properties()->set_idempotency_key(get_idempotency_key(entry));
  Result<pb::ArenaDescription> restored =
      post_data(client, fmt::format("/v1/restore/record?partition_id={}", partition_id),
                serialize_arena_record(arena));
  while (restored && !restored->next_blob_name().empty()) {
    const Result<Bytes> frame =
        directory.read_blob(entry, rename_blob(restored->next_blob_name(), {arena.arena_id()}));
    TICKARENA_RETURN_IF_ERROR(frame);
    restored = post_data(client,
                         fmt::format("/v1/restore/blob?arena_id={}&name={}", restored->arena_id(),
                                     restored->next_blob_name()),
                         *frame);
  }
  return restored;
}

/// True for an error that concerns one arena's files, so that the others can still be restored.
bool is_damage(ErrorCode code) {
  return code == ErrorCode::kCorruptData || code == ErrorCode::kNotFound ||
         code == ErrorCode::kIoError || code == ErrorCode::kMalformed ||
         code == ErrorCode::kUnsupportedVersion;
}

/// The progress of a restore, shared by its threads.
struct Restore {
  const BackupDirectory& directory;
  const ProgressObserver& on_progress;
  size_t entry_count = 0;
  std::mutex mutex;
  RestoreSummary summary;
  std::vector<Error> damage_errors;

  Result<void> restore_entry(ApiClient& client, const std::string& entry,
                             PartitionId partition_id) {
    const Result<pb::ArenaRecord> arena = directory.read_record(entry);
    if (!arena && arena.error().code == ErrorCode::kNotFound && !summary.is_backup_complete) {
      return {};
    }
    const Result<pb::ArenaDescription> restored = arena.and_then([&](const auto& record) {
      return restore_arena(client, directory, entry, record, partition_id);
    });
    const std::lock_guard lock(mutex);
    if (!restored) {
      if (!is_damage(restored.error().code)) {
        return tl::unexpected(restored.error());
      }
      damage_errors.push_back(restored.error());
      return {};
    }
    summary.experiment_count += restored->experiment_count();
    if (restored->arena_id() != arena->arena_id()) {
      summary.changed_ids[{arena->arena_id()}] = {restored->arena_id()};
    }
    on_progress(++summary.arena_count, entry_count);
    return {};
  }
};

}  // namespace

Result<RestoreSummary> restore_cluster(ApiClient& client, const std::string& path,
                                       const RestoreOptions& options,
                                       const ProgressObserver& on_progress) {
  Result<BackupDirectory> directory = BackupDirectory::open(path, /*may_create=*/false);
  TICKARENA_RETURN_IF_ERROR(directory);
  const Result<std::vector<std::string>> all_entries = directory->list_entries();
  TICKARENA_RETURN_IF_ERROR(all_entries);
  Result<std::vector<std::string>> entries =
      options.arena_ids.empty() ? all_entries : select_entries(*directory, options.arena_ids);
  TICKARENA_RETURN_IF_ERROR(entries);
  const Result<std::vector<pb::ArenaDescription>> arenas = list_stored_arenas(client);
  TICKARENA_RETURN_IF_ERROR(arenas);
  if (!options.merges && options.arena_ids.empty()) {
    TICKARENA_RETURN_IF_ERROR(check_cluster_is_empty(*arenas, *entries));
  }
  const auto is_present = [originals = list_original_entries(*arenas)](const std::string& entry) {
    return originals.contains(entry);
  };
  const size_t skipped_count = std::erase_if(*entries, is_present);
  const Result<std::vector<PartitionId>> partition_ids = list_partitions(client);
  TICKARENA_RETURN_IF_ERROR(partition_ids);
  // First, so that a revoked token never opens a restored arena.
  TICKARENA_RETURN_IF_ERROR(restore_revocations(client, *directory));
  if (std::ranges::none_of(*all_entries, is_present)) {
    TICKARENA_RETURN_IF_ERROR(reserve_ids(client, *all_entries, *partition_ids));
  }

  const std::vector<std::vector<std::string>> queues = assign_entries(*entries, *partition_ids);
  Restore restore{.directory = *directory,
                  .on_progress = on_progress,
                  .entry_count = entries->size(),
                  .summary = {.skipped_arena_count = skipped_count,
                              .is_backup_complete = directory->is_complete()}};
  TICKARENA_RETURN_IF_ERROR(run_in_parallel(
      client.get_endpoint(), queues.size(), [&](ApiClient& worker, size_t index) -> Result<void> {
        for (const std::string& entry : queues[index]) {
          TICKARENA_RETURN_IF_ERROR(restore.restore_entry(worker, entry, (*partition_ids)[index]));
        }
        return {};
      }));
  if (!restore.damage_errors.empty()) {
    return make_error(restore.damage_errors[0].code,
                      "{} arenas were restored and {} were not; the first error: {}",
                      restore.summary.arena_count, restore.damage_errors.size(),
                      restore.damage_errors[0].message);
  }
  return std::move(restore.summary);
}

}  // namespace tickarena

#include "history/backup/restore.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "cluster/auth/key_records.hpp"
#include "history/backup/backup_directory.hpp"
#include "history/backup/backup_plan.hpp"
#include "history/backup/record_comparison.hpp"
#include "history/backup/restore_attestation.hpp"
#include "history/backup/restore_target.hpp"
#include "history/backup/upload_window.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/serial_numbers.hpp"

namespace tickarena {
namespace {

/// New ids start at least this far above those of the backup. The lost cluster may have used the
/// ids in between, and their tokens must not open other arenas.
constexpr uint64_t kReservedSerialNumberCount = 10'000;

/// Keeps a request within the limit of 15 MiB, even with the longest subjects and names.
constexpr int kParticipantsPerRequest = 8192;

/// Below the 24 MiB that a gateway admits of one subject, and above its largest request.
constexpr size_t kRequestWindowBytes = size_t{16} << 20;
/// Only a finished arena can move to the object store, so the unfinished ones may take only the
/// free disk space divided by this. The log needs several times as much.
constexpr size_t kUnfinishedSpaceDivisor = 8;

/// A revocation waits for a report of each node, which takes at least as long as this many arenas.
constexpr size_t kArenasPerRevocation = 32;

/// A partition restores this many arenas at a time, whose entries share the syncs of its log.
constexpr size_t kQueueCountPerPartition = 4;

using Entries = std::vector<std::string>;

Result<Entries> select_entries(BackupDirectory& directory, const std::vector<uint64_t>& arena_ids) {
  std::set<std::string> entries;
  for (const uint64_t arena_id : arena_ids) {
    const Result<Entries> selected = directory.select_entries({arena_id});
    TICKARENA_RETURN_IF_ERROR(selected);
    entries.insert(selected->begin(), selected->end());
  }
  return std::vector(entries.begin(), entries.end());
}

bool is_deleted(ApiClient& client, const BackupDirectory& directory, const std::string& entry) {
  return directory.read_record(entry)
      .and_then(
          [&](const pb::ArenaRecord& record) { return confirm_deletion(client, entry, record); })
      .has_value();
}

/// Also creates the partitions that `entries` need to keep their ids. Returns the new number of
/// partitions.
Result<uint32_t> reserve_ids(ApiClient& client, const Entries& entries, uint32_t partition_count,
                             const BackupDirectory& directory, uint64_t served_generation) {
  served_generation = std::max(served_generation, directory.read_restore_generation());
  uint64_t serial_number_max = 0;
  for (const std::string& entry : entries) {
    const ArenaId arena_id = get_blob_arena_id(entry);
    serial_number_max = std::max(serial_number_max, get_serial_number(arena_id));
    if (get_partition_id(arena_id).value <= kRestoredPartitionCountMax) {
      partition_count = std::max(partition_count, get_partition_id(arena_id).value);
    }
  }
  for (uint32_t partition_id = partition_count; partition_id > 0; --partition_id) {
    const std::string target = fmt::format(
        "/v1/restore/reservation?partition_id={}&serial_number={}&creates_partition=true"
        "&served_generation={}",
        partition_id, serial_number_max + kReservedSerialNumberCount, served_generation);
    TICKARENA_RETURN_IF_ERROR(
        send_with_retries(client, "POST", target, {}, kPartitionAttemptCountMax));
  }
  // The directory may be read-only. Only the clocks then order its restores.
  std::ignore = list_stored_arenas(client).and_then([&](const ClusterListing& listing) {
    return directory.write_restore_generation(listing.served_generation);
  });
  return partition_count;
}

/// Returns those of `revocations` that the cluster lacks, or has with an earlier time.
Result<RevocationTimes> find_missing_revocations(ApiClient& client, RevocationTimes revocations) {
  const Result<RevocationTimes> present = list_revocations(client);
  TICKARENA_RETURN_IF_ERROR(present);
  keep_missing_key_records(revocations, *present);
  std::erase_if(revocations, [&](const auto& revocation) {
    const auto time = present->find(revocation.first);
    return time != present->end() && time->second >= revocation.second;
  });
  return revocations;
}

Result<void> check_revocation_times(ApiClient& client, const RevocationTimes& revocations) {
  const Result<RevocationTimes> missing = find_missing_revocations(client, revocations);
  TICKARENA_RETURN_IF_ERROR(missing);
  if (missing->empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the cluster did not store revoked_at={} for subject={}, so no arena was "
                    "restored; repeat the restore through a gateway of this release",
                    missing->begin()->second, missing->begin()->first);
}

Result<void> send_revocations(ApiClient& client, const RevocationTimes& revocations) {
  const auto send_body = [](ApiClient& sender, const Bytes& body) -> Result<void> {
    TICKARENA_RETURN_IF_ERROR(
        send_with_retries(sender, "POST", "/v1/revocations?is_restored=true", body));
    return {};
  };
  std::vector<Bytes> bodies;
  for (const auto& [subject, unix_s] : revocations) {
    Bytes body = nlohmann::json{{"subject", subject}, {"revoked_at", unix_s}}.dump();
    if (parse_key_record(subject, unix_s)) {
      // First, because the cluster refuses one that needs the operator's decision.
      TICKARENA_RETURN_IF_ERROR(send_body(client, body));
    } else {
      bodies.push_back(std::move(body));
    }
  }
  return run_in_parallel(
      client.get_endpoint(), bodies.size(),
      [&](ApiClient& worker, size_t index) { return send_body(worker, bodies[index]); },
      kArenasPerRevocation);
}

Result<void> restore_revocations(ApiClient& client, const RevocationTimes& revocations,
                                 const RestoreTarget& target, const Entries& entries) {
  const Result<RevocationTimes> missing = find_missing_revocations(client, revocations);
  TICKARENA_RETURN_IF_ERROR(missing);
  TICKARENA_RETURN_IF_ERROR(target.check_foreign_revocations(*missing, entries));
  Result<void> result = send_revocations(client, *missing).and_then([&] {
    return check_revocation_times(client, revocations);
  });
  if (!result && result.error().code == ErrorCode::kTokenRevoked) {
    return make_error(ErrorCode::kTokenRevoked,
                      "the backup revokes this command's token, so no arena was restored; correct "
                      "the clock if it is behind, or use a newer token or another admin subject");
  }
  return result;
}

/// Returns queues of entries. The queue at `index` is for partition `index % partition_count + 1`.
std::vector<Entries> assign_entries(const Entries& entries, uint32_t partition_count) {
  std::vector<Entries> queues(partition_count * kQueueCountPerPartition);
  for (const std::string& entry : entries) {
    // A function of the id alone, so that a repetition continues in the same partition.
    const ArenaId arena_id = get_blob_arena_id(entry);
    queues[(get_partition_id(arena_id).value - 1) % partition_count +
           get_serial_number(arena_id) % kQueueCountPerPartition * partition_count]
        .push_back(entry);
  }
  return queues;
}

Result<pb::ArenaDescription> post_data(ApiClient& client, UploadWindow& window,
                                       const std::string& target, const Bytes& body) {
  const UploadWindow::Lease lease(window, body.size());
  const Result<Bytes> response = send_with_retries(client, "POST", target, body);
  TICKARENA_RETURN_IF_ERROR(response);
  pb::ArenaDescription description;
  if (!description.ParseFromString(*response)) {
    return make_error(ErrorCode::kMalformed, "the response to {} does not parse", target);
  }
  return description;
}

/// Removes the participants that exceed one request from `arena`. Returns their uploads by name.
std::map<std::string, Bytes> extract_participants(pb::ArenaRecord& arena) {
  std::map<std::string, Bytes> frames;
  auto& participants = *arena.mutable_participants();
  while (participants.size() > kParticipantsPerRequest) {
    pb::ArenaRecord part;
    part.set_arena_id(arena.arena_id());
    const auto first = participants.end() - kParticipantsPerRequest;
    part.mutable_participants()->Assign(first, participants.end());
    participants.erase(first, participants.end());
    arena.set_missing_participant_count(arena.missing_participant_count() +
                                        kParticipantsPerRequest);
    frames[get_participants_name({arena.arena_id()}, arena.missing_participant_count())] =
        compress_blob(serialize_arena_record(part));
  }
  return frames;
}

/// True for an error that concerns one arena, so that the others can still be restored.
bool is_arena_error(ErrorCode code) {
  return code == ErrorCode::kCorruptData || code == ErrorCode::kNotFound ||
         code == ErrorCode::kIoError || code == ErrorCode::kMalformed ||
         code == ErrorCode::kUnsupportedVersion || code == ErrorCode::kConflict ||
         code == ErrorCode::kTooLarge;
}

/// The progress of a restore, shared by its threads.
struct Restore {
  const BackupDirectory& directory;
  const RestoreTarget& target;
  const ProgressObserver& on_progress;
  /// If the operator selected arenas, it requires only those, at any revision.
  BackupManifest manifest;
  bool keeps_sequential_ids = true;
  bool has_selection = false;
  size_t entry_count = 0;
  UploadWindow upload_window{kRequestWindowBytes};
  UploadWindow unfinished_window;
  std::mutex mutex;
  RestoreSummary summary;
  size_t failed_arena_count = 0;
  std::vector<Error> errors;

  /// Takes the revocations from either file that has them. Fails if neither is readable.
  Result<void> read_manifest() {
    if (Result<BackupManifest> stored = directory.read_manifest()) {
      manifest = std::move(*stored);
      summary.is_copy_verified = directory.has_manifest();
    } else {
      errors.push_back(stored.error());
    }
    if (const Result<RevocationTimes> revocations = directory.read_revocations()) {
      merge_revocations(*revocations, manifest.revocations);
    } else if (summary.is_copy_verified) {
      errors.push_back(revocations.error());
    } else {
      return make_error(
          revocations.error().code,
          "no arena was restored, because no list of revoked subjects is intact: {}; "
          "take revocations.json from another copy, or repeat the revocations on this "
          "cluster and take that file from its backup into a new directory",
          revocations.error().message);
    }
    return {};
  }

  /// `entries` includes the retired ones, since a backup may end between a retirement and its
  /// manifest.
  void report_missing_entries(const Entries& entries) {
    const std::set<std::string> names(entries.begin(), entries.end());
    for (const auto& [entry, revision] : manifest.revisions) {
      if (!names.contains(entry)) {
        ++failed_arena_count;
        errors.push_back(
            {ErrorCode::kNotFound, fmt::format("this copy of the backup lacks arenas/{}", entry)});
      }
    }
  }

  /// Copying a backup over an older copy leaves the directories of the arenas deleted in between.
  void exclude_unlisted_entries(Entries& entries) {
    std::erase_if(entries, [&](const std::string& entry) {
      if (!summary.is_copy_verified || manifest.revisions.contains(entry)) {
        return false;
      }
      if (directory.has_retired_record(entry)) {
        return true;
      }
      // An interrupted backup has entries that its manifest does not list yet.
      if (summary.is_backup_complete) {
        ++failed_arena_count;
        errors.push_back(
            {ErrorCode::kConflict,
             fmt::format(
                 "the manifest lacks arenas/{}, so the arena was deleted or this copy mixes "
                 "two backups; remove that directory, or restore it with --arena {}",
                 entry, get_blob_arena_id(entry))});
      }
      return summary.is_backup_complete;
    });
  }

  void add_error(Error error) {
    const std::lock_guard lock(mutex);
    errors.push_back(std::move(error));
  }

  void drop_damaged_checkpoints(const std::string& entry, pb::ArenaRecord& arena) {
    for (const std::string& name : list_arena_blobs(arena)) {
      if (const Result<Bytes> frame = is_recomputable_blob(name)
                                          ? directory.read_blob(entry, name, arena.blob_digests())
                                          : Bytes();
          !frame) {
        drop_checkpoint(name, arena);
        add_error({frame.error().code, frame.error().message + "; its arena needs no such file"});
      }
    }
  }

  /// Releases 0.1.0 and 0.2.0 stored none. The upload reports a blob that cannot be read.
  void add_missing_digests(const std::string& entry, pb::ArenaRecord& arena) const {
    for (const std::string& name : list_arena_blobs(arena)) {
      if (arena.blob_digests().contains(name)) {
        continue;
      }
      if (const Result<Bytes> frame = directory.read_blob(entry, name)) {
        (*arena.mutable_blob_digests())[name] = hash_bytes(*frame);
      }
    }
  }

  /// Returns the total size of the blobs from `next_name` on. An unfinished copy that has stored
  /// blobs can keep another backup from the arena's id, so a damaged file must fail before the
  /// first upload.
  Result<size_t> check_remaining_blobs(const std::string& entry, const pb::ArenaRecord& arena,
                                       const std::string& next_name) const {
    const std::vector<std::string> names = list_arena_blobs(arena);
    const auto next = std::ranges::find(names, next_name);
    size_t size_bytes = 0;
    for (auto name = next == names.end() ? names.begin() : next; name != names.end(); ++name) {
      const Result<Bytes> frame = directory.read_blob(entry, *name, arena.blob_digests());
      TICKARENA_RETURN_IF_ERROR(frame);
      size_bytes += frame->size();
    }
    return size_bytes;
  }

  Result<pb::ArenaDescription> upload_arena(ApiClient& client, const std::string& entry,
                                            pb::ArenaRecord arena, PartitionId partition_id) {
    const ArenaId old_id{arena.arena_id()};
    const std::string key = make_restore_key(entry, arena);
    arena.mutable_properties()->set_idempotency_key(key);
    drop_damaged_checkpoints(entry, arena);
    add_missing_digests(entry, arena);
    const std::map<std::string, Bytes> participant_frames = extract_participants(arena);
    if (manifest.is_export || (is_sequential_id(old_id) && !keeps_sequential_ids)) {
      arena.clear_arena_id();
    }
    Result<pb::ArenaDescription> restored = post_data(
        client, upload_window, fmt::format("/v1/restore/record?partition_id={}", partition_id),
        serialize_arena_record(arena));
    const auto needs_blob = [&] {
      return restored && restored->idempotency_key() == key && !restored->next_blob_name().empty();
    };
    arena.set_arena_id(old_id.value);
    const Result<size_t> remaining_bytes =
        needs_blob()
            ? check_remaining_blobs(entry, arena, rename_blob(restored->next_blob_name(), old_id))
            : 0;
    TICKARENA_RETURN_IF_ERROR(remaining_bytes);
    const UploadWindow::Lease lease(unfinished_window, *remaining_bytes);
    while (needs_blob()) {
      const std::string name = rename_blob(restored->next_blob_name(), old_id);
      const Result<Bytes> frame = participant_frames.contains(name)
                                      ? participant_frames.at(name)
                                      : directory.read_blob(entry, name, arena.blob_digests());
      TICKARENA_RETURN_IF_ERROR(frame);
      restored = post_data(
          client, upload_window,
          fmt::format("/v1/restore/blob?arena_id={}&name={}&history_id={}", restored->arena_id(),
                      restored->next_blob_name(), restored->history_id()),
          *frame);
    }
    if (restored && restored->idempotency_key() != key) {
      return make_error(ErrorCode::kConflict, "another restore has replaced arena_id={}", old_id);
    }
    return restored;
  }

  Result<bool> has_content(ApiClient& client, const pb::ArenaDescription& arena,
                           const std::string& entry, const pb::ArenaRecord& record) const {
    if (arena.history_id() == record.properties().history_id()) {
      // A rollback or forced recovery of the partition may have spared this arena.
      if (Result<bool> has_position = has_lineage_position(client, record, arena);
          has_position.value_or(true)) {
        return has_position;
      }
    } else if (const std::optional<bool> is_older = is_older_copy(arena, entry, record)) {
      return !*is_older;
    }
    Result<bool> is_continued = continues_record(client, directory, entry, record, arena);
    if (is_continued.value_or(false)) {
      TICKARENA_RETURN_IF_ERROR(check_names_and_settings(client, record, arena));
    }
    return is_continued;
  }

  /// `mutex` must be locked.
  void add_changed_id(const pb::ArenaRecord& record, const pb::ArenaDescription& arena) {
    if (arena.arena_id() != record.arena_id()) {
      summary.changed_ids[{record.arena_id()}] = {arena.arena_id()};
    }
  }

  Result<void> restore_record(ApiClient& client, const std::string& entry,
                              const pb::ArenaRecord& record, PartitionId partition_id) {
    const pb::ArenaDescription* present =
        manifest.is_export ? target.find_restored_arena(entry) : target.find_arena(entry, record);
    Result<bool> is_current =
        present == nullptr ? true : has_content(client, *present, entry, record);
    TICKARENA_RETURN_IF_ERROR(is_current);
    // A descendant under another id has its own links, so a selected arena returns beside it.
    if (!*is_current && has_selection && present->arena_id() != record.arena_id() &&
        is_indirect_copy(*present, entry)) {
      present = nullptr;
      is_current = true;
    }
    if (!*is_current && (present->history_id() == record.properties().history_id() ||
                         is_copy_of_later_generation(*present, entry, record))) {
      return make_error(
          ErrorCode::kConflict,
          "arena_id={} lacks changes that this backup has, as after a rollback or forced recovery, "
          "and the cluster keeps it; repeat its revocations, or restore into an empty cluster",
          present->arena_id());
    }
    if (!*is_current) {
      return make_error(
          ErrorCode::kConflict,
          "the cluster has arena_id={} from an older backup or another history, and keeps "
          "that copy, which may have changes of its own; restore into an empty cluster",
          present->arena_id());
    }
    if (present != nullptr && present->idempotency_key() != make_restore_key(entry, record)) {
      const std::lock_guard lock(mutex);
      add_changed_id(record, *present);
      ++summary.skipped_arena_count;
      --entry_count;
      return {};
    }
    TICKARENA_RETURN_IF_ERROR(check_retired_record(directory, entry, record));
    if (const auto listed = manifest.revisions.find(entry);
        listed != manifest.revisions.end() && listed->second > get_revision(record)) {
      return make_error(ErrorCode::kCorruptData,
                        "arenas/{}/record is older than the backup's manifest; copy the backup "
                        "again, or restore the older state with --arena {}",
                        entry, record.arena_id());
    }
    const Result<pb::ArenaDescription> restored =
        present != nullptr ? *present : upload_arena(client, entry, record, partition_id);
    TICKARENA_RETURN_IF_ERROR(restored);
    const std::lock_guard lock(mutex);
    summary.experiment_count += restored->experiment_count();
    add_changed_id(record, *restored);
    on_progress(++summary.arena_count, entry_count);
    return {};
  }

  Result<void> restore_entry(ApiClient& client, const std::string& entry,
                             PartitionId partition_id) {
    const Result<pb::ArenaRecord> record = directory.read_record(entry);
    if (!record && record.error().code == ErrorCode::kNotFound && !summary.is_backup_complete &&
        !manifest.revisions.contains(entry)) {
      return {};
    }
    Result<void> result = record.and_then(
        [&](const auto& arena) { return restore_record(client, entry, arena, partition_id); });
    if (result || !is_arena_error(result.error().code)) {
      return result;
    }
    const std::lock_guard lock(mutex);
    ++failed_arena_count;
    errors.push_back(result.error());
    return {};
  }

  Result<RestoreSummary> take_result() {
    if (errors.empty()) {
      return std::move(summary);
    }
    return make_error(
        errors[0].code, "{} arenas were restored and {} were not; the first of {} errors: {}{}",
        summary.arena_count, failed_arena_count, errors.size(), errors[0].message,
        summary.changed_ids.empty() ? "" : fmt::format("; changed ids: {}", summary.changed_ids));
  }
};

}  // namespace

Result<RestoreSummary> restore_cluster(ApiClient& client, const std::string& path,
                                       const RestoreOptions& options,
                                       const ProgressObserver& on_progress) {
  Result<BackupDirectory> directory = BackupDirectory::open(path, /*may_create=*/false);
  TICKARENA_RETURN_IF_ERROR(directory);
  Result<Entries> entries = directory->list_entries();
  TICKARENA_RETURN_IF_ERROR(entries);
  Result<Entries> all_entries = directory->list_retired_entries();
  TICKARENA_RETURN_IF_ERROR(all_entries);
  all_entries->insert(all_entries->end(), entries->begin(), entries->end());
  const Result<ClusterListing> listing = list_stored_arenas(client);
  TICKARENA_RETURN_IF_ERROR(listing);
  const RestoreTarget target(listing->arenas, *directory, *entries);

  Restore restore{
      .directory = *directory,
      .target = target,
      .on_progress = on_progress,
      .keeps_sequential_ids = options.origin != BackupOrigin::kOtherCluster,
      .has_selection = !options.arena_ids.empty(),
      .unfinished_window = UploadWindow(listing->disk_available_bytes / kUnfinishedSpaceDivisor),
      .summary = {.is_backup_complete = directory->is_complete()}};
  TICKARENA_RETURN_IF_ERROR(restore.read_manifest());
  if (!options.arena_ids.empty()) {
    restore.manifest.revisions.clear();
    entries = select_entries(*directory, options.arena_ids);
    TICKARENA_RETURN_IF_ERROR(entries);
    for (const std::string& entry : *entries) {
      restore.manifest.revisions[entry] = 0;
    }
  } else if (!options.merges && !restore.manifest.is_export) {
    TICKARENA_RETURN_IF_ERROR(target.check_is_empty(*entries));
  }
  restore.report_missing_entries(*all_entries);
  restore.exclude_unlisted_entries(*entries);
  if (!directory->has_manifest() && all_entries->empty()) {
    restore.add_error(
        {ErrorCode::kNotFound,
         "this backup has neither an arena nor a manifest; it may be a partial copy"});
  } else if (!restore.summary.is_backup_complete &&
             std::ranges::none_of(*entries, [&](const std::string& entry) {
               const Result<pb::ArenaRecord> record = directory->read_record(entry);
               return record || record.error().code != ErrorCode::kNotFound;
             })) {
    restore.add_error({ErrorCode::kNotFound, "this backup is incomplete and has no arena"});
  }
  if (!restore.manifest.is_export) {
    TICKARENA_RETURN_IF_ERROR(check_attestations(*directory, target, *entries, options));
  }
  restore.entry_count = entries->size();
  // First, so that a revoked token never opens a restored arena.
  TICKARENA_RETURN_IF_ERROR(
      restore_revocations(client, restore.manifest.revocations, target, *all_entries));
  // A reservation interrupts the running arenas, so the return of deleted ones does without it.
  const auto is_lost = [&](const std::string& entry) {
    return !target.has_copy_or_id(entry) &&
           (get_partition_id(get_blob_arena_id(entry)).value > listing->partition_count ||
            !is_deleted(client, *directory, entry));
  };
  const bool needs_reservation =
      !restore.manifest.is_export &&
      (listing->arenas.empty() || std::ranges::any_of(*entries, is_lost));
  const Result<uint32_t> partition_count =
      needs_reservation ? reserve_ids(client, *all_entries, listing->partition_count, *directory,
                                      restore.manifest.served_generation)
                        : listing->partition_count;
  TICKARENA_RETURN_IF_ERROR(partition_count);

  const std::vector<Entries> queues = assign_entries(*entries, *partition_count);
  TICKARENA_RETURN_IF_ERROR(run_in_parallel(
      client.get_endpoint(), queues.size(),
      [&](ApiClient& worker, size_t index) -> Result<void> {
        for (const std::string& entry : queues[index]) {
          TICKARENA_RETURN_IF_ERROR(restore.restore_entry(
              worker, entry, {static_cast<uint32_t>(index % *partition_count + 1)}));
        }
        return {};
      },
      entries->size() / queues.size()));
  return restore.take_result();
}

}  // namespace tickarena

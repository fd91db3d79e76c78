#include "app/offline/log_export.hpp"

#include "app/offline/replayed_partition.hpp"
#include "base/compression.hpp"
#include "base/hash.hpp"
#include "base/text_file.hpp"
#include "history/backup/entry_writer.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/session_records.hpp"
#include "log/consensus/log_store.hpp"
#include "log/storage/blob_quarantine.hpp"
#include "runtime/posix_file_system.hpp"

namespace tickarena {
namespace {

namespace fs = std::filesystem;

/// Reads a blob of the log `partition` in `source`. `is_from_older_release`: release 0.3.0 or an
/// earlier one wrote that log.
Result<Bytes> read_source_file(const fs::path& source, bool is_from_older_release,
                               const raft::StoredPartition& partition, const BlobKey& key) {
  if (source.parent_path().filename() != "quarantine") {
    return read_text_file(source / get_blob_directory(key) / key.name, SIZE_MAX);
  }
  const fs::path data_directory = source.parent_path().parent_path();
  const raft::StoredLog& stored = partition.log.value();
  const uint64_t log_generation = get_generation(stored.log.get_last().term);
  const uint64_t removal_generation = get_generation(stored.term);
  // A later generation reuses names for other content, so its files are no substitute. But older
  // releases deleted a quarantined file once the current log had an identical one.
  fs::path path = is_from_older_release || log_generation == removal_generation
                      ? data_directory / get_blob_directory(key) / key.name
                      : data_directory / get_quarantine_path(key, log_generation);
  const auto prefer_quarantine = [&](uint64_t generation) {
    const fs::path candidate = data_directory / get_quarantine_path(key, generation);
    if (std::error_code error; fs::exists(candidate, error)) {
      path = candidate;
    }
  };
  // The member's term may have been of a later generation than its last entry.
  std::set<uint64_t> generations;
  std::error_code error;
  for (const auto& entry :
       fs::directory_iterator(data_directory / get_quarantine_root(key.partition_id), error)) {
    const uint64_t generation = std::strtoull(entry.path().filename().c_str(), nullptr, 10);
    if (generation >= log_generation && generation < removal_generation) {
      generations.insert(generation);
    }
  }
  std::ranges::for_each(generations, prefer_quarantine);
  prefer_quarantine(raft::get_banned_generation(partition.file.removal_count + 1));
  return read_text_file(path, SIZE_MAX);
}

/// A member may lack a checkpoint, and its current log may have another one under that name.
void drop_unusable_checkpoints(const ReplayedPartition& partition, pb::ArenaRecord& arena) {
  for (const auto& checkpoints : {arena.kept_checkpoints(), arena.checkpoints()}) {
    for (const pb::CheckpointRecord& checkpoint : checkpoints) {
      const std::string name = get_checkpoint_name({arena.arena_id()}, {checkpoint.tick()});
      const Result<Bytes> content = partition.read_frame(name, &arena).and_then(decompress_blob);
      if (!content || (checkpoint.digest() != 0 && hash_bytes(*content) != checkpoint.digest())) {
        drop_checkpoint(name, arena);
      }
    }
  }
}

/// Returns the record as a backup holds it. Fails if one of its blobs is unreadable.
Result<pb::ArenaRecord> make_backup_record(const ReplayedPartition& partition, ArenaId arena_id) {
  Result<pb::ArenaRecord> arena = partition.read_record(arena_id);
  TICKARENA_RETURN_IF_ERROR(arena);
  discard_sessions(*arena);
  // A repeated creation must find the original, not this copy.
  arena->mutable_properties()->set_idempotency_key(fmt::format("export-{}", arena_id));
  drop_unusable_checkpoints(partition, *arena);
  arena->clear_blob_digests();
  // Each state of an arena is a backup entry of its own, which a restore adds beside the others.
  arena->mutable_properties()->set_history_id(hash_bytes(arena->SerializeAsString()));
  for (const std::string& name : list_arena_blobs(*arena)) {
    const Result<Bytes> frame = partition.read_frame(name, &*arena);
    TICKARENA_RETURN_IF_ERROR(frame);
    (*arena->mutable_blob_digests())[name] = hash_bytes(*frame);
  }
  return arena;
}

struct LogExporter {
  fs::path source;
  bool is_from_older_release = false;
  BackupDirectory backup;
  ReplayedPartition::RangeReader read_range;
  BackupManifest manifest{.is_export = true};
  LogExport result;

  Result<void> write_arena(const ReplayedPartition& partition, pb::ArenaRecord arena,
                           EntryWriter& writer) {
    StagedEntry entry{.name = BackupDirectory::get_entry_name(summarize_arena(arena))};
    for (const std::string& name : list_arena_blobs(arena)) {
      TICKARENA_RETURN_IF_ERROR(
          partition.read_frame(name, &arena).and_then([&](const Bytes& frame) {
            return writer.write_blob(entry, name, frame);
          }));
    }
    arena.clear_packs();
    manifest.revisions[entry.name] = get_revision(arena);
    return writer.commit_record(std::move(entry), arena);
  }

  Result<void> export_partition(PartitionId partition_id, const raft::StoredPartition& stored) {
    const raft::RaftLog& log = stored.log.value().log;
    if (const LogIndex index = stored.log.value().committed.index; index > log.get_last_index()) {
      result.losses.push_back(fmt::format(
          "the log of partition_id={} is damaged after index={}, and had committed index={}",
          partition_id, log.get_last_index(), index));
    }
    ReplayedPartition partition(
        partition_id, log,
        [&](const BlobKey& key) {
          return read_source_file(source, is_from_older_release, stored, key);
        },
        read_range);
    TICKARENA_RETURN_IF_ERROR(partition.replay_through(log.get_commit_index()));
    std::map<ArenaId, Tick> committed_ticks;
    for (const pb::ArenaDescription& arena : partition.list_arenas()) {
      committed_ticks[{arena.arena_id()}] = {arena.committed_tick()};
    }
    TICKARENA_RETURN_IF_ERROR(partition.replay_through(log.get_last_index()));
    const std::vector<pb::ArenaDescription> arenas = partition.list_arenas();
    EntryWriter writer(backup, arenas.size());
    for (const pb::ArenaDescription& arena : arenas) {
      const ArenaId arena_id{arena.arena_id()};
      const Result<pb::ArenaRecord> record = make_backup_record(partition, arena_id);
      if (!record && record.error().code == ErrorCode::kUnavailable) {
        return tl::unexpected(record.error());
      }
      if (!record) {
        result.losses.push_back(fmt::format("arena_id={}: {}", arena_id, record.error().message));
        continue;
      }
      TICKARENA_RETURN_IF_ERROR(write_arena(partition, *record, writer));
      result.arenas.push_back({arena_id,
                               arena.owner(),
                               arena.name(),
                               {arena.committed_tick()},
                               committed_ticks[arena_id]});
    }
    return writer.flush();
  }
};

}  // namespace

Result<LogExport> export_logs(const fs::path& source, const std::string& backup_path,
                              std::optional<PartitionId> partition_id,
                              const ReplayedPartition::RangeReader& read_range) {
  if (std::error_code error; !fs::is_directory(source / "log", error)) {
    return make_error(
        ErrorCode::kNotFound,
        "{} is neither a sequencer's data directory nor its quarantine/lost-PARTITION-N",
        source.string());
  }
  const auto file_system = open_data_directory(source);
  TICKARENA_RETURN_IF_ERROR(file_system);
  Result<raft::StoredLogs> logs = raft::read_stored_logs(**file_system);
  TICKARENA_RETURN_IF_ERROR(logs);
  std::erase_if(logs->partitions, [&](const auto& entry) {
    return !entry.second.log || entry.first == kControllerPartitionId ||
           partition_id.value_or(entry.first) != entry.first;
  });
  if (logs->partitions.empty()) {
    return make_error(
        ErrorCode::kNotFound, "{} has no log of {}", source.string(),
        partition_id ? fmt::format("partition_id={}", *partition_id) : "an arena partition");
  }
  Result<BackupDirectory> backup = BackupDirectory::open(backup_path, /*may_create=*/true);
  TICKARENA_RETURN_IF_ERROR(backup);
  // An interrupted export has listed no arena yet, and may be repeated.
  const Result<BackupManifest> manifest = backup->read_manifest();
  const bool is_unused = manifest ? manifest->is_export && manifest->revisions.empty()
                                  : manifest.error().code == ErrorCode::kNotFound;
  if (!is_unused || backup->is_complete()) {
    return make_error(ErrorCode::kConflict, "{} holds a backup already; use an empty directory",
                      backup_path);
  }
  LogExporter exporter{fs::canonical(source), logs->needs_migration, std::move(*backup),
                       read_range};
  // A restore must recognize an interrupted export too.
  TICKARENA_RETURN_IF_ERROR(exporter.backup.write_manifest(exporter.manifest));
  for (const auto& [id, partition] : logs->partitions) {
    TICKARENA_RETURN_IF_ERROR(exporter.export_partition(id, partition));
  }
  TICKARENA_RETURN_IF_ERROR(exporter.backup.write_manifest(exporter.manifest));
  TICKARENA_RETURN_IF_ERROR(exporter.backup.set_complete(exporter.result.losses.empty()));
  return std::move(exporter.result);
}

}  // namespace tickarena

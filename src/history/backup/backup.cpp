#include "history/backup/backup.hpp"

#include <algorithm>
#include <mutex>
#include <set>

#include "history/backup/backup_directory.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/session_records.hpp"

namespace tickarena {
namespace {

/// A live arena may replace a blob between the reading of its record and that of the blob.
constexpr int kAttemptCountMax = 4;

using Names = std::vector<std::string>;

tl::unexpected<Error> make_divergence_error(ArenaId arena_id) {
  return make_error(ErrorCode::kConflict,
                    "this backup has another history of arena_id={}; after a forced recovery or a "
                    "restore, the cluster needs a new directory",
                    arena_id);
}

/// Copies one arena.
class ArenaCopier {
 public:
  ArenaCopier(ApiClient& client, const BackupDirectory& directory,
              const pb::ArenaDescription& description, bool verifies)
      : client_(client),
        directory_(directory),
        arena_id_{description.arena_id()},
        revision_(description.revision()),
        log_generation_(description.log_generation()),
        entry_(BackupDirectory::get_entry_name(description)),
        verifies_(verifies) {}

  /// Returns the record in the backup, or nothing if the arena was deleted meanwhile.
  Result<std::optional<pb::ArenaRecord>> copy_arena() {
    Result<pb::ArenaRecord> arena = directory_.read_record(entry_);
    if (!arena && arena.error().code == ErrorCode::kUnsupportedVersion) {
      return tl::unexpected(arena.error());
    }
    if (arena && get_revision(*arena) > revision_) {
      return make_divergence_error(arena_id_);
    }
    if (arena && get_revision(*arena) == revision_ && !verifies_) {
      return std::move(*arena);
    }
    for (int attempt = 1;; ++attempt) {
      arena = download_data("").and_then(parse_arena_record);
      if (!arena && arena.error().code == ErrorCode::kNotFound) {
        TICKARENA_RETURN_IF_ERROR(retire_files());
        return std::nullopt;
      }
      TICKARENA_RETURN_IF_ERROR(arena);
      const Result<void> copied = copy_blobs(*arena, attempt == kAttemptCountMax);
      if (copied) {
        break;
      }
      if (copied.error().code != ErrorCode::kNotFound || attempt == kAttemptCountMax) {
        return tl::unexpected(copied.error());
      }
    }
    discard_sessions(*arena);
    TICKARENA_RETURN_IF_ERROR(directory_.commit_record(entry_, *arena));
    return std::move(*arena);
  }

  /// Keeps the arena's previous copy, if there is one.
  Result<void> skip_arena() {
    return directory_.read_record(entry_) ? Result<void>() : retire_files();
  }

  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }

 private:
  /// A complete backup has no entry without a record.
  Result<void> retire_files() {
    const bool has_files = !directory_.list_blobs(entry_).value_or(Names()).empty();
    return has_files ? directory_.retire_entry(entry_) : Result<void>();
  }

  Result<Bytes> download_data(const std::string& name) {
    Result<Bytes> data =
        send_with_retries(client_, "GET",
                          fmt::format("/v1/backup/data?arena_id={}&name={}&log_generation={}",
                                      arena_id_, name, log_generation_));
    copied_bytes_ += data ? data->size() : 0;
    return data;
  }

  /// With `drops_checkpoints`, those that the cluster lacks are removed from `arena`.
  Result<void> copy_blobs(pb::ArenaRecord& arena, bool drops_checkpoints) {
    const Result<std::vector<std::string>> stored_names = directory_.list_blobs(entry_);
    TICKARENA_RETURN_IF_ERROR(stored_names);
    std::vector<std::string> names = list_arena_blobs(arena);
    // The newest checkpoints are the first to be replaced.
    std::ranges::reverse(names);
    for (const std::string& name : names) {
      if (std::ranges::binary_search(*stored_names, name) &&
          (!verifies_ || directory_.read_blob(entry_, name))) {
        continue;
      }
      const Result<Bytes> frame = download_data(name);
      if (!frame && drops_checkpoints && is_recomputable_blob(name)) {
        drop_checkpoint(name, *arena.mutable_checkpoints());
        drop_checkpoint(name, *arena.mutable_kept_checkpoints());
        continue;
      }
      TICKARENA_RETURN_IF_ERROR(frame);
      TICKARENA_RETURN_IF_ERROR(directory_.write_blob(entry_, name, *frame));
    }
    return {};
  }

  void drop_checkpoint(
      const std::string& name,
      google::protobuf::RepeatedPtrField<pb::CheckpointRecord>& checkpoints) const {
    const auto has_name = [&](const pb::CheckpointRecord& checkpoint) {
      return get_checkpoint_name(arena_id_, {checkpoint.tick()}) == name;
    };
    checkpoints.erase(std::remove_if(checkpoints.begin(), checkpoints.end(), has_name),
                      checkpoints.end());
  }

  ApiClient& client_;
  const BackupDirectory& directory_;
  ArenaId arena_id_;
  uint64_t revision_;
  uint64_t log_generation_;
  std::string entry_;
  bool verifies_;
  uint64_t copied_bytes_ = 0;
};

/// Returns the entries of `directory` whose arenas are not among `arenas`.
Result<std::set<std::string>> find_deleted_entries(
    const BackupDirectory& directory, const std::vector<pb::ArenaDescription>& arenas) {
  const Result<std::vector<std::string>> entries = directory.list_entries();
  TICKARENA_RETURN_IF_ERROR(entries);
  std::set<std::string> deleted_entries(entries->begin(), entries->end());
  for (const pb::ArenaDescription& arena : arenas) {
    deleted_entries.erase(BackupDirectory::get_entry_name(arena));
  }
  for (const pb::ArenaDescription& arena : arenas) {
    const std::string prefix = fmt::format("{}-", arena.arena_id());
    if (const auto entry = deleted_entries.lower_bound(prefix);
        entry != deleted_entries.end() && entry->starts_with(prefix)) {
      return make_divergence_error({arena.arena_id()});
    }
  }
  // A scheduled backup of a replacement cluster must not empty the backup that it is restored from.
  if (!entries->empty() && deleted_entries.size() == entries->size()) {
    return make_error(ErrorCode::kConflict,
                      "the cluster has none of the {} arenas in this backup; a new or restored "
                      "cluster needs a new directory",
                      entries->size());
  }
  return deleted_entries;
}

}  // namespace

Result<BackupSummary> back_up_cluster(ApiClient& client, const std::string& path, bool verifies,
                                      std::chrono::days deleted_retention,
                                      const ProgressObserver& on_progress) {
  const Result<std::vector<pb::ArenaDescription>> arenas = list_stored_arenas(client);
  TICKARENA_RETURN_IF_ERROR(arenas);
  const Result<BackupDirectory> directory = BackupDirectory::open(path, /*may_create=*/true);
  TICKARENA_RETURN_IF_ERROR(directory);
  const Result<std::set<std::string>> deleted_entries = find_deleted_entries(*directory, *arenas);
  TICKARENA_RETURN_IF_ERROR(deleted_entries);
  TICKARENA_RETURN_IF_ERROR(
      send_with_retries(client, "GET", "/v1/revocations").and_then([&](const Bytes& revocations) {
        return directory->write_revocations(revocations);
      }));
  TICKARENA_RETURN_IF_ERROR(directory->set_complete(false));

  BackupSummary summary{.deleted_arena_count = deleted_entries->size()};
  std::mutex mutex;
  std::set<std::string> losses;
  const auto copy_arena = [&](ApiClient& worker, size_t index) -> Result<void> {
    ArenaCopier copier(worker, *directory, (*arenas)[index], verifies);
    const Result<std::optional<pb::ArenaRecord>> arena = copier.copy_arena();
    if (!arena && arena.error().code == ErrorCode::kCorruptData) {
      const std::lock_guard lock(mutex);
      losses.insert(
          fmt::format("arena_id={}: {}", (*arenas)[index].arena_id(), arena.error().message));
      return copier.skip_arena();
    }
    if (!arena) {
      return make_error(arena.error().code, "arena_id={}: {}", (*arenas)[index].arena_id(),
                        arena.error().message);
    }
    const std::lock_guard lock(mutex);
    summary.arena_count += arena->has_value() ? 1 : 0;
    summary.experiment_count += arena->has_value() ? (*arena)->experiments_size() : 0;
    summary.copied_arena_count += copier.get_copied_bytes() != 0 ? 1 : 0;
    summary.copied_bytes += copier.get_copied_bytes();
    on_progress(summary.arena_count, arenas->size());
    return {};
  };
  TICKARENA_RETURN_IF_ERROR(run_in_parallel(client.get_endpoint(), arenas->size(), copy_arena));
  for (const std::string& entry : *deleted_entries) {
    TICKARENA_RETURN_IF_ERROR(directory->retire_entry(entry));
  }
  TICKARENA_RETURN_IF_ERROR(directory->set_complete(true));
  if (!losses.empty()) {
    return make_error(ErrorCode::kCorruptData,
                      "the backup is complete except for {} arenas that have lost data; {}",
                      losses.size(), *losses.begin());
  }
  return directory->prune_retired_entries(deleted_retention).map([&](size_t pruned_count) {
    summary.pruned_arena_count = pruned_count;
    return summary;
  });
}

}  // namespace tickarena

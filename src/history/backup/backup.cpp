#include "history/backup/backup.hpp"

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "base/hash.hpp"
#include "history/backup/backup_directory.hpp"
#include "history/backup/backup_plan.hpp"
#include "history/backup/entry_writer.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/session_records.hpp"

namespace tickarena {
namespace {

/// A live arena may replace a blob between the reading of its record and that of the blob.
constexpr int kAttemptCountMax = 4;

using Names = std::vector<std::string>;

/// Copies one arena.
class ArenaCopier {
 public:
  ArenaCopier(ApiClient& client, const BackupDirectory& directory, EntryWriter& writer,
              const pb::ArenaDescription& description, const LineagePositions& positions,
              bool verifies)
      : client_(client),
        directory_(directory),
        writer_(writer),
        arena_id_{description.arena_id()},
        revision_(description.revision()),
        log_generation_(description.log_generation()),
        entry_(BackupDirectory::get_entry_name(description)),
        staged_{.name = entry_},
        verifies_(verifies) {
    if (const auto position = positions.find(get_partition_id(arena_id_));
        position != positions.end()) {
      position_ = position->second;
    }
  }

  /// Returns the record in the backup, or nothing if the arena was deleted meanwhile.
  Result<std::optional<pb::ArenaRecord>> copy_arena() {
    Result<pb::ArenaRecord> arena = directory_.read_record(entry_);
    if (arena) {
      if (get_revision(*arena) == revision_ && arena->has_lineage_position() && !verifies_ &&
          has_all_blobs(*arena)) {
        return std::move(*arena);
      }
      add_current_names(*arena);
      digests_ = arena->blob_digests();
    }
    for (int attempt = 1;; ++attempt) {
      arena = download_data("").and_then(parse_arena_record);
      if (!arena && arena.error().code == ErrorCode::kNotFound) {
        TICKARENA_RETURN_IF_ERROR(retire_files());
        return std::nullopt;
      }
      TICKARENA_RETURN_IF_ERROR(arena);
      position_ = arena->lineage_position();
      const Result<void> copied = copy_blobs(*arena, attempt == kAttemptCountMax);
      if (copied) {
        break;
      }
      if (copied.error().code != ErrorCode::kNotFound || attempt == kAttemptCountMax) {
        return tl::unexpected(copied.error());
      }
    }
    discard_sessions(*arena);
    add_digests(*arena);
    TICKARENA_RETURN_IF_ERROR(writer_.commit_record(std::exchange(staged_, {}), *arena));
    return std::move(*arena);
  }

  /// Keeps the arena's previous copy, if there is one.
  Result<void> skip_arena() {
    TICKARENA_RETURN_IF_ERROR(writer_.commit_blobs(staged_));
    return directory_.read_record(entry_) ? Result<void>() : retire_files();
  }

  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }

 private:
  [[nodiscard]] bool has_all_blobs(const pb::ArenaRecord& stored) const {
    const Names names = directory_.list_blobs(entry_).value_or(Names());
    return std::ranges::all_of(list_arena_blobs(stored), [&](const std::string& name) {
      return std::ranges::binary_search(names, name) && stored.blob_digests().contains(name);
    });
  }

  void add_current_names(const pb::ArenaRecord& stored) {
    for (const std::string& name : list_arena_blobs(stored)) {
      // Releases 0.1.0 and 0.2.0 stored no digest, so their files are copied again.
      // Without a position, plan_backup() has compared the segments.
      if (stored.blob_digests().contains(name) && (stored.lineage_position().leadership_id() != 0 ||
                                                   name.find(".history.") != std::string::npos)) {
        current_names_.insert(name);
      }
    }
  }

  void add_digests(pb::ArenaRecord& arena) const {
    for (const std::string& name : list_arena_blobs(arena)) {
      if (const auto digest = digests_.find(name); digest != digests_.end()) {
        (*arena.mutable_blob_digests())[name] = digest->second;
      }
    }
  }

  /// A complete backup has no entry without a record.
  Result<void> retire_files() {
    TICKARENA_RETURN_IF_ERROR(writer_.commit_blobs(staged_));
    const bool has_files = !directory_.list_blobs(entry_).value_or(Names()).empty();
    return has_files ? directory_.retire_entry(entry_) : Result<void>();
  }

  Result<Bytes> download_data(const std::string& name) {
    Result<Bytes> data = send_with_retries(
        client_, "GET", make_data_target(arena_id_, name, log_generation_, position_));
    copied_bytes_ += data ? data->size() : 0;
    return data;
  }

  /// Removes the damaged checkpoints from `arena`, and with `drops_checkpoints` also those that the
  /// cluster lacks.
  Result<void> copy_blobs(pb::ArenaRecord& arena, bool drops_checkpoints) {
    const Result<std::vector<std::string>> stored_names = directory_.list_blobs(entry_);
    TICKARENA_RETURN_IF_ERROR(stored_names);
    std::vector<std::string> names = list_arena_blobs(arena);
    // The newest checkpoints are the first to be replaced.
    std::ranges::reverse(names);
    for (const std::string& name : names) {
      if (staged_.blob_names.contains(name) ||
          (current_names_.contains(name) && std::ranges::binary_search(*stored_names, name) &&
           (!verifies_ || directory_.read_blob(entry_, name, digests_)))) {
        continue;
      }
      const Result<Bytes> frame = download_data(name);
      if (!frame && frame.error().code == ErrorCode::kCorruptData &&
          directory_.read_blob(entry_, name, digests_)) {
        continue;
      }
      if (!frame && is_recomputable_blob(name) &&
          (drops_checkpoints || frame.error().code == ErrorCode::kCorruptData)) {
        drop_checkpoint(name, arena);
        continue;
      }
      TICKARENA_RETURN_IF_ERROR(frame);
      TICKARENA_RETURN_IF_ERROR(writer_.write_blob(staged_, name, *frame));
      current_names_.insert(name);
      digests_[name] = hash_bytes(*frame);
    }
    return {};
  }

  ApiClient& client_;
  const BackupDirectory& directory_;
  EntryWriter& writer_;
  ArenaId arena_id_;
  uint64_t revision_;
  uint64_t log_generation_;
  std::string entry_;
  StagedEntry staged_;
  bool verifies_;
  /// Each request fails unless the partition's history has this position.
  pb::LineagePosition position_;
  /// The files that are known to be of that history. An interrupted backup may have left others.
  std::set<std::string> current_names_;
  /// Those of the stored record and of the downloaded blobs.
  BlobDigests digests_;
  uint64_t copied_bytes_ = 0;
};

/// Starts the retention of `deleted_entries` and erases the expired entries. Returns their number.
Result<size_t> retire_entries(const BackupDirectory& directory, const Names& deleted_entries,
                              std::chrono::days retention) {
  Result<void> retired;
  for (const std::string& entry : deleted_entries) {
    retired = retired.and_then([&] { return directory.retire_entry(entry); });
  }
  Result<size_t> pruned_count = directory.prune_retired_entries(retention);
  return retired.and_then([&] { return pruned_count; });
}

}  // namespace

Result<BackupSummary> back_up_cluster(ApiClient& client, const std::string& path, bool verifies,
                                      std::chrono::days deleted_retention,
                                      const ProgressObserver& on_progress,
                                      const std::stop_token& stop_token) {
  // The lock precedes the listing, which another backup would otherwise overtake.
  Result<BackupDirectory> directory = BackupDirectory::open(path, /*may_create=*/true);
  TICKARENA_RETURN_IF_ERROR(directory);
  if (directory->read_manifest().value_or(BackupManifest()).is_export) {
    return make_error(ErrorCode::kConflict, "{} holds an exported log; use another directory",
                      path);
  }
  Result<BackupPlan> plan = plan_backup(client, *directory);
  TICKARENA_RETURN_IF_ERROR(plan);
  // Before any write, which may need the space. A failure is reported after the copying.
  const Result<size_t> pruned_count =
      retire_entries(*directory, plan->deleted_entries, deleted_retention);
  TICKARENA_RETURN_IF_ERROR(directory->set_complete(false));
  TICKARENA_RETURN_IF_ERROR(directory->write_manifest(plan->manifest));

  const std::vector<pb::ArenaDescription>& arenas = plan->arenas;
  BackupSummary summary{.deleted_arena_count = plan->deleted_entries.size()};
  EntryWriter writer(*directory, arenas.size());
  const std::stop_callback flush_on_stop(stop_token, [&writer] { std::ignore = writer.flush(); });
  std::mutex mutex;
  std::set<std::string> losses;
  const auto copy_arena = [&](ApiClient& worker, size_t index) -> Result<void> {
    ArenaCopier copier(worker, *directory, writer, arenas[index], plan->positions, verifies);
    const Result<std::optional<pb::ArenaRecord>> arena = copier.copy_arena();
    if (!arena && arena.error().code == ErrorCode::kCorruptData) {
      const std::lock_guard lock(mutex);
      losses.insert(
          fmt::format("arena_id={}: {}", arenas[index].arena_id(), arena.error().message));
      return copier.skip_arena();
    }
    if (!arena) {
      return make_error(arena.error().code, "arena_id={}: {}", arenas[index].arena_id(),
                        arena.error().message);
    }
    const std::lock_guard lock(mutex);
    const std::string entry = BackupDirectory::get_entry_name(arenas[index]);
    if (const std::optional<pb::ArenaRecord>& record = *arena) {
      ++summary.arena_count;
      summary.experiment_count += record->experiments_size();
      plan->manifest.revisions[entry] = get_revision(*record);
    } else {
      plan->manifest.revisions.erase(entry);
    }
    summary.copied_arena_count += copier.get_copied_bytes() != 0 ? 1 : 0;
    summary.copied_bytes += copier.get_copied_bytes();
    on_progress(summary.arena_count, arenas.size());
    return {};
  };
  const Result<void> copied = run_in_parallel(client.get_endpoint(), arenas.size(), copy_arena);
  // Also after a failure, so that the next run skips the arenas that were copied.
  const Result<void> flushed = writer.flush();
  TICKARENA_RETURN_IF_ERROR(copied);
  TICKARENA_RETURN_IF_ERROR(flushed);
  // The batch of `flush_on_stop` may have failed.
  if (stop_token.stop_requested()) {
    return make_error(ErrorCode::kUnavailable, "the backup was interrupted; run it again");
  }
  TICKARENA_RETURN_IF_ERROR(directory->write_manifest(plan->manifest));
  TICKARENA_RETURN_IF_ERROR(directory->set_complete(true));
  if (!losses.empty()) {
    return make_error(ErrorCode::kCorruptData,
                      "the backup is complete except for {} arenas that have lost data; {}",
                      losses.size(), *losses.begin());
  }
  if (verifies) {
    TICKARENA_RETURN_IF_ERROR(directory->verify_retired_entries());
  }
  return pruned_count.map([&](size_t count) {
    summary.pruned_arena_count = count;
    return summary;
  });
}

}  // namespace tickarena

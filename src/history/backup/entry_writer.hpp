#pragma once

#include <chrono>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "history/backup/backup_directory.hpp"

namespace tickarena {

/// One arena's files that have temporary names and are not durable yet.
struct StagedEntry {
  std::string name;
  std::set<std::string> blob_names;
  size_t size_bytes = 0;
};

/// Replaces the entries of a backup atomically. If they are many, thousands of them share each
/// sync; otherwise each file is synced when it is written. Thread-safe for distinct entries.
class EntryWriter {
 public:
  /// `entry_count` is the number of entries that may be written.
  EntryWriter(const BackupDirectory& directory, size_t entry_count);

  /// The directory has the blob at once, unless its name is added to `entry.blob_names`.
  Result<void> write_blob(StagedEntry& entry, const std::string& name, ByteView frame) const;
  /// Has the effect of BackupDirectory::commit_record() by the end of the next flush(). An error
  /// may concern other entries.
  Result<void> commit_record(StagedEntry entry, const pb::ArenaRecord& arena);
  /// For an entry that gets no new record. The directory has its blobs after this call.
  Result<void> commit_blobs(StagedEntry& entry) const;
  /// Commits the records of all calls of commit_record() that have returned.
  Result<void> flush();

 private:
  struct PendingEntry {
    StagedEntry files;
    /// The blobs that the new record refers to.
    std::vector<std::string> used_names;
  };

  Result<void> publish_blobs(const StagedEntry& entry) const;
  Result<void> commit_batch(const std::vector<PendingEntry>& batch) const;

  const BackupDirectory& directory_;
  /// Null if each file is synced.
  const std::unique_ptr<BulkWriter> bulk_writer_;
  /// Held throughout flush(), and locked before `mutex_`.
  std::mutex flush_mutex_;
  std::mutex mutex_;
  std::vector<PendingEntry> batch_;
  size_t batch_bytes_ = 0;
  std::chrono::steady_clock::time_point batch_start_time_ = std::chrono::steady_clock::now();
  /// True from the record that reaches a limit until its thread has taken the batch.
  bool is_flush_requested_ = false;
};

}  // namespace tickarena

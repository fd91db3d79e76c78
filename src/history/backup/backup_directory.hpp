#pragma once

#include <chrono>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/file_system.hpp"
#include "base/ids.hpp"
#include "history/backup/backup_manifest.hpp"
#include "proto/partition.pb.h"
#include "runtime/bulk_writer.hpp"

namespace tickarena {

/// See ArenaRecord.blob_digests.
using BlobDigests = google::protobuf::Map<std::string, uint64_t>;

/// The files of a backup (docs/backup.md), locked against other processes. Each arena has a
/// directory, named by get_entry_name(), with its record and its blobs. Thread-safe for distinct
/// entries.
class BackupDirectory {
 public:
  /// Fails with kUnsupportedVersion if `path` holds anything but a backup of a known format. An
  /// empty or missing directory is initialized if `may_create`.
  static Result<BackupDirectory> open(const std::string& path, bool may_create);

  /// Includes the history id and the log generation, because another cluster, or this one after a
  /// forced recovery, may give the same id to other ticks.
  [[nodiscard]] static std::string get_entry_name(const pb::ArenaDescription& arena);
  /// Returns the log generation in which `record`, the entry's, was copied.
  [[nodiscard]] static uint64_t get_log_generation(const std::string& entry,
                                                   const pb::ArenaRecord& record);
  /// True if `entry` was copied from `arena`, possibly before a forced recovery.
  [[nodiscard]] static bool is_entry_of_any_generation(const std::string& entry,
                                                       const pb::ArenaDescription& arena);
  /// Listings omit the files of other programs, such as .DS_Store.
  Result<std::vector<std::string>> list_entries() const;
  Result<std::vector<std::string>> list_retired_entries() const;
  /// Moves the entry of a deleted arena to where a restore ignores it. An entry that was retired
  /// before is merged with it, and the newer record stays.
  Result<void> retire_entry(const std::string& entry) const;
  [[nodiscard]] bool has_retired_record(const std::string& entry) const;
  Result<pb::ArenaRecord> read_retired_record(const std::string& entry) const;
  /// Copying a backup over an older copy leaves an outdated entry beside the retired one.
  [[nodiscard]] bool may_be_superseded(const std::string& entry) const;
  /// Returns the entries of `arena_id`, also retired ones, and makes those readable.
  Result<std::vector<std::string>> select_entries(ArenaId arena_id);
  /// Erases the entries that an earlier call found retired at least `retention` ago, and returns
  /// their number. An error for one entry does not keep the others.
  Result<size_t> prune_retired_entries(std::chrono::seconds retention) const;
  /// Returns the first damage in a retired entry, which no cluster can repair.
  Result<void> verify_retired_entries();

  /// Fails with kNotFound if the entry's first backup was interrupted.
  Result<pb::ArenaRecord> read_record(const std::string& entry) const;
  /// Makes the entry's blobs durable, replaces its record, and then deletes the other blobs.
  Result<void> commit_record(const std::string& entry, const pb::ArenaRecord& arena) const;

  Result<std::vector<std::string>> list_blobs(const std::string& entry) const;
  /// Fails with kCorruptData also if `digests` has another value for `name`.
  Result<Bytes> read_blob(const std::string& entry, const std::string& name,
                          const BlobDigests& digests = {}) const;
  Result<void> write_blob(const std::string& entry, const std::string& name, ByteView frame) const;

  /// The steps of write_blob() and commit_record() without their syncs, for EntryWriter. A staged
  /// file has a temporary name until it is published.
  [[nodiscard]] std::unique_ptr<BulkWriter> open_bulk_writer() const;
  static Result<void> stage_blob(const BulkWriter& writer, const std::string& entry,
                                 const std::string& name, ByteView frame);
  static Result<void> stage_record(const BulkWriter& writer, const std::string& entry,
                                   const pb::ArenaRecord& arena);
  Result<void> publish_blob(const std::string& entry, const std::string& name) const;
  Result<void> publish_record(const std::string& entry) const;
  Result<void> remove_unused_blobs(const std::string& entry,
                                   std::vector<std::string> used_names) const;

  Result<RevocationTimes> read_revocations() const;
  /// False for format version 1, in which nothing shows a missing arena or a changed revocation.
  [[nodiscard]] bool has_manifest() const { return has_manifest_; }
  /// Returns an empty manifest for format version 1, which has none.
  Result<BackupManifest> read_manifest() const;
  /// Also writes the revocations, and raises the format version.
  Result<void> write_manifest(const BackupManifest& manifest);

  /// Returns the highest log generation that a restore of this directory began, or 0 if unknown.
  [[nodiscard]] uint64_t read_restore_generation() const;
  Result<void> write_restore_generation(uint64_t generation) const;

  /// Whether the latest backup into the directory ran to its end.
  [[nodiscard]] bool is_complete() const;
  Result<void> set_complete(bool is_complete) const;

 private:
  BackupDirectory(std::string path, std::unique_ptr<FileSystem> file_system, bool has_manifest)
      : path_(std::move(path)), file_system_(std::move(file_system)), has_manifest_(has_manifest) {}

  [[nodiscard]] std::string get_directory(const std::string& entry) const;
  [[nodiscard]] bool is_retired_record_newer(const std::string& entry) const;
  /// Erases such an outdated entry, except for the files that the retired one lacks.
  Result<void> discard_superseded_entry(const std::string& entry) const;
  Result<void> erase_directory(const std::string& directory) const;

  std::string path_;
  std::unique_ptr<FileSystem> file_system_;
  bool has_manifest_;
  std::set<std::string> selected_retired_entries_;
};

/// Removes the reference of `arena` to the checkpoint blob `name`.
void drop_checkpoint(const std::string& name, pb::ArenaRecord& arena);

}  // namespace tickarena

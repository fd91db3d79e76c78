#include "history/backup/entry_writer.hpp"

#include <utility>

#include "history/records/arena_blobs.hpp"

namespace tickarena {
namespace {

/// A sync of the file system also waits for other programs' writes, which few entries do not repay.
constexpr size_t kBulkEntryCountMin = 256;
/// A batch is committed at any of these limits. They bound the work that a killed process loses.
constexpr size_t kBatchEntryCountMax = 8192;
constexpr size_t kBatchBytesMax = size_t{256} << 20;
constexpr std::chrono::seconds kBatchDurationMax{30};

}  // namespace

EntryWriter::EntryWriter(const BackupDirectory& directory, size_t entry_count)
    : directory_(directory),
      bulk_writer_(entry_count >= kBulkEntryCountMin ? directory.open_bulk_writer() : nullptr) {}

Result<void> EntryWriter::write_blob(StagedEntry& entry, const std::string& name,
                                     ByteView frame) const {
  if (bulk_writer_ == nullptr) {
    return directory_.write_blob(entry.name, name, frame);
  }
  return BackupDirectory::stage_blob(*bulk_writer_, entry.name, name, frame).map([&] {
    entry.blob_names.insert(name);
    entry.size_bytes += frame.size();
  });
}

Result<void> EntryWriter::commit_record(StagedEntry entry, const pb::ArenaRecord& arena) {
  if (bulk_writer_ == nullptr) {
    return directory_.commit_record(entry.name, arena);
  }
  TICKARENA_RETURN_IF_ERROR(BackupDirectory::stage_record(*bulk_writer_, entry.name, arena));
  std::vector<std::string> used_names = list_arena_blobs(arena);
  std::unique_lock lock(mutex_);
  batch_bytes_ += entry.size_bytes;
  batch_.push_back({std::move(entry), std::move(used_names)});
  const bool is_due = batch_.size() >= kBatchEntryCountMax || batch_bytes_ >= kBatchBytesMax ||
                      std::chrono::steady_clock::now() - batch_start_time_ >= kBatchDurationMax;
  if (!is_due || std::exchange(is_flush_requested_, true)) {
    return {};
  }
  lock.unlock();
  return flush();
}

Result<void> EntryWriter::commit_blobs(StagedEntry& entry) const {
  if (entry.blob_names.empty()) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(bulk_writer_->sync_file_system());
  return publish_blobs(entry).map([&] { entry.blob_names.clear(); });
}

Result<void> EntryWriter::flush() {
  if (bulk_writer_ == nullptr) {
    return {};
  }
  const std::lock_guard flush_lock(flush_mutex_);
  std::unique_lock lock(mutex_);
  const std::vector<PendingEntry> batch = std::exchange(batch_, {});
  batch_bytes_ = 0;
  batch_start_time_ = std::chrono::steady_clock::now();
  is_flush_requested_ = false;
  lock.unlock();
  // Even an empty batch syncs, because a killed backup can leave records that are not durable.
  return commit_batch(batch);
}

Result<void> EntryWriter::publish_blobs(const StagedEntry& entry) const {
  for (const std::string& name : entry.blob_names) {
    TICKARENA_RETURN_IF_ERROR(directory_.publish_blob(entry.name, name));
  }
  return {};
}

Result<void> EntryWriter::commit_batch(const std::vector<PendingEntry>& batch) const {
  // Content precedes its name, blobs their record, and a record the deletion of the old blobs.
  TICKARENA_RETURN_IF_ERROR(bulk_writer_->sync_file_system());
  if (batch.empty()) {
    return {};
  }
  for (const PendingEntry& entry : batch) {
    TICKARENA_RETURN_IF_ERROR(publish_blobs(entry.files));
  }
  TICKARENA_RETURN_IF_ERROR(bulk_writer_->sync_file_system());
  for (const PendingEntry& entry : batch) {
    TICKARENA_RETURN_IF_ERROR(directory_.publish_record(entry.files.name));
  }
  TICKARENA_RETURN_IF_ERROR(bulk_writer_->sync_file_system());
  for (const PendingEntry& entry : batch) {
    TICKARENA_RETURN_IF_ERROR(directory_.remove_unused_blobs(entry.files.name, entry.used_names));
  }
  return {};
}

}  // namespace tickarena

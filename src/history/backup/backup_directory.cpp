#include "history/backup/backup_directory.hpp"

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <thread>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/history_chunk.hpp"
#include "log/storage/blob_file.hpp"
#include "log/storage/whole_file.hpp"
#include "runtime/posix_file_system.hpp"

namespace tickarena {
namespace {

constexpr const char* kFormatFile = "format";
constexpr ByteView kSignature = "tickarena backup 2\n";
constexpr ByteView kVersion1Signature = "tickarena backup 1\n";
constexpr const char* kManifestFile = "manifest.json";
constexpr const char* kStatusFile = "status";
constexpr ByteView kCompleteStatus = "complete\n";
constexpr const char* kRevocationsFile = "revocations.json";
/// A manifest that has only `served_generation`.
constexpr const char* kRestoreFile = "last_restore.json";
constexpr const char* kRecordFile = "record";
/// In a retired entry: seconds since 1970.
constexpr const char* kDeletionTimeFile = "deleted_at";

/// The checksum of a file covers its entry and its name.
BlobKey get_key(const std::string& entry, const std::string& name) {
  return {.shard = get_shard(get_blob_arena_id(entry)), .name = fmt::format("{}/{}", entry, name)};
}

constexpr size_t kHistoryDigitCount = 16;

/// Returns the sum of the history id and the log generation.
uint64_t parse_history(std::string_view entry) {
  uint64_t history = 0;
  std::from_chars(entry.end() - std::min(entry.size(), kHistoryDigitCount), entry.end(), history,
                  16);
  return history;
}

std::string format_entry_name(ArenaId arena_id, uint64_t history) {
  return fmt::format("{}-{:016x}", arena_id, history);
}

std::vector<std::string> filter_entry_names(std::vector<std::string> names) {
  std::erase_if(names, [](const std::string& name) {
    return name != format_entry_name(get_blob_arena_id(name), parse_history(name));
  });
  return names;
}

bool is_entry_file(const std::string& entry, const std::string& name) {
  return name == kRecordFile || name.starts_with(fmt::format("{}.", get_blob_arena_id(entry)));
}

/// True for what file systems, file managers and indexers put into an empty directory.
bool is_system_file(const std::string& name) {
  return name.find_first_of(".@#$") == 0 || name == "lost+found" || name == "Thumbs.db" ||
         name == "desktop.ini" || name == "System Volume Information";
}

/// Waits for an overlapping backup or restore to end.
Result<std::unique_ptr<FileSystem>> lock_directory(const std::string& path) {
  constexpr std::chrono::seconds kLockTimeout{60};
  constexpr std::chrono::milliseconds kRetryDelay{100};
  for (const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
       std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kRetryDelay)) {
    if (auto locked = open_data_directory(path);
        locked || locked.error().code != ErrorCode::kUnavailable) {
      return locked;
    }
  }
  return make_error(ErrorCode::kUnavailable, "{} is still in use by another process after {} s",
                    path, kLockTimeout.count());
}

template <typename Decode>
auto decode_file(FileSystem& file_system, const char* path, Decode decode) {
  return read_file(file_system, path).and_then([&](const Bytes& text) {
    return decode(text).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", path, error.message)};
    });
  });
}

Result<Bytes> read_entry_blob(FileSystem& file_system, const std::string& directory,
                              const std::string& entry, const std::string& name) {
  const std::string path = fmt::format("{}/{}", directory, name);
  const Result<Bytes> file = read_file(file_system, path);
  TICKARENA_RETURN_IF_ERROR(file);
  const Result<ByteView> frame = decode_blob_file(get_key(entry, name), *file);
  if (!frame) {
    return make_error(frame.error().code, "{} has {}", path,
                      frame.error().code == ErrorCode::kCorruptData ? "a wrong checksum"
                                                                    : "an unknown format version");
  }
  return Bytes(*frame);
}

Result<pb::ArenaRecord> read_entry_record(FileSystem& file_system, const std::string& directory,
                                          const std::string& entry) {
  return read_entry_blob(file_system, directory, entry, kRecordFile)
      .and_then(decompress_blob)
      .and_then(parse_arena_record);
}

}  // namespace

Result<BackupDirectory> BackupDirectory::open(const std::string& path, bool may_create) {
  if (std::error_code error; !may_create && !std::filesystem::is_directory(path, error)) {
    return make_error(ErrorCode::kNotFound, "{} is not a directory", path);
  }
  Result<std::unique_ptr<FileSystem>> file_system = lock_directory(path);
  TICKARENA_RETURN_IF_ERROR(file_system);
  Result<std::vector<std::string>> names = (*file_system)->list_directory("");
  TICKARENA_RETURN_IF_ERROR(names);
  std::erase(*names, fmt::format("{}{}", kFormatFile, kTemporarySuffix));
  std::erase_if(*names, is_system_file);
  if (names->empty() && may_create) {
    TICKARENA_RETURN_IF_ERROR(replace_file(**file_system, kFormatFile, kSignature));
    TICKARENA_RETURN_IF_ERROR((*file_system)->sync_directory(""));
  }
  const Result<Bytes> signature = read_file(**file_system, kFormatFile);
  if (!signature && signature.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(signature.error());
  }
  const bool has_manifest = signature.value_or("") == kSignature;
  if (!has_manifest && signature.value_or("") != kVersion1Signature) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} is not a tickarena backup of version 1 or 2", path);
  }
  return BackupDirectory(path, std::move(*file_system), has_manifest);
}

std::string BackupDirectory::get_entry_name(const pb::ArenaDescription& arena) {
  return format_entry_name({arena.arena_id()}, arena.history_id() + arena.log_generation());
}

uint64_t BackupDirectory::get_log_generation(const std::string& entry,
                                             const pb::ArenaRecord& record) {
  return parse_history(entry) - record.properties().history_id();
}

bool BackupDirectory::is_entry_of_any_generation(const std::string& entry,
                                                 const pb::ArenaDescription& arena) {
  return parse_history(entry) - arena.history_id() <= arena.log_generation();
}

Result<std::vector<std::string>> BackupDirectory::list_entries() const {
  return file_system_->list_directory("arenas").map(filter_entry_names);
}

Result<void> BackupDirectory::retire_entry(const std::string& entry) const {
  // Creating a file also creates its directory.
  TICKARENA_RETURN_IF_ERROR(file_system_->open_file("deleted/.keep", OpenMode::kCreate));
  if (may_be_superseded(entry) && is_retired_record_newer(entry)) {
    return discard_superseded_entry(entry);
  }
  // A rename replaces only an empty directory, so the files of an earlier retirement move back.
  const std::string retired_directory = "deleted/" + entry;
  const Result<std::vector<std::string>> names = file_system_->list_directory(retired_directory);
  TICKARENA_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const std::string retired_path = fmt::format("{}/{}", retired_directory, name);
    if (is_entry_file(entry, name) && !read_blob(entry, name)) {
      TICKARENA_RETURN_IF_ERROR(file_system_->rename_file(
          retired_path, fmt::format("{}/{}", get_directory(entry), name)));
    }
  }
  TICKARENA_RETURN_IF_ERROR(erase_directory(retired_directory));
  TICKARENA_RETURN_IF_ERROR(file_system_->rename_file(get_directory(entry), retired_directory));
  TICKARENA_RETURN_IF_ERROR(file_system_->sync_directory("deleted"));
  return file_system_->sync_directory("arenas");
}

bool BackupDirectory::has_retired_record(const std::string& entry) const {
  return read_file(*file_system_, fmt::format("deleted/{}/{}", entry, kRecordFile)).has_value();
}

Result<pb::ArenaRecord> BackupDirectory::read_retired_record(const std::string& entry) const {
  return read_entry_record(*file_system_, "deleted/" + entry, entry);
}

bool BackupDirectory::may_be_superseded(const std::string& entry) const {
  // A retirement removes the entry from the manifest, so a listed one was copied after it.
  return has_retired_record(entry) &&
         !read_manifest().value_or(BackupManifest()).revisions.contains(entry);
}

bool BackupDirectory::is_retired_record_newer(const std::string& entry) const {
  const Result<uint64_t> revision =
      read_entry_record(*file_system_, "arenas/" + entry, entry).map(get_revision);
  const Result<uint64_t> retired_revision = read_retired_record(entry).map(get_revision);
  return retired_revision &&
         (revision ? *revision < *retired_revision : revision.error().code == ErrorCode::kNotFound);
}

Result<void> BackupDirectory::discard_superseded_entry(const std::string& entry) const {
  const std::string retired_directory = "deleted/" + entry;
  const Result<std::vector<std::string>> names = list_blobs(entry);
  TICKARENA_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!read_entry_blob(*file_system_, retired_directory, entry, name)) {
      TICKARENA_RETURN_IF_ERROR(
          file_system_->rename_file(fmt::format("{}/{}", get_directory(entry), name),
                                    fmt::format("{}/{}", retired_directory, name)));
    }
  }
  TICKARENA_RETURN_IF_ERROR(file_system_->sync_directory(retired_directory));
  TICKARENA_RETURN_IF_ERROR(erase_directory(get_directory(entry)));
  return file_system_->sync_directory("arenas");
}

Result<void> BackupDirectory::erase_directory(const std::string& directory) const {
  std::error_code error;
  std::filesystem::remove_all(fmt::format("{}/{}", path_, directory), error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot remove {}: {}", directory, error.message());
  }
  return {};
}

std::string BackupDirectory::get_directory(const std::string& entry) const {
  return (selected_retired_entries_.contains(entry) ? "deleted/" : "arenas/") + entry;
}

Result<std::vector<std::string>> BackupDirectory::list_retired_entries() const {
  return file_system_->list_directory("deleted").map(filter_entry_names);
}

Result<std::vector<std::string>> BackupDirectory::select_entries(ArenaId arena_id) {
  for (const bool is_retired : {false, true}) {
    Result<std::vector<std::string>> entries = is_retired ? list_retired_entries() : list_entries();
    TICKARENA_RETURN_IF_ERROR(entries);
    std::erase_if(*entries,
                  [&](const std::string& entry) { return get_blob_arena_id(entry) != arena_id; });
    for (const std::string& entry : *entries) {
      // A damaged record may be the newer one, so the restore has to report it.
      if (is_retired || (may_be_superseded(entry) &&
                         (is_retired_record_newer(entry) || !read_retired_record(entry)))) {
        selected_retired_entries_.insert(entry);
      }
    }
    if (!entries->empty()) {
      return entries;
    }
  }
  return make_error(ErrorCode::kNotFound, "the backup has no arena_id={}", arena_id);
}

Result<size_t> BackupDirectory::prune_retired_entries(std::chrono::seconds retention) const {
  const Result<std::vector<std::string>> entries = list_retired_entries();
  TICKARENA_RETURN_IF_ERROR(entries);
  const int64_t unix_s = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  size_t pruned_count = 0;
  Result<void> first_failure;
  for (const std::string& entry : *entries) {
    const std::string time_path = fmt::format("deleted/{}/{}", entry, kDeletionTimeFile);
    const Bytes text = read_file(*file_system_, time_path).value_or("");
    int64_t deleted_at_unix_s = unix_s;
    const bool has_time =
        text.ends_with('\n') &&
        std::from_chars(text.data(), &text.back(), deleted_at_unix_s).ptr == &text.back();
    Result<void> result;
    if ((has_time ? deleted_at_unix_s : unix_s) <= unix_s - retention.count()) {
      result = erase_directory("deleted/" + entry).map([&] { ++pruned_count; });
    } else if (!has_time) {
      result = replace_file(*file_system_, time_path, fmt::format("{}\n", unix_s));
    }
    first_failure = first_failure ? result : first_failure;
  }
  return first_failure.map([&] { return pruned_count; });
}

Result<void> BackupDirectory::verify_retired_entries() {
  const Result<std::vector<std::string>> entries = list_retired_entries();
  TICKARENA_RETURN_IF_ERROR(entries);
  selected_retired_entries_.insert(entries->begin(), entries->end());
  for (const std::string& entry : *entries) {
    const Result<pb::ArenaRecord> record = read_record(entry);
    // The arena was deleted before its first copy was complete.
    if (!record && record.error().code == ErrorCode::kNotFound) {
      continue;
    }
    TICKARENA_RETURN_IF_ERROR(record);
    for (const std::string& name : list_arena_blobs(*record)) {
      TICKARENA_RETURN_IF_ERROR(read_blob(entry, name, record->blob_digests()));
    }
  }
  return {};
}

Result<pb::ArenaRecord> BackupDirectory::read_record(const std::string& entry) const {
  return read_entry_record(*file_system_, get_directory(entry), entry);
}

Result<void> BackupDirectory::commit_record(const std::string& entry,
                                            const pb::ArenaRecord& arena) const {
  const std::string directory = get_directory(entry);
  TICKARENA_RETURN_IF_ERROR(file_system_->sync_directory(directory));
  TICKARENA_RETURN_IF_ERROR(
      write_blob(entry, kRecordFile, compress_blob(serialize_arena_record(arena))));
  TICKARENA_RETURN_IF_ERROR(file_system_->sync_directory(directory));
  return remove_unused_blobs(entry, list_arena_blobs(arena));
}

std::unique_ptr<BulkWriter> BackupDirectory::open_bulk_writer() const {
  return BulkWriter::open(path_ + "/arenas");
}

Result<void> BackupDirectory::stage_blob(const BulkWriter& writer, const std::string& entry,
                                         const std::string& name, ByteView frame) {
  return writer.write_file(entry, name + std::string(kTemporarySuffix),
                           encode_blob_file(get_key(entry, name), frame));
}

Result<void> BackupDirectory::stage_record(const BulkWriter& writer, const std::string& entry,
                                           const pb::ArenaRecord& arena) {
  return stage_blob(writer, entry, kRecordFile, compress_blob(serialize_arena_record(arena)));
}

Result<void> BackupDirectory::publish_blob(const std::string& entry,
                                           const std::string& name) const {
  const std::string path = fmt::format("{}/{}", get_directory(entry), name);
  return file_system_->rename_file(path + std::string(kTemporarySuffix), path);
}

Result<void> BackupDirectory::publish_record(const std::string& entry) const {
  return publish_blob(entry, kRecordFile);
}

Result<void> BackupDirectory::remove_unused_blobs(const std::string& entry,
                                                  std::vector<std::string> used_names) const {
  const std::string directory = get_directory(entry);
  used_names.emplace_back(kRecordFile);
  std::ranges::sort(used_names);
  const Result<std::vector<std::string>> names = list_blobs(entry);
  TICKARENA_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!std::ranges::binary_search(used_names, name)) {
      TICKARENA_RETURN_IF_ERROR(file_system_->remove_file(fmt::format("{}/{}", directory, name)));
    }
  }
  return {};
}

Result<std::vector<std::string>> BackupDirectory::list_blobs(const std::string& entry) const {
  return file_system_->list_directory(get_directory(entry))
      .map([&](std::vector<std::string> names) {
        std::erase_if(names, [&](const std::string& name) { return !is_entry_file(entry, name); });
        return names;
      });
}

Result<Bytes> BackupDirectory::read_blob(const std::string& entry, const std::string& name,
                                         const BlobDigests& digests) const {
  Result<Bytes> frame = read_entry_blob(*file_system_, get_directory(entry), entry, name);
  if (const auto digest = digests.find(name);
      frame && digest != digests.end() && digest->second != hash_bytes(*frame)) {
    return make_error(ErrorCode::kCorruptData,
                      "{}/{} differs from the digest in its record, so this copy mixes two backups",
                      get_directory(entry), name);
  }
  return frame;
}

Result<void> BackupDirectory::write_blob(const std::string& entry, const std::string& name,
                                         ByteView frame) const {
  return replace_file(*file_system_, fmt::format("{}/{}", get_directory(entry), name),
                      encode_blob_file(get_key(entry, name), frame));
}

Result<RevocationTimes> BackupDirectory::read_revocations() const {
  return decode_file(*file_system_, kRevocationsFile,
                     [this](ByteView text) { return decode_revocations(text, has_manifest_); });
}

Result<BackupManifest> BackupDirectory::read_manifest() const {
  return has_manifest_ ? decode_file(*file_system_, kManifestFile, decode_manifest)
                       : BackupManifest();
}

Result<void> BackupDirectory::write_manifest(const BackupManifest& manifest) {
  TICKARENA_RETURN_IF_ERROR(replace_file(*file_system_, kManifestFile, encode_manifest(manifest)));
  TICKARENA_RETURN_IF_ERROR(
      replace_file(*file_system_, kRevocationsFile, encode_revocations(manifest.revocations)));
  TICKARENA_RETURN_IF_ERROR(file_system_->sync_directory(""));
  if (!has_manifest_) {
    TICKARENA_RETURN_IF_ERROR(replace_file(*file_system_, kFormatFile, kSignature));
    has_manifest_ = true;
  }
  return {};
}

uint64_t BackupDirectory::read_restore_generation() const {
  return decode_file(*file_system_, kRestoreFile, decode_manifest)
      .value_or(BackupManifest())
      .served_generation;
}

Result<void> BackupDirectory::write_restore_generation(uint64_t generation) const {
  return replace_file(*file_system_, kRestoreFile,
                      encode_manifest({.served_generation = generation}))
      .and_then([this] { return file_system_->sync_directory(""); });
}

bool BackupDirectory::is_complete() const {
  return read_file(*file_system_, kStatusFile).value_or("") == kCompleteStatus;
}

Result<void> BackupDirectory::set_complete(bool is_complete) const {
  return replace_file(*file_system_, kStatusFile, is_complete ? kCompleteStatus : "incomplete\n")
      .and_then([this] { return file_system_->sync_directory(""); });
}

void drop_checkpoint(const std::string& name, pb::ArenaRecord& arena) {
  const auto has_name = [&](const pb::CheckpointRecord& checkpoint) {
    return get_checkpoint_name({arena.arena_id()}, {checkpoint.tick()}) == name;
  };
  for (auto* checkpoints : {arena.mutable_checkpoints(), arena.mutable_kept_checkpoints()}) {
    checkpoints->erase(std::remove_if(checkpoints->begin(), checkpoints->end(), has_name),
                       checkpoints->end());
  }
}

}  // namespace tickarena

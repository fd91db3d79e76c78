#include "roles/sequencer/storage/isolation_manifest.hpp"

#include <algorithm>
#include <set>
#include <sstream>
#include <string>

#include "base/hash.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "log/storage/blob_file.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

/// Returns a path in the partition's quarantine, whose layout docs/storage.md specifies.
std::string format_quarantine_path(PartitionId partition_id, const std::string& relative_path) {
  return fmt::format("quarantine/{}/{}", partition_id, relative_path);
}

std::string format_manifest_path(PartitionId partition_id) {
  return format_quarantine_path(partition_id, "isolation-manifest");
}

/// The manifest's first line. Each further line has a blob name and its read_fingerprint().
std::string format_manifest_header(const PartitionStatus& status) {
  return fmt::format("log_id={} snapshot={}:{} last={}:{}", status.log_id.value,
                     status.snapshot_term.value, status.snapshot_index.value,
                     status.last_term.value, status.last_index.value);
}

/// Returns a hash of the checksum that ends the blob file at `path`, without reading the content.
Result<uint64_t> read_fingerprint(FileSystem& file_system, const std::string& path) {
  constexpr uint64_t kChecksumBytes = 8;
  const auto file = file_system.open_file(path, OpenMode::kExisting);
  TICKARENA_RETURN_IF_ERROR(file);
  const Result<Bytes> checksum = (*file)->get_size().and_then([&](uint64_t size) {
    return (*file)->read(size - std::min(size, kChecksumBytes), kChecksumBytes);
  });
  TICKARENA_RETURN_IF_ERROR(checksum);
  return hash_bytes(*checksum);
}

}  // namespace

Result<void> write_isolation_manifest(FileSystem& file_system, const PartitionStatus& status,
                                      uint64_t generation) {
  const PartitionId partition_id = status.partition_id;
  const std::string directory = format_quarantine_path(partition_id, std::to_string(generation));
  const auto shards = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(shards);
  std::string manifest = format_manifest_header(status) + '\n';
  for (const std::string& shard : *shards) {
    const auto names = file_system.list_directory(fmt::format("{}/{}", directory, shard));
    TICKARENA_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (const auto fingerprint =
              read_fingerprint(file_system, fmt::format("{}/{}/{}", directory, shard, name))) {
        manifest += fmt::format("{} {}\n", name, *fingerprint);
      }
    }
  }
  TICKARENA_RETURN_IF_ERROR(
      replace_file(file_system, format_manifest_path(partition_id), manifest));
  return file_system.sync_directory(fmt::format("quarantine/{}", partition_id));
}

Result<void> revert_isolation(FileSystem& file_system, const PartitionStatus& status) {
  const PartitionId partition_id = status.partition_id;
  const Result<Bytes> manifest = read_file(file_system, format_manifest_path(partition_id));
  if (!manifest && manifest.error().code == ErrorCode::kNotFound) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(manifest);
  std::istringstream lines(*manifest);
  std::string line;
  if (!std::getline(lines, line) || line != format_manifest_header(status)) {
    return remove_isolation_manifest(file_system, partition_id);
  }
  std::set<std::string> directories;
  while (std::getline(lines, line)) {
    std::string name;
    uint64_t fingerprint = 0;
    std::istringstream(line) >> name >> fingerprint;
    const BlobKey key{partition_id, get_shard(get_blob_arena_id(name)), name};
    const std::string path =
        format_quarantine_path(partition_id, fmt::format("unverified/{}/{}", key.shard, name));
    // After an incomplete isolation, `path` can still hold the blob of an earlier log.
    if (const Result<Bytes> existing = read_blob_file(file_system, key);
        existing || existing.error().code != ErrorCode::kNotFound ||
        read_fingerprint(file_system, path) != fingerprint) {
      continue;
    }
    if (const Result<Bytes> file = read_file(file_system, path);
        file && decode_blob_file(key, *file)) {
      TICKARENA_RETURN_IF_ERROR(write_blob_file(file_system, key, *file));
      directories.insert(get_blob_directory(key));
    }
  }
  for (const std::string& directory : directories) {
    TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(directory));
  }
  return {};
}

Result<void> remove_isolation_manifest(FileSystem& file_system, PartitionId partition_id) {
  return file_system.remove_file(format_manifest_path(partition_id));
}

}  // namespace tickarena

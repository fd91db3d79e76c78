#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/file_system.hpp"
#include "base/ids.hpp"

namespace tickarena {

/// Identifies a blob on any member of its partition.
struct BlobKey {
  PartitionId partition_id;
  /// Selects the directory. The owner derives it from `name`.
  uint64_t shard = 0;
  /// A file name that does not end in ".tmp". It determines the content, up to compression.
  std::string name;

  auto operator<=>(const BlobKey&) const = default;
};

[[nodiscard]] std::string get_blob_directory(PartitionId partition_id, uint64_t shard);
[[nodiscard]] std::string get_blob_directory(const BlobKey& key);

/// Returns the file content for a blob: a version, a checksum that covers `key`, and `content`.
[[nodiscard]] Bytes encode_blob_file(const BlobKey& key, ByteView content);

/// Returns the blob within `file`. Fails with kCorruptData, or with kUnsupportedVersion if an
/// intact file has an unknown version.
Result<ByteView> decode_blob_file(const BlobKey& key, ByteView file);

/// Returns the checksum that `file` stores, without verifying it.
[[nodiscard]] uint64_t get_stored_checksum(ByteView file);

/// Returns the checksums that the damaged file of `key` may have had, or none if it cannot be read.
/// They include the original one unless both the content and the checksum are damaged. Blocks.
[[nodiscard]] std::vector<uint64_t> list_possible_checksums(FileSystem& file_system,
                                                            const BlobKey& key);

/// Returns the whole verified file of `key`. Blocks.
Result<Bytes> read_blob_file(FileSystem& file_system, const BlobKey& key,
                             OpenMode mode = OpenMode::kExisting);

/// Writes `file` durably and atomically, except for its directory entry: the caller completes a
/// batch by syncing get_blob_directory(). Blocks.
Result<void> write_blob_file(FileSystem& file_system, const BlobKey& key, ByteView file);

/// Blocks.
Result<void> remove_blob_file(FileSystem& file_system, const BlobKey& key);

/// Returns the directories that hold blobs, of one partition or of all. Blocks.
Result<std::vector<std::pair<PartitionId, uint64_t>>> list_blob_shards(
    FileSystem& file_system, std::optional<PartitionId> partition_id = {});

/// Returns the sorted names of a shard's blobs. Blocks.
Result<std::vector<std::string>> list_blob_files(FileSystem& file_system, PartitionId partition_id,
                                                 uint64_t shard);

/// Returns the sorted names of a shard's blobs, after making them durable and deleting the remains
/// of interrupted writes. No write may run meanwhile. Blocks.
Result<std::vector<std::string>> sync_blob_files(FileSystem& file_system, PartitionId partition_id,
                                                 uint64_t shard);

}  // namespace tickarena

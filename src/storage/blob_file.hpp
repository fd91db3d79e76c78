#pragma once

#include <string>

#include "base/ids.hpp"
#include "io/file_system.hpp"

namespace tickarena {

/// Identifies a blob on any member of its partition.
struct BlobKey {
  PartitionId partition_id;
  std::string name;

  auto operator<=>(const BlobKey&) const = default;
};

/// Returns the file content for a blob: a version, a checksum that covers `key`, and `content`.
[[nodiscard]] Bytes encode_blob_file(const BlobKey& key, ByteView content);

/// Returns the blob within `file`. Fails with kCorruptData, or with kUnsupportedVersion if an
/// intact file has an unknown version.
Result<ByteView> decode_blob_file(const BlobKey& key, ByteView file);

/// Returns the whole verified file of `key`. Blocks.
Result<Bytes> read_blob_file(FileSystem& file_system, const BlobKey& key);

/// Writes `file` durably and atomically, except for its directory entry: the caller completes a
/// batch with sync_blob_directory(). Blocks.
Result<void> write_blob_file(FileSystem& file_system, const BlobKey& key, ByteView file);
Result<void> sync_blob_directory(FileSystem& file_system, PartitionId partition_id);

/// Blocks.
Result<void> remove_blob_file(FileSystem& file_system, const BlobKey& key);

/// Returns the stored blobs, after deleting the remains of interrupted writes. Blocks.
Result<std::vector<BlobKey>> list_blob_files(FileSystem& file_system);

}  // namespace tickarena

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
  std::string name;

  auto operator<=>(const BlobKey&) const = default;
};

/// One directory holds the blobs of this many arenas with consecutive serial numbers.
inline constexpr uint64_t kShardArenaCount = 256;

[[nodiscard]] constexpr uint64_t get_shard(ArenaId arena_id) {
  return arena_id.value / kPartitionIdLimit / kShardArenaCount;
}

/// Returns the arena id with which a blob's name begins; 0 if there is none.
[[nodiscard]] ArenaId get_blob_arena_id(std::string_view name);
/// True for checkpoints, for which no member waits. All other blobs are irreplaceable.
[[nodiscard]] bool is_recomputable_blob(std::string_view name);

[[nodiscard]] std::string get_blob_directory(PartitionId partition_id, uint64_t shard);
[[nodiscard]] std::string get_blob_directory(const BlobKey& key);

/// Returns the file content for a blob: a version, a checksum that covers `key`, and `content`.
[[nodiscard]] Bytes encode_blob_file(const BlobKey& key, ByteView content);

/// Returns the blob within `file`. Fails with kCorruptData, or with kUnsupportedVersion if an
/// intact file has an unknown version.
Result<ByteView> decode_blob_file(const BlobKey& key, ByteView file);

/// Returns the whole verified file of `key`. Blocks.
Result<Bytes> read_blob_file(FileSystem& file_system, const BlobKey& key);

/// Writes `file` durably and atomically, except for its directory entry: the caller completes a
/// batch by syncing get_blob_directory(). Blocks.
Result<void> write_blob_file(FileSystem& file_system, const BlobKey& key, ByteView file);

/// Blocks.
Result<void> remove_blob_file(FileSystem& file_system, const BlobKey& key);

/// Returns the directories that hold blobs, of one partition or of all. Blocks.
Result<std::vector<std::pair<PartitionId, uint64_t>>> list_blob_shards(
    FileSystem& file_system, std::optional<PartitionId> partition_id = {});

/// Returns the sorted names of a shard's blobs, after making them durable and deleting the remains
/// of interrupted writes. Blocks.
Result<std::vector<std::string>> list_blob_files(FileSystem& file_system, PartitionId partition_id,
                                                 uint64_t shard);

}  // namespace tickarena

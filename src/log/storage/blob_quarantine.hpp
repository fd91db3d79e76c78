#pragma once

#include <optional>

#include "log/storage/blob_file.hpp"

/// The blobs of a log that a forced recovery abandoned, in quarantine/<partition>/<generation>/.
///
/// The new generation reuses the names of the abandoned entries' blobs for other content. A
/// quarantined copy is therefore valid only for an inherited blob: one that the survivor's state
/// referred to when the generation ended. All functions block.
namespace tickarena {

[[nodiscard]] std::string get_quarantine_root(PartitionId partition_id);
[[nodiscard]] std::string get_quarantine_path(const BlobKey& key, uint64_t generation);

/// Moves all blobs of the partition into the quarantine of `generation`, durably. A different
/// file that an earlier call left under a blob's name becomes <name>.earlier-<number>.
Result<void> quarantine_blob_files(FileSystem& file_system, PartitionId partition_id,
                                   uint64_t generation);

/// Returns the whole verified file.
Result<Bytes> read_quarantined_file(FileSystem& file_system, const BlobKey& key,
                                    uint64_t generation);

/// Records durably that the missing blob `key` is inherited from `generation`.
Result<void> write_inheritance_marker(FileSystem& file_system, const BlobKey& key,
                                      uint64_t generation);
/// Returns the generation that write_inheritance_marker() recorded.
[[nodiscard]] std::optional<uint64_t> find_inherited_generation(FileSystem& file_system,
                                                                const BlobKey& key);

/// Deletes the marker of `key`, and replaces its quarantined copies that equal the durable `file`
/// with hard links to that blob. They then need no space, and outlast its deletion.
void link_quarantined_duplicates(FileSystem& file_system, const BlobKey& key, ByteView file);

}  // namespace tickarena

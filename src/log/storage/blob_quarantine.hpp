#pragma once

#include <optional>

#include "log/storage/blob_file.hpp"

/// The blobs of a log that a forced recovery abandoned, in quarantine/<partition>/<generation>/.
///
/// The new generation reuses the names of the abandoned entries' blobs for other content. A
/// quarantined copy is therefore valid only for an inherited blob: one that the survivor's state
/// referred to when the generation ended.
///
/// A member that needs a snapshot at an upgrade from release 0.1.0 quarantines the blobs of its
/// current generation. If its log shares a prefix with the leader's, they are fallback copies: kept
/// for a manual repair until the member holds all blobs. They are never served, because the logs
/// may have diverged after that prefix. All functions block.
namespace tickarena {

/// Moves all blobs of the partition into the quarantine of `generation`, durably. With
/// `is_fallback` they become fallback copies, unless that quarantine holds other files already.
Result<void> quarantine_blob_files(FileSystem& file_system, PartitionId partition_id,
                                   uint64_t generation, bool is_fallback);

/// Deletes the fallback copies of a member that holds all its blobs. A copy that differs from the
/// member's file stays, as an ordinary quarantined file.
Result<void> remove_fallback_files(FileSystem& file_system, PartitionId partition_id,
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

/// Deletes the marker of `key`, and its quarantined copies that equal the durable `file`.
void remove_quarantined_duplicates(FileSystem& file_system, const BlobKey& key, ByteView file);

}  // namespace tickarena

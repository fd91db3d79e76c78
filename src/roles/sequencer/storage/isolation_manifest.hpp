#pragma once

#include "base/file_system.hpp"
#include "log/consensus/partition_status.hpp"

/// A member isolates the blobs of an unverified log before it saves the snapshot that replaces the
/// log. The manifest names that log and those blobs, so that a restart between the two steps can
/// undo the first. Without a manifest the blobs stay isolated. All functions block.
namespace tickarena {

/// Lists the quarantined blobs of the log of `status`, with their checksums. Precedes
/// isolate_quarantined_files().
Result<void> write_isolation_manifest(FileSystem& file_system, const PartitionStatus& status,
                                      uint64_t generation);

/// If the manifest is of the log of `status`, copies the listed blobs that the member lacks back
/// from their isolation. Otherwise removes the manifest.
Result<void> revert_isolation(FileSystem& file_system, const PartitionStatus& status);

Result<void> remove_isolation_manifest(FileSystem& file_system, PartitionId partition_id);

}  // namespace tickarena

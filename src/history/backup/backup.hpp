#pragma once

#include <cstdint>
#include <stop_token>
#include <string>

#include "history/backup/backup_client.hpp"

namespace tickarena {

struct BackupSummary {
  size_t arena_count = 0;
  size_t experiment_count = 0;
  /// The arenas that had changed since the previous backup.
  size_t copied_arena_count = 0;
  uint64_t copied_bytes = 0;
  /// The arenas of the previous backup that no longer exist.
  size_t deleted_arena_count = 0;
  /// The deleted arenas whose copies were erased.
  size_t pruned_arena_count = 0;
};

/// Brings the backup in `path` up to date, with an admin's `client`. Each arena is copied as it was
/// at one moment during the call, and replaces its earlier copy atomically. With `verifies`, files
/// of earlier backups are reread, and copied again if they are damaged. The copy of a deleted
/// arena is kept for `deleted_retention`. Fails with kConflict, and changes nothing, if the cluster
/// does not continue the backup's history. A stop request on `stop_token` returns once the arenas
/// copied so far are durable, so that its caller can end the process.
Result<BackupSummary> back_up_cluster(ApiClient& client, const std::string& path, bool verifies,
                                      std::chrono::days deleted_retention,
                                      const ProgressObserver& on_progress,
                                      const std::stop_token& stop_token);

}  // namespace tickarena

#pragma once

#include <map>
#include <string>

#include "history/backup/backup_client.hpp"

namespace tickarena {

/// The operator's statement on which cluster wrote a backup.
enum class BackupOrigin { kUnknown, kThisCluster, kOtherCluster };

struct RestoreOptions {
  /// Accepts a cluster that has arenas from another source.
  bool merges = false;
  /// Restores only these, even if they were deleted before the latest backup. Implies `merges`.
  std::vector<uint64_t> arena_ids;
  /// See check_attestations(). Another cluster's sequential arena ids are replaced.
  BackupOrigin origin = BackupOrigin::kUnknown;
  bool is_attested_complete = false;
};

struct RestoreSummary {
  /// The arenas of the backup that the cluster still has.
  size_t skipped_arena_count = 0;
  size_t arena_count = 0;
  size_t experiment_count = 0;
  /// False if the latest backup into the directory was interrupted.
  bool is_backup_complete = false;
  /// False if the backup has no manifest, so that a partial or altered copy would pass.
  bool is_copy_verified = false;
  /// The new id of each arena that could not keep its own.
  std::map<ArenaId, ArenaId> changed_ids;
};

/// Creates the arenas of the backup in `path`, with an admin's `client`. A repetition continues
/// where an interrupted restore ended. Fails with kConflict, unless it merges, if the cluster has
/// an arena from another source. A missing or damaged file, or an arena that the cluster has from
/// an older backup, fails the call after the other arenas are restored.
Result<RestoreSummary> restore_cluster(ApiClient& client, const std::string& path,
                                       const RestoreOptions& options,
                                       const ProgressObserver& on_progress);

}  // namespace tickarena

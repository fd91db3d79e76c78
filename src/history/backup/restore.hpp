#pragma once

#include <map>
#include <string>

#include "history/backup/backup_client.hpp"

namespace tickarena {

struct RestoreSummary {
  size_t arena_count = 0;
  size_t experiment_count = 0;
  /// False if the latest backup into the directory was interrupted.
  bool is_backup_complete = false;
  /// The new id of each arena that could not keep its own.
  std::map<ArenaId, ArenaId> changed_ids;
};

/// Creates the arenas of the backup in `path`, with an admin's `client`. A repetition continues
/// where an interrupted restore ended. Fails with kConflict, unless `merges`, if the cluster has an
/// arena from another source.
Result<RestoreSummary> restore_cluster(ApiClient& client, const std::string& path, bool merges,
                                       const ProgressObserver& on_progress);

}  // namespace tickarena

#pragma once

#include <map>
#include <string>
#include <vector>

#include "history/backup/backup_client.hpp"
#include "history/backup/backup_directory.hpp"

namespace tickarena {

struct BackupPlan {
  std::vector<pb::ArenaDescription> arenas;
  /// The newest state of each partition that the directory has.
  LineagePositions positions;
  /// The entries whose deletion the cluster has confirmed.
  std::vector<std::string> deleted_entries;
  /// Lists the other entries, and the cluster's revocations.
  BackupManifest manifest;
};

/// Changes nothing. Fails with kConflict unless the cluster continues the history in `directory`.
Result<BackupPlan> plan_backup(ApiClient& client, const BackupDirectory& directory);

/// Fails with kConflict unless the cluster has deleted the arena of `record`, the entry's. An arena
/// that the cluster lacks may also be lost, and `record` is then its only copy.
Result<void> confirm_deletion(ApiClient& client, const std::string& entry,
                              const pb::ArenaRecord& record);

}  // namespace tickarena

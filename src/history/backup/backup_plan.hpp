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

}  // namespace tickarena

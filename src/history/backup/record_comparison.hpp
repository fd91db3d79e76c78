#pragma once

#include <string>

#include "history/backup/backup_client.hpp"
#include "history/backup/backup_directory.hpp"

namespace tickarena {

/// Returns whether the cluster's `arena` has the content of `stored`, the record of `entry`, or a
/// later state of it. For where neither a lineage position nor a digest relates the two. Data that
/// either side has trimmed or lost is not compared.
Result<bool> continues_record(ApiClient& client, const BackupDirectory& directory,
                              const std::string& entry, const pb::ArenaRecord& stored,
                              const pb::ArenaDescription& arena);

}  // namespace tickarena

#pragma once

#include <string>

#include "history/backup/backup_client.hpp"
#include "history/backup/backup_directory.hpp"

namespace tickarena {

/// Returns whether the partition of `arena` has applied the log entry at which `stored` was read.
/// False if `stored` names none.
Result<bool> has_lineage_position(ApiClient& client, const pb::ArenaRecord& stored,
                                  const pb::ArenaDescription& arena);

/// Returns whether the cluster's `arena` has the content of `stored`, the record of `entry`, or a
/// later state of it. For where neither a lineage position nor a digest relates the two. Data that
/// either side has trimmed or lost is not compared.
Result<bool> continues_record(ApiClient& client, const BackupDirectory& directory,
                              const std::string& entry, const pb::ArenaRecord& stored,
                              const pb::ArenaDescription& arena);

/// For an `arena` that continues_record() accepts. Fails with kConflict if
/// find_differing_setting() names a value, or find_dropped_version() one that the arena may never
/// have had.
Result<void> check_names_and_settings(ApiClient& client, const pb::ArenaRecord& stored,
                                      const pb::ArenaDescription& arena);

/// Fails with kConflict if the manifest lists `entry`, although its retired record may be a later
/// state of `stored`. A copy of a backup is like this if its update ended before the manifest.
Result<void> check_retired_record(const BackupDirectory& directory, const std::string& entry,
                                  const pb::ArenaRecord& stored);

}  // namespace tickarena

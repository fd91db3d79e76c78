#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "history/backup/backup_directory.hpp"
#include "history/backup/backup_manifest.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Returns the idempotency key of the arena that is restored from `record`: the entry, a colon, and
/// the record's revision and digest.
[[nodiscard]] std::string make_restore_key(const std::string& entry, pb::ArenaRecord record);

/// Relates the arenas that a cluster has before a restore to the entries of a backup.
class RestoreTarget {
 public:
  /// `arenas` and `directory` must outlive this object. `entries` excludes the retired ones.
  RestoreTarget(const std::vector<pb::ArenaDescription>& arenas, const BackupDirectory& directory,
                const std::vector<std::string>& entries);

  /// Fails with kConflict if an arena was not restored from one of `entries`.
  Result<void> check_is_empty(const std::vector<std::string>& entries) const;
  /// Fails with kConflict if `entries` may be another cluster's, `revocations` is not empty, and
  /// the cluster has an arena that is no copy of an entry, whose links they may end.
  Result<void> check_foreign_revocations(const RevocationTimes& revocations,
                                         const std::vector<std::string>& entries) const;
  /// True if an arena is a restored copy of that of `entry`, or has its id.
  [[nodiscard]] bool has_copy_or_id(const std::string& entry) const;
  /// Returns the arena of which `record` is an earlier, equal or later state, or null.
  [[nodiscard]] const pb::ArenaDescription* find_arena(const std::string& entry,
                                                       const pb::ArenaRecord& record) const;
  /// Returns the arena that was restored from exactly `entry`, or null.
  [[nodiscard]] const pb::ArenaDescription* find_restored_arena(const std::string& entry) const;
  /// True if `entry` was copied from one of the arenas. A restore draws a new history id, so only
  /// the backup's own cluster has that arena.
  [[nodiscard]] bool has_original(const std::string& entry) const;

 private:
  /// Returns the arena that was restored from any state of the arena of `entry`, or null.
  [[nodiscard]] const pb::ArenaDescription* find_copy(const std::string& entry) const;

  const BackupDirectory& directory_;
  std::map<ArenaId, const pb::ArenaDescription*> arenas_;
  /// By the entry from which they were restored.
  std::map<std::string, const pb::ArenaDescription*> restored_arenas_;
  /// The same arenas, by each id from which they descend.
  std::multimap<ArenaId, const pb::ArenaDescription*> copies_;
};

/// True if `arena` was restored from a backup in which it had another id than in `entry`.
[[nodiscard]] bool is_indirect_copy(const pb::ArenaDescription& arena, const std::string& entry);

/// True if `arena` was restored from a backup that followed a forced recovery after `record`.
[[nodiscard]] bool is_copy_of_later_generation(const pb::ArenaDescription& arena,
                                               const std::string& entry,
                                               const pb::ArenaRecord& record);

/// True if `arena`, which find_arena() returned, was restored from a state that precedes `record`.
/// Returns nothing if its key has no digest of `entry` or has a higher revision, so that only its
/// content can tell.
[[nodiscard]] std::optional<bool> is_older_copy(const pb::ArenaDescription& arena,
                                                const std::string& entry,
                                                const pb::ArenaRecord& record);

}  // namespace tickarena

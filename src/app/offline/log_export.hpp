#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "app/offline/replayed_partition.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"

namespace tickarena {

struct ExportedArena {
  ArenaId arena_id;
  std::string owner;
  std::string name;
  Tick last_tick;
  /// The last tick that the log knows to be committed. A later command may have been acknowledged,
  /// or reported as not saved.
  Tick committed_tick;
};

struct LogExport {
  std::vector<ExportedArena> arenas;
  /// Each arena or range of entries that the source has lost.
  std::vector<std::string> losses;
};

/// Writes the arenas of a stopped sequencer's logs, through their last entries, into a new backup.
/// `source` is a data directory, or its quarantine/lost-PARTITION-N, which is also readable while
/// the node runs. Changes no file of `source`. `read_range` reads the object store, and may be
/// empty.
Result<LogExport> export_logs(const std::filesystem::path& source, const std::string& backup_path,
                              std::optional<PartitionId> partition_id,
                              const ReplayedPartition::RangeReader& read_range = {});

}  // namespace tickarena

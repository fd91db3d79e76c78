#pragma once

#include "history/backup/restore.hpp"
#include "history/backup/restore_target.hpp"

namespace tickarena {

/// Fails, naming each risk and option, unless `options` states what the data of releases 0.1.0 and
/// 0.2.0 among `entries` cannot show: that the copy is whole, and which cluster it is from.
Result<void> check_attestations(const BackupDirectory& directory, const RestoreTarget& target,
                                const std::vector<std::string>& entries,
                                const RestoreOptions& options);

}  // namespace tickarena

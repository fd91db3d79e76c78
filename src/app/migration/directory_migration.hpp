#pragma once

#include <string>

#include "app/migration/migration_plan.hpp"

/// The steps that change a data directory. Each blocks, and can be repeated after a crash.
namespace tickarena {

/// Returns the subdirectory of a data directory that holds its files from before the migration.
[[nodiscard]] std::string get_preserved_directory(const MigrationPlan& plan);

/// Makes get_preserved_directory() a whole data directory, unless it is one already. The logs are
/// copied, and the immutable files are hard links.
Result<void> preserve_directory(FileSystem& file_system, const MigrationPlan& plan);

/// Applies the changes of `plan` to the directory of `inventory`, and stamps it last. A file that
/// it removes or replaces remains in get_preserved_directory().
Result<void> migrate_directory(FileSystem& file_system, const pb::DirectoryInventory& inventory,
                               const MigrationPlan& plan);

}  // namespace tickarena

#pragma once

#include "app/cli/storage_commands.hpp"

namespace tickarena::cli {

/// Writes the arenas of the logs in `options.directory` into a new backup. Fails after that if the
/// logs have lost data. `config_file` is empty, or names the object store.
Result<void> run_log_export(const StorageOptions& options, const std::string& backup_path,
                            const std::string& config_file, bool prints_json);

}  // namespace tickarena::cli

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "app/cli/experiment_source.hpp"

/// The commands that copy or inspect stored data; see docs/backup.md and docs/storage.md.
namespace tickarena::cli {

struct StorageOptions {
  std::string directory;
  bool verifies = false;
  uint16_t keep_deleted_days = 30;
  bool merges = false;
  std::vector<uint64_t> arena_ids;
  /// "this-cluster", "other-cluster" or empty.
  std::string origin;
  bool is_attested_complete = false;
  std::optional<uint32_t> partition_id;
  std::optional<uint64_t> first_tick;
  std::optional<uint64_t> last_tick;
  std::string first_file;
  std::string second_file;
};

Result<void> run_backup(ApiClient& client, const StorageOptions& options, bool prints_json);
Result<void> run_restore(ApiClient& client, const StorageOptions& options, bool prints_json);

/// Prints the snapshots and log entries of a stopped sequencer as JSON lines. Changes no file.
Result<void> dump_data_directory(const StorageOptions& options);
/// Prints each tick's hash and commands as a JSON line.
Result<void> dump_ticks(const ExperimentSource& source, const StorageOptions& options);

/// Writes the state after `options.last_tick` to `options.first_file`.
Result<void> save_checkpoint(const ExperimentSource& source, const StorageOptions& options,
                             bool prints_json);
/// Fails, naming the first difference, unless the two files hold the same state.
Result<void> compare_checkpoints(const StorageOptions& options, bool prints_json);

}  // namespace tickarena::cli

#pragma once

#include <optional>
#include <string>

#include "app/cli/admin_commands.hpp"
#include "app/cli/experiment_source.hpp"

/// The commands that replay, export, fork and import.
namespace tickarena::cli {

struct ForkOptions {
  /// The source's name if empty.
  std::string name;
  /// The last verified tick if absent.
  std::optional<uint64_t> tick;
};

/// Compares every hash with the one that was verified live. Fails, naming the tick, at the first
/// difference.
Result<void> verify_experiment(const ExperimentSource& source, bool prints_json);

Result<void> export_experiment(const ExperimentSource& source, const std::string& output_file,
                               bool prints_json);

/// Creates an arena whose tick 0 is the state of `source` after `options.tick`, and prints its
/// links.
Result<void> fork_arena(ApiClient& client, const ExperimentSource& source,
                        const ForkOptions& options, const LinkOptions& link_options,
                        bool prints_json);

/// Uploads the file, which the gateway verifies, and prints the new experiment.
Result<void> import_experiment(ApiClient& client, const std::string& path, bool prints_json);

}  // namespace tickarena::cli

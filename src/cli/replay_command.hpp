#pragma once

#include <optional>
#include <string>

#include "cli/experiment_source.hpp"

/// The commands that replay on this machine, so that the cluster does no work but read history.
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
                        const ForkOptions& options, uint32_t ttl_s, bool prints_json);

/// Verifies all of `source`, then forks it at its starting state. An empty `name` is the source's.
Result<void> import_experiment(ApiClient& client, const ExperimentSource& source,
                               const std::string& name, uint32_t ttl_s, bool prints_json);

}  // namespace tickarena::cli

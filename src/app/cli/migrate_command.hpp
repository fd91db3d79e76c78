#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace tickarena::cli {

struct MigrateOptions {
  /// Of this host's sequencers.
  std::vector<std::string> config_files;
  /// Of the other hosts' sequencers.
  std::vector<std::string> inventory_files;
  std::vector<uint32_t> missing_node_ids;
  /// The operator states that no directory has another cluster's or a clone's blobs.
  bool are_blobs_attested = false;
  /// If set, the command only writes this host's inventories there.
  std::optional<std::string> inventory_directory;
  /// Without it, the command only prints the plan.
  std::optional<std::string> confirmation_code;
};

/// See docs/upgrading.md.
Result<void> run_migrate(const MigrateOptions& options, bool prints_json);

}  // namespace tickarena::cli

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"

/// The commands that talk to one running sequencer at the peer address in `config_file`.
namespace tickarena::cli {

struct RecoveryOptions {
  /// Absent: every partition for which the sequencer knows no leader.
  std::optional<uint32_t> partition_id;
  /// For declare_lost().
  std::vector<uint32_t> lost_node_ids;
  bool accepts_data_loss = false;
};

Result<void> show_log_status(const std::string& config_file, bool prints_json);

/// See LogHost::declare_lost(); applies to all sequencers. Fails unless every partition of the
/// addressed sequencer then finds a leader.
Result<void> declare_lost(const std::string& config_file, const RecoveryOptions& options,
                          bool prints_json);

/// See LogHost::force_recovery(). Fails if the sequencer refuses for any partition.
Result<void> force_recovery(const std::string& config_file, const RecoveryOptions& options,
                            bool prints_json);

}  // namespace tickarena::cli

#pragma once

#include <cstdint>

#include "app/cli/connection.hpp"
#include "app/cli/json_api.hpp"

namespace tickarena::cli {

/// Prints the nodes, the partitions and their redundancy. Then fails if the cluster is not ready.
Result<void> show_cluster_status(ApiClient& client, const ConnectionOptions& connection,
                                 bool prints_json);

/// Prints where an arena runs and why it is paused or stale, also if its partition has no leader.
/// Then fails if its ticks are held or stopped.
Result<void> show_arena_status(ApiClient& client, const ConnectionOptions& connection,
                               uint64_t arena_id, bool prints_json);

}  // namespace tickarena::cli

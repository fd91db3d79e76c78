#pragma once

#include "app/cli/table.hpp"

namespace tickarena::cli {

/// Returns one row per zone and role, with the counts and loads of `nodes` from GET /v1/cluster.
[[nodiscard]] Json summarize_nodes(const Json& nodes);

/// Returns the nodes that are dead, degraded or draining.
[[nodiscard]] Json select_impaired_nodes(const Json& nodes);

}  // namespace tickarena::cli

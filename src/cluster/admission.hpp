#pragma once

#include "base/error.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Returns how many typical classes fit into the cores that the cluster leaves free. Fails with
/// kOverloaded if the ticks of running arenas are late, unless the cluster is nearly idle.
[[nodiscard]] Result<double> estimate_spare_arena_count(const pb::ClusterMap& map);

}  // namespace tickarena

#pragma once

#include <string>
#include <vector>

#include "proto/cluster.pb.h"

namespace tickarena {

/// Describes overload and slow disks. They cost latency or refuse newcomers, but not redundancy, so
/// unlike find_cluster_problems() they do not block a rolling restart.
[[nodiscard]] std::vector<std::string> find_load_warnings(const pb::ClusterMap& map);

}  // namespace tickarena

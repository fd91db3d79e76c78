#pragma once

#include <cstdint>
#include <span>

#include "base/ids.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Returns the latest Unix time that a majority of `node_ids` has reported reaching, or 0. A
/// minority of wrong clocks cannot move it into the future.
[[nodiscard]] int64_t find_majority_unix_s(const pb::ClusterMap& map,
                                           std::span<const NodeId> node_ids);

/// Returns the earliest Unix time that a majority of `node_ids` has reported not passing, or 0 if
/// no live majority has reported. A minority of wrong clocks cannot move it into the past.
[[nodiscard]] int64_t find_majority_unix_s_max(const pb::ClusterMap& map,
                                               std::span<const NodeId> node_ids);

}  // namespace tickarena

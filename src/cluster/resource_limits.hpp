#pragma once

#include "base/error.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// The rest of a memory limit is for running arenas that grow, and for the work of a lost node.
inline constexpr float kMemoryUtilizationMax = 0.85F;
/// Of the cores that several nodes share.
inline constexpr float kCpuSetUtilizationMax = 0.85F;

/// Omits replays and rebuilds, which yield to live ticks.
[[nodiscard]] float get_live_core_count(pb::NodeRole role, const pb::NodeLoad& load);

/// Returns the cores that a node's affinity mask and CPU quota allow.
[[nodiscard]] inline double get_nominal_core_count(const pb::NodeLoad& load) {
  return static_cast<double>(load.core_count()) - load.throttled_core_count();
}

/// Returns the part of them that the hypervisor leaves.
[[nodiscard]] inline double get_usable_core_count(const pb::NodeLoad& load) {
  return get_nominal_core_count(load) - load.stolen_core_count();
}

/// Fails with kOverloaded if half of the simulators or sequencers in service run on cores that the
/// cluster's nodes together saturate. The load of other programs does not count.
[[nodiscard]] Result<void> check_shared_core_capacity(const pb::ClusterMap& map);

/// Fails with kOverloaded if half of the nodes in service of any role exceed kMemoryUtilizationMax.
[[nodiscard]] Result<void> check_memory_capacity(const pb::ClusterMap& map);

}  // namespace tickarena

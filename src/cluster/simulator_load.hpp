#pragma once

#include "base/error.hpp"
#include "base/time.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// A replica whose tick takes this long is hot. Hot replicas are kept on distinct simulators.
inline constexpr Duration kHotTickCost = 800us;
/// The rest absorbs rebuilds, checkpoints, arenas that become busier, and a lost simulator.
inline constexpr double kSimulatorUtilizationMax = 0.75;

/// Adds a hosted replica that computes for `tick_cost` per tick to a simulator's `load`.
void add_replica_load(pb::NodeLoad& load, Duration tick_cost);

/// Returns the cores that a replica with `tick_cost` takes, its messages included.
[[nodiscard]] double get_replica_core_count(Duration tick_cost);

/// Fails with kOverloaded if the simulators in service have no room for another awake arena, or
/// check_shared_core_capacity() or check_memory_capacity() fails.
[[nodiscard]] Result<void> check_simulator_capacity(const pb::ClusterMap& map);

}  // namespace tickarena

#include "cluster/simulator_load.hpp"

#include <algorithm>
#include <cmath>

#include "cluster/resource_limits.hpp"

namespace tickarena {
namespace {

/// Receiving a tick, scheduling it, and sending its hash and frame.
constexpr Duration kTickOverhead = 5us;

}  // namespace

double get_replica_core_count(Duration tick_cost) {
  return std::chrono::duration<double>(tick_cost + kTickOverhead) / kTickPeriod;
}

void add_replica_load(pb::NodeLoad& load, Duration tick_cost) {
  load.set_replica_core_count(load.replica_core_count() +
                              static_cast<float>(get_replica_core_count(tick_cost)));
  load.set_hot_replica_count(load.hot_replica_count() + (tick_cost >= kHotTickCost ? 1 : 0));
}

Result<void> check_simulator_capacity(const pb::ClusterMap& map) {
  double used_core_count = 0;
  double core_count = 0;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.description().role() == pb::NODE_ROLE_SIMULATOR && node.is_alive()) {
      // A replica's cost is elapsed time, which a busy host inflates; CPU time is not inflated.
      used_core_count += std::min(node.load().replica_core_count(), node.load().busy_core_count());
      core_count += node.is_drain_requested() ? 0 : get_usable_core_count(node.load());
    }
  }
  if (used_core_count > kSimulatorUtilizationMax * core_count) {
    return make_error(ErrorCode::kOverloaded,
                      "the cluster is at capacity: running arenas use {:.1f} of {:g} simulator "
                      "cores, and further ones start only below {:.0f}%",
                      used_core_count, std::round(10 * core_count) / 10,
                      100 * kSimulatorUtilizationMax);
  }
  TICKARENA_RETURN_IF_ERROR(check_shared_core_capacity(map));
  return check_memory_capacity(map);
}

}  // namespace tickarena

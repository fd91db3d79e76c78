#include "cluster/load_warnings.hpp"

#include "cluster/lateness.hpp"
#include "cluster/resource_limits.hpp"
#include "cluster/sequencer_load.hpp"
#include "cluster/simulator_load.hpp"

namespace tickarena {
namespace {

/// One stall of 100 ms stays below this share of late samples.
constexpr float kWarningLateShare = 0.05F;

void add_node_warnings(const pb::NodeEntry& node, std::vector<std::string>& warnings) {
  const pb::NodeLoad& load = node.load();
  const uint32_t node_id = node.description().node_id();
  if (load.slow_sync_share() > kWarningLateShare) {
    warnings.push_back(
        fmt::format("node_id={} has a slow disk: {:.0f}% of its WAL syncs take more than {} ms",
                    node_id, 100 * load.slow_sync_share(), kSyncDurationMax / 1ms));
  }
  if (load.late_tick_share() > kWarningLateShare) {
    warnings.push_back(
        fmt::format("node_id={} or an earlier stage is overloaded: {:.0f}% of its ticks are more "
                    "than {} ms late",
                    node_id, 100 * load.late_tick_share(), kTickAgeMax / 1ms));
  }
  if (load.memory_utilization() > kMemoryUtilizationMax) {
    warnings.push_back(fmt::format("node_id={} uses {:.0f}% of its memory limit", node_id,
                                   100 * load.memory_utilization()));
  }
  if (load.is_overloaded()) {
    warnings.push_back(fmt::format("node_id={} is overloaded and refuses new spectators", node_id));
  }
  if (node.description().role() == pb::NODE_ROLE_SEQUENCER) {
    if (const Result<void> capacity = check_sequencer_capacity(node); !capacity) {
      warnings.push_back(capacity.error().message);
    }
  }
}

}  // namespace

std::vector<std::string> find_load_warnings(const pb::ClusterMap& map) {
  std::vector<std::string> warnings;
  if (const Result<void> capacity = check_simulator_capacity(map); !capacity) {
    warnings.push_back(capacity.error().message);
  }
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.is_alive()) {
      add_node_warnings(node, warnings);
    }
  }
  return warnings;
}

}  // namespace tickarena

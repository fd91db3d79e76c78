#include "cluster/load_warnings.hpp"

#include "cluster/eviction.hpp"
#include "cluster/key_inventory.hpp"
#include "cluster/lateness.hpp"
#include "cluster/resource_limits.hpp"
#include "cluster/sequencer_load.hpp"
#include "cluster/simulator_load.hpp"
#include "cluster/wall_clocks.hpp"

namespace tickarena {
namespace {

/// One stall of 100 ms stays below this share of late samples.
constexpr float kWarningLateShare = 0.05F;

void add_node_warnings(const pb::NodeEntry& node, std::vector<std::string>& warnings) {
  const pb::NodeLoad& load = node.load();
  const uint32_t node_id = node.description().node_id();
  if (is_evicted(&node)) {
    warnings.push_back(
        fmt::format("node_id={} is evicted for reason={}, so its peers take its work", node_id,
                    get_reason_name(node.eviction().reason())));
  } else if (is_noisy(&node)) {
    warnings.push_back(
        fmt::format("node_id={} is noisy: it stalled or lost packets more than its peers in the "
                    "last 10 minutes",
                    node_id));
  }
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
  if (load.lacks_certificate_issuer()) {
    warnings.push_back(fmt::format("node_id={}: {}", node_id, kMissingIssuerWarning));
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

void add_clock_warnings(const pb::ClusterMap& map, std::vector<std::string>& warnings) {
  constexpr int64_t kClockOffsetMaxS = 60;
  const auto has_clock = [](const pb::NodeEntry& node) {
    return node.is_alive() && node.load().wall_time_unix_s() != 0;
  };
  std::vector<NodeId> node_ids;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (has_clock(node)) {
      node_ids.push_back({node.description().node_id()});
    }
  }
  const int64_t majority_unix_s = find_majority_unix_s(map, node_ids);
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const int64_t offset_s = node.load().wall_time_unix_s() - majority_unix_s;
        has_clock(node) && std::abs(offset_s) > kClockOffsetMaxS) {
      warnings.push_back(fmt::format("the clock of node_id={} differs from the majority's by {} s",
                                     node.description().node_id(), offset_s));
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
  uint32_t waiting_count = 0;
  for (const pb::PartitionEntry& partition : map.partitions()) {
    waiting_count += partition.load().waiting_arena_count();
  }
  if (waiting_count != 0) {
    warnings.push_back(fmt::format("{} arenas wait for capacity", waiting_count));
  }
  add_clock_warnings(map, warnings);
  add_key_warnings(map, warnings);
  return warnings;
}

}  // namespace tickarena

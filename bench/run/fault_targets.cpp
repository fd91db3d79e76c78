#include "bench/fault_targets.hpp"

#include <algorithm>
#include <tuple>

namespace tickarena::bench {
namespace {

NodeStatus find_node_status(const ClusterLoad& load, NodeId node_id) {
  const auto node = std::ranges::find(load.status.nodes, node_id, &NodeStatus::id);
  return node != load.status.nodes.end() ? *node : NodeStatus{};
}

/// Returns the offered command rate of each partition.
std::map<PartitionId, double> get_partition_rates(const Plan& plan, Duration time) {
  std::map<PartitionId, double> rates;
  for (size_t index = 0; index < plan.workload.arenas.size(); ++index) {
    rates[get_partition_id(plan.get_arena_id(index))] +=
        get_command_rate(plan.workload, index, time);
  }
  return rates;
}

/// Returns the candidates with the fault's role, the primary target first.
std::vector<TargetCandidate> rank_candidates(const Plan& plan, const Fault& fault,
                                             std::span<const TargetCandidate> candidates,
                                             const ClusterLoad& load, Random& random) {
  std::map<NodeId, double> led_rates;
  std::map<PartitionId, double> partition_rates = get_partition_rates(plan, fault.at);
  for (const PartitionSummary& partition : load.status.partitions) {
    led_rates[partition.leader_node_id] += partition_rates[partition.id];
  }
  std::vector<TargetCandidate> ranked;
  std::ranges::copy_if(candidates, std::back_inserter(ranked),
                       [&](const TargetCandidate& node) { return node.role == fault.role; });
  // Each role has zero for the measures of the other roles.
  std::ranges::sort(ranked, std::greater{}, [&](const TargetCandidate& node) {
    const NodeStatus status = find_node_status(load, node.node_id);
    return std::tuple(led_rates[node.node_id],
                      std::ranges::count(load.busiest_replica_node_ids, node.node_id),
                      status.replica_count, status.viewer_count, node.cpu_cores);
  });
  if (!fault.targets_busiest && !ranked.empty()) {
    const auto chosen = ranked.begin() + static_cast<ptrdiff_t>(random.draw_below(ranked.size()));
    std::rotate(ranked.begin(), chosen, chosen + 1);
  }
  return ranked;
}

/// Returns the members of the busiest arena that `node_id` leads, or else is a member of.
std::vector<NodeId> find_log_members(const Plan& plan, Duration time, const ClusterLoad& load,
                                     NodeId node_id) {
  std::vector<NodeId> members;
  std::pair<bool, double> best_score{false, -1};
  for (size_t index = 0; index < plan.workload.arenas.size(); ++index) {
    const auto partition = std::ranges::find(
        load.status.partitions, get_partition_id(plan.get_arena_id(index)), &PartitionSummary::id);
    if (partition == load.status.partitions.end() ||
        std::ranges::count(partition->member_node_ids, node_id) == 0) {
      continue;
    }
    const std::pair score(partition->leader_node_id == node_id,
                          get_command_rate(plan.workload, index, time));
    if (score > best_score) {
      best_score = score;
      members = partition->member_node_ids;
    }
  }
  return members;
}

}  // namespace

double get_command_rate(const Workload& workload, size_t arena_index, Duration time) {
  const ArenaGroup& group = workload.get_group(arena_index);
  const bool is_active = time >= group.start && time < group.stop;
  return is_active ? workload.arenas[arena_index].student_count * group.commands_per_s : 0;
}

std::vector<NodeId> select_targets(const Plan& plan, const Fault& fault,
                                   std::span<const TargetCandidate> candidates,
                                   const ClusterLoad& load, Random& random) {
  const std::vector<TargetCandidate> ranked =
      rank_candidates(plan, fault, candidates, load, random);
  if (ranked.empty()) {
    return {};
  }
  const TargetCandidate& primary = ranked.front();
  std::vector<NodeId> targets = {primary.node_id};
  if (fault.scope == FaultScope::kMachine) {
    for (const TargetCandidate& node : candidates) {
      if (node.zone == primary.zone && node.node_id != primary.node_id) {
        targets.push_back(node.node_id);
      }
    }
  } else if (fault.scope == FaultScope::kQuorum) {
    const std::vector<NodeId> members = find_log_members(plan, fault.at, load, primary.node_id);
    for (const TargetCandidate& node : std::span(ranked).subspan(1)) {
      if (2 * targets.size() < members.size() && std::ranges::count(members, node.node_id) != 0) {
        targets.push_back(node.node_id);
      }
    }
  } else if (fault.scope == FaultScope::kViewers) {
    uint32_t viewer_count = find_node_status(load, primary.node_id).viewer_count;
    while (viewer_count < fault.viewer_count && targets.size() < ranked.size()) {
      targets.push_back(ranked[targets.size()].node_id);
      viewer_count += find_node_status(load, targets.back()).viewer_count;
    }
  }
  return targets;
}

}  // namespace tickarena::bench

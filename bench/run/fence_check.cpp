#include "bench/fence_check.hpp"

#include <set>

#include "bench/cluster_access.hpp"

namespace tickarena::bench {

Result<void> match_fences(std::span<const InjectedFault> faults,
                          std::span<const NodeId> fenced_node_ids) {
  std::multiset<NodeId> corrupted_node_ids;
  for (const InjectedFault& fault : faults) {
    corrupted_node_ids.insert(fault.corrupted_node_ids.begin(), fault.corrupted_node_ids.end());
  }
  for (const NodeId node_id : corrupted_node_ids) {
    const size_t fence_count = std::ranges::count(fenced_node_ids, node_id);
    if (fence_count < corrupted_node_ids.count(node_id)) {
      return make_error(ErrorCode::kCorruptData,
                        "node_id={} has fence_count={} after diverge_count={}", node_id,
                        fence_count, corrupted_node_ids.count(node_id));
    }
  }
  for (const NodeId node_id : fenced_node_ids) {
    if (!corrupted_node_ids.contains(node_id)) {
      return make_error(ErrorCode::kCorruptData, "node_id={} was fenced without a diverge",
                        node_id);
    }
  }
  return {};
}

Result<void> check_fences(const Plan& plan, std::span<const InjectedFault> faults) {
  if (std::ranges::all_of(faults, &std::vector<NodeId>::empty,
                          &InjectedFault::corrupted_node_ids)) {
    return {};
  }
  const auto access = ClusterAccess::create(plan.message);
  TICKARENA_RETURN_IF_ERROR(access);
  std::vector<NodeId> fenced_node_ids;
  for (const pb::PlannedArena& arena : plan.message.arenas()) {
    const Result<ArenaDetails> details = (*access)->get_arena(arena);
    TICKARENA_RETURN_IF_ERROR(details);
    std::ranges::copy(details->fenced_node_ids, std::back_inserter(fenced_node_ids));
  }
  return match_fences(faults, fenced_node_ids);
}

}  // namespace tickarena::bench

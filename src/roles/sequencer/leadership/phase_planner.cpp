#include "roles/sequencer/leadership/phase_planner.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "roles/sequencer/leadership/tick_schedule.hpp"

namespace tickarena {

PartitionId PhasePlanner::get_phase_id(PartitionId partition_id) const {
  const auto entry = phase_ids_.find(partition_id);
  return entry == phase_ids_.end() ? partition_id : entry->second;
}

void PhasePlanner::update_phases(std::vector<PartitionWork> partitions, Instant now) {
  std::ranges::sort(partitions, {}, [](const PartitionWork& partition) {
    return std::pair(partition.partition_id.value % kTickPhaseCount, partition.partition_id);
  });
  const bool has_other_partitions =
      partitions.size() != phase_ids_.size() ||
      std::ranges::any_of(partitions, [&](const PartitionWork& partition) {
        return !phase_ids_.contains(partition.partition_id);
      });
  PhaseIds phase_ids;
  if (!partitions.empty()) {
    plan_group(partitions, has_other_partitions || now >= next_merge_time_, phase_ids);
  }
  if (phase_ids != phase_ids_) {
    record_coverage("sequencer.phases_changed");
    phase_ids_ = std::move(phase_ids);
    next_merge_time_ = now + kMergeDelay;
  }
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is the logarithm of the partition count.
void PhasePlanner::plan_group(std::span<const PartitionWork> group, bool may_merge,
                              PhaseIds& phase_ids) const {
  // Leaders of neighboring partitions choose different indexes, which spreads their phases evenly.
  const PartitionId phase_id =
      group[group.front().partition_id.value % kTickPhaseCount % group.size()].partition_id;
  Duration work{};
  bool is_merged = true;
  for (const PartitionWork& partition : group) {
    work += partition.work;
    is_merged = is_merged && get_phase_id(partition.partition_id) == phase_id;
  }
  // Each further doubling saves half as much, and adds twice the delay.
  const Duration limit = 4 * kPairWorkMax / (std::ssize(group) * std::ssize(group));
  if (group.size() == 1 || (is_merged && work <= limit * 5 / 4) || (may_merge && work <= limit)) {
    for (const PartitionWork& partition : group) {
      phase_ids[partition.partition_id] = phase_id;
    }
    return;
  }
  // The halves of a group that splits are merged already.
  plan_group(group.first(group.size() / 2), may_merge || is_merged, phase_ids);
  plan_group(group.subspan(group.size() / 2), may_merge || is_merged, phase_ids);
}

}  // namespace tickarena

#include "cluster/rollback_detector.hpp"

#include <algorithm>

namespace tickarena {
namespace {

bool has_healthy_majority(const pb::ClusterMap& map, const pb::PartitionEntry& partition) {
  const auto healthy_count = std::ranges::count_if(map.nodes(), [&](const pb::NodeEntry& node) {
    return node.is_alive() && !node.load().is_degraded() &&
           std::ranges::count(partition.desired_node_ids(), node.description().node_id()) > 0;
  });
  return 2 * healthy_count > partition.desired_node_ids_size();
}

}  // namespace

bool RollbackDetector::add_leader(PartitionId partition_id, Term term, Instant process_start_time,
                                  Instant now) {
  const auto known = highest_terms_.find(partition_id);
  const bool is_higher = known == highest_terms_.end() || term > known->second.term;
  // A majority that a forced recovery abandoned can also restart, and elect a leader.
  const bool is_rollback = !is_higher && process_start_time > known->second.received_at &&
                           get_generation(term) == get_generation(known->second.term);
  if (is_rollback) {
    *this = {};
  }
  if (is_higher || is_rollback) {
    highest_terms_[partition_id] = {term, now};
  }
  return is_rollback;
}

bool RollbackDetector::add_map(const pb::ClusterMap& map) {
  for (const pb::PartitionEntry& partition : map.partitions()) {
    const PartitionId partition_id{partition.partition_id()};
    const auto known = recovered_partitions_.find(partition_id);
    if (known != recovered_partitions_.end() &&
        partition.recovery_plan().generation() < known->second.recovery_plan().generation()) {
      if (has_healthy_majority(map, known->second)) {
        *this = {};
        return true;
      }
    } else if (partition.has_recovery_plan()) {
      recovered_partitions_[partition_id] = partition;
    }
  }
  return false;
}

}  // namespace tickarena

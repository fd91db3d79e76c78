#include "cluster/retained_map_state.hpp"

#include <algorithm>

#include "cluster/subject_revocations.hpp"

namespace tickarena {

bool lacks_recovery_plan(const pb::PartitionEntry* partition, const pb::RecoveryPlan& plan) {
  if (partition != nullptr && partition->log_id() == plan.log_id()) {
    return partition->recovery_plan().generation() < plan.generation();
  }
  return partition == nullptr || partition->phase() == pb::PARTITION_PHASE_UNIDENTIFIED;
}

void RetainedMapState::add_map(const pb::ClusterMap& map) {
  merge_revocations(map.revocations(), revocations_);
  keys_.merge(map.keys());
  for (const pb::PartitionEntry& partition : map.partitions()) {
    const PartitionId partition_id{partition.partition_id()};
    last_partition_id_ = std::max(last_partition_id_, partition_id);
    if (partition.has_recovery_plan()) {
      // drop_saved_state() has dropped any plan that is not above this one.
      plans_.try_emplace(partition_id, partition.recovery_plan());
    }
  }
}

void RetainedMapState::drop_saved_state(const pb::ClusterMap& map) {
  for (const pb::PartitionEntry& partition : map.partitions()) {
    const PartitionId partition_id{partition.partition_id()};
    if (partition_id >= last_partition_id_) {
      last_partition_id_ = {};
    }
    if (const auto plan = plans_.find(partition_id);
        plan != plans_.end() && !lacks_recovery_plan(&partition, plan->second)) {
      plans_.erase(plan);
    }
  }
  for (const pb::SubjectRevocation& revocation : map.revocations()) {
    if (const auto entry = revocations_.find(revocation.subject());
        entry != revocations_.end() && entry->second <= revocation.revoked_at_unix_s()) {
      revocations_.erase(entry);
    }
  }
  if (std::ranges::all_of(keys_.get_entries(), [&](const auto& entry) {
        return KeyRegistry(map.keys()).includes_entry(entry.second);
      })) {
    keys_ = {};
  }
}

void RetainedMapState::add_to_report(pb::NodeReport& report) const {
  report.mutable_keys()->MergeFrom(keys_.serialize());
  const int first_index = report.revocations_size();
  write_revocations(revocations_, *report.mutable_revocations());
  // They were stored once, so the limit for new revocations does not apply.
  for (int index = first_index; index < report.revocations_size(); ++index) {
    report.mutable_revocations(index)->set_is_restored(true);
  }
  for (const auto& [partition_id, plan] : plans_) {
    *report.add_recovery_plans() = plan;
  }
  report.set_last_partition_id(std::max(report.last_partition_id(), last_partition_id_.value));
}

}  // namespace tickarena

#include "roles/controller/partition_recovery.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "log/consensus/recovery_plan.hpp"

namespace tickarena {
namespace {

bool is_plan_of(const pb::RecoveryPlan& plan, const pb::PartitionEntry& partition) {
  return plan.partition_id() == partition.partition_id() && plan.log_id() == partition.log_id() &&
         partition.phase() != pb::PARTITION_PHASE_PENDING;
}

}  // namespace

void PartitionRecovery::record_report(NodeId node_id, const pb::NodeReport& report) {
  forget_node(node_id);
  for (const pb::RecoveryPlan& plan : report.recovery_plans()) {
    const bool is_own_request = plan.survivor_id() == node_id.value &&
                                report.description().role() == pb::NODE_ROLE_SEQUENCER;
    if (plan.generation() != 0 || is_own_request) {
      *reported_plans_[node_id].Add() = plan;
    }
  }
}

void PartitionRecovery::add_plans(const PartitionEntries& partitions,
                                  const PartitionTracker& tracker,
                                  std::chrono::sys_seconds wall_time,
                                  pb::ControllerUpdate& update) const {
  // By descending generation, so that a request is compared with every known plan.
  std::multimap<uint64_t, const pb::RecoveryPlan*, std::greater<>> candidates;
  for (const auto& [node_id, plans] : reported_plans_) {
    for (const pb::RecoveryPlan& plan : plans) {
      candidates.emplace(plan.generation(), &plan);
    }
  }
  PartitionEntries changed_partitions;
  for (const auto& [generation, candidate] : candidates) {
    const auto entry = partitions.find({candidate->partition_id()});
    if (entry == partitions.end() || !is_plan_of(*candidate, entry->second) ||
        changed_partitions.contains(entry->first)) {
      continue;
    }
    const auto& [partition_id, partition] = *entry;
    const uint64_t current_generation = partition.recovery_plan().generation();
    std::optional<pb::RecoveryPlan> plan;
    if (generation > current_generation) {
      record_coverage("controller.plan_collected");
      plan = *candidate;
    } else if (generation == 0 && !tracker.find_better_member(partition, *candidate)) {
      plan = make_recovery_plan(*candidate, current_generation, wall_time);
    }
    if (plan) {
      record_coverage("controller.plan_proposed");
      spdlog::warn("partition_id={} continues the log of node_id={} as generation={}", partition_id,
                   plan->survivor_id(), plan->generation());
      *(changed_partitions[partition_id] = partition).mutable_recovery_plan() = *plan;
    }
  }
  for (const auto& [partition_id, partition] : changed_partitions) {
    *update.add_partitions() = partition;
  }
}

void PartitionRecovery::add_refusals(const PartitionTracker& tracker,
                                     pb::PartitionEntry& partition) const {
  for (const auto& [node_id, plans] : reported_plans_) {
    for (const pb::RecoveryPlan& request : plans) {
      if (request.generation() != 0 || !is_plan_of(request, partition)) {
        continue;
      }
      if (const std::optional<NodeId> member_id = tracker.find_better_member(partition, request)) {
        pb::RecoveryRefusal& refusal = *partition.add_recovery_refusals();
        refusal.set_request_id(request.request_id());
        refusal.set_node_id(member_id->value);
      }
    }
  }
}

}  // namespace tickarena

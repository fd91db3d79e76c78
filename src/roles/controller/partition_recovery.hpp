#pragma once

#include <map>
#include <optional>

#include "base/time.hpp"
#include "roles/controller/partition_tracker.hpp"

namespace tickarena {

/// Decides the forced recoveries of arena partitions from the reports of live nodes. Performs no
/// I/O.
class PartitionRecovery {
 public:
  /// Replaces what `node_id` has reported.
  void record_report(NodeId node_id, const pb::NodeReport& report);
  void forget_node(NodeId node_id) { reported_plans_.erase(node_id); }

  /// Adds to `update` the entries of `partitions` that get a RecoveryPlan: one that the controller
  /// had committed and lost, or that of a request which wins the compare-and-swap.
  void add_plans(const PartitionEntries& partitions, const PartitionTracker& tracker,
                 std::chrono::sys_seconds wall_time, pb::ControllerUpdate& update) const;
  /// Sets `partition.recovery_refusals`.
  void add_refusals(const PartitionTracker& tracker, pb::PartitionEntry& partition) const;

 private:
  /// NodeReport.recovery_plans of the nodes that report any.
  std::map<NodeId, google::protobuf::RepeatedPtrField<pb::RecoveryPlan>> reported_plans_;
};

}  // namespace tickarena

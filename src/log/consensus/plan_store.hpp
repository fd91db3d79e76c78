#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/cluster_history.hpp"
#include "base/environment.hpp"
#include "log/consensus/partition_status.hpp"
#include "proto/recovery.pb.h"

namespace tickarena::raft {

/// Reads the file of a PlanStore, blocking. The result is empty if the file is damaged.
Result<std::optional<pb::StoredRecoveryPlans>> read_recovery_plans(FileSystem& file_system);

/// The RecoveryPlan with the highest generation that this node has accepted for each log,
/// whether or not it is a member.
class PlanStore {
 public:
  using Plans = std::map<std::pair<PartitionId, LogId>, pb::RecoveryPlan>;

  PlanStore(Environment& environment, const std::optional<pb::StoredRecoveryPlans>& stored);
  PlanStore(const PlanStore&) = delete;
  PlanStore& operator=(const PlanStore&) = delete;

  /// Accepts `plan` if its generation exceeds that of its log's present plan, so at most one
  /// plan of a generation. Returns true if it does.
  bool add_plan(const pb::RecoveryPlan& plan);
  [[nodiscard]] const Plans& get_plans() const { return plans_; }
  /// Both return the default instance if there is no such plan.
  [[nodiscard]] const pb::RecoveryPlan& get_plan(PartitionId partition_id, LogId log_id) const;
  [[nodiscard]] const pb::RecoveryPlan& get_synced_plan(PartitionId partition_id,
                                                        LogId log_id) const;

  /// Discards the plans of a history other than the directory's `history_id`, starts a write if
  /// one is due, and returns the time of the next call.
  Instant poll(ClusterHistoryId history_id);
  /// Returns true once after plans were synced or discarded.
  bool take_change() { return std::exchange(has_changed_, false); }

 private:
  void start_write();

  Environment& environment_;
  ClusterHistoryId history_id_;
  Plans plans_;
  Plans synced_plans_;
  bool has_changed_ = false;
  bool is_writing_ = false;
  Instant write_time_ = kNever;
};

}  // namespace tickarena::raft

#pragma once

#include <map>
#include <optional>

#include "base/time.hpp"
#include "log/consensus/partition_status.hpp"
#include "proto/controller.pb.h"

namespace tickarena {

using PartitionEntries = std::map<PartitionId, pb::PartitionEntry>;

/// Compares the controller's partitions with the logs that live sequencers report, and decides
/// their changes of PartitionPhase. Performs no I/O.
class PartitionTracker {
 public:
  /// Replaces what `node_id` has reported.
  void record_report(NodeId node_id, const pb::NodeReport& report);
  void forget_node(NodeId node_id);

  /// Adds to `update` the entries of `partitions` whose phase changes. A pending partition also
  /// counts as led if measure_leaderless_duration() has found a leader since `leader_time_min`.
  void add_phase_changes(const PartitionEntries& partitions, pb::ControllerUpdate& update,
                         Instant leader_time_min = kNever) const;
  /// Returns the highest id of a partition that may hold arenas, according to the reports.
  [[nodiscard]] PartitionId get_last_partition_id() const { return last_partition_id_; }
  [[nodiscard]] bool has_log(const pb::PartitionEntry& partition) const;
  /// Returns a member that leads `partition`, or has a better log than the survivor of `request`.
  [[nodiscard]] std::optional<NodeId> find_better_member(const pb::PartitionEntry& partition,
                                                         const pb::RecoveryPlan& request) const;
  /// Returns the time since the first of the consecutive calls that found no leader of `partition`.
  Duration measure_leaderless_duration(const pb::PartitionEntry& partition, Instant now);

 private:
  using Members = std::map<NodeId, pb::MemberReport>;

  struct Attempt {
    uint64_t log_id = 0;
    /// The log has had no leader since then.
    Instant start_time{};
    bool has_had_leader = false;
  };

  [[nodiscard]] const Members& get_members(const pb::PartitionEntry& partition) const;
  /// Payloads count as a leader, because their log must not be replaced.
  [[nodiscard]] bool has_leader(const pb::PartitionEntry& partition) const;

  std::map<PartitionId, Members> members_;
  std::map<NodeId, std::vector<PartitionId>> reported_ids_;
  PartitionId last_partition_id_;
  std::map<PartitionId, Attempt> attempts_;
};

}  // namespace tickarena

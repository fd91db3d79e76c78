#pragma once

#include <deque>
#include <map>

#include "dst/record.hpp"
#include "dst/simulated_cluster.hpp"

namespace tickarena::dst {

/// Checks two invariants while a run proceeds. "fork": a term has one leader. "quorum": between a
/// command's submission and its acknowledgement, a majority of the replication factor was running.
class ConsensusMonitor {
 public:
  using Position = std::pair<Term, LogIndex>;

  ConsensusMonitor(SimulatedCluster& cluster, std::vector<Violation>& violations)
      : cluster_(cluster), violations_(violations) {}

  /// Call it after each step. Sequencers must stop only between steps.
  void check_step(Instant now, const std::deque<ArenaRecord>& arenas);

  /// Returns the last time at which a log that ends at `last_position` held every committed entry
  /// of `partition_id`.
  [[nodiscard]] Instant find_last_complete_time(PartitionId partition_id,
                                                Position last_position) const;

 private:
  void check_partition(Instant now, PartitionId partition_id);
  /// Reports only the first violation of each checker.
  void report_violation(Violation violation);

  SimulatedCluster& cluster_;
  std::vector<Violation>& violations_;
  std::map<NodeId, Instant> last_running_times_;
  std::map<std::pair<PartitionId, Term>, NodeId> leader_ids_;
  /// Upper bounds of the committed position, in order of time.
  std::map<PartitionId, std::vector<std::pair<Instant, Position>>> commit_samples_;
};

}  // namespace tickarena::dst

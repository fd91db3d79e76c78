#pragma once

#include <map>

#include "base/log_generation.hpp"
#include "base/time.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Detects that the sequencers have returned to older disks.
class RollbackDetector {
 public:
  /// Records a leader whose process started at `process_start_time` or later, on the local clock.
  /// Returns true if that proves a rollback, and then forgets all earlier leaders and plans.
  ///
  /// A majority has synced a term before its leader announces it. A process that starts after that
  /// can lead this term or a lower one only if that majority has lost its state.
  [[nodiscard]] bool add_leader(PartitionId partition_id, Term term, Instant process_start_time,
                                Instant now);
  /// As add_leader(), for a map that lacks the RecoveryPlan of an earlier one. A sequencer with
  /// that plan is not healthy in a lower generation, so a healthy majority has lost its state.
  [[nodiscard]] bool add_map(const pb::ClusterMap& map);

 private:
  struct AnnouncedTerm {
    Term term;
    Instant received_at;
  };

  std::map<PartitionId, AnnouncedTerm> highest_terms_;
  /// The last entry that had the highest plan of each partition.
  std::map<PartitionId, pb::PartitionEntry> recovered_partitions_;
};

}  // namespace tickarena

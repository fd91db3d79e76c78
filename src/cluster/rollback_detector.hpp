#pragma once

#include <map>

#include "base/log_generation.hpp"
#include "base/time.hpp"

namespace tickarena {

/// Detects from leader announcements that the sequencers have returned to older disks.
///
/// A majority has synced a term before its leader announces it. A process that starts after that
/// can lead this term or a lower one only if that majority has lost its state.
class RollbackDetector {
 public:
  /// Records a leader whose process started at `process_start_time` or later, on the local clock.
  /// Returns true if that proves a rollback, and then forgets all earlier leaders.
  [[nodiscard]] bool add_leader(PartitionId partition_id, Term term, Instant process_start_time,
                                Instant now) {
    const auto known = highest_terms_.find(partition_id);
    const bool is_higher = known == highest_terms_.end() || term > known->second.term;
    // A majority that a forced recovery abandoned can also restart, and elect a leader.
    const bool is_rollback = !is_higher && process_start_time > known->second.received_at &&
                             get_generation(term) == get_generation(known->second.term);
    if (is_rollback) {
      highest_terms_.clear();
    }
    if (is_higher || is_rollback) {
      highest_terms_[partition_id] = {term, now};
    }
    return is_rollback;
  }

 private:
  struct AnnouncedTerm {
    Term term;
    Instant received_at;
  };

  std::map<PartitionId, AnnouncedTerm> highest_terms_;
};

}  // namespace tickarena

#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena {

/// Lets the light partitions of one leader close their ticks together, so that they share every
/// write, sync and wake-up on the way to the viewers (journal/small-arenas.md). Performs no I/O.
class PhasePlanner {
 public:
  /// Two partitions merge their phases up to this work, and split above 5/4 of it. The limit of
  /// four is a quarter of it.
  static constexpr Duration kPairWorkMax = 6ms;
  /// A change moves a deadline, so phases merge no sooner than this after the last one.
  static constexpr Duration kMergeDelay = 10s;

  struct PartitionWork {
    PartitionId partition_id;
    /// The CPU time of one tick of all its arenas, on one simulator and the routers.
    Duration work{};
  };

  /// `partitions` are all that this node leads.
  void update_phases(std::vector<PartitionWork> partitions, Instant now);
  /// Returns the partition whose phase `partition_id` uses; see get_next_tick_deadline().
  [[nodiscard]] PartitionId get_phase_id(PartitionId partition_id) const;

 private:
  using PhaseIds = std::map<PartitionId, PartitionId>;

  /// Gives `group` one phase, or else divides it into halves.
  void plan_group(std::span<const PartitionWork> group, bool may_merge, PhaseIds& phase_ids) const;

  PhaseIds phase_ids_;
  Instant next_merge_time_{};
};

}  // namespace tickarena

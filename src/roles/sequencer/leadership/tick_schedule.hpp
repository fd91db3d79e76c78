#pragma once

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena {

/// Partitions are spread over this many phases of the tick period: one for each partition of a
/// sequencer. With fewer, a tick waits behind a larger batch at every hop (journal/school-day.md).
/// PhasePlanner lets light partitions share one.
inline constexpr uint32_t kTickPhaseCount = 12;

/// Returns the tick deadline of `partition_id` that follows `deadline`, which was handled at `now`.
///
/// Deadlines lie on a fixed grid, so lateness does not accumulate. One deadline that has already
/// passed is still returned; more are skipped, so that a pause is not followed by a burst.
[[nodiscard]] constexpr Instant get_next_tick_deadline(PartitionId partition_id, Instant deadline,
                                                       Instant now) {
  const Instant origin{kTickPeriod * (partition_id.value % kTickPhaseCount) / kTickPhaseCount -
                       kTickPeriod};
  const Instant previous = now - deadline < 2 * kTickPeriod ? deadline : now;
  return origin + ((previous - origin) / kTickPeriod + 1) * kTickPeriod;
}

}  // namespace tickarena

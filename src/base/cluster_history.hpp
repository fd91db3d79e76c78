#pragma once

#include "base/ids.hpp"

namespace tickarena {

/// Names all that a cluster has stored since its sequencers first started on empty directories.
/// Terms, log indexes, generations and blob names identify something only within one history.
///
/// The first leader of the controller, or `tickarena migrate`, draws it at random. Ids have no
/// order.
using ClusterHistoryId = StrongId<struct ClusterHistoryTag, uint64_t>;

/// Of a node that holds nothing of any history.
inline constexpr ClusterHistoryId kNoHistory{0};

/// Never returns kNoHistory, or the 1 that release 0.3.0 stored in a directory without a history.
[[nodiscard]] constexpr ClusterHistoryId make_history_id(uint64_t random) {
  return {random | 2};
}

/// Returns false if `first_id` and `second_id` are known to name different histories.
[[nodiscard]] constexpr bool are_histories_compatible(ClusterHistoryId first_id,
                                                      ClusterHistoryId second_id) {
  return first_id == second_id || first_id == kNoHistory || second_id == kNoHistory;
}

/// A sequencer's data directory, which belongs to one history for good.
class HistoryStore {
 public:
  virtual ~HistoryStore() = default;

  [[nodiscard]] virtual ClusterHistoryId get_history_id() const = 0;
  /// A peer belongs to `history_id`; a compatible directory adopts it. `is_current` means that a
  /// quorum of the controller has confirmed it.
  virtual void observe_history(ClusterHistoryId history_id, bool is_current) = 0;
};

}  // namespace tickarena

#pragma once

#include <algorithm>
#include <span>

#include "base/ids.hpp"

namespace tickarena {

/// Names all that a cluster has stored since its sequencers first started on empty directories.
/// Terms, log indexes, generations and blob names identify something only within one history.
///
/// The first leader of the controller draws it at random: an odd value if it found logs of format
/// version 1, and otherwise an even one. Ids have no order.
using ClusterHistoryId = StrongId<struct ClusterHistoryTag, uint64_t>;

/// Of a node that holds nothing of any history.
inline constexpr ClusterHistoryId kNoHistory{0};
/// Of a sequencer with logs of format version 1, which name no history.
inline constexpr ClusterHistoryId kUnidentifiedHistory{1};
/// Of a sequencer that knows that its unidentified logs are not the cluster's. Never drawn or
/// stored, so that the directory remains usable in its own cluster.
inline constexpr ClusterHistoryId kRejectedHistory{4};

[[nodiscard]] constexpr bool is_identified(ClusterHistoryId history_id) {
  return history_id > kUnidentifiedHistory;
}

/// Returns false if `first_id` and `second_id` are known to name different histories.
[[nodiscard]] constexpr bool are_histories_compatible(ClusterHistoryId first_id,
                                                      ClusterHistoryId second_id) {
  const auto [lower_id, higher_id] = std::minmax(first_id, second_id);
  return lower_id == higher_id || lower_id == kNoHistory ||
         (lower_id == kUnidentifiedHistory && higher_id.value % 2 == 1);
}

/// A sequencer's data directory, which belongs to one history for good.
class HistoryStore {
 public:
  virtual ~HistoryStore() = default;

  [[nodiscard]] virtual ClusterHistoryId get_history_id() const = 0;
  /// A peer belongs to `history_id`; a compatible directory adopts it. `is_current` means that a
  /// quorum of the controller has confirmed it.
  virtual void observe_history(ClusterHistoryId history_id, bool is_current) = 0;
  /// The controller has `history_id`. Only `node_ids`, its sequencers when it drew that id, can
  /// have unidentified logs of it. An empty list excludes no node. Precedes observe_history().
  virtual void set_upgraded_nodes(ClusterHistoryId /*history_id*/,
                                  std::span<const uint32_t> /*node_ids*/) {}
};

}  // namespace tickarena

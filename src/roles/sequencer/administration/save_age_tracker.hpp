#pragma once

#include <deque>

#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// A save with neither last_tick nor an idempotency key repeats an equal one of at most this age.
inline constexpr std::chrono::seconds kSaveRetryWindow{120};

/// Keeps an upper bound of the age of the saves that a member applies, by monotonic clocks.
///
/// An entry may be applied long after its proposal, as after a restart. But it was not proposed
/// before an earlier entry, and the deadlines of a connected leader convert to the local clock.
class SaveAgeTracker {
 public:
  SaveAgeTracker(NodeContext& node, const PartitionState& state, PartitionId partition_id)
      : node_(node), state_(state), partition_id_(partition_id) {}

  /// Precedes the application of `entry`.
  void add_entry(Term term, const pb::SequencerEntry& entry);
  /// Converts the newest deadline while its leader is connected. Call it periodically.
  void update_proposal_time();

  /// Returns false if the save is older than kSaveRetryWindow, or its age is unknown.
  [[nodiscard]] bool is_recent(ArenaId arena_id, uint64_t experiment_id) const;

 private:
  struct Save {
    ArenaId arena_id;
    uint64_t experiment_id = 0;
    Instant expiry_time;
    /// The monotonic clock stops while the host is suspended.
    std::chrono::sys_seconds expiry_wall_time;
  };

  NodeContext& node_;
  const PartitionState& state_;
  PartitionId partition_id_;
  /// Of the newest applied entry that has a deadline.
  Term term_;
  Instant leader_deadline_;
  /// On the local clock. No later entry was proposed earlier.
  Instant proposal_time_min_ = Instant::min();
  /// In ascending order of `expiry_time`.
  std::deque<Save> saves_;
};

}  // namespace tickarena

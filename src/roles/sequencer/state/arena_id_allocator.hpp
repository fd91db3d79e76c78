#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>

#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Chooses the arena ids of one partition. Part of the replicated state.
///
/// A sign-in token names only an arena's id, so no other history of the cluster may have used it.
/// A restore, a forced recovery or a rollback of the disks loses the ids that the other history
/// used. Each leadership therefore begins its consecutive serial numbers after a random gap.
class ArenaIdAllocator {
 public:
  explicit ArenaIdAllocator(PartitionId partition_id) : partition_id_(partition_id) {}

  /// The rule of format version 1. Returns `preferred_id` if it belongs to this partition and
  /// follows every earlier id.
  ArenaId allocate_sequential_id(ArenaId preferred_id);
  /// Returns an id above all used and reserved ones, and marks it as used.
  ArenaId allocate_id();
  /// As allocate_id(), but a restored arena can still get the id.
  ArenaId reserve_id();

  /// True if an arena of this history has, or had, `arena_id`. Members and routers may still hold
  /// a deleted arena's data, so no restored arena gets its id.
  [[nodiscard]] bool is_used(ArenaId arena_id) const;
  void mark_used(ArenaId arena_id);

  /// Returns the highest used or reserved serial number.
  [[nodiscard]] uint64_t get_highest_number() const;
  /// Keeps the serial numbers through `last_number` for restored arenas.
  void reserve_serial_numbers(uint64_t last_number);
  /// Reserves the serial numbers of the arenas that a forced recovery may have lost.
  void reserve_lost_serial_numbers();
  /// `gap_seed` is random, or 0 for no gaps.
  void begin_leadership(uint64_t gap_seed);

  void save_state(pb::SequencerSnapshot& snapshot) const;
  void load_state(const pb::SequencerSnapshot& snapshot);

 private:
  PartitionId partition_id_;
  /// Of allocate_sequential_id(). All serial numbers through this one count as used.
  uint64_t last_sequential_number_ = 0;
  uint64_t reserved_number_ = 0;
  boost::icl::interval_set<uint64_t> used_numbers_;
  uint64_t gap_seed_ = 0;
  pb::SerialNumberGap next_gap_ = pb::SERIAL_NUMBER_GAP_HISTORY;
};

}  // namespace tickarena

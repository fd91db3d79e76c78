#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "proto/replica.pb.h"

namespace tickarena {

/// Sums what a simulator's replicas use and reserve, for the leaders' admission. Performs no I/O.
class LoadReporter {
 public:
  struct ReplicaUsage {
    Duration tick_cost{};
    Tick committed_tick;
    bool is_live = false;
  };

  void add_replica(const pb::ReplicaAssignment& assignment, Instant now);
  void remove_replica(ArenaId arena_id) { replicas_.erase(arena_id); }

  /// Adds the replica of `arena_id` to `load`. Call it for each replica in each report.
  void add_usage(ArenaId arena_id, const ReplicaUsage& usage, Instant now, pb::SimulatorLoad& load);
  void end_report(pb::SimulatorLoad& load);

 private:
  struct Reservation {
    Duration tick_cost{};
    uint32_t memory_kib = 0;
    Instant assigned_at;
    /// As of the last report.
    Tick committed_tick;
    Instant ticked_at;
  };

  boost::unordered_flat_map<ArenaId, Reservation, std::hash<ArenaId>> replicas_;
  /// In the current report.
  size_t old_replica_count_ = 0;
  bool is_established_ = false;
};

}  // namespace tickarena

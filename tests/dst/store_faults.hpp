#pragma once

#include "dst/simulated_cluster.hpp"

namespace tickarena::dst {

/// Gives `shape` an object store for a quarter of the seeds. With `may_force_recovery`, no pack is
/// deleted, because the deletion delay must exceed the lag of a survivor.
void draw_object_store(uint64_t seed, bool may_force_recovery, ClusterShape& shape);

/// Changes the fault of a cluster's bucket every few seconds, independently of all other faults.
class StoreFaults {
 public:
  StoreFaults(SimulatedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}

  void advance(Instant now);
  void heal() { cluster_.get_bucket().fault = BucketFault::kNone; }

 private:
  SimulatedCluster& cluster_;
  Random random_;
  Instant next_change_time_{};
};

}  // namespace tickarena::dst

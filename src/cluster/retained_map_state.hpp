#pragma once

#include <map>
#include <string>

#include "base/ids.hpp"
#include "cluster/auth/key_registry.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Returns true if the controller may still need `plan`. `partition` is the map's entry, or null.
[[nodiscard]] bool lacks_recovery_plan(const pb::PartitionEntry* partition,
                                       const pb::RecoveryPlan& plan);

/// The parts of a node's cluster map that must not roll back when a forced recovery makes the
/// controller lose entries. The node reports them until the controller has them again.
class RetainedMapState {
 public:
  /// Retains the state of `map`, whose generation of the controller's log has ended.
  void add_map(const pb::ClusterMap& map);
  /// Drops what `map` has.
  void drop_saved_state(const pb::ClusterMap& map);
  void add_to_report(pb::NodeReport& report) const;
  [[nodiscard]] bool has_plans() const { return !plans_.empty(); }

 private:
  /// The time of each revocation, by subject.
  std::map<std::string, int64_t> revocations_;
  KeyRegistry keys_;
  std::map<PartitionId, pb::RecoveryPlan> plans_;
  PartitionId last_partition_id_;
};

}  // namespace tickarena

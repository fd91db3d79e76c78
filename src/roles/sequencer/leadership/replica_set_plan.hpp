#pragma once

#include <vector>

#include "roles/sequencer/leadership/leader_context.hpp"
#include "roles/sequencer/leadership/replica_monitor.hpp"

namespace tickarena {

/// A change of one arena's replica set, under construction.
struct ReplicaSetPlan {
  pb::ReplicaChange change;
  Duration tick_cost{};
  /// The nodes of the resulting replica set, without a learner.
  std::vector<NodeId> node_ids;
  /// The resulting replicas that can report hashes.
  int usable_count = 0;
  std::optional<NodeId> vacated_node_id;
  /// A healthy learner that the change neither removes nor promotes.
  const MonitoredReplica* learner = nullptr;
  /// False while the replacement of a lost replica waits for those of other arenas.
  bool may_replace_lost = true;

  [[nodiscard]] bool is_empty() const {
    return change.removed_replica_ids().empty() && change.added_replicas().empty() &&
           change.promoted_replica_id() == 0 && !change.ends_suspension();
  }

  void remove_replica(const MonitoredReplica& replica) {
    change.add_removed_replica_ids(replica.replica_id.value);
    std::erase(node_ids, replica.node_id);
    vacated_node_id = replica.node_id;
  }

  /// Adds a replica on the connected simulator `node_id`.
  pb::ReplicaRecord& add_record(NodeContext& node, NodeId node_id) {
    node.simulators.add_placement(node_id, tick_cost);
    pb::ReplicaRecord& record = *change.add_added_replicas();
    record.set_node_id(node_id.value);
    record.set_incarnation(node.network.get_incarnation(node_id)->value);
    return record;
  }
};

}  // namespace tickarena

#pragma once

#include <algorithm>

#include "arena_fixture.hpp"

namespace tickarena {

/// For faults of the members' disks.
class Members : public Experiments {
 protected:
  /// Starts the cluster with a live arena, whose leader is `node_a`.
  void start_members() {
    start_cluster();
    node_a = wait_for_leader();
    node_b = {node_a.value % 3 + 1};
    node_c = {node_b.value % 3 + 1};
    watch_arena();
  }

  /// Leaves the node stopped.
  void wipe_node(NodeId node_id) {
    get_machine(node_id).kill_process();
    get_machine(node_id).get_disk().restore_image({});
  }

  void restart_node(NodeId node_id) {
    get_machine(node_id).kill_process();
    start_node(node_id);
  }

  /// Restarts `node_a`, the simulators and one of the two gateways.
  void restart_all_but_one_gateway() {
    for (const auto& [node_id, simulator] : simulators) {
      restart_node(node_id);
    }
    restart_node(node_a);
    restart_node(kGatewayId);
  }

  void force_recovery(NodeId node_id) {
    for (const PartitionStatus& status : log_hosts[node_id]->get_statuses()) {
      ASSERT_TRUE(log_hosts[node_id]->force_recovery(status.partition_id, false));
    }
  }

  bool are_members_healthy() {
    return std::ranges::all_of(kSequencerIds,
                               [&](NodeId node_id) { return log_hosts[node_id]->is_healthy(); });
  }

  /// Asks once, so that an error is not hidden by a retry.
  pb::ArenaResponse read_tick(uint64_t tick) {
    pb::ArenaRequest request;
    request.set_partition_id(kPartitionId.value);
    request.mutable_export_history()->set_arena_id(arena_id.value);
    request.mutable_export_history()->set_first_tick(tick);
    const uint64_t request_id = get_gateway().send_request(wait_for_leader(), request);
    wait_until([&] { return get_gateway().responses.contains(request_id); });
    return get_gateway().responses[request_id];
  }

  NodeId node_a;
  NodeId node_b;
  NodeId node_c;
};

}  // namespace tickarena

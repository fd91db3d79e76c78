#pragma once

#include "cluster/cluster_client.hpp"
#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/controller_requester.hpp"

namespace tickarena {

/// Describes the cluster, and drains, replaces and removes nodes.
class NodeEndpoints {
 public:
  NodeEndpoints(ClusterClient& cluster, ControllerRequester& controller)
      : cluster_(cluster), controller_(controller) {}

  Result<void> inspect_cluster(const CallPointer& call);
  Result<void> inspect_redundancy(const CallPointer& call);
  Result<void> inspect_drain(const CallPointer& call);
  Result<void> start_drain(const CallPointer& call);
  Result<void> cancel_drain(const CallPointer& call);
  Result<void> remove_node(const CallPointer& call);
  Result<void> replace_controller(const CallPointer& call);
  Result<void> finalize_upgrade(const CallPointer& call);

 private:
  /// Replaces the outdated loads of a sparse map first, if the controller answers.
  void update_loads(const Task& on_updated);
  void report_redundancy(const CallPointer& call);
  Result<void> submit_node_request(const CallPointer& call, pb::NodeAction action);

  ClusterClient& cluster_;
  ControllerRequester& controller_;
};

}  // namespace tickarena

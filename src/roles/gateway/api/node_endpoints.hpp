#pragma once

#include "cluster/cluster_client.hpp"
#include "roles/gateway/api/api_call.hpp"

namespace tickarena {

/// Describes the cluster, and drains and removes nodes.
class NodeEndpoints {
 public:
  explicit NodeEndpoints(ClusterClient& cluster) : cluster_(cluster) {}

  Result<void> inspect_cluster(const CallPointer& call);
  Result<void> inspect_redundancy(const CallPointer& call);
  Result<void> inspect_drain(const CallPointer& call);
  Result<void> start_drain(const CallPointer& call);
  Result<void> cancel_drain(const CallPointer& call);
  Result<void> remove_node(const CallPointer& call);

 private:
  Result<void> submit_node_request(const CallPointer& call, pb::NodeAction action);

  ClusterClient& cluster_;
};

}  // namespace tickarena

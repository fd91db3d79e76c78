#pragma once

#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Returns the members to report for `partition`. Only a leader can move it to the planned ones.
[[nodiscard]] inline const google::protobuf::RepeatedField<uint32_t>& get_member_ids(
    const ClusterClient& cluster, const pb::PartitionEntry& partition) {
  const auto& reported_ids = partition.load().member_node_ids();
  return reported_ids.empty() || cluster.find_known_leader({partition.partition_id()})
             ? partition.desired_node_ids()
             : reported_ids;
}

}  // namespace tickarena

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "cluster/cluster_client.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Ends NodeLoad.problem of a node whose only problem is an expired certificate.
inline constexpr std::string_view kExpiredCertificateSuffix =
    "has expired, so no new link opens; renew it and reload";

/// Returns false if `target` is a router or gateway that is unready for a reason that `source_id`
/// does not share. A shared reason, such as a partition without a leader, prevents no handover.
/// Neither does an expired certificate, because the target still serves over its open links.
[[nodiscard]] bool is_ready_for_handover(const pb::ClusterMap& map, const pb::NodeEntry& target,
                                         NodeId source_id);

/// Returns the number of live nodes of `role`, other than `excluded_id`, that are not draining.
/// With `excluded_id`, they must also be ready for a handover from it.
[[nodiscard]] size_t count_nodes_in_service(const pb::ClusterMap& map, pb::NodeRole role,
                                            NodeId excluded_id = {});

/// Returns the partitions, leaderships, replicas, viewers or sessions that a drain still has to
/// move off `node`. A controller host keeps its member of the controller's partition.
[[nodiscard]] size_t count_remaining_work(const pb::ClusterMap& map, const pb::NodeEntry& node);

/// Fails if too few simulators or routers are alive to serve an arena. While the controller has no
/// leader, those count that a sequencer reaches.
Result<void> check_role_counts(const ClusterClient& cluster);

/// Returns what keeps the cluster from full redundancy. While the list is empty, any one node can
/// stop without pausing an arena. A node that is drained and empty is ignored.
[[nodiscard]] std::vector<std::string> find_cluster_problems(const pb::ClusterMap& map);
/// Also reports a failure of check_role_counts(), and the partitions of which this node reaches no
/// leader. While the controller is one of them, the node states in the map are out of date and
/// ignored.
[[nodiscard]] std::vector<std::string> find_cluster_problems(const ClusterClient& cluster);

}  // namespace tickarena

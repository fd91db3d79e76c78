#include "roles/sequencer/leadership/router_outage_tracker.hpp"

namespace tickarena {

void RouterOutageTracker::check_links(const ClusterClient& cluster, Instant now) {
  const pb::ClusterMap& map = cluster.get_map();
  // A new cluster has no students while its links are still opening.
  if (map.partitions().empty()) {
    return;
  }
  const bool has_current_sparse_map = map.is_sparse() && cluster.is_map_current();
  bool has_connected_router = false;
  std::optional<NodeId> disconnected_id;
  for (const pb::NodeEntry& node : map.nodes()) {
    const NodeId node_id{node.description().node_id()};
    if (node.description().role() != pb::NODE_ROLE_ROUTER) {
      continue;
    }
    // A router with a student of this node's partitions dials it, and reports if that fails.
    const bool needs_no_link = has_current_sparse_map && cluster.is_reachable(node_id) &&
                               std::ranges::count(node.load().unlinked_node_ids(),
                                                  cluster.get_description().node_id()) == 0;
    if (needs_no_link || cluster.is_linked(node_id)) {
      has_connected_router = true;
      continue;
    }
    disconnected_id = node_id;
    // A router that is cut off keeps its students, and cannot be told from a dead one.
    if (!node.is_drain_requested()) {
      await_router(node_id, now + (node.is_alive() ? kReconnectTimeout : kRouterReturnTimeout));
    }
  }
  if (disconnected_id && !has_connected_router) {
    total_outage_deadline_ = now + kRouterReturnTimeout;
    await_router(*disconnected_id, total_outage_deadline_);
  }
}

void RouterOutageTracker::await_router(NodeId router_id, Instant deadline) {
  if (deadline > return_deadline_) {
    return_deadline_ = deadline;
    awaited_router_id_ = router_id;
  }
}

}  // namespace tickarena

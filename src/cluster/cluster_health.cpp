#include "cluster/cluster_health.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/key_inventory.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

/// Counts the partitions that may need the disk of `node_id`, also while that node is down. That
/// includes those whose members no leader has reported.
size_t count_possible_memberships(const pb::ClusterMap& map, uint32_t node_id) {
  return std::ranges::count_if(map.partitions(), [&](const pb::PartitionEntry& partition) {
    const auto& member_ids = partition.load().member_node_ids();
    return member_ids.empty() || std::ranges::count(member_ids, node_id) > 0 ||
           std::ranges::count(partition.desired_node_ids(), node_id) > 0;
  });
}

bool has_direct_link(const pb::NodeEntry& node, const pb::NodeEntry& peer) {
  const uint32_t peer_id = peer.description().node_id();
  return std::ranges::count(node.load().unlinked_node_ids(), peer_id) == 0 &&
         std::ranges::count(node.load().relayed_node_ids(), peer_id) == 0;
}

/// Returns true if `node` reaches `peer` even after any third node stops.
bool has_redundant_link(const pb::ClusterMap& map, const pb::NodeEntry& node,
                        const pb::NodeEntry& peer) {
  const auto can_relay = [&](const pb::NodeEntry& relay) {
    return relay.description().role() == pb::NODE_ROLE_SEQUENCER && relay.is_alive() &&
           (!map.is_sparse() ||
            std::ranges::count(map.controller_node_ids(), relay.description().node_id()) > 0) &&
           &relay != &node && &relay != &peer && has_direct_link(node, relay) &&
           has_direct_link(peer, relay);
  };
  return has_direct_link(node, peer) ||
         (std::ranges::count(node.load().relayed_node_ids(), peer.description().node_id()) > 0 &&
          std::ranges::count_if(map.nodes(), can_relay) >= 2);
}

/// Returns a live node in service that `node` does not reach redundantly, or null.
const pb::NodeEntry* find_cut_peer(const pb::ClusterMap& map, const pb::NodeEntry& node) {
  if (node.load().unlinked_node_ids().empty() && node.load().relayed_node_ids().empty()) {
    return nullptr;
  }
  const auto peer = std::ranges::find_if(map.nodes(), [&](const pb::NodeEntry& other) {
    return other.is_alive() && !has_redundant_link(map, node, other) &&
           (!other.is_drain_requested() ||
            std::ranges::count(map.controller_node_ids(), other.description().node_id()) > 0);
  });
  return peer == map.nodes().end() ? nullptr : &*peer;
}

}  // namespace

bool is_ready_for_handover(const pb::ClusterMap& map, const pb::NodeEntry& target,
                           NodeId source_id) {
  const pb::NodeRole role = target.description().role();
  const pb::NodeEntry* source = find_map_entry(map.nodes(), source_id.value);
  return (role != pb::NODE_ROLE_ROUTER && role != pb::NODE_ROLE_GATEWAY) ||
         target.load().problem().empty() ||
         target.load().problem().ends_with(kExpiredCertificateSuffix) ||
         (source != nullptr && source->load().problem() == target.load().problem());
}

size_t count_nodes_in_service(const pb::ClusterMap& map, pb::NodeRole role, NodeId excluded_id) {
  return std::ranges::count_if(map.nodes(), [&](const pb::NodeEntry& node) {
    return node.description().role() == role && node.is_alive() && !node.is_draining() &&
           node.description().node_id() != excluded_id.value &&
           (excluded_id == NodeId{} || is_ready_for_handover(map, node, excluded_id));
  });
}

size_t count_remaining_work(const pb::ClusterMap& map, const pb::NodeEntry& node) {
  const size_t partition_count = node.description().role() == pb::NODE_ROLE_SEQUENCER
                                     ? count_possible_memberships(map, node.description().node_id())
                                     : 0;
  if (!node.is_alive()) {
    return partition_count;
  }
  const pb::NodeLoad& load = node.load();
  // Without arena partitions a node leads only the controller, which needs another host in service.
  const bool has_successor = std::ranges::any_of(map.nodes(), [&](const pb::NodeEntry& other) {
    return other.is_alive() && !other.is_drain_requested() &&
           std::ranges::count(map.controller_node_ids(), other.description().node_id()) > 0;
  });
  return std::max<size_t>(
             {partition_count, load.member_count(), has_successor ? load.leader_count() : 0}) +
         load.replica_count() + load.viewer_count() + load.session_count();
}

Result<void> check_role_counts(const ClusterClient& cluster) {
  const bool is_map_current = cluster.find_leader(kControllerPartitionId).has_value();
  const auto count_live_nodes = [&](pb::NodeRole role) {
    return std::ranges::count_if(cluster.get_map().nodes(), [&](const pb::NodeEntry& node) {
      return node.description().role() == role &&
             (is_map_current ? node.is_alive()
                             : cluster.is_reached_by_sequencer({node.description().node_id()}));
    });
  };
  const auto simulator_count = count_live_nodes(pb::NODE_ROLE_SIMULATOR);
  const auto router_count = count_live_nodes(pb::NODE_ROLE_ROUTER);
  if (simulator_count < 2 || router_count < 1) {
    return make_error(ErrorCode::kUnavailable,
                      "simulator_count={} and router_count={} are alive; the minimums are 2 and 1",
                      simulator_count, router_count);
  }
  return {};
}

std::vector<std::string> find_cluster_problems(const pb::ClusterMap& map) {
  std::vector<std::string> problems;
  if (map.partitions().empty()) {
    problems.emplace_back("the cluster has no partitions yet");
  } else if (!map.pending_partitions().empty()) {
    problems.push_back(
        fmt::format("{} partitions are being created", map.pending_partitions_size()));
  }
  for (const pb::NodeEntry& node : map.nodes()) {
    const uint32_t node_id = node.description().node_id();
    const bool hosts_controller = std::ranges::count(map.controller_node_ids(), node_id) > 0;
    if (node.is_drain_requested() && count_remaining_work(map, node) > 0) {
      problems.push_back(fmt::format("node_id={} is draining", node_id));
    } else if (node.is_drain_requested() && !hosts_controller) {
      continue;
    } else if (!node.is_alive()) {
      problems.push_back(fmt::format("node_id={} is down", node_id));
    } else if (node.load().is_stopping()) {
      problems.push_back(fmt::format("node_id={} is stopping", node_id));
    } else if (!node.load().problem().empty()) {
      problems.push_back(fmt::format("node_id={}: {}", node_id, node.load().problem()));
    } else if (const pb::NodeEntry* peer = find_cut_peer(map, node)) {
      problems.push_back(fmt::format("node_id={} has no direct link to node_id={}", node_id,
                                     peer->description().node_id()));
    }
  }
  for (const uint32_t node_id : map.controller_node_ids()) {
    if (std::ranges::none_of(map.nodes(), [&](const pb::NodeEntry& node) {
          return node.description().node_id() == node_id;
        })) {
      problems.push_back(fmt::format("node_id={} is down", node_id));
    }
  }
  for (const pb::PartitionEntry& partition : map.partitions()) {
    if (const uint32_t count = partition.load().under_replicated_arena_count(); count > 0) {
      problems.push_back(fmt::format("partition_id={} has {} arenas that lack a replica",
                                     partition.partition_id(), count));
    }
  }
  add_key_problems(map, problems);
  return problems;
}

std::vector<std::string> find_cluster_problems(const ClusterClient& cluster) {
  std::vector<std::string> problems = cluster.find_leader(kControllerPartitionId)
                                          ? find_cluster_problems(cluster.get_map())
                                          : std::vector{cluster.describe_controller_outage()};
  std::map<std::set<uint32_t>, std::vector<uint32_t>> leaderless_ids;
  for (const pb::PartitionEntry& partition : cluster.get_map().partitions()) {
    if (!cluster.find_known_leader({partition.partition_id()})) {
      std::set<uint32_t> missing_ids(partition.desired_node_ids().begin(),
                                     partition.desired_node_ids().end());
      std::erase_if(missing_ids, [&](uint32_t node_id) { return cluster.is_reachable({node_id}); });
      leaderless_ids[missing_ids].push_back(partition.partition_id());
    }
  }
  for (const auto& [missing_ids, partition_ids] : leaderless_ids) {
    problems.push_back(
        fmt::format("partitions {} have no leader; their unreachable members are [{}]",
                    fmt::join(partition_ids, ","), fmt::join(missing_ids, ", ")));
  }
  // The map lacks the nodes that never started, and those that have been down for long.
  if (const Result<void> counts = check_role_counts(cluster);
      !counts && cluster.find_leader(kControllerPartitionId)) {
    problems.push_back(counts.error().message);
  }
  return problems;
}

}  // namespace tickarena

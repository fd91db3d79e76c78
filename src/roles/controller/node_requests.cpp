#include "roles/controller/node_requests.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "cluster/cluster_health.hpp"

namespace tickarena {
namespace {

Result<void> validate_drain(const pb::ClusterMap& map, const pb::NodeEntry& node,
                            size_t replication_factor) {
  const NodeId node_id{node.description().node_id()};
  const pb::NodeRole role = node.description().role();
  const size_t required_count = role == pb::NODE_ROLE_SEQUENCER   ? replication_factor
                                : role == pb::NODE_ROLE_SIMULATOR ? limits::kReplicaCount
                                                                  : 1;
  const size_t other_count = count_nodes_in_service(map, role, node_id);
  if (node.is_alive() && !node.is_drain_requested() && other_count < required_count) {
    return make_error(ErrorCode::kConflict,
                      "draining node_id={} would leave {} nodes of its role in service, and {} are "
                      "required; add a node first, or repair one that `tickarena status` names",
                      node_id, other_count, required_count);
  }
  return {};
}

Result<void> validate_removal(const pb::ClusterMap& map, const pb::NodeEntry& node) {
  const NodeId node_id{node.description().node_id()};
  if (std::ranges::count(map.controller_node_ids(), node_id.value) > 0) {
    return make_error(ErrorCode::kConflict,
                      "node_id={} hosts the controller; run `tickarena replace-controller` first",
                      node_id);
  }
  if (!node.is_drain_requested() || count_remaining_work(map, node) > 0) {
    return make_error(ErrorCode::kConflict, "node_id={} is not drained; drain it first", node_id);
  }
  if (node.is_alive()) {
    return make_error(ErrorCode::kConflict,
                      "node_id={} is running and would register again; stop it first", node_id);
  }
  return {};
}

/// A node that is down counts with the binary that it ran last.
Result<void> add_finalization(const pb::ClusterMap& map, pb::ControllerUpdate& update) {
  std::map<uint32_t, uint32_t> versions;
  for (const pb::NodeEntry& node : map.nodes()) {
    versions[node.description().node_id()] = node.description().version_max();
  }
  for (const pb::NodeDescription& description : update.nodes()) {
    versions[description.node_id()] = description.version_max();
  }
  uint32_t newest_version = map.cluster_version();
  for (const auto& [node_id, version] : versions) {
    newest_version = std::max(newest_version, version);
  }
  std::erase_if(versions, [&](const auto& entry) { return entry.second == newest_version; });
  if (newest_version > map.cluster_version() && !versions.empty()) {
    return make_error(
        ErrorCode::kConflict,
        "{} nodes, such as node_id={}, last ran a release without cluster_version={}; "
        "upgrade or remove them first",
        versions.size(), versions.begin()->first, newest_version);
  }
  update.set_cluster_version(std::max(update.cluster_version(), newest_version));
  return {};
}

}  // namespace

Result<void> validate_node_request(const pb::ClusterMap& map, const pb::NodeRequest& request,
                                   size_t replication_factor) {
  const auto node =
      std::ranges::find(map.nodes(), request.node_id(),
                        [](const pb::NodeEntry& entry) { return entry.description().node_id(); });
  if (node == map.nodes().end()) {
    return make_error(ErrorCode::kNotFound, "node_id={} is not in the cluster", request.node_id());
  }
  switch (request.action()) {
    case pb::NODE_ACTION_DRAIN:
      return validate_drain(map, *node, replication_factor);
    case pb::NODE_ACTION_CANCEL_DRAIN:
      return {};
    case pb::NODE_ACTION_REMOVE:
      return validate_removal(map, *node);
    default:
      return make_error(ErrorCode::kInvalidArgument, "action={} is unknown",
                        static_cast<int>(request.action()));
  }
}

Result<void> add_node_request(const pb::ClusterMap& map, const pb::NodeRequest& request,
                              size_t replication_factor, pb::ControllerUpdate& update) {
  if (request.action() == pb::NODE_ACTION_FINALIZE_UPGRADE) {
    return add_finalization(map, update);
  }
  TICKARENA_RETURN_IF_ERROR(validate_node_request(map, request, replication_factor));
  record_coverage("controller.node_request");
  spdlog::info("applying {} to node_id={}", pb::NodeAction_Name(request.action()),
               request.node_id());
  if (request.action() == pb::NODE_ACTION_DRAIN) {
    update.add_drained_node_ids(request.node_id());
  } else if (request.action() == pb::NODE_ACTION_CANCEL_DRAIN) {
    update.add_undrained_node_ids(request.node_id());
  } else {
    update.add_removed_node_ids(request.node_id());
    if (map.cluster_version() >= kSecondClusterVersion) {
      update.add_decommissioned_node_ids(request.node_id());
    }
  }
  return {};
}

}  // namespace tickarena

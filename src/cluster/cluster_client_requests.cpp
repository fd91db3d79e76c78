// The part of ClusterClient that sends requests to the controller.

#include <utility>

#include "cluster/cluster_client.hpp"

namespace tickarena {

void ClusterClient::send_node_request(NodeId node_id, pb::NodeAction action,
                                      NodeRequestCallback callback) {
  pb::ControllerMessage message;
  pb::NodeRequest& request = *message.mutable_node_request();
  request.set_node_id(node_id.value);
  request.set_action(action);
  send_controller_request(std::move(message), std::move(callback));
}

void ClusterClient::send_controller_replacement(NodeId node_id, NodeId replacement_id,
                                                NodeRequestCallback callback) {
  // Release 0.4.0 would go on using its configured hosts, and drop the list from its snapshots.
  if (version_ < kSecondClusterVersion) {
    callback(make_error(ErrorCode::kUnsupportedVersion,
                        "replacing a host of the controller needs cluster_version={}, and the "
                        "cluster has {}; upgrade all nodes, and run `tickarena finalize-upgrade`, "
                        "or start the host again under its id, on an empty directory if need be",
                        kSecondClusterVersion, version_));
    return;
  }
  pb::ControllerMessage message;
  pb::NodeRequest& request = *message.mutable_node_request();
  request.set_node_id(node_id.value);
  request.set_action(pb::NODE_ACTION_REPLACE_CONTROLLER);
  request.set_replacement_node_id(replacement_id.value);
  send_controller_request(std::move(message), std::move(callback));
}

void ClusterClient::send_key_change(const pb::KeyChange& change, NodeRequestCallback callback) {
  pb::ControllerMessage message;
  *message.mutable_node_request()->mutable_key_change() = change;
  send_controller_request(std::move(message), std::move(callback));
}

void ClusterClient::confirm_controller(NodeRequestCallback callback) {
  send_confirmation_query({}, std::move(callback));
}

void ClusterClient::fetch_loads(NodeRequestCallback callback) {
  pb::PartitionQuery query;
  query.set_needs_all_loads(true);
  send_confirmation_query(query, std::move(callback));
}

void ClusterClient::collect_reports(NodeRequestCallback callback) {
  pb::PartitionQuery query;
  query.set_needs_all_loads(true);
  query.set_collects_reports(true);
  send_confirmation_query(query, std::move(callback));
}

void ClusterClient::send_confirmation_query(const pb::PartitionQuery& query,
                                            NodeRequestCallback callback) {
  pb::ControllerMessage message;
  *message.mutable_partition_query() = query;
  send_controller_request(
      std::move(message), [callback = std::move(callback)](const Result<void>& result) {
        callback(!result && result.error().code == ErrorCode::kNotFound ? Result<void>() : result);
      });
}

void ClusterClient::explain_unknown_partition(PartitionId partition_id,
                                              std::string not_found_message,
                                              std::function<void(tl::unexpected<Error>)> callback) {
  pb::ControllerMessage message;
  message.mutable_partition_query()->set_partition_id(partition_id.value);
  send_controller_request(
      std::move(message), [partition_id, not_found_message = std::move(not_found_message),
                           callback = std::move(callback)](const Result<void>& result) {
        if (!result && result.error().code == ErrorCode::kNotFound) {
          callback(make_error(ErrorCode::kNotFound, "{}", not_found_message));
        } else {
          callback(make_error(ErrorCode::kUnavailable,
                              "partition_id={} is not in this node's map: {}", partition_id,
                              result ? "the map is outdated" : result.error().message));
        }
      });
}

void ClusterClient::send_controller_request(pb::ControllerMessage message,
                                            NodeRequestCallback callback) {
  requests_.send_request(find_leader(kControllerPartitionId), std::move(message),
                         std::move(callback));
}

}  // namespace tickarena

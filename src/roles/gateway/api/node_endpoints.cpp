#include "roles/gateway/api/node_endpoints.hpp"

#include "cluster/cluster_health.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {
namespace {

Result<NodeId> parse_node_id(uint64_t value) {
  if (value > UINT32_MAX) {
    return make_error(ErrorCode::kNotFound, "node_id={} is not in the cluster", value);
  }
  return NodeId{static_cast<uint32_t>(value)};
}

Result<HttpResponse> describe_drain(const ClusterClient& cluster, NodeId node_id) {
  const pb::NodeEntry* node = cluster.find_node(node_id);
  if (node == nullptr) {
    return make_error(ErrorCode::kNotFound, "node_id={} is not in the cluster", node_id);
  }
  return api::make_drain_response(*node, count_remaining_work(cluster.get_map(), *node));
}

/// Links between sequencers have no relay, so one cut link makes the map list a running sequencer
/// as down.
bool is_sequencer_cut_from_controller(const ClusterClient& cluster, NodeId node_id) {
  const pb::NodeEntry* node = cluster.find_node(node_id);
  return node != nullptr && node->description().role() == pb::NODE_ROLE_SEQUENCER &&
         !node->is_alive() && cluster.is_linked(node_id);
}

}  // namespace

void NodeEndpoints::update_loads(const Task& on_updated) {
  if (cluster_.get_map().is_sparse() && cluster_.is_map_current()) {
    // Without an answer, the last map is the best that there is.
    cluster_.fetch_loads([on_updated](const Result<void>& /*fetched*/) { on_updated(); });
  } else {
    on_updated();
  }
}

Result<void> NodeEndpoints::inspect_cluster(const CallPointer& call) {
  update_loads([this, call] { call->respond(api::make_cluster_response(cluster_)); });
  return {};
}

Result<void> NodeEndpoints::inspect_redundancy(const CallPointer& call) {
  update_loads([this, call] { report_redundancy(call); });
  return {};
}

void NodeEndpoints::report_redundancy(const CallPointer& call) {
  if (const auto problems = find_cluster_problems(cluster_); !problems.empty()) {
    call->respond(api::make_redundancy_response(problems));
    return;
  }
  // The map shows a node that failed silently as alive until its reports time out.
  controller_.collect_reports([this, call](const Result<void>& collected) {
    std::vector<std::string> problems = find_cluster_problems(cluster_);
    if (!collected && problems.empty()) {
      problems.emplace_back("the controller has not confirmed that all nodes respond");
    }
    call->respond(api::make_redundancy_response(problems));
  });
}

Result<void> NodeEndpoints::inspect_drain(const CallPointer& call) {
  return parse_node_id(call->item_id).map([&](NodeId node_id) {
    // The map may lack a drain or cancellation that another gateway has answered.
    controller_.fetch_loads([=, this](const Result<void>& confirmed) {
      call->respond(confirmed.and_then([&] { return describe_drain(cluster_, node_id); }));
    });
  });
}

Result<void> NodeEndpoints::start_drain(const CallPointer& call) {
  return submit_node_request(call, pb::NODE_ACTION_DRAIN);
}

Result<void> NodeEndpoints::cancel_drain(const CallPointer& call) {
  return submit_node_request(call, pb::NODE_ACTION_CANCEL_DRAIN);
}

Result<void> NodeEndpoints::remove_node(const CallPointer& call) {
  return submit_node_request(call, pb::NODE_ACTION_REMOVE);
}

Result<void> NodeEndpoints::replace_controller(const CallPointer& call) {
  const Result<NodeId> node_id = parse_node_id(call->item_id);
  TICKARENA_RETURN_IF_ERROR(node_id);
  const Result<NodeId> replacement_id = api::parse_replacement_request(call->request.body);
  TICKARENA_RETURN_IF_ERROR(replacement_id);
  controller_.replace_controller(*node_id, *replacement_id, [call](const Result<void>& result) {
    call->respond(result.map([] { return HttpResponse{.status = 204}; }));
  });
  return {};
}

Result<void> NodeEndpoints::finalize_upgrade(const CallPointer& call) {
  controller_.send_node_request(
      {}, pb::NODE_ACTION_FINALIZE_UPGRADE, [this, call](const Result<void>& result) {
        call->respond(
            result.map([&] { return api::make_version_response(cluster_.get_version()); }));
      });
  return {};
}

Result<void> NodeEndpoints::submit_node_request(const CallPointer& call, pb::NodeAction action) {
  const Result<NodeId> node_id = parse_node_id(call->item_id);
  TICKARENA_RETURN_IF_ERROR(node_id);
  if (action == pb::NODE_ACTION_REMOVE && is_sequencer_cut_from_controller(cluster_, *node_id)) {
    return make_error(ErrorCode::kConflict,
                      "node_id={} is running, although the controller's leader does not reach it; "
                      "drain and stop it first",
                      *node_id);
  }
  controller_.send_node_request(*node_id, action, [=, this](const Result<void>& result) {
    call->respond(result.and_then([&]() -> Result<HttpResponse> {
      return action == pb::NODE_ACTION_REMOVE ? HttpResponse{.status = 204}
                                              : describe_drain(cluster_, *node_id);
    }));
  });
  return {};
}

}  // namespace tickarena

#include "roles/gateway/api/controller_requester.hpp"

#include <algorithm>

namespace tickarena {
namespace {

constexpr Duration kControllerRetryDelay = 100ms;

}  // namespace

ControllerRequester::ControllerRequester(Environment& environment, ClusterClient& cluster)
    : environment_(environment), cluster_(cluster) {
  cluster.add_observer(*this);
  environment.add_poller(*this);
}

void ControllerRequester::send_node_request(NodeId node_id, pb::NodeAction action,
                                            Callback callback) {
  // For a node that was in the map, kNotFound answers a repeated removal.
  const bool removes_known_node =
      action == pb::NODE_ACTION_REMOVE && cluster_.find_node(node_id) != nullptr;
  const auto send_copy = [=, this](const Callback& on_result) {
    cluster_.send_node_request(node_id, action, [=](const Result<void>& result) {
      const bool is_removed =
          removes_known_node && !result && result.error().code == ErrorCode::kNotFound;
      on_result(is_removed ? Result<void>() : result);
    });
  };
  start_request({.send_copy = send_copy, .callback = std::move(callback), .changes_state = true});
}

void ControllerRequester::replace_controller(NodeId node_id, NodeId replacement_id,
                                             Callback callback) {
  start_request({.send_copy = std::bind_front(&ClusterClient::send_controller_replacement,
                                              &cluster_, node_id, replacement_id),
                 .callback = std::move(callback),
                 .changes_state = true});
}

void ControllerRequester::confirm_map(Callback callback) {
  start_request({.send_copy = std::bind_front(&ClusterClient::confirm_controller, &cluster_),
                 .callback = std::move(callback)});
}

void ControllerRequester::fetch_loads(Callback callback) {
  start_request({.send_copy = std::bind_front(&ClusterClient::fetch_loads, &cluster_),
                 .callback = std::move(callback)});
}

void ControllerRequester::collect_reports(Callback callback) {
  start_request({.send_copy = std::bind_front(&ClusterClient::collect_reports, &cluster_),
                 .callback = std::move(callback)});
}

void ControllerRequester::start_request(Pending pending) {
  pending.deadline = environment_.get_time() + kTimeout;
  pending_.emplace(++last_request_id_, std::move(pending));
  send_to_leader(last_request_id_);
}

void ControllerRequester::send_to_leader(uint64_t request_id) {
  Pending& pending = pending_.at(request_id);
  pending.retry_time = kNever;
  if (cluster_.find_leader(kControllerPartitionId)) {
    ++pending.sent_count;
    // The result may arrive during the call, and destroy `pending`.
    const auto send_copy = pending.send_copy;
    send_copy(
        [this, request_id](const Result<void>& result) { handle_result(request_id, result); });
  }
}

void ControllerRequester::handle_result(uint64_t request_id, const Result<void>& result) {
  const auto entry = pending_.find(request_id);
  if (entry == pending_.end()) {
    return;
  }
  const auto has_code = [&](ErrorCode code) { return !result && result.error().code == code; };
  if (has_code(ErrorCode::kNoQuorum) || has_code(ErrorCode::kUnavailable) ||
      has_code(ErrorCode::kTimeout) ||
      (has_code(ErrorCode::kOverloaded) &&
       (entry->second.sent_count > 1 || !entry->second.changes_state))) {
    entry->second.retry_time = environment_.get_time() + kControllerRetryDelay;
  } else {
    pending_.extract(entry).mapped().callback(result);
  }
}

void ControllerRequester::on_leader_changed(PartitionId partition_id) {
  if (partition_id == kControllerPartitionId) {
    for (auto& [request_id, pending] : pending_) {
      pending.retry_time = environment_.get_time();
    }
  }
}

Instant ControllerRequester::poll() {
  const Instant now = environment_.get_time();
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    const uint64_t request_id = entry->first;
    if (const Pending& pending = entry->second; now >= pending.deadline) {
      const auto error =
          pending.changes_state && pending.sent_count > 0
              ? make_error(ErrorCode::kTimeout,
                           "the controller did not answer; the request may have taken effect")
              : make_error(ErrorCode::kNoQuorum, "{}", cluster_.describe_controller_outage());
      pending_.extract(entry).mapped().callback(error);
    } else if (now >= pending.retry_time) {
      send_to_leader(request_id);
    }
    entry = pending_.upper_bound(request_id);
  }
  Instant next_time = kNever;
  for (const auto& [request_id, pending] : pending_) {
    next_time = std::min({next_time, pending.deadline, pending.retry_time});
  }
  return next_time;
}

}  // namespace tickarena

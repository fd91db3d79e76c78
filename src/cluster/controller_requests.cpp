#include "cluster/controller_requests.hpp"

namespace tickarena {

void ControllerRequests::send_request(std::optional<NodeId> leader_id,
                                      pb::ControllerMessage message, Callback callback) {
  if (!leader_id) {
    callback(make_error(ErrorCode::kNoQuorum, "the controller has no leader"));
    return;
  }
  if (pending_requests_.size() >= kPendingCountMax) {
    callback(make_error(ErrorCode::kOverloaded, "{} requests to the controller are pending",
                        pending_requests_.size()));
    return;
  }
  ++last_request_id_;
  if (message.has_node_request()) {
    message.mutable_node_request()->set_request_id(last_request_id_);
  } else {
    message.mutable_partition_query()->set_request_id(last_request_id_);
  }
  network_.send(*leader_id, Channel::kController, message);
  pending_requests_[last_request_id_] = {environment_.get_time() + kTimeout, std::move(callback)};
}

void ControllerRequests::finish_request(const pb::NodeResponse& response) {
  if (const auto pending = pending_requests_.extract(response.request_id())) {
    pending.mapped().callback(response.error_code() == 0
                                  ? Result<void>()
                                  : make_error(static_cast<ErrorCode>(response.error_code()), "{}",
                                               response.error_message()));
  }
}

void ControllerRequests::expire_requests(Instant now) {
  while (!pending_requests_.empty() && now >= pending_requests_.begin()->second.deadline) {
    pending_requests_.extract(pending_requests_.begin())
        .mapped()
        .callback(make_error(ErrorCode::kTimeout, "the controller did not answer within {} ms",
                             to_milliseconds(kTimeout)));
  }
}

}  // namespace tickarena

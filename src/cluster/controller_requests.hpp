#pragma once

#include <functional>
#include <map>
#include <optional>

#include "net/peer_network.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Sends a node's requests to the controller's leader, and matches the responses to them.
class ControllerRequests {
 public:
  using Callback = std::function<void(Result<void>)>;

  static constexpr Duration kTimeout = 3s;
  /// A further request fails with kOverloaded.
  static constexpr size_t kPendingCountMax = 64;

  ControllerRequests(Environment& environment, PeerNetwork& network)
      : environment_(environment), network_(network) {}

  /// Gives the NodeRequest or PartitionQuery in `message` an id. `callback` runs once, possibly
  /// during the call.
  void send_request(std::optional<NodeId> leader_id, pb::ControllerMessage message,
                    Callback callback);
  void finish_request(const pb::NodeResponse& response);
  /// Fails the requests that are older than kTimeout.
  void expire_requests(Instant now);

 private:
  struct PendingRequest {
    Instant deadline;
    Callback callback;
  };

  Environment& environment_;
  PeerNetwork& network_;
  /// By id, which is also the order of their deadlines.
  std::map<uint64_t, PendingRequest> pending_requests_;
  uint64_t last_request_id_ = environment_.generate_random() / 2;
};

}  // namespace tickarena

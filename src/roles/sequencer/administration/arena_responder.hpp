#pragma once

#include <optional>

#include "net/peer_network.hpp"
#include "proto/arena.pb.h"

namespace tickarena {

/// The obligation to answer one ArenaRequest.
class ArenaResponder {
 public:
  ArenaResponder(PeerNetwork& network, NodeId gateway_id, const pb::ArenaRequest& request);

  /// Sends nothing if the gateway has restarted, because it then reuses request ids.
  void send(Result<pb::ArenaResponse> response) const;
  /// True while the gateway's process that sent the request has a link.
  [[nodiscard]] bool is_connected() const {
    return network_->get_incarnation(gateway_id_) == incarnation_;
  }

 private:
  PeerNetwork* network_;
  NodeId gateway_id_;
  std::optional<Incarnation> incarnation_;
  uint64_t request_id_;
  Channel channel_;
};

}  // namespace tickarena

#pragma once

#include <optional>

#include "net/peer_network.hpp"
#include "proto/arena.pb.h"

namespace tickarena {

/// The obligation to answer one ArenaRequest.
class ArenaResponder {
 public:
  ArenaResponder(PeerNetwork& network, NodeId gateway_id, uint64_t request_id);

  /// Sends nothing if the gateway has restarted, because it then reuses request ids.
  void send(Result<pb::ArenaResponse> response) const;

 private:
  PeerNetwork* network_;
  NodeId gateway_id_;
  std::optional<Incarnation> incarnation_;
  uint64_t request_id_;
};

}  // namespace tickarena

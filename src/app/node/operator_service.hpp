#pragma once

#include "log/consensus/log_host.hpp"
#include "net/peer_network.hpp"

namespace tickarena {

/// Answers the requests of proto/operator.proto on a sequencer.
class OperatorService final : private PeerHandler {
 public:
  OperatorService(PeerNetwork& network, LogHost& log_host);

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;

  PeerNetwork& network_;
  LogHost& log_host_;
};

}  // namespace tickarena

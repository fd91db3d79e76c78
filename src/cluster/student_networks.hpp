#pragma once

#include "net/peer_network.hpp"

namespace tickarena {

/// Handles Channel::kStudentNetwork: a sequencer forwards its messages, and a router prioritizes
/// their networks.
class StudentNetworks final : private PeerHandler {
 public:
  StudentNetworks(Environment& environment, PeerNetwork& network)
      : environment_(environment), network_(network) {
    network.add_handler(Channel::kStudentNetwork, *this);
  }

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView bytes) override;

  Environment& environment_;
  PeerNetwork& network_;
};

}  // namespace tickarena

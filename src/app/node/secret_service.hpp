#pragma once

#include <string>

#include "base/node_identity.hpp"
#include "cluster/token.hpp"
#include "net/peer_network.hpp"
#include "proto/operator.pb.h"

namespace tickarena {

/// Gives `init --add` the cluster id and token keys of a gateway or router. The network must use
/// mutual TLS, so that an operator has this node's private key, which is stored beside those keys.
class SecretService final : private PeerHandler {
 public:
  SecretService(PeerNetwork& network, std::string cluster_id, TokenAuthority authority)
      : network_(network), cluster_id_(std::move(cluster_id)), authority_(std::move(authority)) {
    network.add_handler(Channel::kOperator, *this);
  }

 private:
  void on_peer_message(NodeId node_id, Channel /*channel*/, ByteView /*message*/) override {
    // On a relayed link, only a sequencer vouches for the id.
    if (!is_operator_id(node_id) || network_.is_relayed(node_id)) {
      network_.reset_link(node_id);
      return;
    }
    pb::ClusterSecrets secrets;
    secrets.set_cluster_id(cluster_id_);
    if (authority_.check_keys()) {
      secrets.set_token_keys(authority_.get_secret_keys());
    }
    network_.send(node_id, Channel::kOperator, secrets);
  }

  PeerNetwork& network_;
  std::string cluster_id_;
  TokenAuthority authority_;
};

}  // namespace tickarena

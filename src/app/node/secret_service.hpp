#pragma once

#include "base/node_config.hpp"
#include "base/node_identity.hpp"
#include "base/text_file.hpp"
#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"
#include "net/peer_network.hpp"
#include "proto/operator.pb.h"

namespace tickarena {

/// Gives `init --add` the cluster id and token keys of a gateway or router, if mutual TLS proves
/// that it has this node's private key, which is stored beside those keys.
class SecretService final : private PeerHandler {
 public:
  SecretService(PeerNetwork& network, const ClusterClient& cluster, NodeConfig config,
                TokenAuthority authority)
      : network_(network),
        cluster_(cluster),
        config_(std::move(config)),
        authority_(std::move(authority)) {
    network.add_handler(Channel::kOperator, *this);
  }

 private:
  /// The same PEM file may hold the private key.
  static std::string extract_certificates(std::string_view text) {
    constexpr std::string_view kEndLine = "-----END CERTIFICATE-----";
    std::string certificates;
    for (size_t end = 0;;) {
      const size_t begin = text.find("-----BEGIN CERTIFICATE-----", end);
      end = text.find(kEndLine, begin);
      if (end == std::string_view::npos) {
        return certificates;
      }
      certificates += fmt::format("{}{}\n", text.substr(begin, end - begin), kEndLine);
    }
  }

  void on_peer_message(NodeId node_id, Channel /*channel*/, ByteView /*message*/) override {
    // On a relayed link, only a sequencer vouches for the id.
    if (config_.cluster.ca_file.empty() || !is_operator_id(node_id) ||
        network_.is_relayed(node_id)) {
      network_.reset_link(node_id);
      return;
    }
    pb::ClusterSecrets secrets;
    secrets.set_cluster_id(config_.cluster.id);
    for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
      secrets.add_registered_node_ids(node.description().node_id());
    }
    constexpr size_t kCertificateBytesMax = size_t{64} << 10;
    if (const auto text =
            read_text_file(config_.client.tls_certificate_file, kCertificateBytesMax)) {
      secrets.add_client_certificates(extract_certificates(*text));
    }
    if (config_.role == NodeRole::kGateway) {
      secrets.set_token_public_keys(authority_.get_public_keys());
    }
    if (authority_.check_keys()) {
      secrets.set_token_keys(authority_.get_secret_keys());
    }
    network_.send(node_id, Channel::kOperator, secrets);
  }

  PeerNetwork& network_;
  const ClusterClient& cluster_;
  NodeConfig config_;
  TokenAuthority authority_;
};

}  // namespace tickarena

#pragma once

#include "base/node_config.hpp"
#include "base/node_identity.hpp"
#include "base/text_file.hpp"
#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"
#include "cluster/cluster_health.hpp"
#include "net/peer_network.hpp"
#include "proto/operator.pb.h"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {

/// Answers the operator channel of a gateway or router, and changes nothing.
///
/// `status` gets the node's last map, also while the node accepts no token. `init --add` gets its
/// cluster id and keys, if mutual TLS proves that it has this node's private key, which is stored
/// beside those keys.
class InspectionService final : private PeerHandler {
 public:
  InspectionService(PeerNetwork& network, const ClusterClient& cluster, NodeConfig config,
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

  void on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) override {
    pb::OperatorRequest request;
    // On a relayed link, only a sequencer vouches for the id.
    if (!is_operator_id(node_id) || network_.is_relayed(node_id) ||
        !request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
        (!request.requests_status() && config_.cluster.ca_file.empty())) {
      network_.reset_link(node_id);
    } else if (request.requests_status()) {
      network_.send(node_id, Channel::kOperator, make_status(), Lane::kBulk);
    } else {
      network_.send(node_id, Channel::kOperator, make_secrets());
    }
  }

  [[nodiscard]] pb::GatewayStatus make_status() const {
    pb::GatewayStatus status;
    status.set_cluster_json(api::make_cluster_response(cluster_).body);
    for (std::string& problem : find_cluster_problems(cluster_)) {
      status.add_problems(std::move(problem));
    }
    return status;
  }

  [[nodiscard]] pb::ClusterSecrets make_secrets() const {
    pb::ClusterSecrets secrets;
    secrets.set_cluster_id(config_.cluster.id);
    for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
      secrets.add_registered_node_ids(node.description().node_id());
    }
    *secrets.mutable_decommissioned_node_ids() = cluster_.get_map().decommissioned_node_ids();
    if (const ControllerHostList& hosts = cluster_.get_controller_hosts(); hosts.is_committed()) {
      *secrets.add_controller_hosts() = hosts.get_list();
    }
    constexpr size_t kCertificateBytesMax = size_t{64} << 10;
    if (const auto text =
            read_text_file(config_.client.tls_certificate_file, kCertificateBytesMax)) {
      secrets.add_client_certificates(extract_certificates(*text));
    }
    if (config_.role == NodeRole::kGateway) {
      secrets.set_token_public_keys(authority_.get_public_keys());
    }
    if (authority_.get_revocations()->get_keys().check_readiness()) {
      secrets.set_token_keys(authority_.get_secret_keys());
    }
    return secrets;
  }

  PeerNetwork& network_;
  const ClusterClient& cluster_;
  NodeConfig config_;
  TokenAuthority authority_;
};

}  // namespace tickarena

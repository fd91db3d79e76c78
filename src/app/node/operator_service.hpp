#pragma once

#include <vector>

#include "cluster/cluster_client.hpp"
#include "log/consensus/log_host.hpp"
#include "net/peer_network.hpp"
#include "proto/operator.pb.h"

namespace tickarena {

/// Answers the command line's requests to a sequencer (proto/operator.proto).
class OperatorService final : private PeerHandler, private Poller {
 public:
  /// How long a declared loss is repeated to all sequencers. Those that host no controller are
  /// linked to each other only after the controller has resumed.
  static constexpr Duration kDeclarationDuration = 20s;

  OperatorService(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                  LogHost& log_host);

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  Instant poll() override;

  /// Both return the report for the operator.
  Result<std::string> execute_request(const pb::OperatorRequest& request);
  Result<std::string> declare_lost(const pb::DeclareLostRequest& request);

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  LogHost& log_host_;
  std::vector<NodeId> lost_ids_;
  Instant declaration_end_{};
  Instant next_declaration_time_ = kNever;
};

}  // namespace tickarena

#pragma once

#include "cluster/cluster_client.hpp"
#include "net/peer_network.hpp"
#include "proto/operator.pb.h"

namespace tickarena {

/// Passes a request of `tickarena key` from a sequencer to the controller's leader, and sends
/// `operator_id` a pb::KeyReply.
inline void forward_key_change(PeerNetwork& network, ClusterClient& cluster, NodeId operator_id,
                               const pb::KeyChange& change) {
  const auto send_reply = [&network, &cluster, operator_id](const Result<void>& result) {
    pb::KeyReply reply;
    if (result) {
      *reply.mutable_map() = cluster.get_map();
    } else {
      reply.set_error_code(static_cast<uint32_t>(result.error().code));
      reply.set_error_message(result.error().message);
    }
    network.send(operator_id, Channel::kOperator, reply, Lane::kBulk);
  };
  if (change.action() == pb::KEY_ACTION_UNSPECIFIED) {
    cluster.collect_reports(send_reply);
  } else {
    cluster.send_key_change(change, send_reply);
  }
}

}  // namespace tickarena

#pragma once

#include <map>

#include "net/peer_network.hpp"
#include "proto/frame.pb.h"
#include "proto/watch.pb.h"

namespace tickarena {

/// Collects the output of all feeds, so that a peer gets one message of each kind per iteration.
class PeerOutbox {
 public:
  pb::WatchRequest& get_watch_request(NodeId node_id) { return watch_requests_[node_id]; }
  pb::FrameRequests& get_frame_requests(NodeId node_id) {
    return *frame_requests_[node_id].mutable_requests();
  }
  pb::FrameDeliveries& get_deliveries(NodeId node_id) {
    return *deliveries_[node_id].mutable_deliveries();
  }

  void flush(PeerNetwork& network) {
    send_messages(network, Channel::kWatch, watch_requests_);
    send_messages(network, Channel::kFrame, frame_requests_);
    send_messages(network, Channel::kFrame, deliveries_);
  }

 private:
  template <typename Message>
  static void send_messages(PeerNetwork& network, Channel channel,
                            std::map<NodeId, Message>& messages) {
    for (const auto& [node_id, message] : messages) {
      network.send(node_id, channel, message);
    }
    messages.clear();
  }

  std::map<NodeId, pb::WatchRequest> watch_requests_;
  std::map<NodeId, pb::FrameMessage> frame_requests_;
  std::map<NodeId, pb::FrameMessage> deliveries_;
};

}  // namespace tickarena

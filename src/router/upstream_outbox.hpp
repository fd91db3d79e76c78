#pragma once

#include <map>

#include "net/peer_network.hpp"
#include "proto/frame.pb.h"
#include "proto/watch.pb.h"

namespace tickarena {

/// Collects the requests of all feeds, so that each peer gets one message per iteration.
class UpstreamOutbox {
 public:
  pb::WatchRequest& get_watch_request(NodeId node_id) { return watch_requests_[node_id]; }
  pb::FrameRequests& get_frame_requests(NodeId node_id) {
    return *frame_messages_[node_id].mutable_requests();
  }

  void flush(PeerNetwork& network) {
    for (const auto& [node_id, request] : watch_requests_) {
      network.send(node_id, Channel::kWatch, request);
    }
    for (const auto& [node_id, message] : frame_messages_) {
      network.send(node_id, Channel::kFrame, message);
    }
    watch_requests_.clear();
    frame_messages_.clear();
  }

 private:
  std::map<NodeId, pb::WatchRequest> watch_requests_;
  std::map<NodeId, pb::FrameMessage> frame_messages_;
};

}  // namespace tickarena

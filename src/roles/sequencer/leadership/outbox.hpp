#pragma once

#include <map>
#include <vector>

#include "net/peer_network.hpp"

namespace tickarena {

/// Collects one Protobuf `Message` per peer between flushes, and reuses its memory.
template <typename Message>
class Outbox {
 public:
  Outbox(PeerNetwork& network, Channel channel) : network_(network), channel_(channel) {}

  /// Returns the message that the next flush() sends to `node_id`.
  Message& get_message(NodeId node_id) {
    Slot& slot = slots_[node_id];
    if (!slot.is_used) {
      slot.is_used = true;
      used_node_ids_.push_back(node_id);
    }
    return slot.message;
  }

  void flush() {
    for (const NodeId node_id : used_node_ids_) {
      Slot& slot = slots_[node_id];
      network_.send(node_id, channel_, slot.message);
      slot.message.Clear();
      slot.is_used = false;
    }
    used_node_ids_.clear();
  }

 private:
  struct Slot {
    Message message;
    bool is_used = false;
  };

  PeerNetwork& network_;
  Channel channel_;
  std::map<NodeId, Slot> slots_;
  std::vector<NodeId> used_node_ids_;
};

}  // namespace tickarena

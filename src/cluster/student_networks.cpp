#include "cluster/student_networks.hpp"

#include "proto/student_network.pb.h"

namespace tickarena {

void StudentNetworks::on_peer_message(NodeId node_id, Channel channel, ByteView bytes) {
  pb::StudentNetwork message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    network_.reset_link(node_id);
    return;
  }
  if (message.router_node_ids().empty()) {
    environment_.prioritize_network({message.network_id()});
  }
  pb::StudentNetwork forwarded;
  forwarded.set_network_id(message.network_id());
  for (const uint32_t router_id : message.router_node_ids()) {
    network_.send({router_id}, channel, forwarded);
  }
}

}  // namespace tickarena

// The part of ClusterClient that spreads the controller's committed list of hosts.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/cluster_client.hpp"

namespace tickarena {

void ClusterClient::adopt_controller_hosts(const pb::ControllerHosts& list) {
  // A new node of another role may need the list to reach the leader, which names its history. An
  // empty sequencer must not take the desired voters of a history that it may not join.
  const bool is_provisional =
      description_.role() != pb::NODE_ROLE_SEQUENCER && get_history_id() == kNoHistory;
  if ((is_provisional || list.cluster_history_id() == get_history_id().value) &&
      hosts_.adopt_list(list)) {
    handle_hosts_change();
  }
}

void ClusterClient::handle_hosts_change() {
  spdlog::info("the controller's hosts are [{}]", fmt::join(hosts_.list_desired_ids(), ", "));
  links_.set_controllers(hosts_.list_addresses());
  if (history_store_ != nullptr) {
    broadcast(make_greeting());
  }
  for (ClusterObserver* observer : observers_) {
    observer->on_controller_hosts_changed();
  }
}

pb::ClusterMessage ClusterClient::make_greeting() const {
  pb::ClusterMessage message;
  if (hosts_.is_committed()) {
    *message.mutable_controller_hosts() = hosts_.get_list();
  }
  return message;
}

void ClusterClient::receive_greeting(NodeId node_id, const pb::ClusterMessage& message) {
  adopt_controller_hosts(message.controller_hosts());
  const pb::ControllerHosts& list = hosts_.get_list();
  if (!hosts_.is_committed() || message.cluster_history_id() != list.cluster_history_id() ||
      !is_newer_list(list, message.controller_hosts())) {
    return;
  }
  if (history_store_ != nullptr) {
    send_message(node_id, make_greeting());
  } else {
    network_.send(node_id, Channel::kCluster, make_greeting());
  }
}

}  // namespace tickarena

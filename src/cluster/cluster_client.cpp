#include "cluster/cluster_client.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

constexpr Duration kReportInterval = 250ms;

pb::ClusterMessage make_map_request() {
  pb::ClusterMessage message;
  message.mutable_map_request();
  return message;
}

pb::ClusterMessage make_stop_notice() {
  pb::ClusterMessage message;
  message.mutable_stop_notice();
  return message;
}

}  // namespace

ClusterClient::ClusterClient(Environment& environment, PeerNetwork& network,
                             pb::NodeDescription description,
                             std::vector<ControllerAddress> controllers, Release release)
    : environment_(environment),
      network_(network),
      description_(std::move(description)),
      release_(std::move(release)),
      hosts_(controllers),
      links_(environment, network, description_, std::move(controllers), map_),
      load_meter_(environment, description_.role(), kReportInterval) {
  load_.set_problem("the node is starting");
  description_.set_version_max(release_.get_newest_version());
  network_.set_versions({version_, release_.get_newest_version()});
  network_.add_handler(Channel::kCluster, *this);
  environment_.add_poller(*this);
}

void ClusterClient::raise_version(uint32_t version) {
  if (version > version_) {
    version_ = static_cast<ClusterVersion>(std::min<uint32_t>(version, UINT16_MAX));
    spdlog::info("the cluster has cluster_version={}", version_);
    network_.set_versions({version_, release_.get_newest_version()});
  }
}

void ClusterClient::add_observer(ClusterObserver& observer) {
  observers_.push_back(&observer);
}

const pb::NodeEntry* ClusterClient::find_node(NodeId node_id) const {
  return find_map_entry(map_.nodes(), node_id.value);
}

const pb::PartitionEntry* ClusterClient::find_partition(PartitionId partition_id) const {
  return find_map_entry(map_.partitions(), partition_id.value);
}

bool ClusterClient::is_reachable(NodeId node_id) const {
  const pb::NodeEntry* node = find_node(node_id);
  return is_linked(node_id) || (node != nullptr && node->is_alive() && !links_.expects_link(*node));
}

bool ClusterClient::is_reached_by_sequencer(NodeId node_id) const {
  return std::ranges::any_of(responsive_nodes_, [&](const auto& entry) {
    return std::ranges::count(entry.second.node_ids(), node_id.value) > 0;
  });
}

bool ClusterClient::is_draining(NodeId node_id) const {
  const pb::NodeEntry* node = find_node(node_id);
  return (node != nullptr && node->is_drain_requested()) ||
         (node_id.value == description_.node_id() ? is_stopping_ : stopping_ids_.contains(node_id));
}

void ClusterClient::use_partition(PartitionId partition_id) {
  links_.use_partition(partition_id);
  if (const std::optional<NodeId> leader_id = find_leader(partition_id)) {
    network_.mark_link_active(*leader_id);
  }
}

void ClusterClient::announce_stop() {
  is_stopping_ = true;
  broadcast(make_stop_notice());
  send_report(environment_.get_time());
}

void ClusterClient::send_message(NodeId node_id, pb::ClusterMessage message) {
  message.set_cluster_history_id(get_history_id().value);
  network_.send(node_id, Channel::kCluster, message);
}

void ClusterClient::broadcast(pb::ClusterMessage message) {
  if (history_store_ != nullptr) {
    message.set_cluster_history_id(get_history_id().value);
  }
  const Bytes bytes = message.SerializeAsString();
  network_.send_bytes(network_.get_node_id(), Channel::kCluster, bytes);
  for (const NodeId node_id : network_.get_connected_nodes()) {
    network_.send_bytes(node_id, Channel::kCluster, bytes);
  }
}

void ClusterClient::on_peer_connected(NodeId node_id) {
  if (history_store_ != nullptr) {
    send_message(node_id, make_greeting());
  }
  // Every sequencer passes on its map, so that a node can start while the controller is down.
  if (description_.role() == pb::NODE_ROLE_SEQUENCER) {
    map_sender_.handle_connection(node_id);
  }
  if (is_stopping_) {
    network_.send(node_id, Channel::kCluster, make_stop_notice());
  }
  if (own_responsive_nodes_.has_responsive_nodes()) {
    send_message(node_id, own_responsive_nodes_);
  }
  for (const auto& [partition_id, message] : own_announcements_) {
    send_message(node_id, message);
  }
}

void ClusterClient::on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) {
  greeting_sender_ids_.erase(node_id);
  stopping_ids_.erase(node_id);
  responsive_nodes_.erase(node_id);
  peer_history_ids_.erase(node_id);
  delta_bases_.erase(node_id);
  if (map_source_id_ == node_id) {
    map_source_id_.reset();
  }
  map_sender_.handle_disconnection(node_id);
  map_offers_.remove_offer(node_id);
  unmerged_offers_.erase(node_id);
  for (auto& [partition_id, leader] : leaders_) {
    if (leader.node_id == node_id) {
      leader.node_id.reset();
      notify_leader_changed(partition_id);
    }
  }
}

void ClusterClient::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::ClusterMessage parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !expand_message(parsed) || !decode_map(node_id, parsed)) {
    network_.reset_link(node_id);
  } else if (!admit_message(node_id, parsed)) {
    return;
  } else if (parsed.body_case() == pb::ClusterMessage::BODY_NOT_SET) {
    greeting_sender_ids_.insert(node_id);
    receive_greeting(node_id, parsed);
  } else if (parsed.has_map_offer()) {
    receive_offer(node_id, std::move(parsed));
  } else if (parsed.has_map_request() && description_.role() == pb::NODE_ROLE_SEQUENCER) {
    map_sender_.answer_map_request(node_id);
  } else if (parsed.has_map() && parsed.base_sequence() != 0) {
    install_delta(std::move(*parsed.mutable_map()));
  } else if (parsed.has_map()) {
    receive_map(node_id, std::move(*parsed.mutable_map()));
  } else if (parsed.has_announcement()) {
    // The map then precedes the leader's answers, after which a token is checked again.
    if (const pb::NodeRole role = description_.role();
        (role == pb::NODE_ROLE_GATEWAY || role == pb::NODE_ROLE_ROUTER) &&
        map_offers_.take_offer_without_access_state(node_id)) {
      network_.send(node_id, Channel::kCluster, make_map_request());
    }
    record_announcement(node_id, parsed.announcement());
  } else if (parsed.has_stop_notice()) {
    stopping_ids_.insert(node_id);
  } else if (parsed.has_responsive_nodes()) {
    responsive_nodes_[node_id] = parsed.responsive_nodes();
  } else if (parsed.has_node_response()) {
    requests_.finish_request(parsed.node_response());
  } else if (parsed.has_term_end_query()) {
    if (const pb::TermEnd* term_end = term_ends_.find_term_end(parsed.term_end_query())) {
      pb::ClusterMessage answer;
      *answer.mutable_term_end() = *term_end;
      network_.send(node_id, Channel::kCluster, answer);
    }
  } else if (parsed.has_term_end()) {
    for (ClusterObserver* observer : observers_) {
      observer->on_term_end(parsed.term_end());
    }
  }
}

Instant ClusterClient::poll() {
  const Instant now = environment_.get_time();
  if (history_id_ != get_history_id()) {
    history_id_ = get_history_id();
    merge_offers();
    broadcast(make_greeting());
  }
  if (now >= next_report_time_) {
    next_report_time_ = now + kReportInterval;
    links_.renew_leases(find_leader(kControllerPartitionId).has_value());
    send_report(now);
    publish_responsive_nodes();
    if (const std::optional<NodeId> node_id = map_offers_.take_due_offer(now)) {
      network_.send(*node_id, Channel::kCluster, make_map_request());
    }
  }
  requests_.expire_requests(now);
  return next_report_time_;
}

std::set<NodeId> ClusterClient::get_sequencer_ids() const {
  std::set<NodeId> node_ids;
  for (const ControllerAddress& controller : get_controllers()) {
    node_ids.insert(controller.node_id);
  }
  const std::vector<NodeId>& map_ids = get_neighborhoods(pb::NODE_ROLE_SEQUENCER).get_node_ids();
  node_ids.insert(map_ids.begin(), map_ids.end());
  return node_ids;
}

}  // namespace tickarena

#include "cluster/map_sender.hpp"

#include "base/coverage.hpp"
#include "base/release.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

/// A link with a longer queue gets no sparse map. Its next delta covers the maps that it missed.
constexpr size_t kMapBacklogBytesMax = 64 << 10;

/// True for a gateway or router of release 0.4.0, which takes revocations only from a map.
bool ignores_offered_access_state(const pb::ClusterMap& map, NodeId node_id) {
  const pb::NodeEntry* node = find_map_entry(map.nodes(), node_id.value);
  return node != nullptr && node->description().version_max() < kSecondClusterVersion &&
         (node->description().role() == pb::NODE_ROLE_GATEWAY ||
          node->description().role() == pb::NODE_ROLE_ROUTER);
}

}  // namespace

bool MapSender::has_backlog(NodeId node_id) const {
  return network_.get_queued_bytes(node_id, Lane::kLive) > kMapBacklogBytesMax;
}

void MapSender::publish_map(pb::ClusterMap map) {
  is_publishing_ = true;
  std::vector<NodeId> node_ids = network_.get_connected_nodes();
  node_ids.insert(node_ids.begin(), network_.get_node_id());
  if (!map.is_sparse()) {
    encoder_.reset();
    pb::ClusterMessage message;
    *message.mutable_map() = std::move(map);
    const Bytes bytes = message.SerializeAsString();
    for (const NodeId node_id : node_ids) {
      network_.send_bytes(node_id, Channel::kCluster, bytes);
    }
    return;
  }
  (encoder_ ? *encoder_ : encoder_.emplace()).set_map(std::move(map));
  for (const NodeId node_id : node_ids) {
    if (!has_backlog(node_id)) {
      send_published_map(node_id, /*needs_all_loads=*/false);
    }
  }
}

void MapSender::send_published_map(NodeId node_id, bool needs_all_loads) {
  if (!encoder_ || !network_.is_connected(node_id)) {
    return;
  }
  if (const Bytes message = encoder_->take_message(node_id, needs_all_loads); !message.empty()) {
    network_.send_bytes(node_id, Channel::kCluster, message);
  }
}

void MapSender::record_report(NodeId node_id, const pb::NodeReport& report) {
  if (encoder_) {
    encoder_->request_loads(node_id, report.load_node_ids());
  }
}

void MapSender::forward_map() {
  encoded_map_.clear();
  encoded_offer_.clear();
  history_id_ = {map_.cluster_history_id()};
  access_state_.merge(map_.revocations(), map_.keys());
  is_map_outdated_ = !access_state_.matches_map(map_);
  // The controller's leader publishes on all its links.
  if (is_publishing_) {
    return;
  }
  for (const pb::NodeEntry& node : map_.nodes()) {
    if (const NodeId node_id{node.description().node_id()};
        !node.is_alive() && node_id != network_.get_node_id() && network_.is_connected(node_id)) {
      offer_map(node_id);
    }
  }
}

void MapSender::load_access_state(const pb::MapOffer& offer, ClusterHistoryId history_id) {
  history_id_ = history_id;
  is_map_outdated_ = access_state_.merge(offer.revocations(), offer.keys());
}

void MapSender::forward_offer(const pb::MapOffer& offer, ClusterHistoryId history_id) {
  if (!access_state_.merge(offer.revocations(), offer.keys())) {
    return;
  }
  history_id_ = history_id;
  is_map_outdated_ = true;
  encoded_offer_.clear();
  // This node's map is too old to show which nodes the controller does not reach.
  for (const NodeId node_id : network_.get_connected_nodes()) {
    send_offer(node_id);
  }
}

void MapSender::handle_connection(NodeId node_id) {
  if (!encoder_) {
    offer_map(node_id);
    if (map_.is_sparse() && ignores_offered_access_state(map_, node_id)) {
      send_own_map(node_id);
    }
    return;
  }
  if (is_map_outdated_) {
    send_offer(node_id);
  }
  send_published_map(node_id, /*needs_all_loads=*/false);
}

void MapSender::handle_disconnection(NodeId node_id) {
  if (encoder_) {
    encoder_->forget_recipient(node_id);
  }
}

void MapSender::answer_map_request(NodeId node_id) {
  if (!encoder_ && !map_.nodes().empty() && !has_backlog(node_id)) {
    record_coverage("cluster.map_requested");
    send_own_map(node_id);
  }
}

void MapSender::offer_map(NodeId node_id) {
  if (map_.is_sparse() || is_map_outdated_) {
    send_offer(node_id);
  }
  if (!map_.is_sparse() && !map_.nodes().empty()) {
    send_own_map(node_id);
  }
}

void MapSender::send_offer(NodeId node_id) {
  if (encoded_offer_.empty()) {
    pb::ClusterMessage message;
    message.set_cluster_history_id(history_id_.value);
    pb::MapOffer& offer = *message.mutable_map_offer() = access_state_.serialize();
    offer.set_term(map_.term());
    offer.set_sequence(map_.sequence());
    encoded_offer_ = compress_message(message);
  }
  network_.send_bytes(node_id, Channel::kCluster, encoded_offer_);
}

void MapSender::send_own_map(NodeId node_id) {
  if (encoded_map_.empty()) {
    pb::ClusterMessage message;
    *message.mutable_map() = map_;
    // They may have been established since, and must then not be created again.
    message.mutable_map()->clear_pending_partitions();
    encoded_map_ = compress_message(message);
  }
  network_.send_bytes(node_id, Channel::kCluster, encoded_map_);
}

}  // namespace tickarena

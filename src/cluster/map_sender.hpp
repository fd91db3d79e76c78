#pragma once

#include <optional>

#include "base/cluster_history.hpp"
#include "cluster/access_state.hpp"
#include "cluster/map_encoder.hpp"
#include "net/peer_network.hpp"

namespace tickarena {

/// Sends a sequencer's maps to other nodes: those that it publishes as the controller's leader, and
/// otherwise the one that it has, so that nodes get a map while they do not reach that leader.
///
/// At every cluster size, the first messages of a link have the revocations and key states. So a
/// node that has an answer of a sequencer also has the revocations that the sequencer had.
class MapSender {
 public:
  /// `map` is the node's own.
  MapSender(PeerNetwork& network, const pb::ClusterMap& map) : network_(network), map_(map) {}

  /// Sends the controller's `map` to all nodes, this one included.
  void publish_map(pb::ClusterMap map);
  void stop_publishing() {
    is_publishing_ = false;
    encoder_.reset();
  }
  /// Sends `node_id` the newest published map even if its link has a backlog, unless it has it.
  void send_published_map(NodeId node_id, bool needs_all_loads);
  void record_report(NodeId node_id, const pb::NodeReport& report);

  /// Call it after each change of the node's own map. Passes that on to the linked nodes that the
  /// controller does not reach. They still serve, and would otherwise go on accepting revoked
  /// tokens and using outdated placements.
  void forward_map();
  /// Passes on the revocations and key states of another sequencer's `offer` if they are news.
  void forward_offer(const pb::MapOffer& offer, ClusterHistoryId history_id);
  /// Call it before the first link opens, with what an earlier process of this node has stored.
  void load_access_state(const pb::MapOffer& offer, ClusterHistoryId history_id);
  [[nodiscard]] const AccessState& get_access_state() const { return access_state_; }
  void handle_connection(NodeId node_id);
  void handle_disconnection(NodeId node_id);
  void answer_map_request(NodeId node_id);

 private:
  [[nodiscard]] bool has_backlog(NodeId node_id) const;
  /// A dense map is small enough to take the place of its offer.
  void offer_map(NodeId node_id);
  void send_offer(NodeId node_id);
  void send_own_map(NodeId node_id);

  PeerNetwork& network_;
  const pb::ClusterMap& map_;
  bool is_publishing_ = false;
  /// While this node publishes sparse maps.
  std::optional<MapEncoder> encoder_;
  AccessState access_state_;
  /// True while `access_state_` has more than `map_`.
  bool is_map_outdated_ = false;
  /// Of `map_` or, before the first map, of `access_state_`.
  ClusterHistoryId history_id_;
  /// `map_` and its offer as messages, or empty.
  Bytes encoded_map_;
  Bytes encoded_offer_;
};

}  // namespace tickarena

#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/neighborhood.hpp"
#include "net/peer_network.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// A sequencer node that hosts the controller's log, from static configuration.
struct ControllerAddress {
  NodeId node_id;
  std::string peer_address;
};

class ClusterObserver {
 public:
  virtual ~ClusterObserver() = default;

  virtual void on_map_changed() {}
  /// ClusterClient::find_leader() changed for `partition_id`, or its leader began a new term.
  /// State that the previous leader held for this node is gone.
  virtual void on_leader_changed(PartitionId /*partition_id*/) {}
  /// Adds the role's load to the periodic report to the controller.
  virtual void add_load(pb::NodeReport& /*report*/) {}
};

/// Every node's view of the cluster. Registers the node with the controller, keeps the newest
/// cluster map, opens the links that the node's role needs, and tracks partition leaders.
///
/// Every node is linked to every sequencer, and every router to every simulator and router.
/// Leaders announce themselves on those links, so failover does not involve the controller.
class ClusterClient final : private PeerHandler, private Poller {
 public:
  ClusterClient(Environment& environment, PeerNetwork& network, pb::NodeDescription description,
                std::vector<ControllerAddress> controllers);

  void add_observer(ClusterObserver& observer);

  [[nodiscard]] const pb::NodeDescription& get_description() const { return description_; }
  /// Empty until the first map arrives. Nodes and partitions are in ascending order of id.
  [[nodiscard]] const pb::ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const std::vector<ControllerAddress>& get_controllers() const {
    return controllers_;
  }
  /// Of the gateways, simulators or routers in the map.
  [[nodiscard]] const Neighborhoods& get_neighborhoods(pb::NodeRole role) const {
    return neighborhoods_.at(role);
  }
  [[nodiscard]] const pb::NodeEntry* find_node(NodeId node_id) const;
  [[nodiscard]] const pb::PartitionEntry* find_partition(PartitionId partition_id) const;
  /// Returns the connected node that announced leadership of `partition_id` in the highest known
  /// term and has not resigned.
  [[nodiscard]] std::optional<NodeId> find_leader(PartitionId partition_id) const;

  /// Tells all nodes, this one included, that this sequencer gained or lost leadership.
  void announce_leadership(PartitionId partition_id, Term term, bool is_leader);
  /// Sends the controller's `map` to all nodes, this one included.
  void publish_map(pb::ClusterMap map);

 private:
  struct Leader {
    Term term;
    std::optional<NodeId> node_id;

    bool operator==(const Leader&) const = default;
  };

  void on_peer_connected(NodeId node_id) override;
  void on_peer_disconnected(NodeId node_id, CloseReason reason) override;
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  Instant poll() override;

  void broadcast(const pb::ClusterMessage& message);
  void send_report(Instant now);
  void install_map(NodeId sender_id, pb::ClusterMap&& map);
  void record_announcement(NodeId node_id, const pb::LeaderAnnouncement& announcement);
  void notify_leader_changed(PartitionId partition_id);
  [[nodiscard]] bool is_controller(NodeId node_id) const;
  [[nodiscard]] bool should_dial(NodeId node_id, pb::NodeRole role) const;

  Environment& environment_;
  PeerNetwork& network_;
  pb::NodeDescription description_;
  std::vector<ControllerAddress> controllers_;
  std::vector<ClusterObserver*> observers_;
  pb::ClusterMap map_;
  std::array<Neighborhoods, pb::NodeRole_ARRAYSIZE> neighborhoods_;
  std::map<PartitionId, Leader> leaders_;
  /// The announcements of the partitions that this node leads.
  std::map<PartitionId, pb::ClusterMessage> own_announcements_;
  Instant next_report_time_{};
  Instant last_usage_time_;
  Duration last_cpu_time_;
  float busy_core_count_ = 0;
};

}  // namespace tickarena

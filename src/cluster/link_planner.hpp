#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "cluster/controller_hosts.hpp"
#include "cluster/neighborhood.hpp"
#include "net/peer_network.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Decides which peers a node dials (journal/level-control-plane.md).
///
/// Every node links to the controller's hosts, and to the nodes on which it has a lease: for its
/// present work, or renewed here for the members of a sequencer's partitions and for the nearest
/// nodes of the roles that it needs. A dense map adds a mesh, of every node with every sequencer
/// and of every router with every simulator and router. The dialers are computed from these sets
/// alone, so no change of the map needs a transition.
class LinkPlanner {
 public:
  static constexpr Duration kLeaseDuration = 5s;

  /// `own` and `map` are the node's.
  LinkPlanner(Environment& environment, PeerNetwork& network, const pb::NodeDescription& own,
              std::vector<ControllerAddress> controllers, const pb::ClusterMap& map);

  /// The configured hosts that `controllers` lacks are then dialed only while the controller has no
  /// leader, in case they have begun another history.
  void set_controllers(std::vector<ControllerAddress> controllers);
  /// Call it after each change of the map.
  void apply_map();
  /// Call it periodically. Only with `has_controller` does the map show which nodes are down.
  void renew_leases(bool has_controller);
  /// Also dials the mesh of `map`, which is of another cluster history, until apply_map().
  void connect_foreign_mesh(const pb::ClusterMap& map);

  void use_node(NodeId node_id);
  void use_partition(PartitionId partition_id);

  [[nodiscard]] const std::vector<ControllerAddress>& get_controllers() const {
    return controllers_;
  }
  [[nodiscard]] bool is_controller(NodeId node_id) const;
  [[nodiscard]] const Neighborhoods& get_neighborhoods(pb::NodeRole role) const {
    return neighborhoods_.at(role);
  }
  /// Returns true if this node has had the time to open a link that it needs to `node`.
  [[nodiscard]] bool expects_link(const pb::NodeEntry& node) const;
  /// Counts the live nodes of `role` for which expects_link() holds.
  [[nodiscard]] size_t count_expected_links(pb::NodeRole role) const;
  /// Adds the impaired links, and the nodes whose loads this one needs.
  void add_to_report(pb::NodeReport& report) const;

 private:
  struct Lease {
    Instant start_time;
    Instant end_time;
    /// Until then, the node needs the peer's load.
    Instant load_end_time{};
  };

  struct Dialer {
    std::string address;
    bool is_peer_down = false;

    bool operator==(const Dialer&) const = default;
  };
  using Dialers = std::map<NodeId, Dialer>;

  /// Returns null if `node_id` is this node, or the map lacks it.
  Lease* lease_node(NodeId node_id);
  void lease_node_with_load(NodeId node_id);
  /// Leases the nodes of `role` by distance from `position`, until `count` of them are usable.
  void lease_nearest(pb::NodeRole role, double position, size_t count);
  void lease_standing_links();
  [[nodiscard]] Dialers plan_mesh_dialers(const pb::ClusterMap& map) const;
  [[nodiscard]] Dialers plan_dialers() const;
  /// The only caller of PeerNetwork::connect() and stop_connecting().
  void update_dialers();
  /// Returns the live nodes, other than this one, for which expects_link() holds.
  [[nodiscard]] std::vector<const pb::NodeEntry*> list_expected_links() const;
  [[nodiscard]] bool is_down(const pb::NodeEntry& node) const {
    return has_controller_ && !node.is_alive();
  }
  /// Returns true if the controller has had no leader for longer than an election takes.
  [[nodiscard]] bool is_controller_missing() const;
  [[nodiscard]] bool is_mesh_peer(const pb::ClusterMap& map, const pb::NodeEntry& node) const;
  /// Selects the end that dials a link of the mesh, or to a controller host.
  [[nodiscard]] bool should_dial(NodeId node_id, pb::NodeRole role) const;

  Environment& environment_;
  PeerNetwork& network_;
  const pb::NodeDescription& own_;
  std::vector<ControllerAddress> configured_controllers_;
  std::vector<ControllerAddress> controllers_ = configured_controllers_;
  const pb::ClusterMap& map_;
  std::array<Neighborhoods, pb::NodeRole_ARRAYSIZE> neighborhoods_;
  uint64_t ring_digest_ = 0;
  Instant start_time_ = environment_.get_time();
  bool has_controller_ = false;
  Instant controller_seen_time_ = start_time_;
  bool dials_all_controllers_ = false;
  std::vector<NodeId> mesh_ids_;
  Dialers mesh_dialers_;
  /// What `network_` dials. It lacks a lease while `has_new_lease_`.
  Dialers dialers_;
  bool has_new_lease_ = false;
  std::map<NodeId, Lease> leases_;
  std::map<PartitionId, Instant> partition_end_times_;
};

}  // namespace tickarena

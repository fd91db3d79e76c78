#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "net/peer_network.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// The simulators on which this node's partition leaders place replicas.
class SimulatorDirectory {
 public:
  struct Constraints {
    /// The nodes that host the arena's other replicas. They are excluded, and their zones avoided.
    std::span<const NodeId> occupied_node_ids;
    /// Chosen only if no other node is available.
    std::optional<NodeId> avoided_node_id;
    bool allows_quarantined = false;
  };

  explicit SimulatorDirectory(const PeerNetwork& network) : network_(network) {}

  void update(const pb::ClusterMap& map);
  [[nodiscard]] std::vector<NodeId> get_node_ids() const;

  /// Returns the least loaded connected simulator that satisfies `constraints`.
  [[nodiscard]] std::optional<NodeId> find_simulator(const Constraints& constraints,
                                                     Instant now) const;
  /// Counts a new replica on `node_id` until the node's own reports include it.
  void add_placement(NodeId node_id);
  /// Records a fence. Repeated ones quarantine the node.
  void add_divergence(NodeId node_id, Instant now);

 private:
  struct Simulator {
    std::string zone;
    pb::NodeLoad load;
    double unreported_replica_count = 0;
    int divergence_count = 0;
    /// When divergence_count returns to 0.
    Instant divergence_expires_at{};
  };

  [[nodiscard]] bool shares_zone(const Simulator& simulator,
                                 std::span<const NodeId> node_ids) const;

  const PeerNetwork& network_;
  std::map<NodeId, Simulator> simulators_;
};

}  // namespace tickarena

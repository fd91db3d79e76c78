#pragma once

#include <deque>
#include <string>
#include <vector>

#include "app/node/node.hpp"
#include "cluster/token.hpp"
#include "support/simulation.hpp"

namespace tickarena::dst {

struct ClusterShape {
  uint32_t replication_factor = 3;
  uint32_t sequencer_count = 3;
  uint32_t simulator_count = 3;
  uint32_t router_count = 2;
  uint32_t gateway_count = 2;
  /// Further event loops of each router.
  uint32_t router_loop_count = 0;
  /// The options of every node.
  NodeResources resources;
};

/// Returns a shape whose small limits reach snapshots, segments and replacements within seconds.
[[nodiscard]] ClusterShape draw_cluster_shape(Random& random);

struct SimulatedNode {
  NodeConfig config;
  SimulatedMachine* machine = nullptr;
  /// Valid while the machine's process runs.
  Node* node = nullptr;
  /// True once the running process has handed over its work and would exit.
  bool has_finished_stop = false;

  [[nodiscard]] bool is_running() const { return machine->is_running(); }
};

/// Production nodes, one per simulated machine.
class SimulatedCluster {
 public:
  /// Starts all nodes.
  SimulatedCluster(Simulation& simulation, ClusterShape shape);

  /// Adds a node to the running cluster and starts it.
  SimulatedNode& add_node(NodeRole role);
  /// Does nothing if `node` is running. A node whose start fails stays down.
  void start_node(SimulatedNode& node);

  [[nodiscard]] const ClusterShape& get_shape() const { return shape_; }
  [[nodiscard]] std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  [[nodiscard]] std::vector<SimulatedNode*> select_nodes(NodeRole role);
  [[nodiscard]] std::vector<std::string> get_client_urls(NodeRole role);
  [[nodiscard]] std::string sign_token(Role role, std::optional<ArenaId> arena_id,
                                       const std::string& subject) const;

  /// Returns the running sequencer that leads `partition_id` in the highest term, or null.
  [[nodiscard]] SimulatedNode* find_leader(PartitionId partition_id);
  /// Returns why the sequencer `node` may lack data that a partition counts on it for, or nothing.
  [[nodiscard]] std::optional<std::string> find_recovery_obstacle(const SimulatedNode& node);

 private:
  void add_nodes(NodeRole role, uint32_t count);

  Simulation& simulation_;
  ClusterShape shape_;
  std::deque<SimulatedNode> nodes_;
};

}  // namespace tickarena::dst

#pragma once

#include <deque>
#include <string>
#include <vector>

#include "app/node/node.hpp"
#include "cluster/auth/token.hpp"
#include "support/simulated_bucket.hpp"
#include "support/simulation.hpp"

namespace tickarena::dst {

struct ClusterShape {
  uint32_t replication_factor = 3;
  uint32_t partition_count_min = 0;
  uint32_t sequencer_count = 3;
  uint32_t simulator_count = 3;
  uint32_t router_count = 2;
  uint32_t gateway_count = 2;
  /// Further event loops of each router.
  uint32_t router_loop_count = 0;
  /// Of every sequencer. Any endpoint selects the simulated bucket.
  ObjectStoreConfig object_store;
  /// The options of every node.
  NodeResources resources;
};

/// Returns a shape whose small limits reach snapshots, segments and replacements within seconds.
[[nodiscard]] ClusterShape draw_cluster_shape(Random& random, bool needs_small_segments);

struct SimulatedNode {
  NodeConfig config;
  SimulatedMachine* machine = nullptr;
  /// The binary of the next start, unless that is ClusterShape's.
  std::optional<Release> release;
  /// Valid while the machine's process runs.
  Node* node = nullptr;
  /// True once the running process has handed over its work and would exit.
  bool has_finished_stop = false;

  [[nodiscard]] bool is_running() const { return machine->is_running(); }
  /// Returns nothing unless this sequencer runs and is a member of `partition_id`.
  [[nodiscard]] std::optional<PartitionStatus> find_member_status(PartitionId partition_id) const;
  /// Returns why /readyz fails, apart from a drain, or nothing.
  [[nodiscard]] std::optional<std::string> find_readiness_problem() const;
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
  void start_all_nodes();

  [[nodiscard]] const ClusterShape& get_shape() const { return shape_; }
  [[nodiscard]] SimulatedBucket& get_bucket() { return bucket_; }
  /// Returns how many of a partition's members may fail: 1 of 3, or 2 of 5.
  [[nodiscard]] size_t get_minority_size() const { return shape_.replication_factor / 2; }
  [[nodiscard]] std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  [[nodiscard]] std::vector<SimulatedNode*> select_nodes(NodeRole role);
  [[nodiscard]] std::vector<std::string> get_client_urls(NodeRole role);
  [[nodiscard]] std::string sign_token(Role role, std::optional<ArenaId> arena_id,
                                       const std::string& subject) const;

  /// Returns the running sequencer that leads `partition_id` in the highest term, or null.
  [[nodiscard]] SimulatedNode* find_leader(PartitionId partition_id);
  /// Describes a partition that has no leader, if any.
  [[nodiscard]] std::optional<std::string> find_leaderless_partition();
  /// Returns nothing if every sequencer is ready and every partition has a leader and all its
  /// voters.
  [[nodiscard]] std::optional<std::string> find_recovery_obstacle();
  /// Returns the highest id that a running node's cluster map has had.
  [[nodiscard]] PartitionId find_last_partition_id();

 private:
  void add_nodes(NodeRole role, uint32_t count);

  Simulation& simulation_;
  ClusterShape shape_;
  SimulatedBucket bucket_{simulation_};
  std::deque<SimulatedNode> nodes_;
  PartitionId last_partition_id_{1};
};

}  // namespace tickarena::dst

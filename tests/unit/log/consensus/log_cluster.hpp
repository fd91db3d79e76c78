#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/consensus/log_host.hpp"
#include "log_checker.hpp"
#include "support/simulation.hpp"

namespace tickarena {

using NodeList = std::vector<NodeId>;

inline constexpr NodeId kNodeA{1};
inline constexpr NodeId kNodeB{2};
inline constexpr NodeId kNodeC{3};
inline constexpr NodeId kNodeD{4};
inline constexpr NodeId kNodeE{5};
inline constexpr PartitionId kPartition{1};

/// Sizes so small that a short test recycles segments and transfers snapshots in many chunks.
inline LogOptions make_small_log_options() {
  return {.segment_bytes = 16 << 10,
          .wal_bytes_target = 256 << 10,
          .snapshot_interval_bytes = 8 << 10,
          .retained_entry_bytes = 1 << 10,
          .chunk_bytes = 1 << 10,
          .transfer_delay = 500ms};
}

/// Returns the snapshot of a LogCluster's state machine that has applied `applied_index`.
Bytes encode_state(LogIndex applied_index);

struct LogClusterOptions {
  uint32_t node_count = 3;
  SimulationOptions simulation;
  LogOptions log = make_small_log_options();
};

/// How the state machines of one node behave. Survives restarts.
struct NodeBehavior {
  bool is_backfilled = true;
  bool fails_saves = false;
  bool fails_loads = false;
  Duration save_delay{};
};

/// Simulated nodes that run a LogHost each, with state machines that report to a LogChecker. Nodes
/// are numbered from 1, and learn of every partition as they would from the cluster map.
class LogCluster {
 public:
  explicit LogCluster(const LogClusterOptions& options = {});
  ~LogCluster();

  void create_partition(const NodeList& node_ids, PartitionId partition_id = kPartition);
  void set_desired_voters(const NodeList& node_ids, PartitionId partition_id = kPartition);

  Result<void> start_node(NodeId node_id);
  void kill_node(NodeId node_id) { get_machine(node_id).kill_process(); }
  /// Cuts the power and starts the node again, on `image` if given.
  void restart_node(NodeId node_id, const std::optional<DiskImage>& image = std::nullopt);
  DiskImage copy_disk(NodeId node_id) { return get_machine(node_id).get_disk().copy_image(); }
  void isolate_node(NodeId node_id) { get_network().set_isolated(get_host(node_id), true); }
  void reconnect_node(NodeId node_id) { get_network().set_isolated(get_host(node_id), false); }
  void set_blocked(NodeId source_id, NodeId target_id, bool is_blocked);
  void cut_link(NodeId first_id, NodeId second_id);

  void run_for(Duration duration) { simulation_.run_for(duration); }
  [[nodiscard]] bool wait_for_leader(NodeId node_id, PartitionId partition_id = kPartition);
  /// Waits until the desired voters are the only members, healthy and up to date, and the first of
  /// them leads.
  [[nodiscard]] bool wait_until_settled(Duration timeout = 30s);

  /// Proposes a new payload on `node_id`, which must be running.
  Result<LogIndex> propose(NodeId node_id, PartitionId partition_id = kPartition, size_t size = 32);
  /// Starts a linearizable read on `node_id`. The result is empty until it ends.
  std::shared_ptr<std::optional<bool>> start_read(NodeId node_id,
                                                  PartitionId partition_id = kPartition);
  /// Commits `count` entries in turn through any leader. Returns false if one takes `timeout`.
  [[nodiscard]] bool commit_entries(int count, PartitionId partition_id = kPartition,
                                    Duration timeout = 10s);

  /// Returns the running nodes whose state machines believe that they lead.
  NodeList find_leaders(PartitionId partition_id = kPartition);
  /// Returns nothing if `node_id` is down or not a member.
  std::optional<PartitionStatus> get_status(NodeId node_id, PartitionId partition_id = kPartition);
  /// Returns the violations of all partitions, one per line.
  [[nodiscard]] std::string get_violations() const;
  std::string describe_members();

  [[nodiscard]] const NodeList& get_node_ids() const { return node_ids_; }
  LogChecker& get_checker(PartitionId partition_id = kPartition);
  LogHost& get_log(NodeId node_id);
  SimulatedMachine& get_machine(NodeId node_id) { return *nodes_.at(node_id).machine; }
  NodeBehavior& get_behavior(NodeId node_id) { return nodes_.at(node_id).behavior; }
  Simulation& get_simulation() { return simulation_; }
  SimulatedNetwork& get_network() { return simulation_.get_network(); }
  static std::string get_host(NodeId node_id) { return fmt::format("node{}", node_id); }

 private:
  class Process;
  class CheckedStateMachine;

  struct Node {
    SimulatedMachine* machine = nullptr;
    /// Valid while the machine is running.
    Process* process = nullptr;
    NodeBehavior behavior;
  };

  struct Partition {
    NodeList initial_ids;
    NodeList desired_ids;
    LogChecker checker;
    pb::RecoveryPlan plan;
  };

  void publish_partitions(NodeId node_id);
  /// Periodically commits and publishes recovery plans, as a controller that reaches every node
  /// which is not isolated. It refuses no request that wins the compare-and-swap.
  void exchange_plans();
  CheckedStateMachine* find_state_machine(NodeId node_id, PartitionId partition_id);
  bool is_settled(PartitionId partition_id, const Partition& partition);

  LogClusterOptions options_;
  NodeList node_ids_;
  std::map<NodeId, Node> nodes_;
  std::map<PartitionId, Partition> partitions_;
  uint64_t proposal_count_ = 0;
  Simulation simulation_;
};

}  // namespace tickarena

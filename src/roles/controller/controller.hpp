#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/moving_average.hpp"
#include "cluster/cluster_client.hpp"
#include "log/consensus/log_host.hpp"
#include "proto/controller.pb.h"
#include "roles/controller/host_planner.hpp"
#include "roles/controller/key_planner.hpp"
#include "roles/controller/key_store.hpp"
#include "roles/controller/outlier_detector.hpp"
#include "roles/controller/partition_planner.hpp"
#include "roles/controller/partition_recovery.hpp"
#include "roles/controller/partition_tracker.hpp"
#include "roles/controller/revocation_queue.hpp"

namespace tickarena {

struct ControllerOptions {
  /// Members of each new partition.
  uint32_t replication_factor = 3;
  uint32_t partitions_per_sequencer = 4;
  uint32_t partition_count_min = 0;
  /// A sequencer that is down for this long is replaced in its partitions, if there is a spare.
  Duration replacement_delay = 60s;
  /// Shortest time between two moves whose only purpose is balance.
  Duration rebalance_interval = 2s;
  /// With more nodes, the map is sparse. See ClusterMap.is_sparse.
  size_t dense_node_count_max = 64;
};

/// Node membership, the members of each partition, revocations and key states: the state machine of
/// partition 0.
///
/// Its leader collects node reports, plans partitions and publishes the cluster map. Liveness and
/// loads are not replicated. Nothing on the tick path waits for it.
class Controller final : private StateMachineProvider,
                         private StateMachine,
                         private PeerHandler,
                         private ClusterObserver,
                         private Poller {
 public:
  /// For every sequencer. It has a member only while the node is one of the controller's hosts.
  Controller(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
             LogHost& log_host, const ControllerOptions& options = {});

 private:
  struct NodeStatus {
    /// The last report, or the start of this leadership.
    Instant last_seen_time;
    /// The same, of the reports without NodeLoad.is_disk_unusable.
    Instant last_usable_time;
    bool is_alive = false;
    pb::NodeLoad load;
    bool has_reported = false;
    bool is_idle = false;
  };

  struct QueuedRequest {
    NodeId sender_id;
    pb::NodeRequest request;
  };

  /// A PartitionQuery that waits for reports.
  struct ReportQuery {
    NodeId gateway_id;
    pb::PartitionQuery query;
    /// Of the first map after the query arrived.
    uint64_t map_sequence = 0;
  };

  /// What only the leader holds.
  struct Leadership {
    Term term;
    uint64_t map_sequence = 0;
    std::map<NodeId, NodeStatus> statuses;
    std::map<PartitionId, pb::PartitionLoad> partition_loads;
    std::map<PartitionId, MovingAverage> command_rates;
    PartitionTracker tracker;
    KeyPlanner key_planner;
    PartitionRecovery recovery;
    /// True after a forced recovery, until the linked nodes have reported what they retain.
    bool is_collecting = false;
    uint32_t requested_partition_count = 0;
    /// The highest cluster version that a node has reported.
    uint32_t reported_version = 0;
    /// By then every live node has reported.
    Instant reports_complete_time{};
    /// Reported descriptions that differ from the replicated ones.
    std::map<NodeId, pb::NodeDescription> unsaved_nodes;
    RevocationQueue unsaved_revocations;
    /// Plans are made on applied state only, so one proposal is in flight at a time.
    bool has_unapplied_proposal = false;
    std::deque<QueuedRequest> queued_requests;
    std::deque<ReportQuery> report_queries;
    /// Part of the last proposal. It is answered after the next map that shows its effect.
    std::optional<QueuedRequest> proposed_request;
    Instant next_update_time{};
    Instant earliest_update_time{};
    Instant next_rebalance_time{};
    /// Of the last report from a node that is not registered.
    Instant registration_time{};
  };

  StateMachine& create_state_machine(PartitionId partition_id) override;
  void remove_state_machine(PartitionId partition_id) override;
  [[nodiscard]] Result<void> check_entry(ByteView payload) const override;
  void apply_entry(const CommittedEntry& entry) override;
  void on_leadership_gained(Term term) override;
  void on_leadership_lost() override;
  void save_snapshot(SnapshotCallback callback) override;
  Result<void> load_snapshot(ByteView snapshot) override;
  void on_peer_disconnected(NodeId node_id, CloseReason reason) override;
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  void on_leader_changed(PartitionId partition_id) override;
  void on_controller_hosts_changed() override;
  Instant poll() override;

  /// Lets the node join the controller's log if it is a host, and passes on the desired voters.
  void update_hosting();
  Result<void> apply_update(ByteView bytes);
  void record_report(NodeId node_id, const pb::NodeReport& report);
  void queue_request(NodeId sender_id, const pb::NodeRequest& request);
  void queue_report_query(NodeId gateway_id, const pb::PartitionQuery& query);
  /// Returns true if there is a ReportQuery, and the oldest one has all its reports.
  [[nodiscard]] bool has_complete_reports() const;
  void answer_partition_query(NodeId node_id, const pb::PartitionQuery& query);
  /// Adds the first valid queued request to `update`, and refuses the invalid ones before it.
  void add_next_request(pb::ControllerUpdate& update);
  [[nodiscard]] Result<void> add_request(const pb::NodeRequest& request,
                                         pb::ControllerUpdate& update) const;
  void add_planned_hosts(pb::ControllerUpdate& update) const;
  [[nodiscard]] HostPlannerInput make_host_planner_input() const;
  void send_response(const QueuedRequest& queued, const Result<void>& result);
  void schedule_update();
  /// Returns true once every linked node has reported to this leader, or has had the time to.
  [[nodiscard]] bool is_collection_complete(Instant now) const;
  /// Returns true while a large new cluster's nodes are still starting.
  [[nodiscard]] bool defers_first_partitions(const PlannerInput& input, Instant now) const;
  void update_liveness(Instant now);
  void propose_changes(Instant now);
  void propose_history();
  void add_planned_partitions(Instant now, pb::ControllerUpdate& update);
  void propose_update(pb::ControllerUpdate& update);
  [[nodiscard]] PlannerInput make_planner_input(Instant now);
  [[nodiscard]] Duration get_creation_delay() const;
  [[nodiscard]] bool is_partition_member(NodeId node_id) const;
  [[nodiscard]] uint32_t get_format_version() const {
    return cluster_.get_release().get_formats(version_).controller_format;
  }
  [[nodiscard]] uint32_t get_format_version_max() const {
    return cluster_.get_release().formats.back().controller_format;
  }
  [[nodiscard]] bool is_sparse() const { return nodes_.size() > options_.dense_node_count_max; }
  [[nodiscard]] pb::ClusterMap make_map() const;

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  LogHost& log_host_;
  ControllerOptions options_;
  std::map<NodeId, pb::NodeDescription> nodes_;
  std::set<NodeId> drained_ids_;
  /// Oldest first.
  std::deque<uint32_t> decommissioned_ids_;
  /// The time of each revocation, by subject.
  std::map<std::string, int64_t> revocations_;
  KeyStore keys_;
  /// The replicated list. That of `cluster_` is newer only after a forced recovery or a rollback.
  pb::ControllerHosts hosts_;
  bool is_hosting_ = false;
  PartitionEntries partitions_;
  ClusterHistoryId history_id_;
  uint32_t version_ = kFirstClusterVersion;
  /// Followers count disconnections too, because the leader may be the node that restarts.
  OutlierDetector outliers_;
  std::optional<Leadership> leadership_;
};

}  // namespace tickarena

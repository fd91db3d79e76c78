#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/cluster_history.hpp"
#include "base/environment.hpp"
#include "log/consensus/log_options.hpp"
#include "log/consensus/partition_status.hpp"
#include "log/consensus/state_machine.hpp"
#include "net/peer_network.hpp"
#include "proto/recovery.pb.h"

namespace tickarena {

/// Runs all of a node's log partitions (Raft groups) over one WAL and Channel::kConsensus.
///
/// Construct it after the PeerNetwork and before the roles that use it: its poller then sends and
/// writes their proposals in the same iteration of the event loop. Someone else must keep links
/// open between all sequencers. See docs/log.md for the guarantees and fault assumptions.
class LogHost : public HistoryStore {
 public:
  using ReadIndexCallback = std::function<void(Result<void>)>;

  /// Reads the WAL and the snapshots in the directory "log", blocking. Damaged data is not an
  /// error, because peers repair it; an unknown format version, an unusable directory, that of
  /// another node or one that needs `tickarena migrate` is.
  static Result<std::unique_ptr<LogHost>> open(Environment& environment, PeerNetwork& network,
                                               const LogOptions& options = {});

  /// Makes `provider` the owner of the state machines of partitions `first_id` to `last_id`
  /// inclusive. Call it before the event loop runs. A partition without a provider is not hosted.
  virtual void add_provider(PartitionId first_id, PartitionId last_id,
                            StateMachineProvider& provider) = 0;

  /// Exchanges heartbeats with `node_id` even without a shared partition, so that it learns of this
  /// node's history.
  virtual void watch_peer(NodeId node_id) = 0;
  /// For a large cluster: heartbeats are ten times rarer between nodes that exchange no entries,
  /// which notice each other's silence after 1 s.
  virtual void set_sparse(bool is_sparse) = 0;
  /// Returns the id for a controller whose log names no history: a known one, or else a new one.
  [[nodiscard]] virtual ClusterHistoryId choose_history_id() = 0;
  /// Returns the highest id that set_log_id() has had for a partition that was not pending, also
  /// before a restart.
  [[nodiscard]] virtual PartitionId get_last_partition_id() const = 0;

  /// Names the log of `partition_id`. A local member of another log is removed if it has no
  /// payloads, and is otherwise out of service. Call it for every partition of every map.
  virtual void set_log_id(PartitionId partition_id, LogId log_id, PartitionPhase phase) = 0;
  /// For a partition of which no running node has a log: makes a desired voter a member, which
  /// reports that and accepts force_recovery(), but never starts the log by itself.
  virtual void create_empty_member(PartitionId partition_id) = 0;
  /// Starts the log of `partition_id`. `initial_node_ids` must be the same on every node and in
  /// every call for one LogId. Idempotent and cheap: call it for every pending partition of a map.
  /// It has an effect only on an initial member that holds no state for the partition; all initial
  /// members must be up for the first election. Any other node becomes a member when a leader adds
  /// it, without a call.
  virtual void create_partition(PartitionId partition_id,
                                const std::vector<NodeId>& initial_node_ids) = 0;
  /// Sets the voters toward which this node reconfigures `partition_id` whenever it leads it. The
  /// first one gets the leadership once it is caught up and stable. Call it on every sequencer. A
  /// list of fewer than two changes no membership.
  virtual void set_desired_voters(PartitionId partition_id,
                                  const std::vector<NodeId>& desired_node_ids) = 0;

  /// Makes this node's leaders hand over to members with a lower penalty, and its members campaign
  /// after those.
  virtual void set_leadership_penalty(LeadershipPenalty penalty) = 0;
  /// Returns true if this node leads a partition that has a live voter with a lower penalty.
  [[nodiscard]] virtual bool has_pending_handover() = 0;

  /// Appends `payload` and returns its index. It is either applied at that index, or
  /// on_leadership_lost() comes first. Fails with kNoQuorum if this node is not the leader or is
  /// handing leadership over (on_leadership_lost() then follows), and with kOverloaded above
  /// LogOptions::uncommitted_bytes_max or while no majority has disk space. A failed proposal is
  /// never applied.
  virtual Result<LogIndex> propose(PartitionId partition_id, Bytes payload) = 0;
  /// As propose(), for a small entry that frees disk space. It may use the WAL's reserve.
  virtual Result<LogIndex> propose_deletion(PartitionId partition_id, Bytes payload) = 0;
  /// For linearizable reads: calls `callback` with success once a majority has confirmed this
  /// leader after this call and the state machine has applied every entry committed before it, or
  /// else with kNoQuorum. Takes one round trip and no disk write. Never calls back inline.
  virtual void request_read_index(PartitionId partition_id, ReadIndexCallback callback) = 0;
  /// Asks for a snapshot soon, even if few entries were applied since the last one.
  virtual void request_snapshot(PartitionId partition_id) = 0;

  /// Returns nothing if this node is not a member of `partition_id`.
  [[nodiscard]] virtual std::optional<PartitionStatus> get_status(
      PartitionId partition_id) const = 0;
  /// Returns the status of every local member, in ascending order of partition id.
  [[nodiscard]] virtual std::vector<PartitionStatus> get_statuses() const = 0;
  /// Returns true if the disk works, every local member is healthy, and this node is a member
  /// wherever it is a desired voter. Pending partitions do not count.
  [[nodiscard]] virtual bool is_healthy() const = 0;
  /// Returns false while the WAL cannot be written, so that all local members count as down.
  [[nodiscard]] virtual bool is_disk_working() const = 0;

  /// Lets each local member whose recovery lacks only the answers of `node_ids` continue without
  /// them. Those nodes count as damaged disks; their data is quarantined if they return. With
  /// `is_dry_run` it only returns the report.
  virtual LossReport declare_lost(const std::vector<NodeId>& node_ids, bool is_dry_run) = 0;

  /// Returns the last committed entries of the recent terms that have ended.
  [[nodiscard]] virtual std::vector<EntryDigest> find_term_ends(PartitionId partition_id) = 0;
  /// Takes an element of any member's find_term_ends(). A forced recovery then discards the later
  /// entries of that term, which were never committed.
  virtual void record_term_end(PartitionId partition_id, const EntryDigest& term_end) = 0;

  /// The operator's last resort for a partition that has lost its majority for good: this member
  /// becomes the only voter once a majority of the desired ones has synced its RecoveryPlan, then
  /// adds them. Acknowledged entries may be lost. A leader, a better log or another plan cancels
  /// it. With `is_dry_run` it only returns the report. Fails if the partition has or just had a
  /// leader, or if a reachable member has a better log, which the error then names.
  virtual Result<ForcedRecoveryReport> force_recovery(PartitionId partition_id,
                                                      bool is_dry_run) = 0;
  /// Returns the requests of force_recovery() for which the controller has to commit a plan.
  [[nodiscard]] virtual std::vector<pb::RecoveryPlan> get_plan_requests() const = 0;
  /// Stores a `plan` that the controller has committed, unless this node has a later one. A local
  /// member of a lower generation stops serving.
  virtual void add_plan(const pb::RecoveryPlan& plan) = 0;
  /// Returns the latest plan of each arena partition that this node has stored.
  [[nodiscard]] virtual std::vector<pb::RecoveryPlan> get_committed_plans() const = 0;
  /// Cancels the request that `refusal` names, if it is pending on this node.
  virtual void handle_refusal(PartitionId partition_id, const pb::RecoveryRefusal& refusal) = 0;
};

}  // namespace tickarena

#pragma once

#include <optional>
#include <vector>

#include "log/consensus/log_options.hpp"
#include "log/consensus/partition_status.hpp"
#include "log/consensus/raft_log.hpp"
#include "log/consensus/recovery_plan.hpp"
#include "log/consensus/response_rounds.hpp"
#include "log/consensus/restart_marker.hpp"
#include "net/peer_network.hpp"

namespace tickarena::raft {

/// All that a Raft member may use of its node. No call performs I/O.
class RaftContext {
 public:
  virtual ~RaftContext() = default;

  /// Does not advance while the node is stalled, so that timeouts never blame a peer for that.
  [[nodiscard]] virtual Instant get_time() const = 0;
  virtual uint64_t generate_random() = 0;
  /// True for the local node. Changes are reported to RaftMember::on_peer_changed().
  virtual bool is_alive(NodeId node_id) = 0;
  /// As last reported by `node_id`, which may be the local node.
  [[nodiscard]] virtual LeadershipPenalty get_penalty(NodeId /*node_id*/) const {
    return LeadershipPenalty::kNone;
  }
  /// Returns true if `node_id` reports that it syncs too slowly to win an election.
  [[nodiscard]] virtual bool has_slow_disk(NodeId /*node_id*/) const { return false; }
  /// See FailureDetector::is_stalling().
  [[nodiscard]] virtual bool is_stalling(NodeId /*node_id*/) const { return false; }
  [[nodiscard]] virtual ClusterHistoryId get_history_id() const { return kNoHistory; }
  /// Returns true if this node or a linked sequencer has data of a cluster history.
  [[nodiscard]] virtual bool has_known_history() const { return false; }
  [[nodiscard]] virtual bool has_send_capacity(NodeId node_id, Lane lane) const = 0;
  /// Messages may be lost or reordered.
  virtual void send(NodeId node_id, pb::RaftMessage&& message, Lane lane) = 0;
};

/// What a node reads from its disk about a partition. Any of it may be out of date.
struct StoredLog {
  Term term;
  RaftLog log;
  /// The best position known to be committed. After damage the log may not reach it.
  Position committed;
  CrashVector crash_vector;
  /// True if an earlier process completed recovery on this disk.
  bool was_recovered = false;
  /// Empty unless it certifies the above.
  std::optional<RestartMarker> marker;
  /// The position of a marker that the disk did not reach, until the member has recovered.
  Position lost_position;
  LogId log_id;
  /// True if this start skipped a WAL segment, which may hold any later entry.
  bool has_unreadable_segment = false;
  /// The end of the log in the record with WalRecord.is_migration.
  std::optional<Position> migrated_position;

  /// Returns what the RestartMarkerTable must hold.
  [[nodiscard]] std::optional<RestartMarker> get_marker() const {
    return marker || lost_position == Position{} ? marker
                                                 : RestartMarker{.position = lost_position};
  }
};

/// The part of a member that its recovery, election and replication logic share.
struct MemberState : StoredLog {
  RaftContext& context;
  const LogOptions& options;
  PartitionId partition_id;
  NodeId node_id;
  ResponseRounds rounds;
  Incarnation incarnation;
  /// The preferred leader first. Empty if unknown.
  std::vector<NodeId> desired_ids;
  LogIndex applied_index;
  bool is_backfilled = false;
  /// The node's plan of this log, and the last one that it has synced. Empty if there is none.
  pb::RecoveryPlan plan;
  pb::RecoveryPlan synced_plan;
  /// The highest RaftMessage.promised_generation that this member has received as sole survivor.
  uint64_t superseding_generation = 0;

  /// Returns true from the start of a forced recovery on this member until it adds voters.
  [[nodiscard]] bool is_sole_survivor() const {
    const Configuration& configuration = log.get_configuration();
    return configuration.is_reduced && get_generation(term) > 0 &&
           configuration.get_all_voters() == NodeSet{node_id};
  }

  /// Returns true if a plan has ended this member's generation. It then keeps its log and answers
  /// recovery requests, but does not vote, lead or follow. A plan that is not committed may never
  /// start, so it ends only a generation that has not served.
  [[nodiscard]] bool is_fenced() const {
    return std::max(plan.generation(), superseding_generation) > get_generation(term) &&
           (is_plan_committed(plan) || is_sole_survivor());
  }

  /// Returns a message of this member's partition, term and round, without a body.
  [[nodiscard]] pb::RaftMessage make_message() const {
    pb::RaftMessage message;
    message.set_partition_id(partition_id.value);
    message.set_term(term.value);
    message.set_round(rounds.get_round());
    message.set_loss_count(incarnation.loss_count);
    message.set_log_id(log_id.value);
    message.set_has_entries(log.get_last_index() != LogIndex{});
    if (plan.generation() > get_generation(term)) {
      message.set_promised_generation(plan.generation());
    }
    return message;
  }

  /// Interval of a partition's own heartbeats. Failures are noticed per node, much sooner.
  [[nodiscard]] Duration get_idle_interval() const { return 20 * options.heartbeat_interval; }
  /// Silence after which a member on a live node counts as gone.
  [[nodiscard]] Duration get_member_timeout() const { return 4 * get_idle_interval(); }
};

}  // namespace tickarena::raft

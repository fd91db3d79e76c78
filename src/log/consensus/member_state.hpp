#pragma once

#include <optional>
#include <vector>

#include "log/consensus/log_options.hpp"
#include "log/consensus/partition_status.hpp"
#include "log/consensus/raft_log.hpp"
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
  /// See RaftMessage.promised_generation.
  uint64_t promised_generation = 0;

  /// Returns `promised_generation`, or 0 if `term` has reached it.
  [[nodiscard]] uint64_t get_pending_promise() const {
    return promised_generation > get_generation(term) ? promised_generation : 0;
  }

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

  /// Returns a message of this member's partition, term and round, without a body.
  [[nodiscard]] pb::RaftMessage make_message() const {
    pb::RaftMessage message;
    message.set_partition_id(partition_id.value);
    message.set_term(term.value);
    message.set_round(rounds.get_round());
    message.set_loss_count(incarnation.loss_count);
    message.set_log_id(log_id.value);
    message.set_has_entries(log.get_last_index() != LogIndex{});
    message.set_promised_generation(get_pending_promise());
    return message;
  }

  /// Interval of a partition's own heartbeats. Failures are noticed per node, much sooner.
  [[nodiscard]] Duration get_idle_interval() const { return 20 * options.heartbeat_interval; }
  /// Silence after which a member on a live node counts as gone.
  [[nodiscard]] Duration get_member_timeout() const { return 4 * get_idle_interval(); }
};

}  // namespace tickarena::raft

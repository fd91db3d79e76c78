#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"

namespace tickarena {

/// Tells apart the logs that were created for one partition id in one cluster history. The high
/// bits count the earlier attempts to create it, and the others are random. 0 for the controller,
/// and in format version 1.
using LogId = StrongId<struct LogIdTag, uint64_t>;
inline constexpr int kLogAttemptShift = 48;

constexpr LogId get_next_attempt(LogId log_id) {
  return {log_id.value + (uint64_t{1} << kLogAttemptShift)};
}

constexpr bool is_earlier_attempt(LogId log_id, LogId later_id) {
  return log_id < later_id && (later_id.value - log_id.value) << (64 - kLogAttemptShift) == 0;
}

/// Returns the term before a log's first. Other nodes order leaders by term, so each attempt starts
/// above the few terms of the one that it replaces.
constexpr Term get_initial_term(LogId log_id) {
  return {(log_id.value >> kLogAttemptShift) * 1000};
}

/// What the controller knows about a partition's log.
enum class PartitionPhase : uint8_t {
  /// It may hold data, and is never created again.
  kEstablished,
  /// It holds no data, and another attempt may replace it.
  kPending,
  /// It may hold data, but the controller has lost its record and so its LogId.
  kUnidentified,
};

enum class MemberRole {
  /// Has not yet learned from its peers what its disk may have lost. Does not vote or acknowledge.
  kRecovering,
  /// A voter or a learner.
  kFollower,
  kCandidate,
  kLeader,
  /// Out of service until the process restarts; see PartitionStatus::problem.
  kFailed,
};

/// Why a node should not lead. A leader hands over to a member with a lower penalty.
enum class LeadershipPenalty : uint8_t {
  kNone,
  /// The node is slow, lossy or flapping.
  kEvicted,
  kDraining,
  /// The node does not reach the nodes that a leader has to serve.
  kIsolated,
  /// The WAL is using its reserve, or snapshots keep failing.
  kDiskFull,
};

/// Returns the snake_case name of `role`.
[[nodiscard]] std::string_view get_role_name(MemberRole role);

/// Identifies an entry by its content too, because terms and indexes repeat in another cluster and
/// after a rollback of all disks.
struct EntryDigest {
  Term term;
  LogIndex index;
  /// Of the last payload of `term` at or before `index`.
  uint64_t payload_hash = 0;

  bool operator==(const EntryDigest&) const = default;
};

/// One member's view of its partition.
struct PartitionStatus {
  PartitionId partition_id;
  LogId log_id;
  MemberRole role = MemberRole::kRecovering;
  Term term;
  std::optional<NodeId> leader_id;
  /// In ascending order. During a membership change, the old and the new voters.
  std::vector<NodeId> voter_ids;
  std::vector<NodeId> learner_ids;
  /// The unreachable members for whose answers the recovery of this leaderless member waits.
  std::vector<NodeId> missing_ids;
  LogIndex last_index;
  Term last_term;
  LogIndex commit_index;
  /// As last reported to this follower. 0 if it follows no leader.
  LogIndex leader_commit_index;
  LogIndex applied_index;
  LogIndex snapshot_index;
  Term snapshot_term;
  /// False if the log holds only configurations.
  bool has_payloads = false;
  /// See PartitionPhase::kPending.
  bool is_pending = false;
  /// True if the member has applied all that its leader last reported as committed.
  bool is_current = false;
  /// True if the member leads and refuses proposals because no majority has disk space.
  bool lacks_majority_with_space = false;
  /// True while failed writes keep the member from following its leader.
  bool is_blocked_by_disk = false;
  /// True if the member has recovered and its state machine is backfilled.
  bool is_healthy = false;
  /// For operators: why the member is not healthy, such as the peers that it waits for.
  std::string problem;
};

/// The outcome of LogHost::declare_lost().
struct LossReport {
  /// The partitions whose recovery continues.
  std::vector<PartitionId> partition_ids;
  /// The reason for each partition that waits for the lost nodes but cannot continue without them.
  std::vector<std::string> refusals;
};

/// What LogHost::force_recovery() keeps and gives up.
struct ForcedRecoveryReport {
  /// The member that continues alone, and the last entry that it holds. Any later entry that the
  /// abandoned members committed is lost.
  NodeId survivor_id;
  LogIndex last_index;
  Term last_term;
  /// Voters that did not answer. They may hold acknowledged entries that the survivor lacks.
  std::vector<NodeId> abandoned_ids;
  /// The above as a sentence for the operator.
  std::string description;
};

}  // namespace tickarena

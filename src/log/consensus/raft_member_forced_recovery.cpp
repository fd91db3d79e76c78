// The forced recovery of RaftMember. See journal/forced-recovery.md.

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "log/consensus/raft_member.hpp"

namespace tickarena::raft {

bool RaftMember::has_recent_leader() const {
  return leadership_ || leader_id_ ||
         (has_had_leader_ &&
          state_.context.get_time() < leader_time_ + state_.get_member_timeout());
}

Result<void> RaftMember::check_best_log() const {
  for (const auto& [node_id, answer] : recovery_.get_answers()) {
    if (answer.has_log && answer.last > state_.log.get_last() && state_.context.is_alive(node_id)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node_id={} has a better log of partition_id={} (term {}, index {}); "
                        "recover there",
                        node_id, state_.partition_id, answer.last.term, answer.last.index);
    }
  }
  return {};
}

Result<ForcedRecoveryReport> RaftMember::force_recovery(bool is_dry_run) {
  const PartitionId partition_id = state_.partition_id;
  if (leadership_ || leader_id_ ||
      state_.context.get_time() < leader_time_ + state_.get_member_timeout()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "partition_id={} has a leader, or had one or started less than {} ms ago",
                      partition_id, to_milliseconds(state_.get_member_timeout()));
  }
  if (!is_available_ || state_.applied_index > state_.log.get_commit_index()) {
    return make_error(ErrorCode::kUnavailable, "node_id={} cannot write partition_id={}",
                      state_.node_id, partition_id);
  }
  TICKARENA_RETURN_IF_ERROR(check_best_log());
  const Position last = state_.log.get_last();
  ForcedRecoveryReport report{state_.node_id, last.index, last.term};
  Position committed = state_.committed;
  for (const auto& [node_id, answer] : recovery_.get_answers()) {
    committed = std::max(committed, answer.committed);
  }
  const NodeSet missing_ids = recovery_.find_missing_voters();
  report.abandoned_ids.assign(missing_ids.begin(), missing_ids.end());
  report.description = fmt::format(
      "Node {} continues partition {} from index {} (term {}) once a second node answers it, and "
      "all other copies are discarded. Entries up to index {} are known to be committed; later "
      "ones may have been committed with the unreachable nodes [{}]. All after index {} are lost, "
      "with their acknowledged commands.",
      state_.node_id, partition_id, last.index, last.term, committed.index,
      fmt::join(missing_ids, ", "), last.index);
  if (!is_dry_run) {
    spdlog::warn("Forced recovery: {}", report.description);
    forced_round_ = state_.rounds.start_round();
    recovery_.expedite();
  }
  return report;
}

void RaftMember::decide_forced_recovery(NodeId sender_id, const pb::RaftMessage& message) {
  if (!forced_round_ || message.round() < *forced_round_) {
    return;
  }
  forced_round_.reset();
  if (message.recovery_response().has_leader() || !check_best_log()) {
    record_coverage("recovery.force_cancelled");
    spdlog::warn(
        "Partition {}: forced recovery is cancelled, because node {} has a leader or a "
        "member has a better log",
        state_.partition_id, sender_id);
    return;
  }
  record_coverage("recovery.forced");
  Term term = state_.term;
  for (const auto& [node_id, answer] : recovery_.get_answers()) {
    term = std::max(term, answer.term);
  }
  recovery_.force_completion();
  state_.term = Term{(get_generation(term) + 1) << kGenerationShift};
  state_.committed = {};
  voted_id_ = state_.node_id;
  become_leader({.voter_ids = {state_.node_id}, .is_reduced = true});
}

}  // namespace tickarena::raft

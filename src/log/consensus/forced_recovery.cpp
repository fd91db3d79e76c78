#include "log/consensus/forced_recovery.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"

namespace tickarena::raft {

Result<void> ForcedRecovery::check_best_log() const {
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

Result<ForcedRecoveryReport> ForcedRecovery::make_report() const {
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
      state_.node_id, state_.partition_id, last.index, last.term, committed.index,
      fmt::join(missing_ids, ", "), last.index);
  return report;
}

bool ForcedRecovery::has_intact_majority() const {
  return state_.log.get_configuration().has_quorum([&](NodeId node_id) {
    const auto answer = recovery_.get_answers().find(node_id);
    return node_id == state_.node_id
               ? recovery_.is_complete()
               : answer != recovery_.get_answers().end() && answer->second.is_intact &&
                     answer->second.round >= *first_round_;
  });
}

std::optional<Term> ForcedRecovery::decide_request(NodeId sender_id,
                                                   const pb::RaftMessage& message) {
  if (!first_round_ || message.round() < *first_round_) {
    return std::nullopt;
  }
  const bool is_unnecessary = message.recovery_response().has_leader() || has_intact_majority();
  first_round_.reset();
  if (is_unnecessary || !check_best_log()) {
    record_coverage("recovery.force_cancelled");
    spdlog::warn(
        "Partition {}: forced recovery is cancelled, because node {} has a leader or completes a "
        "majority, or a "
        "member has a better log",
        state_.partition_id, sender_id);
    return std::nullopt;
  }
  record_coverage("recovery.forced");
  Term term = state_.term;
  for (const auto& [node_id, answer] : recovery_.get_answers()) {
    term = std::max(term, answer.term);
  }
  return Term{std::max(get_generation(term) + 1, generation_min_) << kGenerationShift};
}

}  // namespace tickarena::raft

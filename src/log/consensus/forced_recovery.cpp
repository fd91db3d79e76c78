#include "log/consensus/forced_recovery.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"

namespace tickarena::raft {
namespace {

constexpr uint64_t kReplicationFactorMax = 5;

}  // namespace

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
      "Node {} continues partition {} from index {} (term {}) once it reaches a new majority, and "
      "all other copies are quarantined. Entries up to index {} are known to be committed; later "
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

bool ForcedRecovery::reaches_new_majority(uint64_t promised_generation) const {
  const size_t responder_count = std::ranges::count_if(state_.desired_ids, [&](NodeId node_id) {
    const auto answer = recovery_.get_answers().find(node_id);
    return answer != recovery_.get_answers().end() && answer->second.round >= *first_round_ &&
           answer->second.promised_generation >= promised_generation &&
           !answer->second.has_foreign_data && state_.context.is_alive(node_id);
  });
  return !state_.desired_ids.empty() &&
         responder_count + 1 >= get_majority_size(state_.desired_ids.size());
}

std::optional<Term> ForcedRecovery::decide_request(NodeId sender_id,
                                                   const pb::RaftMessage& message) {
  if (!first_round_ || message.round() < *first_round_) {
    return std::nullopt;
  }
  const pb::RecoveryResponse& response = message.recovery_response();
  // Of two survivors with equal logs, the one with the lower node id continues.
  const auto has_precedence = [&](NodeId node_id, const pb::LogPosition& last) {
    return node_id != NodeId{} && node_id < state_.node_id && decode(last) == state_.log.get_last();
  };
  const bool is_outranked =
      (response.planned_generation() != 0 && has_precedence(sender_id, response.last())) ||
      has_precedence({response.forced_peer_id()}, response.best_peer_last());
  // In a retry, this member is itself the recent leader and the majority of the voters.
  const bool is_unnecessary =
      is_outranked || (!is_retry_ && (response.has_leader() || has_intact_majority()));
  // The best survivor may be linked only to the sender.
  if (is_unnecessary || decode(response.best_peer_last()) > state_.log.get_last() ||
      !check_best_log()) {
    cancel_request();
    cancelling_node_id_ = sender_id;
    record_coverage("recovery.force_cancelled");
    spdlog::warn(
        "Partition {}: forced recovery is cancelled, because the answer of node {} shows a leader, "
        "a majority or a better survivor",
        state_.partition_id, sender_id);
    return std::nullopt;
  }
  // A new responder may bring a link to a better survivor, or complete an ordinary recovery whose
  // election would race with the generation. The cluster map also opens links.
  // A minority serves nothing, and its generation would only end a majority that is cut off.
  const Instant now = state_.context.get_time();
  if (responders_.emplace(sender_id, message.crash_vector_hash()).second ||
      !reaches_new_majority()) {
    start_time_ = now + 2 * state_.get_idle_interval();
  }
  if (now < start_time_ || std::ranges::any_of(
                               recovery_.find_missing_voters(),
                               [&](NodeId node_id) { return state_.context.is_alive(node_id); })) {
    return std::nullopt;
  }
  // Every majority that could make a lower generation serve then includes a node with the promise.
  const uint64_t generation = compute_generation();
  if (!reaches_new_majority(generation)) {
    return std::nullopt;
  }
  const Term term{generation << kGenerationShift};
  first_round_.reset();
  record_coverage("recovery.forced");
  return term;
}

uint64_t ForcedRecovery::compute_generation() const {
  if (!reaches_new_majority()) {
    return 0;
  }
  uint64_t known_generation = get_generation(state_.term);
  // A survivor that is cut off may have started its planned generation. If that were the higher
  // one, its return would end this one.
  for (const auto& [node_id, answer] : recovery_.get_answers()) {
    known_generation = std::max({known_generation, get_generation(answer.term),
                                 answer.planned_generation, answer.peer_planned_generation});
  }
  // The remainder keeps two voters from ever starting the same generation.
  const NodeSet voter_ids = state_.log.get_configuration().get_all_voters();
  uint64_t rank = std::distance(voter_ids.begin(), voter_ids.lower_bound(state_.node_id));
  if (voter_ids == NodeSet{state_.node_id}) {
    // Each forced survivor is its own only voter, so it keeps the remainder of its last generation.
    rank = get_generation(state_.log.get_last().term);
  }
  uint64_t generation = std::max(known_generation + 1, generation_min_);
  while (generation % kReplicationFactorMax != rank % kReplicationFactorMax) {
    ++generation;
  }
  return generation;
}

}  // namespace tickarena::raft

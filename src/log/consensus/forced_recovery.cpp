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
      "Node {} continues partition {} from index {} (term {}) once it reaches a new majority, and "
      "all other copies are quarantined. Entries up to index {} are known to be committed; later "
      "ones may have been committed with the unreachable nodes [{}]. All after index {} are lost, "
      "with their acknowledged commands.",
      state_.node_id, state_.partition_id, last.index, last.term, committed.index,
      fmt::join(missing_ids, ", "), last.index);
  if (!missing_ids.empty() || last == Position{}) {
    report.description +=
        " If members with a log are only cut off, what they acknowledge until they learn of this "
        "recovery is lost too; `tickarena log export` turns their logs into backups.";
  }
  if (last > committed) {
    report.description +=
        " Commands in the later entries are applied even if clients were told that they were not "
        "saved, unless a running node remembers that.";
  }
  if (const pb::RecoveryPlan& plan = get_latest_plan();
      plan.generation() > get_generation(state_.term)) {
    report.description += fmt::format(
        " This replaces the forced recovery on node {}, and anything that it has saved.",
        plan.survivor_id());
  }
  if (state_.partition_id == kControllerPartitionId) {
    report.description +=
        " Lost revocations, key changes and partitions are restored only from nodes that still "
        "know them.";
  }
  return report;
}

const pb::RecoveryPlan& ForcedRecovery::get_latest_plan() const {
  const pb::RecoveryPlan* latest = &state_.plan;
  for (const auto& [node_id, answer] : recovery_.get_answers()) {
    if (answer.synced_plan.generation() > latest->generation()) {
      latest = &answer.synced_plan;
    }
  }
  return *latest;
}

void ForcedRecovery::start_request(uint64_t first_round) {
  if (request_) {
    return;
  }
  request_.emplace();
  request_->set_partition_id(state_.partition_id.value);
  request_->set_log_id(state_.log_id.value);
  request_->set_previous_generation(
      std::max({get_generation(state_.term), state_.superseding_generation,
                get_latest_plan().generation()}));
  request_->set_survivor_id(state_.node_id.value);
  request_->set_request_id(state_.context.generate_random());
  request_->set_last_term(state_.log.get_last().term.value);
  request_->set_last_index(state_.log.get_last_index().value);
  first_round_ = first_round;
  responders_.clear();
  are_responders_stable_ = false;
  cancelling_node_id_.reset();
}

void ForcedRecovery::cancel_request(NodeId node_id) {
  request_.reset();
  cancelling_node_id_ = node_id;
  record_coverage("recovery.force_cancelled");
  spdlog::warn("Partition {}: {}", state_.partition_id, describe_request());
}

bool ForcedRecovery::has_intact_majority() const {
  return state_.log.get_configuration().has_quorum([&](NodeId node_id) {
    const auto answer = recovery_.get_answers().find(node_id);
    return node_id == state_.node_id
               ? recovery_.is_complete()
               : answer != recovery_.get_answers().end() && answer->second.is_intact &&
                     answer->second.round >= first_round_;
  });
}

bool ForcedRecovery::reaches_new_majority(const AnswerPredicate& predicate) const {
  const size_t responder_count = std::ranges::count_if(state_.desired_ids, [&](NodeId node_id) {
    const auto answer = recovery_.get_answers().find(node_id);
    return answer != recovery_.get_answers().end() && answer->second.round >= first_round_ &&
           !answer->second.has_foreign_data && state_.context.is_alive(node_id) &&
           predicate(answer->second);
  });
  // Two plans of the controller exclude each other only if both have a majority of its hosts.
  const bool counts_survivor = state_.partition_id != kControllerPartitionId ||
                               std::ranges::count(state_.desired_ids, state_.node_id) > 0;
  return !state_.desired_ids.empty() && responder_count + (counts_survivor ? 1 : 0) >=
                                            get_majority_size(state_.desired_ids.size());
}

bool ForcedRecovery::has_enough_responders() const {
  // A member below its log floor expires all answers whenever it asks again. Those to this request
  // still count here, or the responders would never become stable.
  const auto is_down_or_has_answered = [&](NodeId node_id) {
    const auto answer = recovery_.get_answers().find(node_id);
    return !state_.context.is_alive(node_id) ||
           (answer != recovery_.get_answers().end() && answer->second.round >= first_round_ &&
            state_.rounds.has_current_crash_vectors(answer->second.round));
  };
  // A minority serves nothing, and its plan would only end a majority that is cut off.
  return reaches_new_majority([](const Recovery::Answer& /*answer*/) { return true; }) &&
         std::ranges::all_of(recovery_.find_missing_voters(), is_down_or_has_answered);
}

const pb::RecoveryPlan* ForcedRecovery::find_plan_request() const {
  return request_ && are_responders_stable_ && !has_plan() && has_enough_responders() ? &*request_
                                                                                      : nullptr;
}

bool ForcedRecovery::is_superseded_by(const pb::RecoveryPlan& plan) const {
  if (!has_plan()) {
    return !is_own_plan(plan) && plan.generation() > request_->previous_generation();
  }
  // Two survivors of the controller can propose one generation. At most one gets a majority.
  const auto is_rival = [&](const pb::RecoveryPlan& other) {
    return !is_own_plan(other) && other.generation() == state_.plan.generation();
  };
  return plan.generation() > state_.plan.generation() ||
         (is_rival(plan) && !reaches_new_majority([&](const Recovery::Answer& answer) {
            return !is_rival(answer.synced_plan);
          }));
}

void ForcedRecovery::on_plan_changed() {
  if (request_ && is_superseded_by(state_.plan)) {
    cancel_request({state_.plan.survivor_id()});
  }
}

void ForcedRecovery::handle_refusal(const pb::RecoveryRefusal& refusal) {
  if (request_ && refusal.request_id() == request_->request_id()) {
    cancel_request({refusal.node_id()});
  }
}

std::optional<Term> ForcedRecovery::decide_request(NodeId sender_id,
                                                   const pb::RaftMessage& message) {
  if (!request_ || message.round() < first_round_) {
    return std::nullopt;
  }
  const pb::RecoveryResponse& response = message.recovery_response();
  const bool is_unnecessary =
      !state_.is_fenced() && (response.has_leader() || has_intact_majority());
  // The best survivor may be linked only to the sender.
  if (is_unnecessary || is_superseded_by(response.synced_plan()) ||
      decode(response.best_peer_last()) > state_.log.get_last() || !check_best_log()) {
    cancel_request(sender_id);
    return std::nullopt;
  }
  // A new responder may bring a link to a better survivor, or complete an ordinary recovery that
  // makes the plan unnecessary. The cluster map also opens links.
  const Instant now = state_.context.get_time();
  if (responders_.emplace(sender_id, message.crash_vector_hash()).second ||
      !has_enough_responders()) {
    stable_time_ = now + 2 * state_.get_idle_interval();
    if (has_plan() && !is_plan_committed(state_.plan)) {
      // The responder may have promised this generation to another survivor, on a disk that is
      // lost.
      request_->set_previous_generation(state_.plan.generation());
      request_->set_request_id(state_.context.generate_random());
    }
  }
  are_responders_stable_ = now >= stable_time_;
  // Every majority that could make a lower generation serve then includes a node with the plan.
  if (!is_own_plan(state_.synced_plan) || !has_enough_responders() ||
      !reaches_new_majority(
          [&](const Recovery::Answer& answer) { return is_own_plan(answer.synced_plan); })) {
    return std::nullopt;
  }
  return Term{state_.plan.generation() << kGenerationShift};
}

std::string ForcedRecovery::describe_request() const {
  if (has_plan()) {
    return "forced recovery waits until a majority of the desired voters has synced its plan";
  }
  if (find_plan_request() != nullptr) {
    return "forced recovery waits for the controller to commit its plan";
  }
  if (request_) {
    return "forced recovery waits for a second node, or a third of five, and the cluster map";
  }
  if (cancelling_node_id_) {
    return fmt::format(
        "forced recovery was cancelled: node {} knew of a leader, a majority, a better log or "
        "another forced recovery; repeat it on the best log",
        *cancelling_node_id_);
  }
  return {};
}

}  // namespace tickarena::raft

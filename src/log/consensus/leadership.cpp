#include "log/consensus/leadership.hpp"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/coverage.hpp"

namespace tickarena::raft {

Leadership::Leadership(MemberState& state, const Configuration& configuration)
    : state_(state), replicator_(state, configuration) {
  update_serving_index();
}

void Leadership::update_serving_index() {
  if (!serving_index_ && !state_.log.get_configuration().is_reduced) {
    serving_index_ = state_.log.get_configuration_index();
  }
}

bool Leadership::is_established() const {
  return serving_index_ && state_.applied_index >= *serving_index_;
}

Result<LogIndex> Leadership::propose(Bytes payload) {
  RaftLog& log = state_.log;
  if (state_.context.get_time() >= drain_time_) {
    return make_error(ErrorCode::kNoQuorum, "partition_id={} is changing its leader",
                      state_.partition_id);
  }
  const size_t bytes_max = state_.options.uncommitted_bytes_max;
  const size_t uncommitted_bytes = log.count_bytes(log.get_commit_index(), log.get_last_index());
  const size_t log_bytes = log.count_bytes(log.get_snapshot_index(), log.get_last_index());
  if (uncommitted_bytes > bytes_max || log_bytes > state_.options.get_log_bytes_max()) {
    record_coverage("log.overloaded");
    return make_error(
        ErrorCode::kOverloaded,
        "partition_id={} has uncommitted_bytes={} and log_bytes={}; the limits are {} "
        "and {}",
        state_.partition_id, uncommitted_bytes, log_bytes, bytes_max,
        state_.options.get_log_bytes_max());
  }
  pb::LogEntry entry;
  entry.set_term(state_.term.value);
  entry.set_payload(std::move(payload));
  log.append(std::move(entry));
  return log.get_last_index();
}

Leadership::Decision Leadership::poll() {
  const RaftLog& log = state_.log;
  const Instant now = state_.context.get_time();
  const Duration failure_timeout = state_.options.failure_timeout;
  quorum_deadline_ = replicator_.has_responsive_quorum()
                         ? kNever
                         : std::min(quorum_deadline_, now + failure_timeout);
  if (now >= quorum_deadline_) {
    record_coverage("log.quorum_lost");
    return {.must_resign = true};
  }

  const LogIndex configuration_index = log.get_configuration_index();
  if (configuration_index <= log.get_commit_index() &&
      (now >= next_review_time_ || configuration_index != reviewed_configuration_index_)) {
    reviewed_configuration_index_ = configuration_index;
    review_membership();
  }
  // Between two ticks nothing is in flight, so a transfer rarely has to refuse a proposal.
  if (successor_id_ &&
      (state_.applied_index == log.get_last_index() || now >= drain_time_ + failure_timeout)) {
    record_coverage("log.leadership_transferred");
    return {.must_resign = true, .successor_id = *successor_id_};
  }

  Instant deadline = std::min(quorum_deadline_, replicator_.send_messages(needs_conditions_));
  if (successor_id_) {
    deadline = std::min(deadline, drain_time_ + failure_timeout);
  }
  return {.deadline = deadline};
}

bool Leadership::is_change_desired() const {
  const Configuration& configuration = state_.log.get_configuration();
  const std::vector<NodeId>& desired_ids = state_.desired_ids;
  return configuration.is_joint() || !configuration.learner_ids.empty() ||
         state_.context.get_penalty(state_.node_id) != LeadershipPenalty::kNone ||
         (!desired_ids.empty() && desired_ids.front() != state_.node_id);
}

void Leadership::review_membership() {
  const Instant now = state_.context.get_time();
  next_review_time_ = now + state_.options.heartbeat_interval;
  needs_conditions_ = is_change_desired();
  if (successor_id_) {
    return;
  }
  const Configuration& current = state_.log.get_configuration();
  const MemberConditions conditions = replicator_.get_conditions();
  // A leader never appends a configuration in which it does not vote: its successor does.
  if (current.voter_ids.contains(state_.node_id)) {
    const NodeSet desired_ids(state_.desired_ids.begin(), state_.desired_ids.end());
    if (const auto next = plan_configuration(current, desired_ids, conditions)) {
      spdlog::info("Partition {} changes to voters [{}], old voters [{}], learners [{}]",
                   state_.partition_id, fmt::join(next->voter_ids, ", "),
                   fmt::join(next->old_voter_ids, ", "), fmt::join(next->learner_ids, ", "));
      replicator_.append_configuration(*next);
      update_serving_index();
      return;
    }
  }
  successor_id_ = choose_successor(conditions);
  if (successor_id_) {
    drain_time_ = now + state_.options.failure_timeout;
  }
}

std::optional<NodeId> Leadership::choose_successor(const MemberConditions& conditions) const {
  const NodeSet& voter_ids = state_.log.get_configuration().voter_ids;
  const std::vector<NodeId>& desired_ids = state_.desired_ids;
  const auto get_penalty = [&](NodeId node_id) { return state_.context.get_penalty(node_id); };
  const bool is_voter = voter_ids.contains(state_.node_id);
  const NodeSet& eligible_ids = is_voter ? conditions.ready_ids : conditions.in_service_ids;
  std::vector<NodeId> candidate_ids = desired_ids;
  candidate_ids.insert(candidate_ids.end(), voter_ids.begin(), voter_ids.end());
  std::erase_if(candidate_ids, [&](NodeId node_id) {
    return node_id == state_.node_id || !voter_ids.contains(node_id) ||
           !eligible_ids.contains(node_id);
  });
  if (candidate_ids.empty()) {
    return std::nullopt;
  }
  const NodeId best_id = std::ranges::min(candidate_ids, {}, [&](NodeId node_id) {
    return std::tuple(get_penalty(node_id) >= get_penalty(state_.node_id),
                      state_.context.has_slow_disk(node_id), get_penalty(node_id));
  });
  if (!is_voter) {
    return best_id;
  }
  if (get_penalty(best_id) < get_penalty(state_.node_id)) {
    record_coverage("log.penalized_leader");
    return best_id;
  }
  // The election of a slow member would time out, and the next leader would try again. No quorum
  // masks the stalls of a leader (journal/commit-under-stalls.md).
  const bool is_preferred =
      !desired_ids.empty() && best_id == desired_ids.front() &&
      get_penalty(best_id) == get_penalty(state_.node_id) && replicator_.is_stable(best_id) &&
      !state_.context.has_slow_disk(best_id) && !state_.context.is_stalling(best_id);
  return is_preferred ? std::optional(best_id) : std::nullopt;
}

}  // namespace tickarena::raft

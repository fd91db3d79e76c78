#include "log/consensus/election.hpp"

#include <tuple>

#include "base/coverage.hpp"
#include "base/random.hpp"

namespace tickarena::raft {
namespace {

constexpr int kBackoffShiftMax = 3;

}  // namespace

bool Election::has_won() const {
  return phase_ != Phase::kWaiting &&
         state_.log.get_configuration().has_quorum([&](NodeId node_id) {
           const auto entry = granted_rounds_.find(node_id);
           return node_id == state_.node_id ||
                  (entry != granted_rounds_.end() &&
                   (phase_ == Phase::kPreVote || state_.rounds.is_countable(entry->second)));
         });
}

void Election::wait(Duration delay, Duration stagger) {
  const auto get_rank = [&](NodeId node_id) {
    return std::tuple(state_.context.get_penalty(node_id),
                      std::ranges::find(state_.desired_ids, node_id), node_id);
  };
  const auto preferred_count =
      std::ranges::count_if(state_.log.get_configuration().get_all_voters(), [&](NodeId node_id) {
        return get_rank(node_id) < get_rank(state_.node_id) && state_.context.is_alive(node_id);
      });
  phase_ = Phase::kWaiting;
  deadline_ = state_.context.get_time() + delay + preferred_count * stagger;
}

Duration Election::draw_vote_timeout() {
  const Duration timeout =
      state_.options.failure_timeout * (1 << std::min(leaderless_term_count_++, kBackoffShiftMax));
  return Random(state_.context.generate_random()).draw_duration(timeout, 2 * timeout);
}

void Election::wait_for_candidate() {
  phase_ = Phase::kWaiting;
  deadline_ = state_.context.get_time() + draw_vote_timeout();
}

void Election::postpone(Duration delay) {
  phase_ = Phase::kWaiting;
  deadline_ = std::max(deadline_, state_.context.get_time() + delay);
}

void Election::on_leader_found() {
  phase_ = Phase::kWaiting;
  leaderless_term_count_ = 0;
}

bool Election::grant_vote(NodeId candidate_id) {
  if (!voted_id_) {
    voted_id_ = candidate_id;
    wait_for_candidate();
  }
  return voted_id_ == candidate_id;
}

void Election::yield_to_candidate(NodeId candidate_id, Term term, Position candidate_last) {
  // Of two simultaneous campaigns with equal logs, the one with the lower node id continues.
  const bool is_outranked = phase_ == Phase::kPreVote && candidate_last == state_.log.get_last() &&
                            term == state_.term && state_.node_id < candidate_id;
  if (!is_outranked && phase_ != Phase::kVote) {
    postpone(state_.options.heartbeat_interval);
  }
}

void Election::start_vote() {
  state_.term = state_.term.next();
  spend_vote();
  start_phase(Phase::kVote);
  deadline_ = state_.context.get_time() + draw_vote_timeout();
}

void Election::start_phase(Phase phase) {
  phase_ = phase;
  first_round_ = state_.rounds.start_round();
  granted_rounds_.clear();
  refused_ids_.clear();
  // A peer may notice the leader's failure a moment later than this member.
  retry_interval_ = state_.options.heartbeat_interval / 5;
}

void Election::add_response(NodeId node_id, const pb::RaftMessage& message) {
  const pb::VoteResponse& response = message.vote_response();
  if (phase_ != (response.is_pre_vote() ? Phase::kPreVote : Phase::kVote) ||
      message.round() < first_round_) {
    return;
  }
  if (response.is_granted()) {
    granted_rounds_[node_id] = std::max(granted_rounds_[node_id], message.round());
    return;
  }
  granted_rounds_.erase(node_id);
  refused_ids_.insert(node_id);
  const auto may_grant = [&](NodeId voter_id) {
    return !refused_ids_.contains(voter_id) && state_.context.is_alive(voter_id);
  };
  if (phase_ == Phase::kVote && !state_.log.get_configuration().has_quorum(may_grant)) {
    record_coverage("election.split_vote");
    wait({}, state_.options.heartbeat_interval);
  }
}

Instant Election::poll() {
  const Instant now = state_.context.get_time();
  if (phase_ != Phase::kPreVote && now >= deadline_) {
    start_phase(Phase::kPreVote);
  }
  if (phase_ == Phase::kWaiting) {
    return deadline_;
  }
  if (sent_round_ != state_.rounds.get_round() || now >= retry_time_) {
    send_requests();
    retry_time_ = now + retry_interval_;
    retry_interval_ = std::min(retry_interval_ * 5 / 4, state_.options.failure_timeout / 2);
  }
  return phase_ == Phase::kVote ? std::min(deadline_, retry_time_) : retry_time_;
}

void Election::send_requests() {
  sent_round_ = state_.rounds.get_round();
  for (const NodeId node_id : state_.log.get_configuration().get_all_voters()) {
    if (node_id != state_.node_id && state_.context.is_alive(node_id)) {
      pb::RaftMessage message = state_.make_message();
      encode(state_.log.get_last(), *message.mutable_vote_request()->mutable_last());
      message.mutable_vote_request()->set_is_pre_vote(phase_ == Phase::kPreVote);
      state_.context.send(node_id, std::move(message), Lane::kLive);
    }
  }
}

}  // namespace tickarena::raft

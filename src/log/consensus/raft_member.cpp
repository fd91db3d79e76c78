#include "log/consensus/raft_member.hpp"

#include <spdlog/spdlog.h>

#include "base/assert.hpp"
#include "base/coverage.hpp"

namespace tickarena::raft {

RaftMember::RaftMember(RaftContext& context, const LogOptions& options, PartitionId partition_id,
                       NodeId node_id, StoredLog stored, const SnapshotMetadata& tombstone)
    : state_{{std::move(stored)}, context, options,
             partition_id,        node_id, ResponseRounds(context.generate_random())},
      recovery_(state_, tombstone),
      election_(state_),
      leader_time_(context.get_time()),
      stamp_(context.generate_random()),
      membership_position_(tombstone.position) {}

void RaftMember::on_peer_changed(NodeId node_id) {
  if (leadership_) {
    leadership_->get_replicator().probe(node_id);
  }
  if (state_.context.is_alive(node_id)) {
    recovery_.expedite();
  } else if (leader_id_ == node_id) {
    record_coverage("election.leader_failed");
    forget_leader({});
  }
}

Instant RaftMember::poll() {
  Instant deadline = kNever;
  if (is_available_ && !removal_) {
    const Instant now = state_.context.get_time();
    if (!recovery_.has_floor()) {
      finish_recovery_round(recovery_.evaluate_answers());
    }
    if (leader_id_ && now >= leader_time_ + state_.get_member_timeout()) {
      record_coverage("election.leader_silent");
      forget_leader({});
    }
    if (!leadership_ && !leader_id_ && can_campaign()) {
      deadline = poll_election();
    }
    if (leadership_) {
      const Leadership::Decision decision = leadership_->poll();
      deadline = decision.must_resign ? now : decision.deadline;
      if (decision.must_resign) {
        resign(decision.successor_id);
      }
    } else if (!recovery_.has_floor()) {
      deadline = recovery_.send_requests();
    } else if (leader_id_) {
      deadline = leader_time_ + state_.get_member_timeout();
    } else {
      const Instant query_time = leader_time_ + state_.get_idle_interval();
      deadline = std::min(deadline, now >= query_time ? recovery_.send_requests() : query_time);
    }
  }
  if (!needs_write()) {
    if (is_writing_) {
      std::ranges::move(new_responses_, std::back_inserter(writing_responses_));
      new_responses_.clear();
    }
    send_responses(new_responses_);
  }
  return deadline;
}

bool RaftMember::needs_write() const {
  return written_term_ != state_.term || state_.log.has_unwritten_entries();
}

void RaftMember::begin_write(pb::WalRecord& record) {
  TICKARENA_ASSERT(!is_writing_);
  RaftLog& log = state_.log;
  state_.committed = std::max(state_.committed, log.get_position(log.get_commit_index()));
  record.set_term(state_.term.value);
  encode(state_.committed, *record.mutable_committed());
  log.begin_write(record);
  written_term_ = state_.term;
  is_writing_ = true;
  std::swap(writing_responses_, new_responses_);
}

void RaftMember::finish_write() {
  is_writing_ = false;
  durable_term_ = *written_term_;
  state_.log.finish_write();
  send_responses(writing_responses_);
  if (leadership_) {
    leadership_->get_replicator().update_commit_index();
  }
}

pb::RaftMessage& RaftMember::add_response(NodeId recipient_id, uint64_t round) {
  pb::RaftMessage& message =
      new_responses_.emplace_back(Response{recipient_id, state_.make_message()}).message;
  message.set_round(round);
  message.set_stamp(stamp_);
  return message;
}

void RaftMember::send_responses(std::vector<Response>& responses) {
  for (Response& response : responses) {
    state_.context.send(response.recipient_id, std::move(response.message), Lane::kLive);
  }
  responses.clear();
}

void RaftMember::install_snapshot(SharedSnapshot snapshot) {
  const LogIndex index = snapshot->metadata.position.index;
  const bool is_received = index > state_.log.get_commit_index();
  state_.log.install_snapshot(std::move(snapshot), state_.options.retained_entry_bytes);
  state_.log.request_complete_record();
  recovery_.update_completion();
  if (is_received && leader_id_ && recovery_.has_floor()) {
    acknowledge(*leader_id_, leader_round_, index);
  }
}

void RaftMember::set_initial_voters(const NodeSet& node_ids) {
  if (state_.log.get_configuration().is_empty()) {
    state_.log.set_initial_configuration({.voter_ids = node_ids});
    recovery_.expedite();
  }
}

void RaftMember::set_applied_state(LogIndex applied_index, bool is_backfilled) {
  state_.applied_index = applied_index;
  state_.is_backfilled = is_backfilled;
}

void RaftMember::set_available(bool is_available) {
  if (is_available == std::exchange(is_available_, is_available)) {
    return;
  }
  if (leadership_) {
    record_coverage("log.resigned_unavailable");
    resign({});
  }
  forget_leader(state_.options.failure_timeout);
}

uint64_t RaftMember::find_confirmed_round() const {
  return leadership_->get_replicator().find_confirmed_round();
}

bool RaftMember::is_established_leader() const {
  return leadership_ && leadership_->is_established();
}

void RaftMember::adopt_term(Term term) {
  if (term <= state_.term) {
    return;
  }
  if (leadership_) {
    record_coverage("log.leader_deposed");
    resign({});
  }
  state_.term = term;
  voted_id_.reset();
  forget_leader(state_.options.heartbeat_interval);
}

void RaftMember::abandon_log(Term term) {
  record_coverage("recovery.log_abandoned");
  spdlog::warn("Partition {} was recovered by force; discarding the local log at index {}",
               state_.partition_id, state_.log.get_last_index());
  if (leadership_) {
    resign({});
  }
  // Only the tombstone may store `term`: next to this log, it would make the log look current.
  removal_ = {.term = term};
}

void RaftMember::finish_recovery_round(std::optional<Term> term) {
  if (term) {
    adopt_term(*term);
    voted_id_ = state_.node_id;
    // All members of a starting cluster get here at about the same time.
    election_.wait({}, state_.options.failure_timeout);
  }
  recovery_.update_completion();
}

void RaftMember::forget_leader(Duration election_delay) {
  if (leader_id_) {
    leader_id_.reset();
    leader_time_ = state_.context.get_time();
  }
  election_.wait(election_delay, state_.options.heartbeat_interval / 2);
}

void RaftMember::resign(NodeId successor_id) {
  for (const NodeId node_id : state_.log.get_configuration().get_members()) {
    if (node_id != state_.node_id) {
      pb::RaftMessage message = state_.make_message();
      message.mutable_resignation()->set_successor_id(successor_id.value);
      state_.context.send(node_id, std::move(message), Lane::kLive);
    }
  }
  spdlog::info("Partition {}: no longer leading term {}", state_.partition_id, state_.term);
  leadership_.reset();
  leader_time_ = state_.context.get_time();
  forget_leader(state_.options.failure_timeout);
}

bool RaftMember::can_campaign() const {
  // A state machine that is ahead of the log waits for a received snapshot to be installed.
  return recovery_.is_complete() && state_.log.get_configuration().is_voter(state_.node_id) &&
         state_.applied_index <= state_.log.get_commit_index();
}

void RaftMember::start_vote() {
  state_.term = state_.term.next();
  voted_id_ = state_.node_id;
  election_.start_vote();
}

Instant RaftMember::poll_election() {
  const auto has_won = [&](Election::Phase phase) {
    return election_.get_phase() == phase && election_.has_won();
  };
  if (has_won(Election::Phase::kVote) && durable_term_ == state_.term) {
    become_leader(state_.log.get_configuration());
    return kNever;
  }
  if (has_won(Election::Phase::kPreVote)) {
    start_vote();
  }
  const Instant deadline = election_.poll();
  // The only voter wins its pre-vote without any input.
  return has_won(Election::Phase::kPreVote) ? state_.context.get_time() : deadline;
}

void RaftMember::become_leader(const Configuration& configuration) {
  spdlog::info("Partition {}: leading term {}", state_.partition_id, state_.term);
  election_.on_leader_found();
  has_had_leader_ = true;
  forced_round_.reset();
  leadership_.emplace(state_, configuration);
}

PartitionStatus RaftMember::get_status() const {
  const RaftLog& log = state_.log;
  const NodeSet voter_ids = log.get_configuration().get_all_voters();
  const NodeSet& learner_ids = log.get_configuration().learner_ids;
  PartitionStatus status{.partition_id = state_.partition_id,
                         .role = MemberRole::kFollower,
                         .term = state_.term,
                         .leader_id = leadership_ ? state_.node_id : leader_id_,
                         .voter_ids = {voter_ids.begin(), voter_ids.end()},
                         .learner_ids = {learner_ids.begin(), learner_ids.end()},
                         .last_index = log.get_last_index(),
                         .commit_index = log.get_commit_index(),
                         .applied_index = state_.applied_index,
                         .snapshot_index = log.get_snapshot_index()};
  if (leadership_) {
    status.role = MemberRole::kLeader;
  } else if (!recovery_.is_complete()) {
    status.role = MemberRole::kRecovering;
  } else if (election_.get_phase() != Election::Phase::kWaiting) {
    status.role = MemberRole::kCandidate;
  }
  if (forced_round_) {
    status.problem = "forced recovery waits for a second node";
  } else if (!recovery_.has_floor()) {
    status.problem = fmt::format("recovery waits for answers from nodes [{}]",
                                 fmt::join(recovery_.find_missing_voters(), ", "));
  } else if (!recovery_.is_complete()) {
    status.problem =
        fmt::format("recovery waits for the log up to index {}", recovery_.get_floor().index);
  } else if (log.get_configuration().is_reduced) {
    status.problem = fmt::format("too few voters; waits for a majority of nodes [{}]",
                                 fmt::join(log.get_configuration().get_members(), ", "));
  }
  return status;
}

}  // namespace tickarena::raft

// The message handlers of RaftMember.

#include "base/coverage.hpp"
#include "log/consensus/raft_member.hpp"

namespace tickarena::raft {

void RaftMember::receive(NodeId sender_id, pb::RaftMessage& message) {
  const Term term{message.term()};
  if (!is_available_ || removal_) {
    return;
  }
  if (get_generation(term) > get_generation(state_.term)) {
    // A majority that still works was abandoned by mistake, and may hold acknowledged entries.
    has_rival_generation_ = has_rival_generation_ || has_recent_leader();
    if (has_rival_generation_) {
      return;
    }
    // Even without a log, the disk may hold stored data of an earlier generation.
    abandon_log(term);
    return;
  }
  recovery_.add_contact(sender_id);
  switch (message.body_case()) {
    case pb::RaftMessage::kAppendRequest:
    case pb::RaftMessage::kSnapshotRequest:
      handle_leader_request(sender_id, message);
      break;
    case pb::RaftMessage::kVoteRequest:
      handle_vote_request(sender_id, message);
      break;
    case pb::RaftMessage::kRecoveryRequest:
      handle_recovery_request(sender_id, message);
      break;
    case pb::RaftMessage::kResignation:
      handle_resignation(sender_id, message);
      break;
    case pb::RaftMessage::kRemoval:
      handle_removal(sender_id, message);
      break;
    case pb::RaftMessage::kAppendResponse:
    case pb::RaftMessage::kSnapshotResponse:
    case pb::RaftMessage::kVoteResponse:
    case pb::RaftMessage::kRecoveryResponse:
      handle_response(sender_id, message);
      break;
    case pb::RaftMessage::BODY_NOT_SET:
      break;
  }
}

void RaftMember::handle_response(NodeId sender_id, const pb::RaftMessage& message) {
  if (!state_.rounds.is_own(message.round())) {
    record_coverage("recovery.response_to_earlier_process");
    return;
  }
  if (state_.rounds.record_stamp(sender_id, message.stamp())) {
    recovery_.expedite();
    if (leadership_) {
      leadership_->get_replicator().forget_acknowledgements(sender_id);
    }
  }
  if (message.has_recovery_response()) {
    finish_recovery_round(recovery_.add_answer(sender_id, message));
    decide_forced_recovery(sender_id, message);
    return;
  }
  const Term term{message.term()};
  adopt_term(term);
  if (message.has_vote_response()) {
    election_.add_response(sender_id, message);
  } else if (leadership_ && term == state_.term) {
    Replicator& replicator = leadership_->get_replicator();
    if (message.has_append_response()) {
      replicator.handle_append_response(sender_id, message);
    } else {
      replicator.handle_snapshot_response(sender_id, message.snapshot_response());
    }
  }
}

void RaftMember::handle_leader_request(NodeId sender_id, pb::RaftMessage& message) {
  const Term term{message.term()};
  if (term < state_.term) {
    // The response's term deposes the sender.
    add_response(sender_id, message.round()).mutable_append_response()->set_is_rejected(true);
    return;
  }
  adopt_term(term);
  if (leadership_) {
    has_diverged_ = true;
    return;
  }
  if (term != resigned_term_) {
    leader_id_ = sender_id;
    has_had_leader_ = true;
    forced_round_.reset();
    leader_time_ = state_.context.get_time();
    leader_round_ = message.round();
    election_.on_leader_found();
  }
  if (!recovery_.has_floor()) {
    return;
  }
  if (message.has_append_request()) {
    handle_append(sender_id, message);
    return;
  }
  const pb::SnapshotRequest& request = message.snapshot_request();
  const Position position = decode(request.metadata().position());
  if (state_.log.contains(position)) {
    // Applying the entries yields the snapshot's stored data without a transfer.
    state_.log.commit_through(position.index);
  }
  if (position.index <= state_.log.get_commit_index()) {
    acknowledge(sender_id, message.round(), {});
    return;
  }
  pb::SnapshotResponse& response =
      *add_response(sender_id, message.round()).mutable_snapshot_response();
  response.set_request_offset(request.offset());
  response.set_received_size(snapshot_receiver_.add_chunk(term, request));
}

void RaftMember::handle_append(NodeId sender_id, pb::RaftMessage& message) {
  RaftLog& log = state_.log;
  pb::AppendRequest& request = *message.mutable_append_request();
  const Position previous = decode(request.previous());
  const LogIndex match_index{previous.index.value + request.entries_size()};
  switch (log.merge(previous, *request.mutable_entries())) {
    case RaftLog::MergeResult::kMerged:
      log.commit_through(std::min(LogIndex{request.commit_index()}, match_index));
      recovery_.update_completion();
      acknowledge(sender_id, message.round(), match_index);
      break;
    case RaftLog::MergeResult::kDisconnected: {
      pb::AppendResponse& response =
          *add_response(sender_id, message.round()).mutable_append_response();
      const bool is_short = previous.index > log.get_last_index();
      response.set_is_rejected(true);
      response.set_rejected_index(previous.index.value);
      response.set_match_index((is_short ? log.get_last_index() : log.get_commit_index()).value);
      break;
    }
    case RaftLog::MergeResult::kConflictsWithCommitted:
      has_diverged_ = true;
      break;
  }
}

void RaftMember::acknowledge(NodeId leader_id, uint64_t round, LogIndex match_index) {
  pb::AppendResponse& response = *add_response(leader_id, round).mutable_append_response();
  response.set_match_index(std::max(match_index, state_.log.get_commit_index()).value);
  response.set_applied_index(state_.applied_index.value);
  response.set_is_recovered(recovery_.is_complete());
  response.set_is_backfilled(state_.is_backfilled);
}

void RaftMember::handle_vote_request(NodeId sender_id, const pb::RaftMessage& message) {
  if (!recovery_.has_floor()) {
    return;
  }
  const pb::VoteRequest& request = message.vote_request();
  const Term term{message.term()};
  const Position candidate_last = decode(request.last());
  const Position last = state_.log.get_last();
  if (candidate_last >= last && candidate_last < recovery_.get_floor()) {
    record_coverage("recovery.vote_refused_by_floor");
  }
  bool is_granted = term >= state_.term && candidate_last >= std::max(last, recovery_.get_floor());
  if (request.is_pre_vote()) {
    if (leader_id_ == sender_id && term >= state_.term) {
      forget_leader({});
    }
    if (leadership_) {
      leadership_->get_replicator().probe(sender_id);
    }
    // Of two simultaneous campaigns with equal logs, the one with the lower node id continues.
    const bool is_outranked = election_.get_phase() == Election::Phase::kPreVote &&
                              candidate_last == last && term == state_.term &&
                              state_.node_id < sender_id;
    is_granted = is_granted && !leadership_ && !leader_id_;
    if (is_granted && !is_outranked && election_.get_phase() != Election::Phase::kVote) {
      election_.postpone(state_.options.heartbeat_interval);
    }
  } else {
    adopt_term(term);
    is_granted = is_granted && voted_id_.value_or(sender_id) == sender_id;
    if (is_granted && !voted_id_) {
      voted_id_ = sender_id;
      election_.wait_for_candidate();
    }
  }
  pb::VoteResponse& response = *add_response(sender_id, message.round()).mutable_vote_response();
  response.set_is_granted(is_granted);
  response.set_is_pre_vote(request.is_pre_vote());
}

void RaftMember::handle_recovery_request(NodeId sender_id, const pb::RaftMessage& message) {
  const pb::RecoveryRequest& request = message.recovery_request();
  membership_position_ = std::max(membership_position_, decode(request.membership_position()));
  const uint64_t nonce = request.nonce();
  if (nonce != 0 && nonce != std::exchange(answered_nonces_[sender_id], nonce)) {
    stamp_ = state_.context.generate_random();
    if (leadership_) {
      leadership_->get_replicator().forget_acknowledgements(sender_id);
      leadership_->get_replicator().probe(sender_id);
    }
  }
  pb::RecoveryResponse& response =
      *add_response(sender_id, message.round()).mutable_recovery_response();
  recovery_.fill_response(response);
  response.set_has_leader(has_recent_leader());
  const RaftLog& log = state_.log;
  if (log.get_commit_index() > LogIndex{0} &&
      !log.is_member_since(log.get_commit_index(), sender_id)) {
    encode(log.get_metadata(log.get_commit_index()),
           *add_response(sender_id, message.round()).mutable_removal());
  }
}

void RaftMember::handle_resignation(NodeId sender_id, const pb::RaftMessage& message) {
  if (Term{message.term()} != state_.term || leader_id_ != sender_id) {
    return;
  }
  resigned_term_ = state_.term;
  const NodeId successor_id{message.resignation().successor_id()};
  forget_leader(successor_id == NodeId{} ? Duration{} : state_.options.failure_timeout);
  if (successor_id == state_.node_id && can_campaign()) {
    start_vote();
  }
}

void RaftMember::handle_removal(NodeId sender_id, const pb::RaftMessage& message) {
  const Term term{message.term()};
  const RaftLog& log = state_.log;
  SnapshotMetadata metadata = decode(message.removal());
  // The sender may lag. Leaving and being invited again would void every peer's rounds each time.
  if (leadership_ || leader_id_.value_or(sender_id) != sender_id ||
      get_generation(term) < get_generation(state_.term) ||
      metadata.position < membership_position_) {
    return;
  }
  if (log.get_last() <= metadata.position ||
      (log.contains(metadata.position) &&
       !log.is_member_since(metadata.position.index, state_.node_id))) {
    record_coverage("membership.member_removed");
    removal_ = {std::max(term, state_.term), std::move(metadata)};
  }
}

}  // namespace tickarena::raft

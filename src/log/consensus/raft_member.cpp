#include "log/consensus/raft_member.hpp"

#include <spdlog/spdlog.h>

#include <iterator>

#include "base/coverage.hpp"

namespace tickarena::raft {

RaftMember::RaftMember(RaftContext& context, const LogOptions& options, PartitionId partition_id,
                       NodeId node_id, StoredLog stored, const SnapshotMetadata& tombstone)
    : state_{{std::move(stored)}, context, options,
             partition_id,        node_id, ResponseRounds(context.generate_random())},
      recovery_(state_, tombstone),
      membership_position_(tombstone.position) {}

void RaftMember::on_peer_changed(NodeId node_id) {
  if (leadership_) {
    leadership_->get_replicator().probe(node_id);
  }
  if (state_.context.is_alive(node_id)) {
    recovery_.expedite();
  } else if (follower_.get_leader_id() == node_id) {
    record_coverage("election.leader_failed");
    forget_leader({});
  }
}

Instant RaftMember::poll() {
  const Instant deadline = is_available_ && !removal_ ? poll_role() : kNever;
  if (!needs_write()) {
    durability_.release_responses();
  }
  return deadline;
}

Instant RaftMember::poll_role() {
  const Instant now = state_.context.get_time();
  if (!recovery_.has_floor()) {
    finish_recovery_round(recovery_.evaluate_answers());
  }
  const Instant leader_deadline = follower_.get_leader_time() + state_.get_member_timeout();
  if (follower_.get_leader_id() && now >= leader_deadline) {
    record_coverage("election.leader_silent");
    forget_leader({});
  }
  const Instant election_deadline = !has_leader() && can_campaign() ? poll_election() : kNever;
  if (leadership_) {
    const Leadership::Decision decision = leadership_->poll();
    if (decision.must_resign) {
      resign(decision.successor_id);
    }
    return decision.must_resign ? now : decision.deadline;
  }
  if (!recovery_.has_floor()) {
    // A request announces the disk id. If a crash lost that id, the next start would draw another,
    // and an empty member would count as wiped. The end of the write causes another poll.
    const bool is_empty = state_.log.get_last() == Position{} && !state_.was_recovered;
    return is_empty && !durability_.has_finished_write() ? kNever : send_recovery_requests();
  }
  if (follower_.get_leader_id()) {
    return leader_deadline;
  }
  const Instant query_time = follower_.get_leader_time() + state_.get_idle_interval();
  return std::min(election_deadline, now >= query_time ? send_recovery_requests() : query_time);
}

Instant RaftMember::send_recovery_requests() {
  return recovery_.send_requests(forced_recovery_.has_plan());
}

void RaftMember::finish_write() {
  durability_.finish_write();
  if (leadership_) {
    leadership_->get_replicator().update_commit_index();
  }
}

void RaftMember::install_snapshot(SharedSnapshot snapshot) {
  const LogIndex index = snapshot->metadata.position.index;
  const bool is_received = index > state_.log.get_commit_index();
  // Otherwise a follower whose transfer outlasts the snapshot interval would need another, forever.
  const size_t unsent_bytes =
      leadership_ && !is_received ? leadership_->get_replicator().count_unsent_bytes(index) : 0;
  state_.log.install_snapshot(
      std::move(snapshot), std::max(state_.options.retained_entry_bytes,
                                    std::min(unsent_bytes, state_.options.uncommitted_bytes_max)));
  state_.log.request_complete_record();
  recovery_.update_completion();
  if (is_received) {
    follower_.acknowledge_snapshot(index);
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
  election_.reset_vote();
  forget_leader(state_.options.heartbeat_interval);
}

void RaftMember::discard_log() {
  if (!removal_) {
    record_coverage("log.creation_superseded");
    abandon_log({.term = state_.term}, "was created again");
  }
}

void RaftMember::abandon_log(Removal removal, std::string_view reason) {
  spdlog::warn("Partition {} {}; discarding the local log at index {}", state_.partition_id, reason,
               state_.log.get_last_index());
  if (leadership_) {
    resign({});
  }
  removal_ = std::move(removal);
}

Result<ForcedRecoveryReport> RaftMember::force_recovery(bool is_dry_run) {
  const PartitionId partition_id = state_.partition_id;
  if (has_leader() ||
      state_.context.get_time() < follower_.get_leader_time() + state_.get_member_timeout()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "partition_id={} has a leader, or had one or started less than {} ms ago",
                      partition_id, to_milliseconds(state_.get_member_timeout()));
  }
  if (!is_available_ || state_.applied_index > state_.log.get_commit_index()) {
    return make_error(ErrorCode::kUnavailable, "node_id={} cannot write partition_id={}",
                      state_.node_id, partition_id);
  }
  auto report = forced_recovery_.make_report();
  if (report && !is_dry_run) {
    spdlog::warn("Forced recovery: {}", report->description);
    forced_recovery_.start_request(state_.rounds.start_round());
    recovery_.expedite();
  }
  return report;
}

void RaftMember::record_term_end(const EntryDigest& term_end) {
  const RaftLog& log = state_.log;
  if (term_end.term != log.get_last().term ||
      (term_end.index <= log.get_last_index() && log.find_digest(term_end.index) != term_end)) {
    return;
  }
  // After a rollback of all disks a term can have two ends. The later one discards less.
  if (!term_end_ || term_end_->term != term_end.term || term_end_->index < term_end.index) {
    term_end_ = term_end;
  }
}

void RaftMember::start_generation(Term term) {
  if (term_end_ && state_.log.exceeds_term_end(*term_end_)) {
    // The successor may have told clients that the commands of these entries were not saved.
    record_coverage("recovery.superseded_entries_discarded");
    spdlog::warn(
        "Partition {}: discarding the entries after index {}, which a later leader had replaced",
        state_.partition_id, term_end_->index);
    state_.log.truncate_after(term_end_->index);
  }
  recovery_.force_completion();
  state_.term = term;
  state_.committed = {};
  election_.spend_vote();
  become_leader({.voter_ids = {state_.node_id}, .is_reduced = true});
  record_coverage("recovery.forced");
}

void RaftMember::set_plans(const pb::RecoveryPlan& plan, const pb::RecoveryPlan& synced_plan) {
  state_.plan = plan;
  state_.synced_plan = synced_plan;
  forced_recovery_.on_plan_changed();
  if (forced_recovery_.has_plan()) {
    recovery_.expedite();
  }
  enforce_fence();
}

void RaftMember::enforce_fence() {
  if (!state_.is_fenced()) {
    return;
  }
  if (leadership_) {
    record_coverage("recovery.leader_fenced");
    resign({});
  }
  forget_leader({});
}

Result<bool> RaftMember::declare_lost(const NodeSet& node_ids, bool is_dry_run) {
  if (!is_available_ || removal_ || has_leader()) {
    return false;
  }
  return recovery_.declare_lost(node_ids, is_dry_run);
}

void RaftMember::finish_recovery_round(std::optional<Term> term) {
  if (term) {
    adopt_term(*term);
    election_.spend_vote();
    // All members of a starting cluster get here at about the same time.
    election_.wait({}, state_.options.failure_timeout);
  }
  recovery_.update_completion();
}

void RaftMember::forget_leader(Duration election_delay) {
  if (follower_.get_leader_id()) {
    follower_.record_leader_loss();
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
  follower_.record_leader_loss();
  forget_leader(state_.options.failure_timeout);
}

bool RaftMember::can_campaign() const {
  // A state machine that is ahead of the log waits for a received snapshot to be installed.
  return recovery_.is_complete() && state_.log.get_configuration().is_voter(state_.node_id) &&
         state_.applied_index <= state_.log.get_commit_index() && !state_.is_fenced();
}

Instant RaftMember::poll_election() {
  const auto has_won = [&](Election::Phase phase) {
    return election_.get_phase() == phase && election_.has_won();
  };
  if (has_won(Election::Phase::kVote) && durability_.get_durable_term() == state_.term) {
    become_leader(make_first_configuration());
    return kNever;
  }
  if (has_won(Election::Phase::kPreVote)) {
    election_.start_vote();
  }
  const Instant deadline = election_.poll();
  // The only voter wins its pre-vote without any input.
  return has_won(Election::Phase::kPreVote) ? state_.context.get_time() : deadline;
}

Configuration RaftMember::make_first_configuration() const {
  Configuration configuration = state_.log.get_configuration();
  // An upgrade may add controller hosts. Until they vote, two lost disks of five are a majority.
  // Beyond the replication factor, an absent host would only use up a tolerated failure.
  const auto is_present = [&](NodeId node_id) {
    return configuration.is_voter(node_id) || state_.context.is_alive(node_id);
  };
  if (state_.migrated_position == state_.log.get_last() &&
      configuration.voter_ids.size() < state_.desired_ids.size() &&
      (configuration.voter_ids.size() < state_.options.replication_factor ||
       std::ranges::all_of(state_.desired_ids, is_present))) {
    configuration.is_reduced = true;
    for (const NodeId node_id : state_.desired_ids) {
      if (!configuration.is_voter(node_id)) {
        configuration.learner_ids.insert(node_id);
      }
    }
  }
  return configuration;
}

void RaftMember::become_leader(const Configuration& configuration) {
  spdlog::info("Partition {}: leading term {}", state_.partition_id, state_.term);
  election_.on_leader_found();
  forced_recovery_.end_request();
  leadership_.emplace(state_, configuration);
}

bool RaftMember::admit_message(NodeId sender_id, const pb::RaftMessage& message) {
  if (const Term term{message.term()}; get_generation(term) > get_generation(state_.term)) {
    // Only the tombstone may store `term`: next to this log or its stored data, it would make
    // them look current.
    record_coverage("recovery.log_abandoned");
    abandon_log({.term = term}, "was recovered by force");
    return false;
  }
  const bool is_from_non_member = message.has_recovery_response() && message.crash_vector().empty();
  if (!is_from_non_member &&
      message.loss_count() < state_.crash_vector.get_incarnation(sender_id).loss_count) {
    if (message.body_case() != pb::RaftMessage::BODY_NOT_SET) {
      state_.crash_vector.encode(*durability_.add_response(sender_id, {}).mutable_crash_vector());
    }
    return false;
  }
  const CrashVector crash_vector(message.crash_vector());
  if (crash_vector.get_incarnation(state_.node_id).loss_count > state_.incarnation.loss_count &&
      (recovery_.has_floor() || state_.log.get_last() != Position{})) {
    record_coverage("recovery.banned_member_returned");
    abandon_log({.term = state_.term, .is_banned = true}, "has declared this node lost");
    return false;
  }
  for (const NodeId node_id : recovery_.merge_crash_vector(crash_vector)) {
    if (leadership_) {
      leadership_->get_replicator().forget_acknowledgements(node_id);
      leadership_->get_replicator().probe(node_id);
    }
  }
  return true;
}

void RaftMember::receive(NodeId sender_id, pb::RaftMessage& message) {
  if (!is_available_ || removal_ || !admit_message(sender_id, message)) {
    return;
  }
  recovery_.add_contact(sender_id);
  if (message.promised_generation() > state_.superseding_generation && state_.is_sole_survivor()) {
    state_.superseding_generation = message.promised_generation();
    enforce_fence();
  }
  if (state_.is_fenced() && !message.has_recovery_request() && !message.has_recovery_response()) {
    return;
  }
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
  if (state_.rounds.record_crash_vector(sender_id, message.crash_vector_hash())) {
    recovery_.expedite();
    if (leadership_) {
      leadership_->get_replicator().forget_acknowledgements(sender_id);
    }
  }
  if (message.has_recovery_response()) {
    finish_recovery_round(recovery_.add_answer(sender_id, message));
    if (const std::optional<Term> term = forced_recovery_.decide_request(sender_id, message)) {
      start_generation(*term);
    }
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
    durability_.add_response(sender_id, message).mutable_append_response()->set_is_rejected(true);
    return;
  }
  adopt_term(term);
  if (leadership_ || !follower_.handle_request(sender_id, message)) {
    has_diverged_ = true;
  }
  if (follower_.get_leader_id()) {
    forced_recovery_.end_request();
    election_.on_leader_found();
  }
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
    if (follower_.get_leader_id() == sender_id && term >= state_.term) {
      forget_leader({});
    }
    if (leadership_) {
      leadership_->get_replicator().probe(sender_id);
    }
    is_granted = is_granted && !has_leader();
    if (is_granted) {
      election_.yield_to_candidate(sender_id, term, candidate_last);
    }
  } else {
    adopt_term(term);
    is_granted = is_granted && election_.grant_vote(sender_id);
    if (is_granted) {
      // The candidate has won its pre-vote, so the majority is back.
      forced_recovery_.end_request();
    }
  }
  pb::VoteResponse& response =
      *durability_.add_response(sender_id, message).mutable_vote_response();
  response.set_is_granted(is_granted);
  response.set_is_pre_vote(request.is_pre_vote());
}

void RaftMember::handle_recovery_request(NodeId sender_id, const pb::RaftMessage& message) {
  const pb::RecoveryRequest& request = message.recovery_request();
  membership_position_ = std::max(membership_position_, decode(request.membership_position()));
  pb::RecoveryResponse& response =
      *durability_.add_response(sender_id, message).mutable_recovery_response();
  recovery_.fill_response(response);
  response.set_has_leader(has_recent_leader());
  const RaftLog& log = state_.log;
  if (log.get_commit_index() > LogIndex{0} &&
      !log.is_member_since(log.get_commit_index(), sender_id)) {
    encode(log.get_metadata(log.get_commit_index()),
           *durability_.add_response(sender_id, message).mutable_removal());
  }
}

void RaftMember::handle_resignation(NodeId sender_id, const pb::RaftMessage& message) {
  if (Term{message.term()} != state_.term || follower_.get_leader_id() != sender_id) {
    return;
  }
  follower_.record_resignation();
  const NodeId successor_id{message.resignation().successor_id()};
  forget_leader(successor_id == NodeId{} ? Duration{} : state_.options.failure_timeout);
  if (successor_id == state_.node_id && can_campaign()) {
    election_.start_vote();
  }
}

void RaftMember::handle_removal(NodeId sender_id, const pb::RaftMessage& message) {
  const Term term{message.term()};
  const RaftLog& log = state_.log;
  SnapshotMetadata metadata = decode(message.removal());
  // The sender may lag. Leaving and being invited again would void every peer's rounds each time.
  if (leadership_ || follower_.get_leader_id().value_or(sender_id) != sender_id ||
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

PartitionStatus RaftMember::get_status() const {
  const RaftLog& log = state_.log;
  const NodeSet voter_ids = log.get_configuration().get_all_voters();
  const NodeSet& learner_ids = log.get_configuration().learner_ids;
  PartitionStatus status{.partition_id = state_.partition_id,
                         .log_id = state_.log_id,
                         .role = MemberRole::kFollower,
                         .term = state_.term,
                         .leader_id = leadership_ ? state_.node_id : follower_.get_leader_id(),
                         .voter_ids = {voter_ids.begin(), voter_ids.end()},
                         .learner_ids = {learner_ids.begin(), learner_ids.end()},
                         .last_index = log.get_last_index(),
                         .last_term = log.get_last().term,
                         .commit_index = log.get_commit_index(),
                         .applied_index = state_.applied_index,
                         .snapshot_index = log.get_snapshot_index(),
                         .has_payloads = log.has_payloads()};
  if (follower_.get_leader_id()) {
    status.leader_commit_index = follower_.get_leader_commit_index();
  }
  // A new leader's commit index may be old until it has committed an entry of its term.
  status.is_current = recovery_.is_complete() && has_leader() &&
                      state_.applied_index == log.get_commit_index() &&
                      log.get_position(log.get_commit_index()).term == state_.term &&
                      (leadership_ || state_.applied_index >= follower_.get_leader_commit_index());
  if (leadership_) {
    status.role = MemberRole::kLeader;
  } else if (!recovery_.is_complete()) {
    status.role = MemberRole::kRecovering;
  } else if (election_.get_phase() != Election::Phase::kWaiting) {
    status.role = MemberRole::kCandidate;
  }
  if (!recovery_.is_complete() && !has_leader()) {
    std::ranges::copy(recovery_.find_unreachable_voters(), std::back_inserter(status.missing_ids));
  }
  status.problem = find_problem();
  return status;
}

std::string RaftMember::find_problem() const {
  if (std::string description = forced_recovery_.describe_request(); !description.empty()) {
    return description;
  }
  if (state_.is_fenced() && state_.log.get_last() != Position{}) {
    return "forced recovery has ended this log; if the partition stays without a leader, repeat "
           "`tickarena log force-recovery` on the best log";
  }
  if (!recovery_.has_floor()) {
    if (const NodeSet node_ids = recovery_.find_foreign_nodes();
        !node_ids.empty() && recovery_.find_unreachable_voters().empty()) {
      return fmt::format(
          "the data directories of node {} and of nodes [{}] are of different cluster histories",
          state_.node_id, fmt::join(node_ids, ", "));
    }
    if (const NodeSet node_ids = recovery_.find_wiped_majority(); !node_ids.empty()) {
      if (recovery_.has_unreadable_segment()) {
        return fmt::format(
            "a WAL segment is unreadable, and nodes [{}] may lack entries; restart them once "
            "it is readable, or see `tickarena log force-recovery`",
            fmt::join(node_ids, ", "));
      }
      return fmt::format("nodes [{}] have lost their logs; see `tickarena log force-recovery`",
                         fmt::join(node_ids, ", "));
    }
    const NodeSet missing_ids = recovery_.find_missing_voters();
    if (missing_ids.empty() && !has_leader() && recovery_.lacks_every_log()) {
      return "no running member has a log; start one that has, or see `tickarena log "
             "force-recovery`";
    }
    return fmt::format("recovery waits for answers from nodes [{}]{}", fmt::join(missing_ids, ", "),
                       recovery_.needs_unreachable_minority()
                           ? "; no majority of voters has a log without them; start them, or see "
                             "`tickarena log force-recovery`"
                           : "");
  }
  if (!recovery_.is_complete()) {
    return fmt::format("recovery waits for the log up to index {}", recovery_.get_floor().index);
  }
  if (const Configuration& configuration = state_.log.get_configuration();
      configuration.is_reduced) {
    return fmt::format("too few voters; waits for a majority of nodes [{}]",
                       fmt::join(configuration.get_members(), ", "));
  }
  return {};
}

}  // namespace tickarena::raft

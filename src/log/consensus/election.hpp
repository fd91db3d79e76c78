#pragma once

#include <map>

#include "log/consensus/member_state.hpp"

namespace tickarena::raft {

/// A member's vote, election timer and campaign. A campaign starts with a pre-vote, which changes
/// no term, so that a member that was cut off cannot depose a working leader.
class Election {
 public:
  enum class Phase { kWaiting, kPreVote, kVote };

  explicit Election(MemberState& state) : state_(state) {}

  [[nodiscard]] Phase get_phase() const { return phase_; }
  /// Returns true if a quorum has granted the current phase's request.
  [[nodiscard]] bool has_won() const;

  /// Ends the campaign. The next one starts after `delay` plus `stagger` for each live voter that
  /// is preferred to this one, which makes split votes rare without a long random timeout.
  void wait(Duration delay, Duration stagger);
  void on_leader_found();
  /// Begins the next term and asks for votes in it.
  void start_vote();
  /// The member has adopted a new term.
  void reset_vote() { voted_id_.reset(); }
  /// Refuses every candidate of the current term.
  void spend_vote() { voted_id_ = state_.node_id; }
  /// Votes for `candidate_id` unless another member has the vote of the current term.
  [[nodiscard]] bool grant_vote(NodeId candidate_id);
  /// Postpones this member's campaign for a candidate whose pre-vote it has granted.
  void yield_to_candidate(NodeId candidate_id, Term term, Position candidate_last);
  void add_response(NodeId node_id, const pb::RaftMessage& message);

  /// Starts a pre-vote or repeats requests when due, and returns the time of the next call.
  Instant poll();

 private:
  /// Ends the campaign and gives another member's time to finish, longer in each further term.
  void wait_for_candidate();
  /// Ends the campaign, and starts none within `delay`.
  void postpone(Duration delay);
  void start_phase(Phase phase);
  Duration draw_vote_timeout();
  void send_requests();

  MemberState& state_;
  /// The vote of the current term. It is not stored, because every start spends the vote.
  std::optional<NodeId> voted_id_;
  Phase phase_ = Phase::kWaiting;
  /// When the next pre-vote starts; unused during one.
  Instant deadline_{};
  Instant retry_time_{};
  Duration retry_interval_{};
  uint64_t first_round_ = 0;
  uint64_t sent_round_ = 0;
  /// The round in which each voter last granted its vote.
  std::map<NodeId, uint64_t> granted_rounds_;
  NodeSet refused_ids_;
  int leaderless_term_count_ = 0;
};

}  // namespace tickarena::raft

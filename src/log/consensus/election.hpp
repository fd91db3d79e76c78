#pragma once

#include <map>

#include "log/consensus/member_state.hpp"

namespace tickarena::raft {

/// A member's election timer and its own campaign. A campaign starts with a pre-vote, which changes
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
  /// Ends the campaign and gives another member's time to finish, longer in each further term.
  void wait_for_candidate();
  /// Ends the campaign, and starts none within `delay`.
  void postpone(Duration delay);
  void on_leader_found();
  /// Asks for votes in the member's current term.
  void start_vote();
  void add_response(NodeId node_id, const pb::RaftMessage& message);

  /// Starts a pre-vote or repeats requests when due, and returns the time of the next call.
  Instant poll();

 private:
  void start_phase(Phase phase);
  Duration draw_vote_timeout();
  void send_requests();

  MemberState& state_;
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

#pragma once

#include "log/consensus/replicator.hpp"

namespace tickarena::raft {

/// A leader's decisions for one term: admission of proposals, membership changes, and when to
/// step down.
class Leadership {
 public:
  struct Decision {
    Instant deadline = kNever;
    bool must_resign = false;
    /// The voter to which leadership is transferred, if any.
    NodeId successor_id;
  };

  Leadership(MemberState& state, const Configuration& configuration);

  Replicator& get_replicator() { return replicator_; }
  [[nodiscard]] const Replicator& get_replicator() const { return replicator_; }
  /// Returns true once the state machine may act as the leader.
  [[nodiscard]] bool is_established() const;

  Result<LogIndex> propose(Bytes payload);
  Decision poll();

 private:
  [[nodiscard]] bool is_change_desired() const;
  void review_membership();
  void update_serving_index();
  [[nodiscard]] std::optional<NodeId> choose_successor(const MemberConditions& conditions) const;

  MemberState& state_;
  Replicator replicator_;
  /// The term's first configuration that is not reduced. Once it is committed, a majority of the
  /// replication factor holds every earlier entry.
  std::optional<LogIndex> serving_index_;
  Instant next_review_time_{};
  LogIndex reviewed_configuration_index_;
  bool needs_conditions_ = false;
  Instant quorum_deadline_ = kNever;
  std::optional<NodeId> successor_id_;
  /// From then on proposals are refused, so that the log drains for the transfer.
  Instant drain_time_ = kNever;
};

}  // namespace tickarena::raft

#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "log/consensus/recovery.hpp"

namespace tickarena::raft {

/// An operator's request that this member continue without its majority. It asks for a RecoveryPlan
/// once a stable set of responders can form a new majority, and starts the plan's generation once
/// such a majority has synced the plan. See journal/recovery-plan.md.
class ForcedRecovery {
 public:
  ForcedRecovery(const MemberState& state, const Recovery& recovery)
      : state_(state), recovery_(recovery) {}

  /// Returns what would be kept and lost. Fails if a reachable member has a better log.
  [[nodiscard]] Result<ForcedRecoveryReport> make_report() const;
  /// Answers to `first_round` or a later one decide the request. Keeps a pending request.
  void start_request(uint64_t first_round);
  /// Ends the request because the partition has a leader.
  void end_request() {
    request_.reset();
    cancelling_node_id_.reset();
  }

  /// Returns the request if it lacks only its plan.
  [[nodiscard]] const pb::RecoveryPlan* find_plan_request() const;
  /// Returns true if MemberState::plan is that of the pending request.
  [[nodiscard]] bool has_plan() const { return is_own_plan(state_.plan); }
  /// Cancels the request if another one's plan has won the compare-and-swap.
  void on_plan_changed();
  void handle_refusal(const pb::RecoveryRefusal& refusal);
  /// Returns the first term of the new generation if the recovery answer `message` starts it.
  std::optional<Term> decide_request(NodeId sender_id, const pb::RaftMessage& message);
  /// Returns what a pending request waits for, why the last one was cancelled, or an empty string.
  [[nodiscard]] std::string describe_request() const;

 private:
  using AnswerPredicate = std::function<bool(const Recovery::Answer&)>;

  [[nodiscard]] Result<void> check_best_log() const;
  /// Returns the plan with the highest generation that this member or a responder has.
  [[nodiscard]] const pb::RecoveryPlan& get_latest_plan() const;
  [[nodiscard]] bool is_own_plan(const pb::RecoveryPlan& plan) const {
    return request_ && plan.generation() != 0 && plan.request_id() == request_->request_id();
  }
  /// Returns true if the plan of another request keeps the pending one from starting.
  [[nodiscard]] bool is_superseded_by(const pb::RecoveryPlan& plan) const;
  [[nodiscard]] bool has_intact_majority() const;
  /// Returns true if this member and the live responders that satisfy `predicate` are a majority of
  /// the desired voters.
  [[nodiscard]] bool reaches_new_majority(const AnswerPredicate& predicate) const;
  [[nodiscard]] bool has_enough_responders() const;
  void cancel_request(NodeId node_id);

  const MemberState& state_;
  const Recovery& recovery_;
  std::optional<pb::RecoveryPlan> request_;
  uint64_t first_round_ = 0;
  /// The nodes that have answered this request, with the hashes of their crash vectors.
  std::set<std::pair<NodeId, uint64_t>> responders_;
  /// An answer after this time shows that `responders_` is stable.
  Instant stable_time_;
  bool are_responders_stable_ = false;
  std::optional<NodeId> cancelling_node_id_;
};

}  // namespace tickarena::raft

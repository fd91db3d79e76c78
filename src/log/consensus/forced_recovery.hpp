#pragma once

#include <optional>
#include <set>
#include <utility>

#include "log/consensus/recovery.hpp"

namespace tickarena::raft {

/// An operator's request that this member continue without its majority. It waits for the answers
/// of enough nodes to form a new majority, and then until the set of responders is stable. See
/// journal/forced-recovery.md.
class ForcedRecovery {
 public:
  ForcedRecovery(const MemberState& state, const Recovery& recovery)
      : state_(state), recovery_(recovery) {}

  [[nodiscard]] bool is_pending() const { return first_round_.has_value(); }
  [[nodiscard]] bool is_retrying() const { return is_pending() && is_retry_; }
  /// Returns what would be kept and lost. Fails if a reachable member has a better log.
  [[nodiscard]] Result<ForcedRecoveryReport> make_report() const;

  /// Answers to `first_round` or a later one decide the request.
  void start_request(uint64_t first_round, uint64_t generation_min) {
    first_round_ = first_round;
    generation_min_ = generation_min;
    responders_.clear();
    cancelling_node_id_.reset();
    is_retry_ = false;
  }
  /// As start_request(), for the sole voter of a generation that has not served.
  void start_retry(uint64_t first_round, uint64_t generation_min) {
    start_request(first_round, generation_min);
    is_retry_ = true;
  }
  void cancel_request() {
    first_round_.reset();
    cancelling_node_id_.reset();
  }
  /// Returns the node whose answer has cancelled the request, until the next of the two calls
  /// above.
  [[nodiscard]] std::optional<NodeId> get_cancelling_node_id() const { return cancelling_node_id_; }
  /// Returns the generation that the pending request would start now, or 0 while it reaches no
  /// majority: no other survivor yields to it then.
  [[nodiscard]] uint64_t compute_generation() const;
  /// Returns the first term of the new generation if the recovery answer `message` starts it.
  std::optional<Term> decide_request(NodeId sender_id, const pb::RaftMessage& message);

 private:
  [[nodiscard]] Result<void> check_best_log() const;
  [[nodiscard]] bool has_intact_majority() const;
  /// Returns true if this member and the responders are a majority of the desired voters.
  /// Counts only responders that have promised at least `promised_generation`.
  [[nodiscard]] bool reaches_new_majority(uint64_t promised_generation = 0) const;

  const MemberState& state_;
  const Recovery& recovery_;
  std::optional<uint64_t> first_round_;
  uint64_t generation_min_ = 0;
  bool is_retry_ = false;
  /// The nodes that have answered this request, with the hashes of their crash vectors.
  std::set<std::pair<NodeId, uint64_t>> responders_;
  /// The generation starts with an answer after this time.
  Instant start_time_;
  std::optional<NodeId> cancelling_node_id_;
};

}  // namespace tickarena::raft

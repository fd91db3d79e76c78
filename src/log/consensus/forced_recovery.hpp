#pragma once

#include <optional>

#include "log/consensus/recovery.hpp"

namespace tickarena::raft {

/// An operator's request that this member continue without its majority. It waits for the answer
/// of a second node. See journal/forced-recovery.md.
class ForcedRecovery {
 public:
  ForcedRecovery(const MemberState& state, const Recovery& recovery)
      : state_(state), recovery_(recovery) {}

  [[nodiscard]] bool is_pending() const { return first_round_.has_value(); }
  /// Returns what would be kept and lost. Fails if a reachable member has a better log.
  [[nodiscard]] Result<ForcedRecoveryReport> make_report() const;

  /// Answers to `first_round` or a later one decide the request.
  void start_request(uint64_t first_round, uint64_t generation_min) {
    first_round_ = first_round;
    generation_min_ = generation_min;
  }
  void cancel_request() { first_round_.reset(); }
  /// Returns the first term of the new generation if the recovery answer `message` starts it.
  std::optional<Term> decide_request(NodeId sender_id, const pb::RaftMessage& message);

 private:
  [[nodiscard]] Result<void> check_best_log() const;
  [[nodiscard]] bool has_intact_majority() const;

  const MemberState& state_;
  const Recovery& recovery_;
  std::optional<uint64_t> first_round_;
  uint64_t generation_min_ = 0;
};

}  // namespace tickarena::raft

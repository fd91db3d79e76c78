#pragma once

#include <deque>
#include <map>
#include <unordered_set>

#include "base/token_bucket.hpp"
#include "roles/sequencer/administration/arena_responder.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// The leader's part in students' programs: it limits the rate of changes, and answers queries.
class ProgramService {
 public:
  explicit ProgramService(LeaderContext& context) : context_(context) {}

  /// Fails with kRateLimited beyond the participant's rate, through whichever gateways. Copies with
  /// one idempotency_key count once.
  [[nodiscard]] Result<void> admit_change(const pb::ChangeAccessRequest& request);
  /// Follows the confirmation of the leadership.
  void answer_query(const pb::ProgramQuery& query, const ArenaResponder& responder);

 private:
  void start_listing();
  /// Copies what `query` selects, and parses it in the background unless it is small.
  /// `on_answered` does not run during the call.
  void run_query(const pb::ProgramQuery& query, const ArenaResponder& responder, Task on_answered);

  LeaderContext& context_;
  /// By the hash of the arena and the subject.
  std::map<uint64_t, TokenBucket> buckets_;
  /// The hashes of the idempotency keys of recently admitted changes.
  std::unordered_set<uint64_t> admitted_keys_;
  /// Each copies a whole store, so only the first is in progress. The gateways' shares bound their
  /// number.
  std::deque<std::pair<pb::ProgramQuery, ArenaResponder>> listings_;
  Lifetime lifetime_;
};

}  // namespace tickarena

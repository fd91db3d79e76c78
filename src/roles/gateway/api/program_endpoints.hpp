#pragma once

#include <map>

#include "base/token_bucket.hpp"
#include "cluster/directory/arena_requester.hpp"
#include "roles/gateway/api/api_call.hpp"
#include "simulation/match/report.hpp"

namespace tickarena {

/// Reads what the clients have reported for each round. Responds with the error, or calls
/// `on_loaded`.
void load_round_inputs(ArenaRequester& requester, const CallPointer& call,
                       std::function<void(const match::RoundInputs&)> on_loaded);

/// Serves students' stored programs. A student reaches only their own, and a teacher reads all.
class ProgramEndpoints {
 public:
  ProgramEndpoints(Environment& environment, ArenaRequester& requester)
      : environment_(environment), requester_(requester) {}

  Result<void> list_programs(const CallPointer& call);
  Result<void> inspect_program(const CallPointer& call);
  /// Creates a program or, if the path names one, adds a version to it.
  Result<void> save_program(const CallPointer& call);
  Result<void> delete_program(const CallPointer& call);
  Result<void> report_input(const CallPointer& call);

 private:
  /// Each change is a log entry, so one subject must not be able to fill the log.
  static constexpr double kChangesPerSecond = 2;
  static constexpr double kChangeBurstCount = 60;
  /// At this size the map is emptied, which gives each subject a new burst.
  static constexpr size_t kBucketCountMax = 65'536;

  Result<void> submit_change(const CallPointer& call, pb::ProgramChange change);

  Environment& environment_;
  ArenaRequester& requester_;
  /// By the hash of the subject.
  std::map<uint64_t, TokenBucket> buckets_;
};

}  // namespace tickarena

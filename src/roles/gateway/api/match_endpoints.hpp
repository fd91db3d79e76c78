#pragma once

#include "roles/gateway/api/program_endpoints.hpp"
#include "roles/gateway/jobs/replay_jobs.hpp"
#include "roles/gateway/jobs/verification_waiter.hpp"
#include "simulation/match/report.hpp"

namespace tickarena {

/// Reads the match of the call's arena. Responds with any error, including that of `on_loaded`.
void load_match_definition(ReplayJobs& replays, const CallPointer& call,
                           std::function<Result<void>(const match::Definition&)> on_loaded);

/// Serves the results of a match, and the names that its audience may see.
class MatchEndpoints {
 public:
  MatchEndpoints(Environment& environment, ArenaRequester& requester, ReplayJobs& replays,
                 VerificationWaiter& verification_waiter, ProgramEndpoints& programs)
      : environment_(environment),
        requester_(requester),
        replays_(replays),
        verification_waiter_(verification_waiter),
        programs_(programs) {}

  Result<void> inspect_results(const CallPointer& call);
  Result<void> list_approved_names(const CallPointer& call);
  Result<void> approve_names(const CallPointer& call);

 private:
  /// A full cache is emptied.
  static constexpr size_t kCachedNameListCountMax = 64;

  /// Appends the remaining pages to `names`. Responds with the error, or calls `on_loaded`.
  void load_participant_names(const CallPointer& call, match::ParticipantNames names,
                              std::function<void(const match::ParticipantNames&)> on_loaded);
  void send_results(const CallPointer& call, Tick tick, bool is_csv);

  Environment& environment_;
  ArenaRequester& requester_;
  ReplayJobs& replays_;
  VerificationWaiter& verification_waiter_;
  ProgramEndpoints& programs_;
  /// Response bodies, by arena and pb::ArenaDescription::approved_names_hash.
  std::map<std::pair<ArenaId, uint64_t>, Bytes> cached_name_lists_;
};

}  // namespace tickarena

#pragma once

#include <map>

#include "cluster/directory/arena_requester.hpp"
#include "roles/gateway/api/api_call.hpp"
#include "simulation/match/report.hpp"

namespace tickarena {

/// Returns what the clients have reported for each round.
[[nodiscard]] match::RoundInputs collect_round_inputs(const pb::ProgramStore& listing);

/// Serves students' stored programs. A student reaches only their own, and a teacher reads all.
class ProgramEndpoints {
 public:
  using StorePointer = std::shared_ptr<const pb::ProgramStore>;
  using StoreCallback = std::function<void(const StorePointer&)>;

  ProgramEndpoints(Environment& environment, ArenaRequester& requester, ReplayJobs& replays)
      : environment_(environment), requester_(requester), replays_(replays) {}

  Result<void> list_programs(const CallPointer& call);
  Result<void> inspect_program(const CallPointer& call);
  /// Creates a program or, if the path names one, adds a version to it.
  Result<void> save_program(const CallPointer& call);
  Result<void> delete_program(const CallPointer& call);
  Result<void> report_input(const CallPointer& call);

  /// Reads the programs and inputs that the caller may see. Responds with the error, or calls
  /// `on_loaded`. A teacher's listing is large, so parse it in the background.
  void load_listing(const CallPointer& call, StoreCallback on_loaded);

 private:
  void query_programs(const CallPointer& call, pb::ProgramQuery query, StoreCallback on_loaded);
  void submit_change(const CallPointer& call, pb::ProgramChange change);
  void send_change(const CallPointer& call, pb::ArenaRequest request);
  /// Only a world knows which rounds have run, and so which inputs may expire. Responds with
  /// `refusal` if there are none.
  void resubmit_with_round_count(const CallPointer& call, pb::ArenaRequest request,
                                 const Error& refusal);
  /// A whole class reaches a limit in the same round, so concurrent calls share one replay.
  void load_round_count(const pb::ArenaDescription& arena, ResultCallback<uint32_t> callback);

  Environment& environment_;
  ArenaRequester& requester_;
  ReplayJobs& replays_;
  /// Each holds an HTTP request, which bounds their number.
  std::map<ArenaId, std::vector<ResultCallback<uint32_t>>> round_count_callbacks_;
  UsageLimiter listing_limiter_{
      {.resource_name = "listings of a class's programs", .capacity = 128, .teacher_max = 16}};
};

}  // namespace tickarena

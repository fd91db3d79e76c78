#pragma once

#include <deque>
#include <map>

#include "cluster/auth/usage_limiter.hpp"
#include "net/http_message.hpp"
#include "roles/gateway/jobs/history_origin.hpp"

namespace tickarena {

/// Serves history to clients. The downloads of one partition take turns, a page at a time, so that
/// their load on its leader and on this gateway does not grow with their number.
class ExportJobs {
 public:
  ExportJobs(Environment& environment, ArenaRequester& requester)
      : environment_(environment), requester_(requester) {}

  /// Produces a serialized HistoryPage, unless it returns an error.
  Result<void> export_page(const TokenClaims& caller, const pb::ExportHistoryRequest& request,
                           ResultCallback<Bytes> callback);
  /// Returns the experiment file with `header`. Each read fetches and compresses one page.
  Result<BodyReader> open_file(const TokenClaims& caller, HistoryOrigin source,
                               const pb::ExperimentHeader& header);

 private:
  struct Export;
  /// Gets a function that it must call to end its turn, at the latest when the object store fails,
  /// so that local history does not wait for the store. Further calls have no effect.
  using Turn = std::function<void(const Task& end_turn)>;

  struct TurnQueue {
    size_t running_count = 0;
    /// `limiter_` bounds its size.
    std::deque<Turn> waiting_turns;
  };

  void read_part(const std::shared_ptr<Export>& job, const ResultCallback<Bytes>& callback);
  void add_turn(ArenaId arena_id, Turn turn);
  void start_turns(TurnQueue& queue);

  Environment& environment_;
  ArenaRequester& requester_;
  UsageLimiter limiter_{{.resource_name = "downloads",
                         .capacity = 512,
                         .identity_max = 32,
                         .link_max = 320,
                         .teacher_max = 384}};
  std::map<PartitionId, TurnQueue> queues_;
};

}  // namespace tickarena

#pragma once

#include "cluster/auth/usage_limiter.hpp"
#include "history/experiment/bounded_replay.hpp"
#include "roles/gateway/jobs/history_origin.hpp"

namespace tickarena {
namespace world {
class World;
}

/// Computes the state of an arena at a verified tick. It replays on background threads, in slices.
class ReplayJobs {
 public:
  /// Runs in the background. Its result must not be empty.
  using WorldReader = std::function<Bytes(const world::World&)>;

  ReplayJobs(Environment& environment, ArenaRequester& requester)
      : environment_(environment), requester_(requester) {}

  /// Produces the world's checkpoint after `tick`, as a zstd frame if `compresses`.
  void compute_checkpoint(const TokenClaims& caller, HistoryOrigin source, Tick tick,
                          bool compresses, ResultCallback<Bytes> callback);
  /// Produces what `read` returns for the world after `tick`. With `needs_events`, that tick is
  /// replayed even if it has a checkpoint, so that World::get_events() describes it.
  void read_world(const TokenClaims& caller, HistoryOrigin source, Tick tick, bool needs_events,
                  WorldReader read, ResultCallback<Bytes> callback,
                  uint64_t work_max = kReplayWorkMax);

 private:
  struct Replay;

  void continue_replay(const std::shared_ptr<Replay>& job, Bytes page);

  Environment& environment_;
  ArenaRequester& requester_;
  UsageLimiter limiter_{{.resource_name = "replays",
                         .capacity = 128,
                         .identity_max = 32,
                         .link_max = 32,
                         .teacher_max = 64}};
};

}  // namespace tickarena
